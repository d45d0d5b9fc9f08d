package dev.fdrepair.repair.screen;

/** The sources {@code [start, end)} of a {@link RowSet}, whose rows are in one batch. */
record RowRange(int start, int end, int batchIndex) {
  int getSourceCount() {
    return end - start;
  }
}
