package dev.fdrepair.storage.column;

import dev.fdrepair.storage.file.ReadBlocks;

/** The dictionary code of each row of a column. Immutable. */
interface RowCodes {
  int get(int row, ReadBlocks reads);

  /** Starts to read from the disk what {@link #get} reads first. */
  void prefetch(int row);

  /** Writes the codes of {@code count} rows from {@code first} to the start of {@code output}. */
  void readRange(int first, int count, int[] output);

  /** For each i below {@code count}, sets {@code output[i]} to the value at {@code indexes[i]}. */
  void gatherValues(int[] indexes, int count, int[] output);
}
