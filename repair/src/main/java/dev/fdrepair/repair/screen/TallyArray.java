package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * A fixed number of non-negative tallies in primitive arrays, initially empty. Nearly all row
 * counts are small, so each takes one byte and the others overflow into a map. Not thread-safe for
 * writes.
 */
final class TallyArray {
  private static final int OVERFLOW_MARKER = 0xFF;

  private final TallyFormat format;
  private final byte[] smallRowCounts;
  private final Int2LongOpenHashMap largeRowCounts = new Int2LongOpenHashMap();
  private final boolean isWeighted;
  private final long[] weights;
  private final long[][] recencies;

  TallyArray(TallyFormat format, int size) {
    this.format = format;
    smallRowCounts = new byte[size];
    isWeighted = format.isWeighted();
    weights = new long[isWeighted ? size : 0];
    recencies = new long[format.getPreferredColumns().size()][size];
    for (long[] columnRecencies : recencies) {
      Arrays.fill(columnRecencies, Recency.NONE);
    }
  }

  /** Returns the tally of each single row. */
  static TallyArray ofRows(TallyFormat format, WorkingTable table, int[] rows) {
    var tallies = new TallyArray(format, rows.length);
    Arrays.fill(tallies.smallRowCounts, (byte) 1);
    Arrays.setAll(tallies.weights, i -> table.getWeight(rows[i], format.getTrusts()));
    List<Integer> preferredColumns = format.getPreferredColumns();
    for (int preference = 0; preference < preferredColumns.size(); preference++) {
      int column = preferredColumns.get(preference);
      Arrays.setAll(tallies.recencies[preference], i -> table.getRecency(rows[i], column));
    }
    return tallies;
  }

  TallyFormat getFormat() {
    return format;
  }

  boolean hasOnlyRowCounts() {
    return !isWeighted && recencies.length == 0;
  }

  long getRowCount(int index) {
    int rowCount = Byte.toUnsignedInt(smallRowCounts[index]);
    return rowCount == OVERFLOW_MARKER ? largeRowCounts.get(index) : rowCount;
  }

  Tally getTally(int index) {
    long rowCount = getRowCount(index);
    long[] tallyRecencies = new long[recencies.length];
    Arrays.setAll(tallyRecencies, preference -> recencies[preference][index]);
    return new Tally(rowCount, isWeighted ? weights[index] : rowCount, tallyRecencies);
  }

  /** Returns the tallies at the first {@code count} of {@code indexes}. */
  TallyArray selectTallies(int[] indexes, int count) {
    var selected = new TallyArray(format, count);
    // This loop has no branch, so its cache misses overlap.
    for (int i = 0; i < count; i++) {
      selected.smallRowCounts[i] = smallRowCounts[indexes[i]];
    }
    if (!hasOnlyRowCounts() || !largeRowCounts.isEmpty()) {
      for (int i = 0; i < count; i++) {
        selected.addWeightAndRecencies(i, this, indexes[i]);
        if (selected.smallRowCounts[i] == (byte) OVERFLOW_MARKER) {
          selected.setRowCount(i, getRowCount(indexes[i]));
        }
      }
    }
    return selected;
  }

  /** Adds the tally at {@code addendIndex} of {@code addends} to the one at {@code index}. */
  void addTally(int index, TallyArray addends, int addendIndex) {
    setRowCount(index, getRowCount(index) + addends.getRowCount(addendIndex));
    addWeightAndRecencies(index, addends, addendIndex);
  }

  /**
   * Sets the empty tally at {@code index} to the sum of the other {@code addends} at the given
   * indexes.
   */
  void sumOtherTallies(int index, TallyArray addends, int[] indexes, int start, int end) {
    long rowCount = 0;
    for (int i = start; i < end; i++) {
      rowCount += addends.getRowCount(indexes[i]);
    }
    setRowCount(index, rowCount - addends.getRowCount(index));
    if (!hasOnlyRowCounts()) {
      for (int i = start; i < end; i++) {
        if (indexes[i] != index) {
          addWeightAndRecencies(index, addends, indexes[i]);
        }
      }
    }
  }

  /** Like {@link #addTally}, for a caller that accumulates large row counts itself. */
  void addWeightAndRecencies(int index, TallyArray addends, int addendIndex) {
    if (isWeighted) {
      weights[index] += addends.weights[addendIndex];
    }
    for (int preference = 0; preference < recencies.length; preference++) {
      recencies[preference][index] =
          Math.max(recencies[preference][index], addends.recencies[preference][addendIndex]);
    }
  }

  void setRowCount(int index, long rowCount) {
    smallRowCounts[index] = (byte) Math.min(rowCount, OVERFLOW_MARKER);
    if (rowCount >= OVERFLOW_MARKER) {
      largeRowCounts.put(index, rowCount);
    }
  }

  void clearTally(int index) {
    setRowCount(index, 0);
    if (isWeighted) {
      weights[index] = 0;
    }
    for (long[] columnRecencies : recencies) {
      columnRecencies[index] = Recency.NONE;
    }
  }

  /** Writes a tally of at least one row. */
  void writeTally(int index, BitWriter writer) {
    writer.writeGamma(getRowCount(index));
    if (isWeighted) {
      writer.writeGamma(weights[index] + 1);
    }
    for (long[] columnRecencies : recencies) {
      writer.writeBoolean(columnRecencies[index] != Recency.NONE);
      if (columnRecencies[index] != Recency.NONE) {
        writer.writeLong(columnRecencies[index]);
      }
    }
  }

  void readTally(int index, BitReader reader) {
    setRowCount(index, reader.readGamma());
    if (isWeighted) {
      weights[index] = reader.readGamma() - 1;
    }
    for (long[] columnRecencies : recencies) {
      columnRecencies[index] = reader.readBoolean() ? reader.readLong() : Recency.NONE;
    }
  }
}
