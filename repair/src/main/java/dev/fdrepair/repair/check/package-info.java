/** Judges rules against a table: the {@code check} report and the two guards of a pass. */
package dev.fdrepair.repair.check;
