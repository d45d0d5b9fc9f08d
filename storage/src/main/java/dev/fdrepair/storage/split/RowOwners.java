package dev.fdrepair.storage.split;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.directory.Messages;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The child that gets each row of a file. Immutable. */
final class RowOwners {
  private final byte[] childrenByRow;

  RowOwners(byte[] childrenByRow) {
    this.childrenByRow = childrenByRow;
  }

  int getRowCount() {
    return childrenByRow.length;
  }

  /** Returns the rows of {@code child} in ascending order. Their indexes are their new numbers. */
  int[] listRows(int child) {
    return listRows(child, 0, childrenByRow.length);
  }

  /** Like {@link #listRows(int)} for a range of rows, relative to {@code firstRow}. */
  int[] listRows(int child, int firstRow, int rowCount) {
    return IntStream.range(0, rowCount)
        .filter(row -> childrenByRow[firstRow + row] == child)
        .toArray();
  }

  /** Returns the bits of {@code rows} in {@code bitmap}, at their new row numbers. */
  static ByteString selectBits(ByteString bitmap, int[] rows) {
    BitSet source = Messages.decodeBitmap(bitmap);
    var selected = new BitSet();
    for (int index = 0; index < rows.length; index++) {
      selected.set(index, source.get(rows[index]));
    }
    return Messages.encodeBitmap(selected);
  }
}
