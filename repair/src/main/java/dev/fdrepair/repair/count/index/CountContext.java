package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.CellCache;
import dev.fdrepair.repair.count.codec.TupleCursor;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.ExceptedCells;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;

/**
 * What all parts of one worker's counter share.
 *
 * @param maxWorkerRowCount the most live rows that any worker has
 */
public record CountContext(
    WorkingTable table,
    ExceptedCells exceptions,
    Exchange exchange,
    KeyOwners owners,
    Scheduler scheduler,
    SlabPool slabs,
    SegmentTupleCache tupleCache,
    CellCache cellCache,
    CountOptions options,
    TupleHasher hasher,
    long tableRowCount,
    long maxWorkerRowCount) {

  /** With less budget, the decisions on 1% dirty rows need the heap that the index would take. */
  private static final int MIN_BUDGET_BYTES_PER_ROW = 80;

  /** No key of a sparse table is split, so one worker may own all tuples. */
  private static final int MIN_BUDGET_BYTES_PER_SPARSE_ROW = 256;

  /** Whether the budget is small in relation to the rows. It is equal on all workers. */
  public boolean isTableLarge() {
    return maxWorkerRowCount > options.memoryBudgetBytes() / MIN_BUDGET_BYTES_PER_ROW;
  }

  /**
   * Whether the table has fewer rows than there are pairs of workers, and one worker could count
   * all of them. A round then costs more than the work or the bytes that it could save. It is equal
   * on all workers.
   */
  public boolean isTableSparse() {
    return tableRowCount < (long) getWorkerCount() * getWorkerCount()
        && tableRowCount <= options.memoryBudgetBytes() / MIN_BUDGET_BYTES_PER_SPARSE_ROW;
  }

  public CountContext withSlabs(SlabPool otherSlabs) {
    return new CountContext(
        table,
        exceptions,
        exchange,
        owners,
        scheduler,
        otherSlabs,
        tupleCache,
        cellCache,
        options,
        hasher,
        tableRowCount,
        maxWorkerRowCount);
  }

  /** Returns the context for another view of the same rows. */
  CountContext withTable(WorkingTable otherTable) {
    return new CountContext(
        otherTable,
        exceptions,
        exchange,
        owners,
        scheduler,
        slabs,
        tupleCache,
        cellCache,
        options,
        hasher,
        tableRowCount,
        maxWorkerRowCount);
  }

  /** Returns a cursor over rows that the pass reads several times, such as the changed ones. */
  public TupleCursor openCachedCursor(Grouping grouping, int[] rows) {
    return new TupleCursor(
        table, exceptions, grouping, rows, cellCache.openCursor(grouping.listColumns(), rows));
  }

  public Snapshot getSnapshot() {
    return table.getSnapshot();
  }

  public int getWorkerIndex() {
    return owners.getLocalWorker();
  }

  public int getWorkerCount() {
    return owners.getWorkerCount();
  }

  public int getOwner(long keyHash) {
    return owners.getOwner(keyHash);
  }
}
