package dev.fdrepair.repair.count;

/**
 * This worker's selected rows of one group.
 *
 * @param rows working table row indexes, ascending and never empty
 */
public record GroupRows(Determinant determinant, GroupKey key, GroupSummary summary, int[] rows) {}
