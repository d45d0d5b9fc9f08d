package dev.fdrepair.bench.quality;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.util.List;

/** A workload's dirty rows with its clean ones, generated on demand. */
record LabelledWorkload(Workload workload) implements LabelledTable {
  @Override
  public Schema getSchema() {
    return workload.getSchema();
  }

  @Override
  public List<Rule> getRules() {
    return workload.parseRules().rules();
  }

  @Override
  public int getRowCount() {
    return Math.toIntExact(workload.getRowCount());
  }

  @Override
  public List<String> getStoredRow(int rowId) {
    var row = new RowBuffer();
    workload.generateDirtyRow(rowId, row);
    return List.of(row.toStrings());
  }

  @Override
  public List<String> getTrueRow(int rowId) {
    var row = new RowBuffer();
    workload.generateCleanRow(rowId, row);
    return List.of(row.toStrings());
  }

  @Override
  public String getErrorType(int rowId, int column) {
    return workload.getErrorType(rowId, column);
  }
}
