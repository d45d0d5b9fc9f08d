package dev.fdrepair.workload;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A generated table with its rules and its ground truth. A row is a pure function of the workload's
 * parameters and its id in {@code [0, getRowCount())}, so any thread on any machine can generate
 * any row. The primary key is column 0, {@code id}, which holds the id in decimal.
 */
public interface Workload {
  Schema getSchema();

  /** Returns the rules file, which the clean rows satisfy. */
  String getRulesText();

  long getRowCount();

  /** Replaces the content of {@code row} with the ground truth of row {@code id}. */
  void generateCleanRow(long id, RowBuffer row);

  /** Replaces the content of {@code row} with row {@code id}, including its errors. */
  void generateDirtyRow(long id, RowBuffer row);

  /** Describes the error in a wrong cell. The default infers it from the dirty and clean values. */
  default String getErrorType(long id, int column) {
    return TextErrors.classifyError(
        Objects.toString(getDirtyRow(id)[column], ""),
        Objects.toString(getCleanRow(id)[column], ""));
  }

  default RuleSet parseRules() {
    return RulesParser.parseRules("workload rules", getRulesText(), getSchema());
  }

  /** Like {@link #generateCleanRow}, but allocates the cells. */
  default @Nullable Value[] getCleanRow(long id) {
    var row = new RowBuffer();
    generateCleanRow(id, row);
    return row.toValues();
  }

  /** Like {@link #generateDirtyRow}, but allocates the cells. */
  default @Nullable Value[] getDirtyRow(long id) {
    var row = new RowBuffer();
    generateDirtyRow(id, row);
    return row.toValues();
  }
}
