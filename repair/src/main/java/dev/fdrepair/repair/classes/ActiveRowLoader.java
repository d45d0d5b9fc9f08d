package dev.fdrepair.repair.classes;

import dev.fdrepair.core.Value;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Builds one chunk of an iteration's active rows, whose neighbouring groups it looks up in one
 * batch.
 */
final class ActiveRowLoader {
  private final WorkingTable table;
  private final RuleGraph graph;
  private final GroupCounter counter;
  private final Map<GroupKey, List<GroupVote>> votesByGroup = new HashMap<>();

  /** Selects the disputed cells whose decision may detach their row. */
  @FunctionalInterface
  interface DetachFilter {
    boolean mayDetach(int row, int column);
  }

  private record Lookup(ActiveRow row, Determinant determinant, GroupKey key) {}

  ActiveRowLoader(WorkingTable table, RuleGraph graph, GroupCounter counter) {
    this.table = table;
    this.graph = graph;
    this.counter = counter;
  }

  /** Returns the active rows that {@code isInChunk} accepts, with their violating groups only. */
  List<ActiveRow> findActiveRows(Violations violations, IntPredicate isInChunk) {
    Map<Integer, ActiveRow> rows = new LinkedHashMap<>();
    for (GroupRows group : violations.localGroups()) {
      for (int row : group.rows()) {
        if (isInChunk.test(row)) {
          rows.computeIfAbsent(row, _ -> new ActiveRow(table, graph, row))
              .addVotes(getVotes(group.determinant(), group.key(), group.summary()));
        }
      }
    }
    return rows.values().stream().filter(row -> !row.getDisputedColumns().isEmpty()).toList();
  }

  /**
   * Adds the other relevant groups to {@code rows}. Every worker calls it.
   *
   * @return the summaries of {@code extraKeys}, which are looked up in the same rounds
   */
  List<GroupSummary> addNeighbouringGroups(
      List<ActiveRow> rows, DetachFilter detachFilter, List<GroupKey> extraKeys) {
    List<Lookup> lookups = new ArrayList<>();
    rows.forEach(row -> addLookups(row, findRelevantRules(row, detachFilter), lookups));
    List<GroupSummary> summaries =
        counter.lookUpGroups(
            Stream.concat(lookups.stream().map(Lookup::key), extraKeys.stream()).toList());
    for (int i = 0; i < lookups.size(); i++) {
      Lookup lookup = lookups.get(i);
      lookup.row().addVotes(getVotes(lookup.determinant(), lookup.key(), summaries.get(i)));
    }
    return summaries.subList(lookups.size(), summaries.size());
  }

  /** A group of one row constrains nothing, so it has no votes. */
  private List<GroupVote> getVotes(Determinant determinant, GroupKey key, GroupSummary summary) {
    if (summary.rowCount() < 2) {
      return List.of();
    }
    return votesByGroup.computeIfAbsent(
        key,
        _ ->
            determinant.rules().stream()
                .map(rule -> new GroupVote(rule, key.values(), summary))
                .toList());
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
}
