package dev.fdrepair.repair.decision;

import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableObjectList;
import dev.fdrepair.repair.table.RewriteCodec;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;

/**
 * The rewrites of one phase. They reach the table only after its last lookup, so that a row sees
 * the same counts in whichever batch it is. The pass task owns an instance.
 */
final class PendingRewrites implements AutoCloseable {
  private static final RecordCodec<DecisionWriter.CellRewrite> CELLS =
      new RecordCodec<>(
          (cell, writer) -> {
            writer.writeVarint(cell.column());
            writer.writeValue(cell.oldValue());
            writer.writeValue(cell.newValue());
            RewriteCodec.CAUSES.encoder().accept(cell.cause(), writer);
          },
          reader ->
              new DecisionWriter.CellRewrite(
                  reader.readInt(),
                  reader.readValue(),
                  reader.readValue(),
                  RewriteCodec.CAUSES.decoder().apply(reader)));

  private static final RecordCodec<DecisionWriter.RowRewrites> ROWS =
      new RecordCodec<>(
          (row, writer) -> {
            writer.writeVarint(row.row());
            writer.writeVarint(row.sourceMask());
            CELLS.toListCodec().encoder().accept(row.cells(), writer);
          },
          reader ->
              new DecisionWriter.RowRewrites(
                  reader.readInt(),
                  reader.readVarint(),
                  CELLS.toListCodec().decoder().apply(reader)));

  private final WorkingTable table;
  private final SlabPool pool;
  private final List<DecisionWriter.RowRewrites> rows;

  PendingRewrites(EngineContext context) {
    table = context.getTable();
    pool = context.slabs().openChild();
    rows = new SpillableObjectList<>(pool, ROWS, PendingRewrites::estimateHeapBytes);
  }

  void addRow(DecisionWriter.RowRewrites rewrites) {
    rows.add(rewrites);
  }

  void applyRewrites() {
    rows.forEach(rewrites -> rewrites.applyTo(table));
  }

  @Override
  public void close() {
    pool.releaseAll();
  }

  private static long estimateHeapBytes(DecisionWriter.RowRewrites row) {
    long byteCount = RewriteCodec.estimateHeapBytes(row.cells().getFirst().cause().decision());
    for (DecisionWriter.CellRewrite cell : row.cells()) {
      byteCount +=
          RewriteCodec.estimateHeapBytes(cell.oldValue())
              + RewriteCodec.estimateHeapBytes(cell.cause());
    }
    return byteCount;
  }
}
