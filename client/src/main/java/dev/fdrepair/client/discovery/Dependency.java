package dev.fdrepair.client.discovery;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * A candidate rule. Columns are schema indexes.
 *
 * @param conflictShare the share of the sampled pairs of rows of one group that differ in the
 *     dependent
 */
record Dependency(
    List<Integer> determinant, int dependent, boolean isApproximate, double conflictShare) {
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

  boolean followsFrom(List<Dependency> others) {
    var closure = new BitSet();
    determinant.forEach(closure::set);
    for (int size = 0; size < closure.cardinality() && !closure.get(dependent); ) {
      size = closure.cardinality();
      for (Dependency other : others) {
        if (!closure.get(other.dependent)
            && (isApproximate || !other.isApproximate)
            && Iterables.all(other.determinant, closure::get)) {
          closure.set(other.dependent);
        }
      }
    }
    return closure.get(dependent);
  }
}
