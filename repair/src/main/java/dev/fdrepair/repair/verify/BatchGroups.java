package dev.fdrepair.repair.verify;

import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntFunction;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Groups the rows of one batch after another on their dictionary codes, in reused arrays. A key
 * with several codes can have several groups. One thread at a time uses an instance.
 */
final class BatchGroups {
  /** Reading one row's code costs about as much as reading this many in bulk. */
  private static final int MIN_ROWS_PER_RANDOM_READ = 8;

  private final int[] chunkCodes = new int[ColumnVector.CHUNK_SIZE];
  private int rowCount;
  private int[] groupIdsByRow = {};

  /** The ids below this include some that no row has. */
  private int groupIdCount;

  // By group id. A rejected group has a row count of 0.
  private int[] firstRows = {};
  private int[] rowCounts = {};
  private int[] firstCodes = {};
  private int[] differingDependents = {};

  /** Groups the live rows that pass the filters of {@code scope}. */
  void groupRows(RowBatch batch, Scope scope) {
    rowCount = batch.getRowCount();
    List<ColumnVector> groupingColumns =
        scope.filters().stream()

            // The first column must reject NULL; see groupByColumn.
            .sorted(
                Comparator.comparing((ColumnPredicate filter) -> filter.matchesCell(null))
                    .thenComparingInt(
                        filter -> -batch.getColumn(filter.column()).getDictionarySize()))
            .map(filter -> batch.getColumn(filter.column()))
            .toList();
    groupByColumn(groupingColumns.getFirst(), batch.getDeletedRows());
    for (ColumnVector column : groupingColumns.subList(1, groupingColumns.size())) {
      if ((long) groupIdCount * column.getDictionarySize() <= rowCount) {
        multiplyGroups(column);
      } else {
        splitGroups(column);
      }
    }
    countRows();
    batch.getDeletedRows().stream().forEach(row -> rowCounts[groupIdsByRow[row]] = 0);
    for (ColumnPredicate filter : scope.filters()) {
      filterGroups(batch.getColumn(filter.column()), filter, groupingColumns.size() == 1);
    }
  }

  /** Compares the dependents of each grouped row with those of its group's first row. */
  void compareDependents(RowBatch batch, Scope scope) {
    differingDependents = clearArray(differingDependents, 0);
    List<Integer> dependents = scope.getDependents();
    for (int i = 0; i < dependents.size(); i++) {
      markDifferences(batch, dependents.get(i), 1 << i);
    }
  }

  BitSet findFirstRows() {
    long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    for (int id = 0; id < groupIdCount; id++) {
      if (rowCounts[id] > 0) {
        words[firstRows[id] / Long.SIZE] |= 1L << firstRows[id];
      }
    }
    return BitSet.valueOf(words);
  }

  /** Returns a histogram of the groups' row counts, in which larger ones count as the maximum. */
  int[] countGroupsBySize(int maxRowCount) {
    int[] groupCounts = new int[maxRowCount + 1];
    for (int id = 0; id < groupIdCount; id++) {
      groupCounts[Math.min(rowCounts[id], maxRowCount)]++;
    }
    return groupCounts;
  }

  /** Returns 0 if {@code row} is in no group. */
  int getGroupRowCount(int row) {
    return rowCounts[groupIdsByRow[row]];
  }

  /** Describes the group of {@code row} in {@code record}, after {@link #compareDependents}. */
  void copyCounts(int row, GroupRecord record) {
    record.rowCount = rowCounts[groupIdsByRow[row]];
    record.differingDependents = differingDependents[groupIdsByRow[row]];
  }

  /** Deleted rows count as NULL, so they share a group only with rows that a filter rejects. */
  private void groupByColumn(ColumnVector column, BitSet deletedRows) {
    groupIdsByRow = IntArrays.ensureCapacity(groupIdsByRow, rowCount, 0);
    column.readCodes(0, rowCount, groupIdsByRow);
    deletedRows.stream().forEach(row -> groupIdsByRow[row] = ColumnVector.NULL_CODE);
    groupIdCount = column.getDictionarySize();
  }

  /** Gives each pair of a group id and a code of {@code column} an id. */
  private void multiplyGroups(ColumnVector column) {
    int[] ids = groupIdsByRow;
    int codeCount = column.getDictionarySize();
    for (int start = 0; start < rowCount; start += chunkCodes.length) {
      int count = readChunk(column, start);
      for (int i = 0; i < count; i++) {
        ids[start + i] = ids[start + i] * codeCount + chunkCodes[i];
      }
    }
    groupIdCount *= codeCount;
  }

  /** Moves the rows that differ from their group's first row in {@code column} to new groups. */
  private void splitGroups(ColumnVector column) {
    var newIds = new Long2IntOpenHashMap(0, Hash.VERY_FAST_LOAD_FACTOR);
    Long2IntFunction createId = _ -> groupIdCount++;
    visitDifferences(
        column,
        (row, code) -> {
          long pair = ((long) groupIdsByRow[row] << Integer.SIZE) | code;
          groupIdsByRow[row] = newIds.computeIfAbsent(pair, createId);
        });
  }

  private void countRows() {
    firstRows = IntArrays.grow(firstRows, groupIdCount, 0);
    rowCounts = clearArray(rowCounts, 0);
    for (int row = rowCount - 1; row >= 0; row--) {
      int id = groupIdsByRow[row];
      firstRows[id] = row;
      rowCounts[id]++;
    }
  }

  private void filterGroups(ColumnVector column, ColumnPredicate filter, boolean isIdCode) {
    boolean rejectsOnlyNull = filter.values().isEmpty() && !filter.matchesCell(null);
    if (rejectsOnlyNull && isIdCode) {
      rowCounts[ColumnVector.NULL_CODE] = 0;
      return;
    }
    BitSet rejectedCodes;
    if (rejectsOnlyNull) {
      rejectedCodes = new BitSet();
      rejectedCodes.set(ColumnVector.NULL_CODE);
    } else {
      rejectedCodes = column.findCodes(cell -> !filter.matchesCell(cell));
    }
    if (groupIdCount < rowCount / MIN_ROWS_PER_RANDOM_READ) {
      for (int id = 0; id < groupIdCount; id++) {
        if (rowCounts[id] > 0 && rejectedCodes.get(column.getCode(firstRows[id]))) {
          rowCounts[id] = 0;
        }
      }
    } else {
      rejectGroupsOfRows(column, rejectedCodes);
    }
  }

  private void rejectGroupsOfRows(ColumnVector column, BitSet rejectedCodes) {
    int endCode = rejectedCodes.length();
    for (int start = 0; start < rowCount; start += chunkCodes.length) {
      int count = readChunk(column, start);
      for (int i = 0; i < count; i++) {
        if (chunkCodes[i] < endCode && rejectedCodes.get(chunkCodes[i])) {
          rowCounts[groupIdsByRow[start + i]] = 0;
        }
      }
    }
  }

  private void markDifferences(RowBatch batch, int columnIndex, int dependentBit) {
    ColumnVector column = batch.getColumn(columnIndex);
    // Only the codes of the base dictionary are known to have distinct values.
    int distinctCodeCount = batch.getBase().getColumn(columnIndex).getDictionarySize();
    visitDifferences(
        column,
        (row, code) -> {
          int id = groupIdsByRow[row];
          if ((differingDependents[id] & dependentBit) == 0
              && (Math.max(code, firstCodes[id]) < distinctCodeCount
                  || !Objects.equals(
                      column.decodeValue(code), column.decodeValue(firstCodes[id])))) {
            differingDependents[id] |= dependentBit;
          }
        });
  }

  /** Sets {@link #firstCodes}, and visits each row whose code is not its group's first. */
  private void visitDifferences(ColumnVector column, CodeVisitor visitor) {
    firstCodes = clearArray(firstCodes, -1);
    for (int start = 0; start < rowCount; start += chunkCodes.length) {
      int count = readChunk(column, start);
      for (int i = findDifference(start, 0, count);
          i < count;
          i = findDifference(start, i + 1, count)) {
        visitor.visitCode(start + i, chunkCodes[i]);
      }
    }
  }

  /** Returns the next index in the chunk whose code is not its group's first, or {@code count}. */
  private int findDifference(int chunkStart, int startIndex, int count) {
    for (int i = startIndex; i < count; i++) {
      int id = groupIdsByRow[chunkStart + i];
      int code = chunkCodes[i];
      // Replaces -1 by the code without a branch, which would be unpredictable.
      int firstCode = firstCodes[id] & (code | ~(firstCodes[id] >> (Integer.SIZE - 1)));
      firstCodes[id] = firstCode;
      if (code != firstCode) {
        return i;
      }
    }
    return count;
  }

  private int readChunk(ColumnVector column, int start) {
    int count = Math.min(chunkCodes.length, rowCount - start);
    column.readCodes(start, count, chunkCodes);
    return count;
  }

  /** Returns {@code array} or a larger one, with {@code value} at every group id. */
  private int[] clearArray(int[] array, int value) {
    int[] cleared = IntArrays.grow(array, groupIdCount, 0);
    Arrays.fill(cleared, 0, groupIdCount, value);
    return cleared;
  }

  @FunctionalInterface
  private interface CodeVisitor {
    void visitCode(int row, int code);
  }
}
