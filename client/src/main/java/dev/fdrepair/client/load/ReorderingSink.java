package dev.fdrepair.client.load;

import java.util.Arrays;
import java.util.List;

/** Passes rows on with their cells in another order. Not thread-safe. */
public final class ReorderingSink implements RowSink {
  private final int[] targetIndexes;
  private final int[] targetOffsets;
  private final int[] targetLengths;
  private final RowSink target;

  /**
   * {@code targetIndexes} has each cell's index in the target's rows, whose other cells have {@link
   * #KEPT_LENGTH}.
   */
  public ReorderingSink(List<Integer> targetIndexes, int targetCellCount, RowSink target) {
    this.targetIndexes = targetIndexes.stream().mapToInt(Integer::intValue).toArray();
    this.targetOffsets = new int[targetCellCount];
    this.targetLengths = new int[targetCellCount];
    Arrays.fill(targetLengths, KEPT_LENGTH);
    this.target = target;
  }

  @Override
  public void addRow(byte[] buffer, int[] offsets, int[] lengths, long position) {
    for (int cell = 0; cell < targetIndexes.length; cell++) {
      targetOffsets[targetIndexes[cell]] = offsets[cell];
      targetLengths[targetIndexes[cell]] = lengths[cell];
    }
    target.addRow(buffer, targetOffsets, targetLengths, position);
  }
}
