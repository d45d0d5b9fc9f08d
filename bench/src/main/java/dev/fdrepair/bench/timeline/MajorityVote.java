package dev.fdrepair.bench.timeline;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.bench.quality.LabelledTable;
import dev.fdrepair.bench.quality.ObservedRewrite;
import dev.fdrepair.bench.timeline.TrackedTable.CellId;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.workload.timeline.Event.RowUpdate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The baseline: rule by rule, each group takes its most frequent value. NULL abstains, and the row
 * with the lowest id wins a tie. Each rewrite is a decision whose confidence is its share of votes.
 */
final class MajorityVote implements ReplayTarget {
  private static final int MAX_ROUND_COUNT = 10;

  private final BitSet changedRows = new BitSet();
  private long decisionCount;

  @Override
  public void writeRow(long timeSeconds, RowUpdate update) {
    changedRows.set(update.rowId());
  }

  @Override
  public void loadRows(List<RowUpdate> updates) {
    updates.forEach(update -> changedRows.set(update.rowId()));
  }

  @Override
  public List<ObservedRewrite> runPass(LabelledTable table) {
    List<List<String>> rows = listRows(table);
    Map<CellId, ObservedRewrite> rewrites = new LinkedHashMap<>();
    long previousCount = -1;
    for (int round = 0; round < MAX_ROUND_COUNT && decisionCount > previousCount; round++) {
      previousCount = decisionCount;
      for (Rule rule : table.getRules()) {
        findGroups(rows, rule, changedRows).forEach(ids -> repairGroup(rows, rule, ids, rewrites));
      }
    }
    changedRows.clear();
    return rewrites.values().stream()
        .filter(rewrite ->
            !rewrite.newValue().equals(table.getStoredRow(rewrite.rowId()).get(rewrite.column())))
        .toList();
  }

  @Override
  public long countViolations(LabelledTable table) {
    List<List<String>> rows = listRows(table);
    var allRows = new BitSet();
    allRows.set(0, rows.size());
    return table.getRules().stream()
        .flatMap(rule ->
            findGroups(rows, rule, allRows).stream().map(ids -> countValues(rows, rule, ids)))
        .filter(values -> values.elementSet().size() > 1)
        .count();
  }

  private void repairGroup(
      List<List<String>> rows,
      Rule rule,
      List<Integer> ids,
      Map<CellId, ObservedRewrite> rewrites) {
    Multiset<String> votes = countValues(rows, rule, ids);
    String winner =
        votes.elementSet().stream()
            .filter(value -> !value.isEmpty())
            .max(Comparator.comparingInt(votes::count))
            .orElse("");
    double share = (double) votes.count(winner) / votes.size();
    int column = rule.dependent();
    for (int id : ids) {
      if (!rows.get(id).get(column).equals(winner)) {
        List<String> row = new ArrayList<>(rows.get(id));
        row.set(column, winner);
        rows.set(id, row);
        changedRows.set(id);
        rewrites.put(
            new CellId(id, column),
            new ObservedRewrite(id, column, winner, rule.index(), "vote", decisionCount++, share));
      }
    }
  }

  private static Multiset<String> countValues(
      List<List<String>> rows, Rule rule, List<Integer> ids) {
    Multiset<String> values = LinkedHashMultiset.create();
    ids.forEach(id -> values.add(rows.get(id).get(rule.dependent())));
    return values;
  }

  /** Returns the row ids of at least those groups that contain one of {@code seedRows}. */
  private static Collection<List<Integer>> findGroups(
      List<List<String>> rows, Rule rule, BitSet seedRows) {
    int firstColumn = rule.determinant().getFirst();
    Set<String> firstCells = new HashSet<>();
    seedRows.stream().forEach(id -> firstCells.add(rows.get(id).get(firstColumn)));
    Map<List<String>, List<Integer>> groups = new LinkedHashMap<>();
    for (int id = 0; id < rows.size(); id++) {
      if (firstCells.contains(rows.get(id).get(firstColumn))) {
        List<String> key = LabelledTable.getGroupKey(rule, rows.get(id));
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(id);
      }
    }
    groups.remove(List.<String>of());
    return groups.values();
  }

  private static List<List<String>> listRows(LabelledTable table) {
    return IntStream.range(0, table.getRowCount())
        .mapToObj(table::getStoredRow)
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
