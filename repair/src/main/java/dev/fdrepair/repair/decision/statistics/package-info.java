/**
 * What a pass learns about the table: the values of each column from a sample of rows, and the
 * errors from the minority cells. Both are functions of the snapshot, so a full and an incremental
 * pass learn the same, and neither reads more than the sample and the conflicting rows.
 */
package dev.fdrepair.repair.decision.statistics;
