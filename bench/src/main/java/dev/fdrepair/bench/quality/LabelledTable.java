package dev.fdrepair.bench.quality;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import java.util.List;

/** A table before a pass, with its ground truth. The empty string is NULL. */
public interface LabelledTable {
  Schema getSchema();

  List<Rule> getRules();

  int getRowCount();

  List<String> getStoredRow(int rowId);

  List<String> getTrueRow(int rowId);

  /** Returns the mechanism that produced a wrong stored cell. */
  String getErrorType(int rowId, int column);

  default boolean isCorrect(int rowId, int column) {
    return getStoredRow(rowId).get(column).equals(getTrueRow(rowId).get(column));
  }

  /** Returns the determinant of {@code rule} in {@code row}, or no cells if one of them is NULL. */
  static List<String> getGroupKey(Rule rule, List<String> row) {
    List<String> key = rule.determinant().stream().map(row::get).toList();
    return key.contains("") ? List.of() : key;
  }
}
