package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The fast path for most dirty rows: unrelated cells, each of which is alone against a majority in
 * all of its groups. Every other hypothesis needs a further error, a repeated error or an unknown
 * key, so the row needs no search and no lookup. If a group that it joins contradicts it, the next
 * sweep examines it again.
 */
final class DominantEdits {
  private final RowEvidence evidence;
  private final RuleIndex rules;

  private DominantEdits(RowEvidence evidence) {
    this.evidence = evidence;
    this.rules = evidence.getModel().rules();
  }

  /** Returns edits that remove all conflicts of the row, or none if the row needs a search. */
  static List<Edit> findEdits(RowEvidence evidence) {
    return new DominantEdits(evidence).selectEdits();
  }

  private List<Edit> selectEdits() {
    List<Conflict> candidates = new ArrayList<>();
    for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
      if (conflicts.size() == 1 && isDecisive(conflicts.getFirst())) {
        candidates.add(conflicts.getFirst());
      }
    }
    // A wrong key explains the conflicts in the groups that it leads to.
    List<Conflict> adopted = new ArrayList<>(candidates);
    adopted.removeIf(conflict -> Iterables.any(candidates, other -> leavesGroup(other, conflict)));
    for (Conflict conflict : evidence.getConflicts()) {
      if (!Iterables.any(
          adopted, other -> other.column() == conflict.column() || leavesGroup(other, conflict))) {
        return List.of();
      }
    }
    return sharesKeyColumn(adopted)
        ? List.of()
        : Lists.transform(
            adopted, conflict -> new Edit(conflict.column(), conflict.value(), conflict));
  }

  /**
   * Whether adopting the value of {@code adopted} takes the row out of the group of {@code other}.
   */
  private boolean leavesGroup(Conflict adopted, Conflict other) {
    return Ints.contains(rules.getDownstreamDeterminants(adopted.column()), other.getDeterminant());
  }

  /** One wrong key cell may explain two conflicts more cheaply than two errors do. */
  private static boolean sharesKeyColumn(List<Conflict> conflicts) {
    for (int index = 1; index < conflicts.size(); index++) {
      for (Conflict earlier : conflicts.subList(0, index)) {
        if (!Collections.disjoint(
            earlier.group().getKeyColumns(), conflicts.get(index).group().getKeyColumns())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether the row is alone against a majority that holds a plausible value. */
  private boolean isDecisive(Conflict conflict) {
    return conflict.value() != null
        && evidence.isEditable(conflict.column())
        && evidence.getOwnWeight(conflict.group(), conflict.column()) == 1
        && 2 * conflict.weight() > conflict.group().getSummary().weight()
        && leadsUnanimousGroups(conflict)
        && (!conflict.group().isContestable(conflict.column()) || isWellFormed(conflict));
  }

  /**
   * Whether each group of the cell has only one conflict, all for the same value, and {@code
   * conflict} is the first of those with the largest weight.
   */
  private boolean leadsUnanimousGroups(Conflict conflict) {
    int agreeingCount = 0;
    for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
      Conflict other = conflicts.getFirst();
      boolean precedes =
          other.weight() > conflict.weight()
              || (other.weight() == conflict.weight()
                  && other.getDeterminant() < conflict.getDeterminant());
      if (conflicts.size() == 1
          && other.column() == conflict.column()
          && Objects.equals(other.value(), conflict.value())
          && !precedes) {
        agreeingCount++;
      }
    }
    return agreeingCount == rules.getUpstreamDeterminants(conflict.column()).length;
  }

  private boolean isWellFormed(Conflict conflict) {
    return evidence
            .getModel()
            .errors()
            .getValueModel(conflict.column())
            .getAnomalyCost(conflict.value())
        == 0;
  }
}
