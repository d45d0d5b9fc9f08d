package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;

/**
 * A fixed number of non-negative tallies in primitive arrays, initially empty. Nearly all row
 * counts are small, so each takes one byte and the others overflow into a map. Threads may write
 * different tallies at the same time, while none reads.
 */
final class TallyArray {
  private static final int OVERFLOW_MARKER = 0xFF;

  private final TallyFormat format;
  private final byte[] smallRowCounts;
  private final Int2LongOpenHashMap largeRowCounts = new Int2LongOpenHashMap();
  private final boolean isWeighted;
  private final long[] weights;
  private final long[][] recencies;
  private boolean hasSingleRows;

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
  static TallyArray ofRows(TallyFormat format, WorkingTable table, RowSet rows) {
    var tallies = new TallyArray(format, rows.getSourceCount());
    Arrays.fill(tallies.smallRowCounts, (byte) 1);
    tallies.hasSingleRows = true;
    if (!tallies.hasOnlyRowCounts()) {
      for (int source = 0; source < rows.getSourceCount(); source++) {
        if (table.getSnapshot().isLive(rows.getRow(source))) {
          tallies.setWeightAndRecencies(source, table, rows.getRow(source));
        }
      }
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

  /**
   * For each i below {@code count}, sets {@code rowCounts[i]} to the row count at {@code
   * indexes[i]}.
   */
  void gatherRowCounts(int[] indexes, int count, long[] rowCounts) {
    if (hasSingleRows) {
      Arrays.fill(rowCounts, 0, count, 1);
      return;
    }
    for (int i = 0; i < count; i++) {
      rowCounts[i] = Byte.toUnsignedInt(smallRowCounts[indexes[i]]);
    }
    if (!largeRowCounts.isEmpty()) {
      for (int i = 0; i < count; i++) {
        rowCounts[i] = getRowCount(indexes[i]);
      }
    }
  }

  /** Copies {@code count} row counts, from index {@code start} on, to the start of the array. */
  void readRowCounts(int start, int count, long[] rowCounts) {
    if (largeRowCounts.isEmpty()) {
      for (int i = 0; i < count; i++) {
        rowCounts[i] = Byte.toUnsignedInt(smallRowCounts[start + i]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        rowCounts[i] = getRowCount(start + i);
      }
    }
  }

  /** The inverse of {@link #readRowCounts}. */
  void setRowCounts(int start, int count, long[] rowCounts) {
    long overflowBits = 0;
    for (int i = 0; i < count; i++) {
      smallRowCounts[start + i] = (byte) rowCounts[i];
      overflowBits |= rowCounts[i] + 1;
    }
    if (overflowBits > OVERFLOW_MARKER) {
      for (int i = 0; i < count; i++) {
        setRowCount(start + i, rowCounts[i]);
      }
    }
  }

  /** Returns the tallies at {@code indexes}. */
  TallyArray selectTallies(int[] indexes) {
    var selected = new TallyArray(format, indexes.length);
    for (int i = 0; i < indexes.length; i++) {
      selected.copyTally(i, this, indexes[i]);
    }
    return selected;
  }

  void copyTally(int index, TallyArray origin, int originIndex) {
    setRowCount(index, origin.getRowCount(originIndex));
    if (!hasOnlyRowCounts()) {
      copyWeightAndRecencies(index, origin, originIndex);
    }
  }

  /** Copies {@code count} tallies. Within one array, {@code start} must be the lower index. */
  void copyTallies(int start, TallyArray origin, int originStart, int count) {
    if (hasOnlyRowCounts() && origin.largeRowCounts.isEmpty()) {
      System.arraycopy(origin.smallRowCounts, originStart, smallRowCounts, start, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      copyTally(start + i, origin, originStart + i);
    }
  }

  void setRowCount(int index, long rowCount) {
    if (rowCount < OVERFLOW_MARKER) {
      smallRowCounts[index] = (byte) rowCount;
    } else {
      setLargeRowCount(index, rowCount);
    }
  }

  void copyWeightAndRecencies(int index, TallyArray origin, int originIndex) {
    if (isWeighted) {
      weights[index] = origin.weights[originIndex];
    }
    for (int preference = 0; preference < recencies.length; preference++) {
      recencies[preference][index] = origin.recencies[preference][originIndex];
    }
  }

  void addWeightAndRecencies(int index, TallyArray addends, int addendIndex) {
    if (isWeighted) {
      weights[index] += addends.weights[addendIndex];
    }
    for (int preference = 0; preference < recencies.length; preference++) {
      recencies[preference][index] =
          Math.max(recencies[preference][index], addends.recencies[preference][addendIndex]);
    }
  }

  void writeWeightAndRecencies(int index, BitWriter writer) {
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

  void readWeightAndRecencies(int index, BitReader reader) {
    if (isWeighted) {
      weights[index] = reader.readGamma() - 1;
    }
    for (long[] columnRecencies : recencies) {
      columnRecencies[index] = reader.readBoolean() ? reader.readLong() : Recency.NONE;
    }
  }

  private synchronized void setLargeRowCount(int index, long rowCount) {
    smallRowCounts[index] = (byte) OVERFLOW_MARKER;
    largeRowCounts.put(index, rowCount);
  }

  private void setWeightAndRecencies(int index, WorkingTable table, int row) {
    if (isWeighted) {
      weights[index] = table.getWeight(row, format.getTrusts());
    }
    for (int preference = 0; preference < recencies.length; preference++) {
      recencies[preference][index] =
          table.getRecency(row, format.getPreferredColumns().get(preference));
    }
  }
}
