package dev.fdrepair.repair.verify;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Counts every rule's violating groups. Every worker calls it, from one task. */
public final class Verifier {
  private static final long MAX_ROUND_BYTES = 64L << 20;

  /** A round is on the heap in growing buffers, and as next, sent and received messages. */
  private static final double ROUND_BUDGET_SHARE = 0.04;

  private static final int ROUND_COPY_COUNT = 5;

  /** A node that leads three shards instead of two has this many times the mean rows. */
  private static final double MAX_BALANCED_ROW_FACTOR = 1.5;

  private static final double MIN_ROUND_SHARE = 0.25;

  /** The share of the budget for all group tables. */
  private static final double TABLE_BUDGET_SHARE = 0.75;

  /** The part of that share for the distinct tuples of colocated scopes. */
  private static final double TUPLE_BUDGET_SHARE = 0.65;

  /** The part of that share for the senders' tables of combined scopes. */
  private static final double COMBINER_BUDGET_SHARE = 0.4;

  /** The threads that encode records may together hold rows of this share of the budget. */
  private static final double ENCODER_BUDGET_SHARE = 0.05;

  /** A combined scope's batches are divided among one task per this many threads. */
  private static final int THREADS_PER_COMBINER = 4;

  private final WorkerContext context;
  private final MemoryAccount memory;
  private final Exchange exchange;
  private final long budgetBytes;
  private final ScopePlanner planner;
  private final Map<Integer, CellCodec> codecsByColumn;
  private final List<TupleLayout> layoutsByScope;
  private final RecordSender sender;
  private final ViolationCounts counts;

  private Verifier(WorkerContext context, MemoryAccount memory) {
    this.memory = memory;
    this.context = context;
    exchange = context.exchange();
    long localBudgetBytes = Math.min(context.memoryBudgetBytes(), memory.getAvailableBytes());
    budgetBytes = exchange.reduceLongs(new long[] {localBudgetBytes}, Math::min)[0];
    List<Scope> scopes = Scope.createScopes(context.rules());
    planner = new ScopePlanner(context, scopes);
    codecsByColumn =
        SharedCodecs.createCodecs(
            context,
            Scope.listColumns(scopes),
            Scope.listColumns(planner.getBulkScopes()),
            budgetBytes);
    layoutsByScope =
        scopes.stream()
            .map(scope -> TupleLayout.create(scope, scope.getDependents(), codecsByColumn))
            .toList();
    sender =
        new RecordSender(
            context.scheduler(), exchange, computeRoundBytes(), countEncoderThreads(scopes));
    counts = new ViolationCounts(scopes);
  }

  /** Returns one entry per rule, in rule order, equal on all workers. */
  public static List<RuleViolations> verifyTable(WorkerContext context) {
    context.phaseListener().accept(Phase.VERIFY);
    try (MemoryAccount memory = context.exchange().getMemory().openChild()) {
      return new Verifier(ExceptionColumns.replaceMarks(context), memory).verifyRules();
    }
  }

  /**
   * A round is proportional to the worker's rows. A worker with more of them would otherwise wait
   * in every round, and then send its rest while all others wait.
   */
  private long computeRoundBytes() {
    double maxRowShare = Math.min(1, MAX_BALANCED_ROW_FACTOR / exchange.getWorkerCount());
    return (long)
        (Math.min(MAX_ROUND_BYTES, getBudgetBytes(ROUND_BUDGET_SHARE))
            * Math.clamp(planner.getRowShare() / maxRowShare, MIN_ROUND_SHARE, 1));
  }

  /** Each thread holds several copies of a row, so long rows are encoded on fewer threads. */
  private int countEncoderThreads(List<Scope> scopes) {
    var columns = Scope.listColumns(scopes);
    long maxRowBytes = 1;
    for (RowBatch batch : context.batches()) {
      long rowBytes = 0;
      for (int column : columns) {
        rowBytes += batch.getColumn(column).getMaxCellBytes();
      }
      maxRowBytes = Math.max(maxRowBytes, rowBytes);
    }
    return Math.clamp(
        getBudgetBytes(ENCODER_BUDGET_SHARE) / maxRowBytes,
        1,
        context.scheduler().getParallelism());
  }

  private List<RuleViolations> verifyRules() {
    // Each further read of the table would otherwise encode every scope again. All workers need the
    // same order.
    if (!tryCheckCombinedScopes()) {
      planner.getCombinedScopes().stream()
          .sorted(Comparator.comparingInt(Scope::index))
          .forEach(this::checkScope);
    }
    for (ColocatedScopes colocation : planner.getColocations()) {
      if (colocation.scopes().size() == 1 || !tryCheckTogether(colocation)) {
        colocation.scopes().forEach(this::checkScope);
      }
    }
    return counts.sumCounts(exchange);
  }

  /** Returns false, and counts nothing, if the groups exceed a worker's budget. */
  private boolean tryCheckCombinedScopes() {
    var groups =
        new OwnedGroups(
            PartitionRange.ALL,
            layoutsByScope,
            getBudgetBytes(TABLE_BUDGET_SHARE - COMBINER_BUDGET_SHARE),
            0);
    try (MemoryAccount senderMemory = memory.openChild();
        MemoryAccount groupMemory = memory.openChild()) {
      sender.setSources(createCombinedSources(senderMemory));
      if (!tryCollectAll(groups, groupMemory)) {
        return false;
      }
      countViolations(groups);
      return true;
    }
  }

  /** Returns false as soon as any worker evicts a partition. */
  private boolean tryCollectAll(OwnedGroups groups, MemoryAccount groupMemory) {
    for (boolean hasMore = true; hasMore; ) {
      hasMore = exchangeRecords(groups, groupMemory);
      if (!groups.getRange().equals(PartitionRange.ALL)) {
        return false;
      }
    }
    return true;
  }

  private List<RecordSource> createCombinedSources(MemoryAccount senderMemory) {
    int parallelism = context.scheduler().getParallelism();
    long combinerBytes = getBudgetBytes(COMBINER_BUDGET_SHARE) / parallelism;
    int batchesPerTask =
        Math.ceilDiv(context.batches().size(), Math.ceilDiv(parallelism, THREADS_PER_COMBINER));
    List<RecordSource> sources = new ArrayList<>();
    for (Scope scope : planner.getCombinedScopes()) {
      TupleLayout layout = layoutsByScope.get(scope.index());
      for (List<RowBatch> batches :
          Lists.partition(context.batches(), Math.max(1, batchesPerTask))) {
        sources.add(workspace ->
            new CombiningCursor(batches, layout, workspace, combinerBytes, senderMemory));
      }
    }
    return sources;
  }

  private void checkScope(Scope scope) {
    TupleLayout layout = layoutsByScope.get(scope.index());
    checkRecords(
        createBatchSources(batch -> workspace -> new BatchCursor(batch, layout, workspace, memory)),
        getBudgetBytes(TABLE_BUDGET_SHARE));
  }

  /** Returns false, and counts nothing, if the distinct tuples exceed a worker's budget. */
  private boolean tryCheckTogether(ColocatedScopes colocation) {
    TupleLayout layout = colocation.createLayout(codecsByColumn);
    long maxTupleBytes = getBudgetBytes(TUPLE_BUDGET_SHARE);
    var tuples =
        new OwnedGroups(
            PartitionRange.ALL,
            layoutsByScope,
            maxTupleBytes,
            colocation.estimateBytesPerTuple(context.scheduler().getParallelism()));
    try (MemoryAccount senderMemory = memory.openChild();
        MemoryAccount tupleMemory = memory.openChild()) {
      sender.setSources(
          createBatchSources(
              batch -> workspace -> new RowCursor(batch, layout, workspace, senderMemory)));
      if (!tryCollectAll(tuples, tupleMemory)) {
        return false;
      }
      checkRecords(
          colocation.createGroupSources(context, layout, tuples.getTables()),
          getBudgetBytes(TABLE_BUDGET_SHARE) - Math.min(tuples.getHeapBytes(), maxTupleBytes));
      return true;
    }
  }

  private List<RecordSource> createBatchSources(Function<RowBatch, RecordSource> sourceOfBatch) {
    return context.batches().stream().map(sourceOfBatch).toList();
  }

  /** Reads {@code sources} once for each range of partitions that fits in {@code maxHeapBytes}. */
  private void checkRecords(List<RecordSource> sources, long maxHeapBytes) {
    PartitionRange range = PartitionRange.ALL;
    while (range.getSize() > 0) {
      sender.setSources(sources);
      var groups = new OwnedGroups(range, layoutsByScope, maxHeapBytes, 0);
      try (MemoryAccount groupMemory = memory.openChild()) {
        for (boolean hasMore = true; hasMore; ) {
          hasMore = exchangeRecords(groups, groupMemory);
        }
        countViolations(groups);
      }
      range = groups.getRange().getNextRange();
    }
  }

  /** Runs one round, and returns whether any worker has more records. */
  private boolean exchangeRecords(OwnedGroups groups, MemoryAccount groupMemory) {
    List<RoundMessage> messages =
        Stream.of(sender.exchangeRound(groups.findFittingRange())).map(RoundMessage::new).toList();
    long receivedBytes = messages.stream().mapToLong(message -> message.getBytes().length).sum();
    groupMemory.resizeTo(groups.getHeapBytes() + ROUND_COPY_COUNT * receivedBytes);
    groups.addMessages(messages, context.scheduler());
    return messages.stream().anyMatch(message -> message.getStatus().hasMore());
  }

  private void countViolations(OwnedGroups groups) {
    List<GroupTable> tables = groups.getTables();
    context.scheduler().runInParallel(tables.size(), i -> counts.addTable(tables.get(i)));
  }

  private long getBudgetBytes(double share) {
    return (long) (share * budgetBytes);
  }
}
