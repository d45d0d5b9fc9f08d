/**
 * Workloads with time: several days of real changes, client writes and nightly feeds, with the
 * ground truth at every moment. Cells are strings, and the empty string is NULL.
 */
package dev.fdrepair.workload.timeline;
