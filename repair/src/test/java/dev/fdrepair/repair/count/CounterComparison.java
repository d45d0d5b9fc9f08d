package dev.fdrepair.repair.count;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.count.aggregate.CountPlanner;
import dev.fdrepair.repair.count.aggregate.DistributedGroupCounter;
import dev.fdrepair.repair.count.index.IndexFormat;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.count.index.SegmentTupleCache;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.VerifiedContent;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.repair.table.WorkingTable;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Records calls and their results on one table with a {@link HashMapGroupCounter}, then replays
 * them on distributed counters. Worker w gets the batches {@code [2w, 2w + 2)}.
 */
final class CounterComparison {
  static final int BATCHES_PER_WORKER = 2;

  private static final RewriteCause CAUSE =
      new RewriteCause(
          0,
          0,
          RewriteReason.VOTE,
          new Explanation("", List.of(), 0, List.of()),
          Decision.fromClass(0, 0, 0, null),
          0);

  private final List<RowBatch> batches;
  private final WorkingTable wholeTable;
  private final GroupCounter reference;
  private final int workerCount;
  private final List<Consumer<Part>> steps = new ArrayList<>();
  private final Set<CountPlan> plans = ConcurrentHashMap.newKeySet();
  private final List<Runnable> replayListeners = new ArrayList<>();
  private Map<GroupKey, Integer> majorityWorkersByKey = Map.of();
  private TouchedCells touchedCells;
  private List<RowBatch> indexedBatches;
  private ScratchSpace scratchSpace = ScratchSpace.HEAP;

  private record Part(int workerIndex, WorkingTable table, GroupCounter counter, int firstRow) {
    boolean containsRow(int row) {
      return row >= firstRow && row - firstRow < table.getSnapshot().getRowLimit();
    }
  }

  private record ComparableRows(
      int determinant, GroupKey key, GroupSummary summary, List<Integer> rows) {
    ComparableRows(GroupRows group, IntStream rows) {
      this(group.determinant().index(), group.key(), group.summary(), rows.boxed().toList());
    }
  }

  CounterComparison(Schema schema, RuleSet ruleSet, List<RowBatch> batches) {
    this.batches = batches;
    wholeTable = new WorkingTable(schema, ruleSet, batches);
    reference = new HashMapGroupCounter(wholeTable);
    workerCount = batches.size() / BATCHES_PER_WORKER;
  }

  WorkingTable getWholeTable() {
    return wholeTable;
  }

  /** Makes the replay incremental. The batch indexes are those of the whole table. */
  void setTouchedCells(TouchedCells touchedCells) {
    this.touchedCells = touchedCells;
  }

  /** Gives the replay a retained index of {@code olderBatches}, one for each current batch. */
  void setIndexedBatches(List<RowBatch> olderBatches) {
    indexedBatches = olderBatches;
  }

  /** Returns the plans of all replays. */
  Set<CountPlan> getPlans() {
    return plans;
  }

  /** Returns the majority workers of the last search in the last replay. */
  Map<GroupKey, Integer> getMajorityWorkers() {
    return majorityWorkersByKey;
  }

  void setScratchSpace(ScratchSpace scratchSpace) {
    this.scratchSpace = scratchSpace;
  }

  /** Skips an excepted cell, which a working table refuses to rewrite. */
  void setValue(int row, int column, Value value) {
    if (wholeTable.getExceptedCells().isExcepted(row, column)) {
      return;
    }
    wholeTable.setValue(row, column, value, CAUSE);
    steps.add(part -> {
      if (part.containsRow(row)) {
        part.table().setValue(row - part.firstRow(), column, value, CAUSE);
      }
    });
  }

  Violations findViolations(List<Integer> columns, RowSelection selection) {
    return findViolations(columns, selection, List.of());
  }

  Violations findViolations(
      List<Integer> columns, RowSelection selection, List<GroupKey> completeGroups) {
    Violations expected = reference.findViolations(columns, selection, completeGroups);
    Map<GroupKey, Integer> workersByKey = new ConcurrentHashMap<>();
    majorityWorkersByKey = workersByKey;
    replayListeners.add(workersByKey::clear);
    steps.add(part -> {
      Violations actual =
          part.counter().findViolations(columns, selection, selectShare(part, completeGroups));
      assertThat(actual.groupCountsByRule()).isEqualTo(expected.groupCountsByRule());
      assertThat(actual.selectedRowCount()).isGreaterThanOrEqualTo(expected.selectedRowCount());
      assertEqualRows(part, actual.localGroups(), expected.localGroups());
      for (GroupRows group : actual.localGroups()) {
        assertThat(workersByKey.computeIfAbsent(group.key(), _ -> group.majorityWorker()))
            .isEqualTo(group.majorityWorker());
      }
    });
    return expected;
  }

  void lookUpGroups(List<GroupKey> keys) {
    List<GroupSummary> expected = reference.lookUpGroups(keys);
    steps.add(part ->
        assertThat(part.counter().lookUpGroups(selectShare(part, keys)))
            .isEqualTo(selectShare(part, expected)));
  }

  /** Looks up {@code keys} before and after the rounds that prepare their groupings. */
  void lookUpGroupsDirectly(List<GroupKey> keys) {
    List<GroupSummary> expected = reference.lookUpGroups(keys);
    steps.add(part -> {
      GroupCounter counter = part.counter();
      List<GroupKey> share = selectShare(part, keys);
      List<GroupSummary> expectedShare = selectShare(part, expected);
      var _ = counter.lookUpGroups(List.of());
      for (int attempt = 0; attempt < 2; attempt++) {
        counter.serveLookups();
        List<GroupSummary> summaries = counter.lookUpGroupsDirectly(share);
        List<GroupKey> unansweredKeys = new ArrayList<>();
        for (int index = 0; index < share.size(); index++) {
          if (summaries.get(index) == null) {
            unansweredKeys.add(share.get(index));
          } else {
            assertThat(summaries.get(index)).isEqualTo(expectedShare.get(index));
          }
        }
        var _ = counter.lookUpGroups(unansweredKeys);
      }
    });
  }

  /**
   * Expects the recheck to confirm the counts, and to fail exactly if an exact rule is violated.
   */
  void recheckTable() {
    boolean isViolated = catchThrowable(reference::recheckTable) != null;
    steps.add(part -> {
      if (isViolated) {
        assertThatThrownBy(part.counter()::recheckTable).hasMessageContaining("the recheck found");
      } else {
        part.counter().recheckTable();
      }
    });
  }

  /** Asserts that every worker gets its part of each recorded result. */
  InMemoryCluster replayCalls(Scheduler scheduler, CountOptions options) {
    replayListeners.forEach(Runnable::run);
    var cluster = new InMemoryCluster(scheduler, workerCount);
    cluster.runJob(exchange -> {
      int firstBatch = exchange.getWorkerIndex() * BATCHES_PER_WORKER;
      WorkingTable table = createTable(firstBatch);
      BiFunction<WorkingTable, RetainedIndex, CountPlanner> plannerFactory =
          (rows, index) ->
              new CountPlanner(
                  rows,
                  exchange,
                  scheduler,
                  new SlabPool(options.memoryBudgetBytes(), exchange.getMemory(), scratchSpace),
                  new SegmentTupleCache(exchange.getMemory(), options.memoryBudgetBytes()),
                  options,
                  index);
      RetainedIndex index =
          indexedBatches == null
              ? null
              : plannerFactory.apply(createIndexedTable(firstBatch), null).buildRetainedIndex();
      // The others keep the index as they have built it.
      if (index != null && (exchange.getWorkerIndex() + options.seed()) % 2 == 0) {
        index =
            IndexFormat.readIndex(
                new VerifiedContent(MemorySegment.ofArray(encodeIndex(index))).openReader(),
                createIndexedTable(firstBatch),
                exchange,
                scheduler,
                new SlabPool(options.memoryBudgetBytes(), exchange.getMemory(), scratchSpace),
                new SegmentTupleCache(exchange.getMemory(), options.memoryBudgetBytes()));
      }
      CountPlanner planner = plannerFactory.apply(table, index);
      plans.add(planner.getPlan());
      var counter = new DistributedGroupCounter(planner);
      var part =
          new Part(
              exchange.getWorkerIndex(),
              table,
              counter,
              wholeTable.getSnapshot().getFirstRow(firstBatch));
      // Each worker prepares other parts of the recheck, as their idle times differ in a real pass.
      var random = new SplittableRandom(options.seed() + exchange.getWorkerIndex());
      for (Consumer<Part> step : steps) {
        step.accept(part);
        if (counter.hasCountedRewrites() && random.nextInt(3) == 0) {
          var _ = counter.tryPrepareRecheck();
        }
      }
      return part;
    });
    return cluster;
  }

  private static byte[] encodeIndex(RetainedIndex index) {
    var bytes = new ByteArrayOutputStream();
    var writer =
        new ArrayWriter(
            buffer -> bytes.write(buffer.array(), buffer.arrayOffset(), buffer.limit()));
    IndexFormat.writeIndex(index, writer);
    writer.finish();
    return bytes.toByteArray();
  }

  private WorkingTable createIndexedTable(int firstBatch) {
    return new WorkingTable(
        wholeTable.getSchema(),
        wholeTable.getRuleSet(),
        indexedBatches.subList(firstBatch, firstBatch + BATCHES_PER_WORKER).reversed());
  }

  private WorkingTable createTable(int firstBatch) {
    return new WorkingTable(
        wholeTable.getSchema(),
        wholeTable.getRuleSet(),
        batches.subList(firstBatch, firstBatch + BATCHES_PER_WORKER),
        touchedCells == null
            ? null
            : (batch, column) -> touchedCells.getTouchedRows(firstBatch + batch, column));
  }

  private <T> List<T> selectShare(Part part, List<T> elements) {
    return IntStream.range(0, elements.size())
        .filter(index -> index % workerCount == part.workerIndex())
        .mapToObj(elements::get)
        .toList();
  }

  private static void assertEqualRows(Part part, List<GroupRows> actual, List<GroupRows> whole) {
    List<ComparableRows> expected =
        whole.stream()
            .map(group ->
                new ComparableRows(group, Arrays.stream(group.rows()).filter(part::containsRow)))
            .filter(group -> !group.rows().isEmpty())
            .sorted(
                Comparator.comparingInt(ComparableRows::determinant)
                    .thenComparing(group -> group.rows().getFirst()))
            .toList();
    assertThat(
            actual.stream()
                .map(group ->
                    new ComparableRows(
                        group, Arrays.stream(group.rows()).map(row -> row + part.firstRow())))
                .toList())
        .isEqualTo(expected);
  }
}
