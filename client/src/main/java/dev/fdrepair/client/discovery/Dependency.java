package dev.fdrepair.client.discovery;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A candidate rule. Columns are schema indexes.
 *
 * @param conflictShare the share of the sampled pairs of rows of one group that differ in the
 *     dependent
 * @param repeatCount the rows of the uniform sample that are not the first of their group
 */
record Dependency(
    List<Integer> determinant,
    int dependent,
    boolean isApproximate,
    double conflictShare,
    int repeatCount) {
  /**
   * Removes the dependencies that the others imply. An exact one is removed only if exact ones
   * imply it. Of equivalent determinants, the earliest column keeps the dependents.
   */
  static List<Dependency> removeImplied(List<Dependency> dependencies) {
    List<Dependency> kept = new ArrayList<>(dependencies);
    Comparator<Dependency> preference =
        Comparator.comparing(Dependency::isApproximate)
            .thenComparingInt(dependency -> dependency.determinant().size())
            .thenComparing(
                Dependency::determinant,
                Comparators.lexicographical(Comparator.<Integer>naturalOrder()))
            .thenComparingInt(Dependency::dependent);
    kept.sort(preference);
    for (int index = kept.size() - 1; index >= 0; index--) {
      Dependency candidate = kept.remove(index);
      if (!candidate.followsFrom(kept)) {
        kept.add(index, candidate);
      }
    }
    return kept;
  }

  /**
   * Keeps only each dependent's composite with the largest groups. In smaller groups, a near
   * dependency has no more exceptions than errors would cause.
   */
  static List<Dependency> removeFineComposites(List<Dependency> dependencies) {
    Map<Integer, Dependency> coarsestByDependent =
        dependencies.stream()
            .filter(Dependency::isComposite)
            .collect(
                Collectors.toMap(
                    Dependency::dependent,
                    Function.identity(),
                    BinaryOperator.maxBy(Comparator.comparingInt(Dependency::repeatCount))));
    return dependencies.stream()
        .filter(rule -> !rule.isComposite() || rule.equals(coarsestByDependent.get(rule.dependent)))
        .toList();
  }

  boolean isComposite() {
    return determinant.size() > 1;
  }

  private boolean followsFrom(List<Dependency> others) {
    return computeClosure(determinant, others, isApproximate).get(dependent);
  }

  /** Returns {@code columns} and all that they determine. */
  static BitSet computeClosure(
      List<Integer> columns, List<Dependency> dependencies, boolean includesApproximate) {
    var closure = new BitSet();
    columns.forEach(closure::set);
    for (int size = 0; size < closure.cardinality(); ) {
      size = closure.cardinality();
      for (Dependency other : dependencies) {
        if (!closure.get(other.dependent)
            && (includesApproximate || !other.isApproximate)
            && Iterables.all(other.determinant, closure::get)) {
          closure.set(other.dependent);
        }
      }
    }
    return closure;
  }
}
