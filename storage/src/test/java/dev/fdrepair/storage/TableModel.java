package dev.fdrepair.storage;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The plain definition of a table: a map of rows, copied for every snapshot. */
final class TableModel {
  /**
   * @param rewriteCount the patches that replaced the last written value, less the undos
   */
  record ModelCell(
      String value, long writePosition, long changePosition, long editTime, int rewriteCount) {
    static ModelCell createWritten(String value, long position, long editTime) {
      return new ModelCell(value, position, position, editTime, 0);
    }
  }

  final Map<List<Value>, List<ModelCell>> rows = new LinkedHashMap<>();
  private final Schema schema;

  TableModel(Schema schema) {
    this.schema = schema;
  }

  TableModel createCopy() {
    var copy = new TableModel(schema);
    rows.forEach((key, cells) -> copy.rows.put(key, new ArrayList<>(cells)));
    return copy;
  }

  List<String> getRow(List<Value> key) {
    return rows.containsKey(key) ? rows.get(key).stream().map(ModelCell::value).toList() : null;
  }

  void putRow(List<Value> key, List<Cell> cells, long position, long editTime) {
    List<ModelCell> row = rows.computeIfAbsent(key, _ -> createRow(key, position));
    for (Cell cell : cells) {
      row.set(
          cell.column(),
          ModelCell.createWritten(Objects.toString(cell.value(), null), position, editTime));
    }
  }

  boolean isSuperseded(CellRewrite rewrite, long markerPosition) {
    List<ModelCell> row = rows.get(rewrite.key());
    return row == null || row.get(rewrite.column()).writePosition() > markerPosition;
  }

  /** Applies the rewrites that are not superseded, and returns the log. */
  List<LogEntry> applyPatch(List<CellRewrite> rewrites, long markerPosition) {
    List<LogEntry> log = new ArrayList<>();
    for (CellRewrite rewrite : rewrites) {
      log.add(new LogEntry(rewrite, isSuperseded(rewrite, markerPosition)));
      if (!log.getLast().superseded()) {
        List<ModelCell> row = rows.get(rewrite.key());
        ModelCell cell = row.get(rewrite.column());
        int rewriteCount =
            Math.max(0, cell.rewriteCount() + (rewrite.reason() == RewriteReason.UNDO ? -1 : 1));
        String value = Objects.toString(rewrite.newValue(), null);
        row.set(
            rewrite.column(),
            new ModelCell(
                value, cell.writePosition(), markerPosition, cell.editTime(), rewriteCount));
      }
    }
    return log;
  }

  private List<ModelCell> createRow(List<Value> key, long position) {
    List<ModelCell> row = new ArrayList<>();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      int keyIndex = schema.keyColumns().indexOf(column);
      row.add(
          ModelCell.createWritten(keyIndex < 0 ? null : key.get(keyIndex).toString(), position, 0));
    }
    return row;
  }
}
