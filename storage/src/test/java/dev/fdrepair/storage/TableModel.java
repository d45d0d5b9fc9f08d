package dev.fdrepair.storage;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.RewriteReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The plain definition of a table: a map of rows, copied for every snapshot. */
final class TableModel {
  /**
   * @param changePosition when a client or a load last changed the cell or superseded its rewrite
   * @param rewritePosition the marker of the last patch that changed it
   */
  record ModelCell(
      String value,
      long writePosition,
      long changePosition,
      long rewritePosition,
      CellHistory history) {
    ModelCell withWrite(Value newValue, CellOrigin origin, long position, long time) {
      if (Objects.equals(Value.ofNullable(value), newValue)) {
        return new ModelCell(value, position, changePosition, rewritePosition, history);
      }
      var change = new CellChange(origin, time, Value.ofNullable(value), newValue);
      return new ModelCell(
          Objects.toString(newValue, null),
          position,
          position,
          rewritePosition,
          history.withChange(change));
    }

    ModelCell withRewrite(CellRewrite rewrite, long markerPosition, long time) {
      Value oldValue = Value.ofNullable(value);
      if (writePosition > markerPosition) {
        return new ModelCell(
            value,
            writePosition,
            Math.max(changePosition, markerPosition + 1),
            rewritePosition,
            history);
      }
      if (Objects.equals(oldValue, rewrite.newValue())) {
        return this;
      }
      CellChange change =
          rewrite.spreadEditTime() == 0
              ? new CellChange(CellOrigin.REWRITE, time, oldValue, rewrite.newValue())
              : new CellChange(
                  CellOrigin.SPREAD_EDIT, rewrite.spreadEditTime(), oldValue, rewrite.newValue());
      return new ModelCell(
          Objects.toString(rewrite.newValue(), null),
          writePosition,
          changePosition,
          markerPosition,
          rewrite.reason() == RewriteReason.UNDO
              ? history.withUndo(oldValue, rewrite.newValue(), time)
              : history.withChange(change));
    }
  }

  final Map<List<Value>, List<ModelCell>> rows = new LinkedHashMap<>();
  long repairPosition;
  private final Schema schema;

  TableModel(Schema schema) {
    this.schema = schema;
  }

  TableModel createCopy() {
    var copy = new TableModel(schema);
    rows.forEach((key, cells) -> copy.rows.put(key, new ArrayList<>(cells)));
    copy.repairPosition = repairPosition;
    return copy;
  }

  List<String> getRow(List<Value> key) {
    return rows.containsKey(key) ? rows.get(key).stream().map(ModelCell::value).toList() : null;
  }

  /** Applies a client's write if {@code origin} is EDIT, or a row of a load if it is LOAD. */
  void putRow(List<Value> key, List<Cell> cells, CellOrigin origin, long position, long time) {
    List<ModelCell> row = rows.get(key);
    if (row != null) {
      cells.forEach(cell ->
          row.set(
              cell.column(),
              row.get(cell.column()).withWrite(cell.value(), origin, position, time)));
      return;
    }
    var values = new Value[schema.getColumnCount()];
    IntStream.range(0, key.size()).forEach(i -> values[schema.keyColumns().get(i)] = key.get(i));
    cells.forEach(cell -> values[cell.column()] = cell.value());
    CellHistory history =
        CellHistory.ofInsert(origin == CellOrigin.EDIT ? CellOrigin.INSERT : origin, time);
    rows.put(
        key,
        new ArrayList<>(
            Stream.of(values)
                .map(value ->
                    new ModelCell(Objects.toString(value, null), position, position, 0, history))
                .toList()));
  }

  boolean isSuperseded(CellRewrite rewrite, long markerPosition) {
    List<ModelCell> row = rows.get(rewrite.key());
    return row == null || row.get(rewrite.column()).writePosition() > markerPosition;
  }

  /** Applies the rewrites that are not superseded, and returns the log. */
  List<LogEntry> applyPatch(List<CellRewrite> rewrites, long markerPosition, long time) {
    List<LogEntry> log = new ArrayList<>();
    for (CellRewrite rewrite : rewrites) {
      log.add(new LogEntry(rewrite, isSuperseded(rewrite, markerPosition)));
      List<ModelCell> row = rows.get(rewrite.key());
      if (row != null) {
        row.set(
            rewrite.column(), row.get(rewrite.column()).withRewrite(rewrite, markerPosition, time));
      }
    }
    return log;
  }
}
