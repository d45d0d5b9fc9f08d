package dev.fdrepair.repair.screen;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Projections whose columns all follow from the key of one of them, the root. In a mostly
 * consistent table, the rows of a root group are duplicates in all those columns. That is only a
 * forecast: the screen compares the columns themselves.
 */
record Family(Projection root, List<Projection> members) {
  /** Finding the duplicates costs about as much as screening two members on all rows. */
  private static final int MIN_MEMBER_COUNT = 3;

  /**
   * Returns the largest family that is worth representatives.
   *
   * @param candidates the possible roots and members
   * @param dependencies all projections, each read as "its key determines its values"
   */
  static Optional<Family> findLargest(
      Collection<Projection> candidates, List<Projection> dependencies) {
    return candidates.stream()
        .map(root -> {
          BitSet closure = computeClosure(root, dependencies);
          var members = candidates.stream().filter(candidate -> candidate.isWithin(closure));
          return new Family(root, members.toList());
        })
        .filter(family -> family.members.size() >= MIN_MEMBER_COUNT)
        .max(Comparator.comparingInt(family -> family.members.size()));
  }

  /** Returns the projection that finds the rows that are equal in all columns of the members. */
  Projection getDuplicateProjection() {
    var columns = new BitSet();
    members.forEach(member -> columns.or(member.getColumns()));
    root.keyColumns().forEach(columns::clear);
    return new Projection(root.keyColumns(), List.of(), columns.stream().boxed().toList(), true);
  }

  private static BitSet computeClosure(Projection root, List<Projection> dependencies) {
    var closure = new BitSet();
    root.keyColumns().forEach(closure::set);
    int previousSize = 0;
    while (closure.cardinality() > previousSize) {
      previousSize = closure.cardinality();
      for (Projection dependency : dependencies) {
        if (dependency.conditions().isEmpty() && containsAll(closure, dependency.keyColumns())) {
          dependency.valueColumns().forEach(closure::set);
        }
      }
    }
    return closure;
  }

  private static boolean containsAll(BitSet closure, List<Integer> columns) {
    for (int column : columns) {
      if (!closure.get(column)) {
        return false;
      }
    }
    return true;
  }
}
