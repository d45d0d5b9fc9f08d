package dev.fdrepair.server.warmup;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;

/**
 * The rows of {@code source} as feed {@code number} sends them. Besides its errors, each has a new
 * value in a column outside the rules, and a few have moved to the entities of another row.
 */
record WarmUpFeed(Workload source, int number) implements Workload {
  private static final String TIME_COLUMN = "updated_at";
  private static final int ROWS_PER_MOVED_ROW = 50;

  @Override
  public Schema getSchema() {
    return source.getSchema();
  }

  @Override
  public String getRulesText() {
    return source.getRulesText();
  }

  @Override
  public long getRowCount() {
    return source.getRowCount();
  }

  @Override
  public void generateCleanRow(long id, RowBuffer row) {
    source.generateCleanRow(findSourceId(id), row);
    setOwnCells(id, row);
  }

  @Override
  public void generateDirtyRow(long id, RowBuffer row) {
    source.generateDirtyRow(findSourceId(id), row);
    setOwnCells(id, row);
  }

  private long findSourceId(long id) {
    long hash = Hashes.mixBits(id) >>> 1;
    return hash % ROWS_PER_MOVED_ROW == 0 ? hash / ROWS_PER_MOVED_ROW % getRowCount() : id;
  }

  private void setOwnCells(long id, RowBuffer row) {
    String[] cells = row.toStrings();
    cells[0] = Long.toString(id);
    cells[getSchema().getColumnIndex(TIME_COLUMN)] = number + "-" + id;
    row.setCells(cells);
  }
}
