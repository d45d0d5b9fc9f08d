package dev.fdrepair.bench.timeline;

import dev.fdrepair.bench.quality.LabelledTable;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.timeline.Event;
import dev.fdrepair.workload.timeline.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored and the true cells during a replay, and the origin of each difference. */
final class TrackedTable implements LabelledTable {
  private static final String OUTDATED = "outdated by a real change";
  private static final String CORRECT = "correct cell";

  private final Schema schema;
  private final List<Rule> rules;
  private final List<List<String>> storedRows = new ArrayList<>();
  private final List<List<String>> trueRows = new ArrayList<>();
  private final Map<CellId, String> errorTypes = new HashMap<>();

  record CellId(int rowId, int column) {}

  TrackedTable(Timeline timeline) {
    schema = timeline.schema();
    rules = timeline.parseRules();
  }

  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public List<Rule> getRules() {
    return rules;
  }

  @Override
  public int getRowCount() {
    return storedRows.size();
  }

  @Override
  public List<String> getStoredRow(int rowId) {
    return storedRows.get(rowId);
  }

  @Override
  public List<String> getTrueRow(int rowId) {
    return trueRows.get(rowId);
  }

  @Override
  public String getErrorType(int rowId, int column) {
    return errorTypes.getOrDefault(new CellId(rowId, column), CORRECT);
  }

  void changeTruth(Event.TruthChange change) {
    int rowId = change.rowId();
    if (rowId == storedRows.size()) {
      storedRows.add(new ArrayList<>(Collections.nCopies(schema.getColumnCount(), "")));
      trueRows.add(change.cells());
      return;
    }
    trueRows.set(rowId, change.cells());
    for (int column = 0; column < schema.getColumnCount(); column++) {
      if (isCorrect(rowId, column)) {
        errorTypes.remove(new CellId(rowId, column));
      } else {
        errorTypes.putIfAbsent(new CellId(rowId, column), OUTDATED);
      }
    }
  }

  void applyUpdate(Event.RowUpdate update) {
    update
        .valuesByColumn()
        .forEach((column, value) -> setCell(update.rowId(), column, value, update.cause()));
  }

  void setCell(int rowId, int column, String value, String cause) {
    String oldValue = storedRows.get(rowId).set(column, value);
    var cell = new CellId(rowId, column);
    if (isCorrect(rowId, column)) {
      errorTypes.remove(cell);
    } else if (!value.equals(oldValue) || !errorTypes.containsKey(cell)) {
      errorTypes.put(cell, cause);
    }
  }

  long countWrongCells() {
    return errorTypes.size();
  }

  /** Counts the cells that are right here and wrong in {@code unrepairedTable}. */
  long countRepairedCells(TrackedTable unrepairedTable) {
    return unrepairedTable.errorTypes.keySet().stream()
        .filter(cell -> !errorTypes.containsKey(cell))
        .count();
  }

  Map<String, Long> countWrongCellsByType() {
    Map<String, Long> counts = new TreeMap<>();
    errorTypes.values().forEach(type -> counts.merge(type, 1L, Long::sum));
    return counts;
  }
}
