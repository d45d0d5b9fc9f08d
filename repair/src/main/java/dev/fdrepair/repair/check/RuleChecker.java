package dev.fdrepair.repair.check;

import com.google.common.collect.Streams;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.placeholder.DefaultKeyDetector;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reports each rule's violations without changing anything. Every worker calls it, from one task.
 */
public final class RuleChecker {
  private static final Reduction<Integer> LEAST_WORKER =
      new Reduction<>(
          new RecordCodec<Integer>(
              (worker, writer) -> writer.writeVarint(worker), MessageReader::readInt),
          Math::min);
  private static final Reduction<List<RuleAggregate>> AGGREGATE_SUMS =
      new Reduction<>(
          RuleAggregate.CODEC.toListCodec(),
          (left, right) ->
              Streams.zip(left.stream(), right.stream(), RuleAggregate::addAggregate).toList());

  /** A group's summary, its key and its entries in a reduction. */
  private static final long HEAP_BYTES_PER_GROUP = 600;

  /** A sample is encoded, sent, decoded beside that of another worker, and encoded again. */
  private static final long SAMPLE_COPY_COUNT = 8;

  private RuleChecker() {}

  /** Returns one report per rule, in rule order, equal on all workers. */
  public static List<RuleReport> checkTable(WorkerContext context, long seed) {
    context.phaseListener().accept(Phase.CHECK);
    Exchange exchange = context.exchange();
    List<Rule> rules = context.rules().rules();
    var table = new WorkingTable(context.schema(), context.rules(), context.batches());
    GroupCounter counter = context.createCounter(table, CountOptions.createDefault(seed));
    List<Integer> dependents = rules.stream().map(Rule::dependent).distinct().toList();
    Violations violations = counter.findViolations(dependents, RowSelection.MINORITY_OR_DISPERSED);
    var defaultKeys =
        DefaultKeyDetector.sampleGroups(table, counter, exchange, violations.localGroups());

    List<RuleAggregate> aggregates;
    try (MemoryAccount memory = exchange.getMemory().openChild()) {
      memory.reserveBytes(HEAP_BYTES_PER_GROUP * violations.localGroups().size());
      List<GroupRows> groups = selectGroupsToReport(violations.localGroups(), exchange);
      aggregates =
          AGGREGATE_SUMS.reduceAll(
              exchange, aggregateGroups(groups, rules.size(), defaultKeys, memory));
    }
    long[] rowCounts =
        exchange.sumLongs(
            countApplicableRows(
                context, counter.getDeterminants(), !table.getExceptedCells().isEmpty()));
    return IntStream.range(0, rules.size())
        .mapToObj(i -> aggregates.get(i).createReport(i, rowCounts[i]))
        .toList();
  }

  /** Whether {@code rule} has a {@code where} clause that no row of the table satisfies. */
  public static boolean hasUnmatchedWhereClause(WorkerContext context, Rule rule) {
    return !rule.conditions().isEmpty()
        && context.exchange()
                .sumLongs(ApplicableRows.hasMatchingRow(context.batches(), rule) ? 1 : 0)[0]
            == 0;
  }

  /** Several workers may hold minority rows of a group. The first of them reports it. */
  private static List<GroupRows> selectGroupsToReport(List<GroupRows> groups, Exchange exchange) {
    Integer workerIndex = exchange.getWorkerIndex();
    Map<Value, Integer> reporters = new HashMap<>();
    groups.forEach(group -> reporters.put(encodeGroup(group), workerIndex));
    LEAST_WORKER.reduceByKey(exchange, reporters);
    return groups.stream()
        .filter(group -> workerIndex.equals(reporters.get(encodeGroup(group))))
        .toList();
  }

  private static Value encodeGroup(GroupRows group) {
    return GroupIds.encodeGroup(
        group.determinant().rules().getFirst().index(), group.key().values());
  }

  private static List<RuleAggregate> aggregateGroups(
      List<GroupRows> groups, int ruleCount, DefaultKeyDetector defaultKeys, MemoryAccount memory) {
    List<RuleAggregate> aggregates =
        new ArrayList<>(Collections.nCopies(ruleCount, RuleAggregate.EMPTY));
    for (GroupRows group : groups) {
      long growthBytes = 0;
      for (Rule rule : group.determinant().rules()) {
        ColumnSummary counts = group.summary().getColumn(rule.dependent());
        if (counts.isViolated()) {
          RuleAggregate aggregate =
              RuleAggregate.ofGroup(
                  group.key().values(), counts, defaultKeys.isPlaceholder(group, rule));
          RuleAggregate oldSum = aggregates.get(rule.index());
          RuleAggregate newSum = oldSum.addAggregate(aggregate);
          aggregates.set(rule.index(), newSum);
          growthBytes += newSum.countSampleBytes() - oldSum.countSampleBytes();
        }
      }
      if (growthBytes != 0) {
        memory.reserveBytes(SAMPLE_COPY_COUNT * growthBytes);
      }
    }
    return aggregates;
  }

  private static long[] countApplicableRows(
      WorkerContext context, List<Determinant> determinants, boolean hasExceptions) {
    long[] rowCounts = new long[context.rules().rules().size()];
    context
        .scheduler()
        .runInParallel(
            determinants.size(),
            i -> {
              List<Rule> rules = determinants.get(i).rules();
              // Only an exception on a dependent makes the rules of a determinant differ.
              long rowCount = 0;
              for (Rule rule : rules) {
                if (hasExceptions || rule.equals(rules.getFirst())) {
                  rowCount =
                      ApplicableRows.countRows(
                          context.batches(), context.rules(), rule, Long.MAX_VALUE);
                }
                rowCounts[rule.index()] = rowCount;
              }
            });
    return rowCounts;
  }
}
