package dev.fdrepair.testkit.history;

/**
 * The sequential specification's state of one writable row.
 *
 * @param isCityWritten whether a write, a delete or a load has replaced the city since the last
 *     marker
 * @param tableStepCount the number of markers, commits and loads that have taken effect
 */
record RowModel(RowState row, boolean isCityWritten, int tableStepCount) {}
