package dev.fdrepair.bench.engine;

import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;

/** The first {@code rowCount} rows of a larger table. Its identifiers are nearly unique in them. */
record WorkloadPrefix(Workload wholeTable, long rowCount) implements Workload {
  @Override
  public Schema getSchema() {
    return wholeTable.getSchema();
  }

  @Override
  public String getRulesText() {
    return wholeTable.getRulesText();
  }

  @Override
  public long getRowCount() {
    return rowCount;
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    wholeTable.generateCleanRow(id, row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    wholeTable.generateDirtyRow(id, row);
  }
}
