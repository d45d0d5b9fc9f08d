package dev.fdrepair.client.load;

/** Receives the rows of one split of a {@link RowSource}, on one thread. */
@FunctionalInterface
public interface RowSink {
  /** The length that marks a NULL cell. */
  int NULL_LENGTH = -1;

  /** The length that marks a cell which the row does not write, so that it keeps its value. */
  int KEPT_LENGTH = -2;

  /**
   * Adds the row whose cell {@code i} is {@code lengths[i]} bytes of UTF-8 at {@code offsets[i]}.
   * The caller may reuse the arrays afterwards.
   *
   * @param position the row's line or row number; increases within a split and is below 2^32
   */
  void addRow(byte[] buffer, int[] offsets, int[] lengths, long position);
}
