package dev.fdrepair.repair.classes;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The communication of one iteration: it looks up the neighbouring groups of the dissenting rows in
 * one batch and combines their ballots in two rounds, for all columns at once.
 */
final class Election {
  /** Counting a value's frequency may scan a column, so only the first iteration does it. */
  private static final int FREQUENCY_ITERATIONS = 1;

  private final WorkingTable table;
  private final RuleGraph graph;
  private final GroupCounter counter;
  private final Exchange exchange;
  private int iterationCount;

  /** Selects the disputed cells whose decision may detach their row. */
  @FunctionalInterface
  interface DetachFilter {
    boolean mayDetach(int row, int column);
  }

  private record Lookup(ActiveRow row, Determinant determinant, GroupKey key) {}

  Election(WorkingTable table, RuleGraph graph, GroupCounter counter, Exchange exchange) {
    this.table = table;
    this.graph = graph;
    this.counter = counter;
    this.exchange = exchange;
  }

  /** Returns this worker's active rows, with the winner of every vote on a disputed cell. */
  List<ActiveRow> collectVotes(Violations violations, DetachFilter detachFilter) {
    List<ActiveRow> rows = findActiveRows(violations);
    List<Lookup> lookups = new ArrayList<>();
    rows.forEach(row -> addLookups(row, findRelevantRules(row, detachFilter), lookups));
    Set<GroupKey> keys = new LinkedHashSet<>(Lists.transform(lookups, Lookup::key));
    if (iterationCount++ < FREQUENCY_ITERATIONS) {
      rows.forEach(row -> addFrequencyKeys(row, keys));
    }
    Map<GroupKey, GroupSummary> summaries = lookUpGroups(List.copyOf(keys));
    for (Lookup lookup : lookups) {
      lookup
          .row()
          .addGroup(
              lookup.determinant(),
              lookup.key(),
              Objects.requireNonNull(summaries.get(lookup.key())));
    }
    exchangeBallots(rows, summaries);
    return rows;
  }

  private List<ActiveRow> findActiveRows(Violations violations) {
    Map<Integer, ActiveRow> rows = new TreeMap<>();
    for (GroupRows group : violations.localGroups()) {
      for (int row : group.rows()) {
        rows.computeIfAbsent(row, _ -> new ActiveRow(table, graph, row))
            .addGroup(group.determinant(), group.key(), group.summary());
      }
    }
    return rows.values().stream().filter(row -> !row.getDisputedColumns().isEmpty()).toList();
  }

  /** Returns the rules that give evidence on a disputed cell, and those that a detach can reach. */
  private BitSet findRelevantRules(ActiveRow row, DetachFilter detachFilter) {
    var relevantRules = new BitSet();
    for (int column : row.getDisputedColumns().stream().toArray()) {
      graph.getUpstreamRules(column).forEach(rule -> relevantRules.set(rule.index()));
      graph.getDownstreamRules(column).forEach(rule -> relevantRules.set(rule.index()));
      if (detachFilter.mayDetach(row.getIndex(), column)) {
        for (Rule rule : table.getRuleSet().rules()) {
          if (graph.hasPath(rule.dependent(), column)) {
            relevantRules.set(rule.index());
          }
        }
      }
    }
    return relevantRules;
  }

  private void addLookups(ActiveRow row, BitSet relevantRules, List<Lookup> lookups) {
    for (Determinant determinant : counter.getDeterminants()) {
      if (row.hasGroup(determinant)
          || determinant.rules().stream().noneMatch(rule -> relevantRules.get(rule.index()))) {
        continue;
      }
      Grouping grouping = determinant.grouping();
      List<Value> key =
          table.getKey(row.getIndex(), grouping.getKeyColumns(), grouping.getConditions());
      if (key != null) {
        lookups.add(new Lookup(row, determinant, new GroupKey(grouping, key)));
      }
    }
  }

  private void addFrequencyKeys(ActiveRow row, Set<GroupKey> keys) {
    for (GroupVote vote : row.getVotes()) {
      GroupKey key = createFrequencyKey(row, vote);
      if (key != null) {
        keys.add(key);
      }
    }
  }

  /** Returns the key that counts the row's value in the table, or null if no tie depends on it. */
  private @Nullable GroupKey createFrequencyKey(ActiveRow row, GroupVote vote) {
    if (!vote.listsAllValues() || !row.isNominee(vote)) {
      return null;
    }
    int column = vote.getRule().dependent();
    var grouping = new Grouping(List.of(column), List.of(), List.of(), table.getRuleSet().trusts());
    return new GroupKey(grouping, List.of(Objects.requireNonNull(row.getValue(column))));
  }

  private Map<GroupKey, GroupSummary> lookUpGroups(List<GroupKey> keys) {
    List<GroupSummary> summaries = counter.lookUpGroups(keys);
    return IntStream.range(0, keys.size())
        .boxed()
        .collect(Collectors.toMap(keys::get, summaries::get));
  }

  private void exchangeBallots(List<ActiveRow> rows, Map<GroupKey, GroupSummary> summaries) {
    Map<Value, Ballot> ballots = new HashMap<>();
    List<GroupVote> openVotes = new ArrayList<>();
    for (ActiveRow row : rows) {
      for (GroupVote vote : row.getVotes()) {
        if (vote.isViolated() || row.getDisputedColumns().get(vote.getRule().dependent())) {
          GroupSummary holders = summaries.get(createFrequencyKey(row, vote));
          Ballot ballot = row.castBallot(vote, holders == null ? 0 : holders.rowCount());
          ballots.merge(vote.getGroupId(), ballot, Ballot::combineWith);
          openVotes.add(vote);
        }
      }
    }
    Ballot.REDUCTION.reduceByKey(exchange, ballots);
    openVotes.forEach(
        vote -> vote.setBallot(Objects.requireNonNull(ballots.get(vote.getGroupId()))));
  }
}
