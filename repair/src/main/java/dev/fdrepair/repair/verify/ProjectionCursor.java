package dev.fdrepair.repair.verify;

import dev.fdrepair.core.rules.ColumnPredicate;
import java.util.Arrays;
import java.util.List;

/**
 * Projects one partition of a root's tuples onto a derived scope, as a single block. It merges
 * nearby records of one key, so that a frequent key does not overload its owner.
 */
final class ProjectionCursor implements RecordSource.Cursor {
  private static final int MAX_MERGED_GROUP_COUNT = 2048;

  /** A {@link ColumnPredicate} on the encoded cell {@code cell} of the root's tuples. */
  private record CellFilter(
      int cell, List<byte[]> values, boolean acceptsListed, boolean acceptsNull) {
    static CellFilter create(ColumnPredicate filter, TupleLayout rootLayout) {
      int cell = rootLayout.columns().indexOf(filter.column());
      CellCodec codec = rootLayout.codecs().get(cell);
      return new CellFilter(
          cell,
          filter.values().stream().map(codec::encodeValue).toList(),
          filter.operator() == ColumnPredicate.Operator.IN,
          filter.matchesCell(null));
    }

    boolean acceptsCell(byte[] bytes, int start, int end) {
      for (int i = 0; i < values.size(); i++) {
        if (Arrays.equals(bytes, start, end, values.get(i), 0, values.get(i).length)) {
          return acceptsListed;
        }
      }
      return !acceptsListed && CellCodec.isNull(bytes, start) == acceptsNull;
    }
  }

  private final GroupTable rootTuples;
  private final int scopeIndex;
  private final int keyCount;
  private final int[] projectedCells;
  private final CellFilter[] filters;
  private final int[] cellOffsets;
  private final ByteOutput tuple = new ByteOutput();
  private final GroupRecord projected = new GroupRecord();
  private GroupTable mergedRecords = createTable();

  /** Both layouts must use the same codecs. */
  ProjectionCursor(GroupTable rootTuples, TupleLayout rootLayout, TupleLayout layout) {
    this.rootTuples = rootTuples;
    Scope scope = layout.scope();
    scopeIndex = scope.index();
    keyCount = scope.getKeyColumns().size();
    projectedCells = layout.columns().stream().mapToInt(rootLayout.columns()::indexOf).toArray();
    filters =
        scope.filters().stream()
            .map(filter -> CellFilter.create(filter, rootLayout))
            .toArray(CellFilter[]::new);
    int lastCell =
        scope.streamColumns().mapToInt(rootLayout.columns()::indexOf).max().orElseThrow();
    cellOffsets = new int[lastCell + 2];
  }

  @Override
  public boolean writeBlock(RecordBuffer output) {
    rootTuples.forEachRecord(root -> {
      locateCells(root);
      if (isInGroup(root)) {
        projectRecord(root);
        if (mergedRecords.getGroupCount() == MAX_MERGED_GROUP_COUNT) {
          flushRecords(output);
          mergedRecords = createTable();
        }
      }
    });
    flushRecords(output);
    return false;
  }

  private static GroupTable createTable() {
    var table = new GroupTable(false);
    table.reserveGroups(MAX_MERGED_GROUP_COUNT);
    return table;
  }

  private void locateCells(GroupRecord root) {
    int offset = root.getFirstCellOffset();
    cellOffsets[0] = offset;
    for (int i = 1; i < cellOffsets.length; i++) {
      offset = CellCodec.skipCell(root.bytes, offset);
      cellOffsets[i] = offset;
    }
  }

  private boolean isInGroup(GroupRecord root) {
    for (CellFilter filter : filters) {
      int cell = filter.cell();
      if (!filter.acceptsCell(root.bytes, cellOffsets[cell], cellOffsets[cell + 1])) {
        return false;
      }
    }
    return true;
  }

  private void projectRecord(GroupRecord root) {
    tuple.clear();
    tuple.writeVarint(scopeIndex);
    int keyLength = 0;
    for (int i = 0; i < projectedCells.length; i++) {
      int start = cellOffsets[projectedCells[i]];
      tuple.writeBytes(root.bytes, start, cellOffsets[projectedCells[i] + 1] - start);
      keyLength = i < keyCount ? tuple.getSize() : keyLength;
    }
    projected.setTuple(tuple, keyLength);
    projected.rowCount = root.matchingRowCount;
    projected.matchingRowCount = root.matchingRowCount;
    mergedRecords.addRecord(projected);
  }

  private void flushRecords(RecordBuffer output) {
    mergedRecords.forEachRecord(record -> {
      record.hashKey();
      output.addRecord(record);
    });
  }
}
