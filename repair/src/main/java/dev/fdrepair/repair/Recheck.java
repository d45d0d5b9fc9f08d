package dev.fdrepair.repair;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.local.HeapRowBatch;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last check before a commit. It applies the patch to the snapshot and counts the resulting
 * rows in a new counter with another seed, so it shares no state with the counts of the repair.
 */
final class Recheck {
  private Recheck() {}

  /** Throws ABORTED on every worker unless the patched table satisfies the rules. Collective. */
  static void checkTable(WorkerContext context, WorkingTable table, CountOptions options) {
    var recountOptions =
        new CountOptions(
            Hashes.mixBits(options.seed() + 1),
            options.resolverStrategy(),
            options.splitsHeavyGroups(),
            options.memoryBudgetBytes());
    List<Rule> rules = context.rules().rules();
    long[] groupCounts =
        context
            .createCounter(applyPatch(table), recountOptions)
            .findViolations(rules.stream().map(Rule::dependent).toList(), RowSelection.DISSENTING)
            .groupCountsByRule();
    for (Rule rule : rules) {
      if (groupCounts[rule.index()] > 0 && !rule.isApproximate()) {
        throw new FdRepairException(
            ErrorCode.ABORTED,
            "the recheck found %d groups that violate rule \"%s\""
                .formatted(groupCounts[rule.index()], rule.text()));
      }
    }
  }

  /** Returns a table in which the rewritten rows have moved to an additional batch. */
  private static WorkingTable applyPatch(WorkingTable table) {
    Snapshot snapshot = table.getSnapshot();
    int columnCount = table.getSchema().getColumnCount();
    List<RowBatch> batches = new ArrayList<>();
    List<@Nullable Value[]> rewrittenRows = new ArrayList<>();
    for (List<Rewrite> rewrites : table.getRewrites()) {
      RowBatch batch = snapshot.getBatch(batches.size());
      var deletedRows = (BitSet) batch.getDeletedRows().clone();
      for (Rewrite rewrite : rewrites) {
        if (!deletedRows.get(rewrite.row())) {
          deletedRows.set(rewrite.row());
          @Nullable Value[] cells = new Value[columnCount];
          for (int column = 0; column < columnCount; column++) {
            cells[column] = batch.getColumn(column).getValue(rewrite.row());
          }
          rewrittenRows.add(cells);
        }
        @Nullable Value[] cells = rewrittenRows.getLast();
        cells[rewrite.column()] = rewrite.newValue();
      }
      batches.add(new FilteredBatch(batch, deletedRows));
    }
    batches.add(HeapRowBatch.of(columnCount, rewrittenRows));
    var allRewrittenRows = new BitSet();
    allRewrittenRows.set(0, rewrittenRows.size());
    TouchedCells touchedCells = table.getTouchedCells();
    return new WorkingTable(
        table.getSchema(),
        table.getRuleSet(),
        batches,
        touchedCells == null
            ? null
            : (batchIndex, column) ->
                batchIndex < snapshot.getBatchCount()
                    ? touchedCells.getTouchedRows(batchIndex, column)
                    : allRewrittenRows);
  }

  private record FilteredBatch(RowBatch batch, BitSet deletedRows) implements RowBatch {
    @Override
    public int getRowCount() {
      return batch.getRowCount();
    }

    @Override
    public BitSet getDeletedRows() {
      return deletedRows;
    }

    @Override
    public ColumnVector getColumn(int column) {
      return batch.getColumn(column);
    }

    @Override
    public @Nullable RowHashes getRowHashes() {
      return batch.getRowHashes();
    }

    @Override
    public long getEditTimeMillis(int row, int column) {
      return 0;
    }
  }
}
