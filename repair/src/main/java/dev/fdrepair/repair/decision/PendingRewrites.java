package dev.fdrepair.repair.decision;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The rewrites of one phase. They reach the table only after its last lookup, so that a row sees
 * the same counts in whichever batch it is. The pass task owns an instance.
 */
final class PendingRewrites implements AutoCloseable {
  private static final long BYTES_PER_CELL = 700;

  private final WorkingTable table;
  private final MemoryAccount memory;
  private final List<DecisionWriter.RowRewrites> rows = new ArrayList<>();

  PendingRewrites(EngineContext context) {
    table = context.getTable();
    memory = context.memory().openChild();
  }

  void addRow(DecisionWriter.RowRewrites rewrites) {
    memory.reserveBytes(BYTES_PER_CELL * rewrites.cells().size());
    rows.add(rewrites);
  }

  void applyRewrites() {
    rows.forEach(rewrites -> rewrites.applyTo(table));
  }

  @Override
  public void close() {
    memory.close();
  }
}
