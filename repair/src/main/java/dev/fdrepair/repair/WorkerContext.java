package dev.fdrepair.repair;

import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.aggregate.CountPlanner;
import dev.fdrepair.repair.count.aggregate.DistributedGroupCounter;
import dev.fdrepair.repair.count.index.IndexFormat;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's input to a pass, a verification or a check.
 *
 * @param batches this worker's part of the snapshot
 * @param memoryBudgetBytes the heap that the job's messages and hash tables may occupy
 * @param tupleCache may be shared with earlier and later jobs
 * @param phaseListener receives each phase when it starts, on the calling task
 */
public record WorkerContext(
    Schema schema,
    RuleSet rules,
    List<RowBatch> batches,
    Exchange exchange,
    Scheduler scheduler,
    long memoryBudgetBytes,
    ScratchSpace scratchSpace,
    SegmentTupleCache tupleCache,
    Consumer<Phase> phaseListener) {

  /** Creates the input of a job that has a cache of its own. */
  public WorkerContext(
      Schema schema,
      RuleSet rules,
      List<RowBatch> batches,
      Exchange exchange,
      Scheduler scheduler,
      long memoryBudgetBytes,
      ScratchSpace scratchSpace,
      Consumer<Phase> phaseListener) {
    this(
        schema,
        rules,
        batches,
        exchange,
        scheduler,
        memoryBudgetBytes,
        scratchSpace,
        new SegmentTupleCache(exchange.getMemory(), memoryBudgetBytes),
        phaseListener);
  }

  /** Returns the same job with other rules and rows. */
  public WorkerContext withTable(RuleSet otherRules, List<RowBatch> otherBatches) {
    return new WorkerContext(
        schema,
        otherRules,
        otherBatches,
        exchange,
        scheduler,
        memoryBudgetBytes,
        scratchSpace,
        tupleCache,
        phaseListener);
  }

  /** Creates the counter of {@code table}, within this worker's memory budget. Collective. */
  public GroupCounter createCounter(WorkingTable table, CountOptions options) {
    return new DistributedGroupCounter(planCount(table, options, null));
  }

  /**
   * Indexes the snapshot for later passes. Collective.
   *
   * @param indexMemory pays for the construction, and then for the heap that the index keeps
   * @param indexSpace holds the index, which leaves the heap to other jobs
   */
  public RetainedIndex buildRetainedIndex(
      CountOptions options, MemoryAccount indexMemory, ScratchSpace indexSpace) {
    return planCount(
            new WorkingTable(schema, rules, batches), options, null, indexMemory, indexSpace)
        .buildRetainedIndex();
  }

  /**
   * Reads an index that this worker has built on the same rows. It does not communicate.
   *
   * @param indexMemory pays for the heap that the index keeps
   */
  public RetainedIndex readRetainedIndex(ArrayReader reader, MemoryAccount indexMemory) {
    return IndexFormat.readIndex(
        reader,
        new WorkingTable(schema, rules.withReferenceValues(Map.of()), batches),
        exchange,
        scheduler,
        new SlabPool(memoryBudgetBytes, indexMemory, ScratchSpace.HEAP),
        tupleCache);
  }

  /** Whether few enough rows have changed since {@code index} was built to keep it. Collective. */
  public boolean isIndexCurrent(RetainedIndex index, CountOptions options) {
    return planCount(new WorkingTable(schema, rules, batches), options, null).isIndexCurrent(index);
  }

  public CountPlanner planCount(
      WorkingTable table, CountOptions options, @Nullable RetainedIndex retainedIndex) {
    return planCount(table, options, retainedIndex, exchange.getMemory(), scratchSpace);
  }

  private CountPlanner planCount(
      WorkingTable table,
      CountOptions options,
      @Nullable RetainedIndex retainedIndex,
      MemoryAccount memory,
      ScratchSpace space) {
    long budgetBytes = Math.min(memoryBudgetBytes, options.memoryBudgetBytes());
    return new CountPlanner(
        table,
        exchange,
        scheduler,
        new SlabPool(budgetBytes, memory, space),
        tupleCache,
        new CountOptions(options.seed(), options.splitsHeavyGroups(), budgetBytes),
        retainedIndex);
  }
}
