/** Checks and ranks the timestamps of {@code prefer latest}. */
package dev.fdrepair.repair.recency;
