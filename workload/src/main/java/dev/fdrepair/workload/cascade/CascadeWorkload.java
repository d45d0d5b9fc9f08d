package dev.fdrepair.workload.cascade;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.WorkloadParameters;
import java.util.List;
import java.util.SplittableRandom;

/** A table of text rows. Parameter {@code error-rate} (0.01) is the share of corrupted rows. */
abstract class CascadeWorkload implements Workload {
  private static final double DEFAULT_ERROR_RATE = 0.01;

  private final Schema schema;
  private final long rowCount;
  private final long seed;
  private final double errorRate;

  CascadeWorkload(WorkloadParameters parameters, List<String> columnNames) {
    schema = Schema.of(columnNames, List.of("id"), List.of());
    rowCount = parameters.getRowCount(Long.MAX_VALUE);
    seed = parameters.getSeed();
    errorRate = parameters.getFraction("error-rate", DEFAULT_ERROR_RATE);
  }

  abstract String[] createCleanCells(long id);

  abstract void corruptCells(String[] cells, SplittableRandom random);

  String[] createDirtyCells(long id, SplittableRandom random) {
    String[] cells = createCleanCells(id);
    if (random.nextDouble() < errorRate) {
      corruptCells(cells, random);
    }
    return cells;
  }

  /** Returns a hash that is a pure function of the seed and the row. */
  final long hashRow(long id) {
    return Hashes.mixBits(Hashes.combineHashes(seed, id));
  }

  @Override
  public final Schema getSchema() {
    return schema;
  }

  @Override
  public final long getRowCount() {
    return rowCount;
  }

  @Override
  public final void generateCleanRow(long id, RowBuffer row) {
    row.setCells(createCleanCells(id));
  }

  @Override
  public final void generateDirtyRow(long id, RowBuffer row) {
    row.setCells(createDirtyCells(id, new SplittableRandom(hashRow(id))));
  }
}
