package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.ByteSlice;

/**
 * The rewrites of one phase. They reach the table only after its last lookup, so that a row sees
 * the same counts in whichever batch it is. The pass task owns an instance.
 */
final class PendingRewrites implements AutoCloseable {
  private final WorkingTable table;
  private final SlabPool pool;
  private final SpillableStringList rows;

  PendingRewrites(EngineContext context) {
    table = context.getTable();
    pool = context.slabs().openChild();
    rows = new SpillableStringList(pool);
  }

  /** Adds a result of {@link WorkingTable#encodeRewrites}. */
  void addRow(byte[] encodedRewrites) {
    addRow(ByteSlice.of(encodedRewrites));
  }

  void addRow(ByteSlice encodedRewrites) {
    rows.addString(encodedRewrites);
  }

  void applyRewrites() {
    for (int index = 0; index < rows.getSize(); index++) {
      table.applyRewrites(rows.getString(index));
    }
  }

  @Override
  public void close() {
    pool.releaseAll();
  }
}
