package dev.fdrepair.storage.delta;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowSets;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The latest cell of each row of some deltas, in one column. Decoding their whole dictionaries in
 * order takes a fraction of the time of reading the cells.
 */
public final class DecodedOverlay {
  /** If the entries are larger, all rows count as differing. */
  private static final int MAX_DECODED_BYTES = 1 << 20;

  private final int[] rows;

  /** For each of {@link #rows}, {@link ColumnVector#NULL_CODE} or the number of its entry. */
  private final int[] entries;

  private final ByteArrayList bytes = new ByteArrayList();

  /** Each entry ends at the element of its number, and starts at the previous one. */
  private final IntArrayList entryEnds = IntArrayList.of(0);

  private boolean isTooLarge;

  private DecodedOverlay(List<ChangedCells> deltas, int[] rows) {
    this.rows = rows;
    entries = new int[rows.length];
    for (ChangedCells cells : deltas) {
      addDelta(cells);
    }
  }

  /**
   * Returns the ascending rows whose cell may differ between two lists of deltas of the same
   * column, each with the oldest first. A compaction copies most cells unchanged into its combined
   * delta.
   */
  public static int[] findDifferingRows(List<ChangedCells> left, List<ChangedCells> right) {
    int[] leftRows = listRows(left);
    int[] rightRows = listRows(right);
    int[] rows = RowSets.mergeRows(leftRows, rightRows);
    if (rows.length == leftRows.length + rightRows.length) {
      return rows;
    }
    var leftCells = new DecodedOverlay(left, leftRows);
    var rightCells = new DecodedOverlay(right, rightRows);
    return leftCells.isTooLarge || rightCells.isTooLarge
        ? rows
        : RowSets.subtractRows(rows, leftCells.findEqualRows(rightCells));
  }

  private static int[] listRows(List<ChangedCells> deltas) {
    int[] rows = {};
    for (ChangedCells cells : deltas) {
      rows = RowSets.mergeRows(rows, cells.listRows());
    }
    return rows;
  }

  private void addDelta(ChangedCells cells) {
    int lastEntry = entryEnds.size() - 1;
    cells
        .getValues()
        .visitDictionary((_, entry, offset, length) -> {
          isTooLarge |= length > MAX_DECODED_BYTES - bytes.size();
          if (!isTooLarge) {
            bytes.addElements(bytes.size(), entry, offset, length);
            entryEnds.add(bytes.size());
          }
        });
    int[] cellRows = cells.listRows();
    int[] codes = new int[cellRows.length];
    cells.getValues().readCodes(0, codes.length, codes);
    for (int cell = 0, index = 0; cell < codes.length; cell++) {
      while (rows[index] < cellRows[cell]) {
        index++;
      }
      entries[index] =
          codes[cell] == ColumnVector.NULL_CODE ? codes[cell] : lastEntry + codes[cell];
    }
  }

  private int[] findEqualRows(DecodedOverlay other) {
    var equalRows = new IntArrayList(Math.min(rows.length, other.rows.length));
    for (int index = 0, otherIndex = 0; index < rows.length && otherIndex < other.rows.length; ) {
      int row = rows[index];
      int otherRow = other.rows[otherIndex];
      if (row == otherRow && hasEqualEntry(entries[index], other, other.entries[otherIndex])) {
        equalRows.add(row);
      }
      index += row <= otherRow ? 1 : 0;
      otherIndex += otherRow <= row ? 1 : 0;
    }
    return equalRows.toIntArray();
  }

  private boolean hasEqualEntry(int entry, DecodedOverlay other, int otherEntry) {
    if (entry == ColumnVector.NULL_CODE || otherEntry == ColumnVector.NULL_CODE) {
      return entry == otherEntry;
    }
    return Arrays.equals(
        bytes.elements(),
        entryEnds.getInt(entry - 1),
        entryEnds.getInt(entry),
        other.bytes.elements(),
        other.entryEnds.getInt(otherEntry - 1),
        other.entryEnds.getInt(otherEntry));
  }
}
