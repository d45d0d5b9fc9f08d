package dev.fdrepair.repair.verify;

import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Groups the rows of one batch after another on their dictionary codes, in reused arrays. An
 * <em>index</em> is a position in the list of scanned rows, and a group is identified by the index
 * of its first row. One thread at a time uses an instance.
 */
final class BatchGroups {
  private static final int ABSENT = -1;

  /** With fewer rows than one in this many, their codes are gathered instead of read in bulk. */
  private static final int MIN_SPARSE_ROW_DISTANCE = 4;

  private int[] rows = {};
  private int[] codes = {};
  private int[] firstIndexes = {};
  private int[] firstIndexesByCode = {};

  // By the index of a group's first row. A rejected group has a row count of 0.
  private int[] rowCounts = {};
  private int[] differingRowCounts = {};
  private int[] differingDependents = {};

  private int[] groups = {};
  private final BitSet differingIndexes = new BitSet();
  private boolean isSparse;
  private int indexCount;
  private int groupCount;

  /** Groups all rows but {@code excludedRows}, and compares each with its group's first row. */
  void groupRows(RowBatch batch, BitSet excludedRows, TupleLayout layout) {
    selectRows(batch.getRowCount(), excludedRows);
    BitSet excludedIndexes = isSparse ? new BitSet() : excludedRows;
    Scope scope = layout.scope();
    List<ColumnVector> groupingColumns =
        scope.filters().stream()

            // The first column must reject NULL; see groupByColumn.
            .sorted(
                Comparator.comparing((ColumnPredicate filter) -> filter.matchesCell(null))
                    .thenComparingInt(
                        filter -> -batch.getColumn(filter.column()).getDictionarySize()))
            .map(filter -> batch.getColumn(filter.column()))
            .toList();
    groupByColumn(groupingColumns.getFirst(), excludedIndexes);
    groupingColumns.stream().skip(1).forEach(this::splitGroups);
    listGroups(excludedIndexes);
    scope.filters().forEach(filter -> filterGroups(batch.getColumn(filter.column()), filter));

    differingIndexes.clear();
    int keyCount = scope.getKeyColumns().size();
    for (int i = 0; keyCount + i < layout.columns().size(); i++) {
      int dependentBit = i < scope.rules().size() ? 1 << i : 0;
      markDifferences(batch, layout.columns().get(keyCount + i), dependentBit);
    }
    differingIndexes.stream().forEach(index -> differingRowCounts[firstIndexes[index]]++);
  }

  int getGroupCount() {
    return groupCount;
  }

  int getFirstRow(int groupNumber) {
    return rows[groups[groupNumber]];
  }

  void copyCounts(int groupNumber, GroupRecord record) {
    int group = groups[groupNumber];
    record.rowCount = rowCounts[group];
    record.matchingRowCount = record.rowCount - differingRowCounts[group];
    record.differingDependents = differingDependents[group];
  }

  /** Adds the rows that are in a group and equal its first row in all columns of the layout. */
  void collectMatchingRows(BitSet matchingRows) {
    for (int i = 0; i < indexCount; i++) {
      if (rowCounts[firstIndexes[i]] > 0 && !differingIndexes.get(i)) {
        matchingRows.set(rows[i]);
      }
    }
  }

  private void selectRows(int rowCount, BitSet excludedRows) {
    int includedCount = rowCount - excludedRows.cardinality();
    isSparse = includedCount < rowCount / MIN_SPARSE_ROW_DISTANCE;
    indexCount = isSparse ? includedCount : rowCount;
    if (indexCount > rows.length) {
      rows = new int[indexCount];
      codes = new int[indexCount];
      firstIndexes = new int[indexCount];
      rowCounts = new int[indexCount];
      differingRowCounts = new int[indexCount];
      differingDependents = new int[indexCount];
      groups = new int[indexCount];
    }
    int row = -1;
    for (int i = 0; i < indexCount; i++) {
      row = isSparse ? excludedRows.nextClearBit(row + 1) : i;
      rows[i] = row;
    }
  }

  private void readCodes(ColumnVector column) {
    if (isSparse) {
      column.gatherCodes(rows, indexCount, codes);
    } else {
      column.readCodes(0, indexCount, codes);
    }
  }

  /** Excluded rows count as NULL, so they share a group only with rows that a filter rejects. */
  private void groupByColumn(ColumnVector column, BitSet excludedIndexes) {
    readCodes(column);
    excludedIndexes.stream().forEach(index -> codes[index] = ColumnVector.NULL_CODE);
    firstIndexesByCode = IntArrays.ensureCapacity(firstIndexesByCode, column.getDictionarySize());
    for (int i = indexCount - 1; i >= 0; i--) {
      firstIndexesByCode[codes[i]] = i;
    }
    for (int i = 0; i < indexCount; i++) {
      firstIndexes[i] = firstIndexesByCode[codes[i]];
    }
  }

  /** Moves the rows that differ from their group's first row in {@code column} to new groups. */
  private void splitGroups(ColumnVector column) {
    readCodes(column);
    var newGroups = new Long2IntOpenHashMap(0, Long2IntOpenHashMap.VERY_FAST_LOAD_FACTOR);
    newGroups.defaultReturnValue(ABSENT);
    for (int i = 0; i < indexCount; i++) {
      if (codes[i] != codes[firstIndexes[i]]) {
        int group = newGroups.putIfAbsent(((long) firstIndexes[i] << Integer.SIZE) | codes[i], i);
        firstIndexes[i] = group == ABSENT ? i : group;
      }
    }
  }

  private void listGroups(BitSet excludedIndexes) {
    groupCount = 0;
    for (int i = 0; i < indexCount; i++) {
      if (firstIndexes[i] == i) {
        groups[groupCount++] = i;
        rowCounts[i] = 0;
        differingRowCounts[i] = 0;
        differingDependents[i] = 0;
      }
      rowCounts[firstIndexes[i]]++;
    }
    excludedIndexes.stream().forEach(index -> rowCounts[index] = 0);
  }

  private void filterGroups(ColumnVector column, ColumnPredicate filter) {
    var testedCodes = new BitSet();
    var rejectedCodes = new BitSet();
    testedCodes.set(ColumnVector.NULL_CODE);
    rejectedCodes.set(ColumnVector.NULL_CODE, !filter.matchesCell(null));
    boolean acceptsEveryValue = filter.values().isEmpty() && !filter.matchesCell(null);
    int acceptedCount = 0;
    for (int i = 0; i < groupCount; i++) {
      int group = groups[i];
      int code = column.getCode(rows[group]);
      if (!acceptsEveryValue && !testedCodes.get(code)) {
        testedCodes.set(code);
        rejectedCodes.set(code, !filter.matchesCell(column.decodeValue(code)));
      }
      if (rejectedCodes.get(code)) {
        rowCounts[group] = 0;
      } else if (rowCounts[group] > 0) {
        groups[acceptedCount++] = group;
      }
    }
    groupCount = acceptedCount;
  }

  private void markDifferences(RowBatch batch, int columnIndex, int dependentBit) {
    ColumnVector column = batch.getColumn(columnIndex);
    // Only the codes of the base dictionary are known to have distinct values.
    int distinctCodeCount = batch.getBase().getColumn(columnIndex).getDictionarySize();
    readCodes(column);
    for (int i = 0; i < indexCount; i++) {
      int firstCode = codes[firstIndexes[i]];
      if (codes[i] != firstCode
          && (Math.max(codes[i], firstCode) < distinctCodeCount
              || !Objects.equals(column.decodeValue(codes[i]), column.decodeValue(firstCode)))) {
        differingDependents[firstIndexes[i]] |= dependentBit;
        differingIndexes.set(i);
      }
    }
  }
}
