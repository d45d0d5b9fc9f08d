package dev.fdrepair.storage.row;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides which of one key's equally new rows apply under {@code --on-duplicate first}: the first
 * row, and the first row of any other file that writes none of their columns. The staging and the
 * undo of a file both use it. Not thread-safe.
 */
public final class FirstRowFilter {
  private final BitSet sharedColumns;
  private final Set<Integer> files = new HashSet<>();
  private final BitSet writtenColumns = new BitSet();
  private boolean followsDeletion;

  /** Every row has {@code sharedColumns}, which are the key and the if-newer column. */
  public FirstRowFilter(BitSet sharedColumns) {
    this.sharedColumns = sharedColumns;
  }

  /** Returns whether the next row in the order of the input applies. */
  public boolean acceptRow(int file, boolean isDeletion, BitSet columns) {
    boolean isFirstRow = files.isEmpty();
    boolean isFirstOfFile = files.add(file);
    followsDeletion |= isDeletion;
    if (!isFirstRow && (!isFirstOfFile || followsDeletion || writtenColumns.intersects(columns))) {
      return false;
    }
    writtenColumns.or(columns);
    writtenColumns.andNot(sharedColumns);
    return true;
  }
}
