package dev.fdrepair.server.shard.state;

import com.google.common.collect.Lists;
import dev.fdrepair.client.filter.ColumnIndexes;
import dev.fdrepair.client.filter.RowFilter;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.RowMutation.Kind;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.wire.CellReader;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.row.Cell;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mutation that is valid for its table. The leader proposes only writes that decode. */
record DecodedMutation(
    Kind kind,
    List<Value> key,
    List<Cell> cells,
    @Nullable RowFilter condition,
    boolean skippable) {
  /** A write of more cells is decoded one mutation at a time. */
  static final int MAX_DECODED_CELL_COUNT = 100_000;

  /** Throws INVALID_INPUT or LIMIT_EXCEEDED unless all mutations of {@code request} decode. */
  static void checkMutations(WriteRequest request, Schema schema) {
    for (RowMutation message : request.getMutationsList()) {
      var _ = decodeMutation(message, schema);
    }
  }

  private static List<DecodedMutation> decodeAll(WriteRequest request, Schema schema) {
    List<DecodedMutation> mutations = new ArrayList<>(request.getMutationsCount());
    for (RowMutation message : request.getMutationsList()) {
      mutations.add(decodeMutation(message, schema));
    }
    return mutations;
  }

  /**
   * Decodes the mutations of a committed write, or throws like {@link #checkMutations}. One of very
   * many cells is decoded at each access.
   */
  static List<DecodedMutation> decodeCommitted(WriteRequest request, Schema schema) {
    long cellCount = 0;
    for (RowMutation message : request.getMutationsList()) {
      cellCount += message.getColumnsCount();
    }
    if (cellCount <= MAX_DECODED_CELL_COUNT) {
      return decodeAll(request, schema);
    }
    checkMutations(request, schema);
    return Lists.transform(request.getMutationsList(), message -> decodeMutation(message, schema));
  }

  private static DecodedMutation decodeMutation(RowMutation message, Schema schema) {
    if (message.getKind() == Kind.UNRECOGNIZED) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "unknown mutation kind " + message.getKindValue());
    }
    return new DecodedMutation(
        message.getKind(),
        decodeKey(message, schema),
        decodeCells(message, schema),
        message.hasCondition() ? RowFilter.compile(message.getCondition(), schema) : null,
        message.getSkippable());
  }

  boolean isDelete() {
    return kind == Kind.DELETE;
  }

  /** Whether the mutation applies whatever the row holds. */
  boolean isUnconditional() {
    return kind == Kind.PUT && condition == null;
  }

  private static List<Value> decodeKey(RowMutation message, Schema schema) {
    List<Value> key = CellReader.decodeKey(message.getKey(), schema.keyColumns().size());
    for (int i = 0; i < key.size(); i++) {
      checkCellSize(schema, schema.keyColumns().get(i), key.get(i));
    }
    return key;
  }

  private static List<Cell> decodeCells(RowMutation message, Schema schema) {
    ColumnIndexes.checkColumns(schema, message.getColumnsList());
    if (message.getKind() == Kind.DELETE && message.getColumnsCount() > 0) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "a delete cannot set cells");
    }
    List<@Nullable Value> values =
        CellReader.decodeCells(message.getCells(), message.getColumnsCount());
    List<Cell> cells = new ArrayList<>(values.size());
    var assignedColumns = new BitSet();
    schema.keyColumns().forEach(assignedColumns::set);
    for (int i = 0; i < values.size(); i++) {
      int column = message.getColumns(i);
      if (assignedColumns.get(column)) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT,
            "cannot set column \"%s\": it is part of the primary key, or is set twice"
                .formatted(schema.getColumnName(column)));
      }
      assignedColumns.set(column);
      checkCellSize(schema, column, values.get(i));
      cells.add(new Cell(column, values.get(i)));
    }
    return cells;
  }

  private static void checkCellSize(Schema schema, int column, @Nullable Value value) {
    if (value != null && value.getLength() > RowLimits.MAX_CELL_BYTES) {
      throw new FdRepairException(
          ErrorCode.LIMIT_EXCEEDED,
          "the cell of column \"%s\" has %d bytes; the limit is %d"
              .formatted(
                  schema.getColumnName(column), value.getLength(), RowLimits.MAX_CELL_BYTES));
    }
  }
}
