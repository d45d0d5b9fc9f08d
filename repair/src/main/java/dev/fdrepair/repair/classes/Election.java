package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.collective.Chunks;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The communication of one iteration, for all columns at once: one batch of lookups, and two rounds
 * that combine the ballots. If the active rows exceed one chunk, as under a false rule, each chunk
 * is loaded once to cast its ballots and once more to be decided, which bounds the memory.
 */
final class Election {

  private static final int BYTES_PER_ACTIVE_ROW = 32 << 10;

  /** A larger table has ties in nearly every column, and scanning them all would cost a screen. */
  private static final int MAX_ROW_COUNT_FOR_FREQUENCIES = 1_000_000;

  private final WorkingTable table;
  private final RuleGraph graph;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final long chunkRowCount;

  /** Counting a value's frequency scans a column, so only the first iteration does it. */
  private boolean countsFrequencies;

  private record Chunk(List<ActiveRow> rows, Map<GroupKey, Long> frequencies) {}

  Election(
      WorkingTable table,
      RuleGraph graph,
      GroupCounter counter,
      Exchange exchange,
      long memoryBudgetBytes) {
    this.table = table;
    this.graph = graph;
    this.counter = counter;
    this.exchange = exchange;
    chunkRowCount = Math.ceilDiv(memoryBudgetBytes, BYTES_PER_ACTIVE_ROW);
    countsFrequencies = counter.getTableRowCount() <= MAX_ROW_COUNT_FOR_FREQUENCIES;
  }

  /**
   * Passes each of this worker's active rows, with the winner of every vote on its disputed cells,
   * to {@code rowConsumer}, which must not change the table.
   */
  void collectVotes(
      Violations violations,
      ActiveRowLoader.DetachFilter detachFilter,
      Consumer<ActiveRow> rowConsumer) {
    int selectedRowCount =
        violations.localGroups().stream().mapToInt(group -> group.rows().length).sum();
    int chunkCount = Chunks.countChunks(exchange, violations, selectedRowCount, chunkRowCount);
    IntFunction<Chunk> chunkLoader =
        index -> loadChunk(violations, detachFilter, row -> row % chunkCount == index);

    Map<Value, Ballot> ballots = new HashMap<>();
    for (int index = 1; index < chunkCount; index++) {
      castBallots(chunkLoader.apply(index), ballots);
    }
    Chunk firstChunk = chunkLoader.apply(0);
    castBallots(firstChunk, ballots);
    countsFrequencies = false;
    Ballot.REDUCTION.reduceByKey(exchange, ballots);

    for (int index = 0; index < chunkCount; index++) {
      for (ActiveRow row : (index == 0 ? firstChunk : chunkLoader.apply(index)).rows()) {
        row.getOpenVotes()
            .forEach(
                vote -> vote.setBallot(Objects.requireNonNull(ballots.get(vote.getGroupId()))));
        rowConsumer.accept(row);
      }
    }
  }

  private Chunk loadChunk(
      Violations violations, ActiveRowLoader.DetachFilter detachFilter, IntPredicate isInChunk) {
    var loader = new ActiveRowLoader(table, graph, counter);
    List<ActiveRow> rows = loader.findActiveRows(violations, isInChunk);
    List<GroupKey> frequencyKeys =
        rows.stream()
            .flatMap(row ->
                row.getOpenVotes().stream().flatMap(vote -> createFrequencyKey(row, vote).stream()))
            .toList();
    List<GroupSummary> summaries = loader.addNeighbouringGroups(rows, detachFilter, frequencyKeys);
    Map<GroupKey, Long> frequencies = new HashMap<>();
    for (int i = 0; i < frequencyKeys.size(); i++) {
      frequencies.put(frequencyKeys.get(i), summaries.get(i).rowCount());
    }
    return new Chunk(rows, frequencies);
  }

  /**
   * Returns the key that counts the row's value in the table, if a tie depends on it. An input
   * column is judged by its dependents instead: there, a frequent value is often another entity's.
   */
  private Optional<GroupKey> createFrequencyKey(ActiveRow row, GroupVote vote) {
    int column = vote.getRule().dependent();
    if (!countsFrequencies
        || !graph.getDownstreamRules(column).isEmpty()
        || !vote.listsAllValues()
        || !row.isNominee(vote)) {
      return Optional.empty();
    }
    var grouping = new Grouping(List.of(column), List.of(), List.of(), table.getRuleSet().trusts());
    return Optional.of(
        new GroupKey(grouping, List.of(Objects.requireNonNull(row.getValue(column)))));
  }

  private void castBallots(Chunk chunk, Map<Value, Ballot> ballots) {
    for (ActiveRow row : chunk.rows()) {
      for (GroupVote vote : row.getOpenVotes()) {
        long frequency = createFrequencyKey(row, vote).map(chunk.frequencies()::get).orElse(0L);
        ballots.merge(vote.getGroupId(), row.castBallot(vote, frequency), Ballot::combineWith);
      }
    }
  }
}
