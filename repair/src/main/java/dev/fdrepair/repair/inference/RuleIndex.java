package dev.fdrepair.repair.inference;

import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleGraph;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The reliable rules as adjacency arrays between columns and determinant indexes. Immutable. */
final class RuleIndex {
  private final List<Determinant> determinants;
  private final List<Grouping> sizeGroupings;
  private final int[][] dependentsByDeterminant;
  private final int[][] upstreamByColumn;
  private final int[][] downstreamByColumn;
  private final int[] topologicalOrder;
  private final BitSet rewritableColumns = new BitSet();

  RuleIndex(WorkingTable table, List<Determinant> determinants, Predicate<Rule> isReliable) {
    int columnCount = table.getSchema().getColumnCount();
    RuleSet ruleSet = table.getRuleSet();
    IntStream.range(0, columnCount).filter(table::isRewritable).forEach(rewritableColumns::set);
    this.determinants = determinants;
    sizeGroupings =
        determinants.stream()
            .map(determinant -> determinant.grouping().withValueColumns(List.of()))
            .toList();
    int[] determinantByRule = new int[ruleSet.rules().size()];
    dependentsByDeterminant = new int[determinants.size()][];
    for (Determinant determinant : determinants) {
      determinant.rules().forEach(rule -> determinantByRule[rule.index()] = determinant.index());
      dependentsByDeterminant[determinant.index()] =
          determinant.rules().stream()
              .filter(isReliable)
              .mapToInt(Rule::dependent)
              .distinct()
              .sorted()
              .toArray();
    }
    Function<List<Rule>, int[]> toDeterminants =
        rules ->
            rules.stream()
                .filter(isReliable)
                .mapToInt(rule -> determinantByRule[rule.index()])
                .distinct()
                .toArray();
    var graph = new RuleGraph(columnCount, ruleSet.rules());
    upstreamByColumn =
        IntStream.range(0, columnCount)
            .mapToObj(graph::getUpstreamRules)
            .map(toDeterminants)
            .toArray(int[][]::new);
    downstreamByColumn =
        IntStream.range(0, columnCount)
            .mapToObj(graph::getDownstreamRules)
            .map(toDeterminants)
            .toArray(int[][]::new);
    int[] depths =
        determinants.stream().mapToInt(determinant -> countAncestors(graph, determinant)).toArray();
    topologicalOrder = IntStream.range(0, depths.length).toArray();
    IntArrays.stableSort(
        topologicalOrder, (left, right) -> Integer.compare(depths[left], depths[right]));
  }

  /** Returns the determinants, each after those that determine its key, except within a cycle. */
  int[] getTopologicalOrder() {
    return topologicalOrder;
  }

  int getColumnCount() {
    return upstreamByColumn.length;
  }

  boolean isRewritable(int column) {
    return rewritableColumns.get(column);
  }

  int getDeterminantCount() {
    return determinants.size();
  }

  Determinant getDeterminant(int determinant) {
    return determinants.get(determinant);
  }

  /** Returns the grouping that counts only the rows of the groups of {@code determinant}. */
  Grouping getSizeGrouping(int determinant) {
    return sizeGroupings.get(determinant);
  }

  int[] getDependents(int determinant) {
    return dependentsByDeterminant[determinant];
  }

  /** Returns the determinants that have {@code column} as a dependent. */
  int[] getUpstreamDeterminants(int column) {
    return upstreamByColumn[column];
  }

  /** Returns the determinants that have {@code column} in their key or in a condition. */
  int[] getDownstreamDeterminants(int column) {
    return downstreamByColumn[column];
  }

  /** Counts the columns that are an input of {@code determinant} or have a path to one. */
  private int countAncestors(RuleGraph graph, Determinant determinant) {
    List<Integer> inputs = graph.getInputs(determinant.rules().getFirst());
    return (int)
        IntStream.range(0, getColumnCount())
            .filter(column ->
                inputs.stream().anyMatch(input -> input == column || graph.hasPath(column, input)))
            .count();
  }
}
