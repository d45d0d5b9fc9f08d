package dev.fdrepair.repair.inference;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * The fast path for a row with a block of another row's cells, such as a stale address. Such a row
 * conflicts with many groups, so its search would be the most expensive one.
 *
 * <p>A conflict is <em>downstream</em> if a key cell of its group has a conflict too, and otherwise
 * it is a <em>root</em>. A block is suspected if the row is alone in the root conflicts of several
 * groups and also has a downstream conflict. Only one hypothesis is then followed, without costs:
 * the row takes the root groups' values, and those of every group that it thereby joins. One thread
 * uses an instance at a time.
 */
final class CopiedBlock {
  private static final int MIN_ROOT_GROUP_COUNT = 2;

  private final RowEvidence evidence;
  private final RuleIndex rules;
  private final HypothesisBuilder builder;
  private final Hypothesis hypothesis;
  private final List<Conflict> rootConflicts = new ArrayList<>();

  /** The columns that have only downstream conflicts. */
  private final BitSet downstreamColumns = new BitSet();

  CopiedBlock(RowEvidence evidence) {
    this.evidence = evidence;
    rules = evidence.getModel().rules();
    builder = new HypothesisBuilder(evidence);
    hypothesis = new Hypothesis(evidence);
    for (Conflict conflict : evidence.getConflicts()) {
      if (isDownstream(evidence, conflict)) {
        downstreamColumns.set(conflict.column());
      } else {
        rootConflicts.add(conflict);
      }
    }
    for (Conflict conflict : rootConflicts) {
      downstreamColumns.clear(conflict.column());
      builder.adoptValue(hypothesis, conflict);
    }
  }

  static boolean isSuspected(RowEvidence evidence) {
    int loneGroupCount = 0;
    boolean hasDownstreamConflict = false;
    for (List<Conflict> conflicts : evidence.getConflictsByGroup()) {
      if (isDownstream(evidence, conflicts.getFirst())) {
        hasDownstreamConflict = true;
      } else if (!Iterables.all(conflicts, CopiedBlock::isHeldByHalf)) {
        return false;
      } else if (Iterables.all(
          conflicts, conflict -> evidence.getOwnWeight(conflict.group(), conflict.column()) == 1)) {
        loneGroupCount++;
      }
    }
    return hasDownstreamConflict && loneGroupCount >= MIN_ROOT_GROUP_COUNT;
  }

  RowEvidence getEvidence() {
    return evidence;
  }

  List<Edit> getEdits() {
    return hypothesis.getEdits();
  }

  /** Extends the edits by the summaries that have arrived. */
  void adoptKnownGroups() {
    builder.adoptAllGroups(hypothesis);
  }

  /**
   * Whether the row needs a search after all: the edited row contradicts a known group, has left a
   * root group, or has changed a cell that contradicted the block from downstream.
   */
  boolean isRefuted() {
    for (Conflict conflict : rootConflicts) {
      if (hypothesis.isMoved(conflict.getDeterminant())
          || !Objects.equals(hypothesis.getValue(conflict.column()), conflict.value())) {
        return true;
      }
    }
    return Iterables.any(hypothesis.getEdits(), edit -> downstreamColumns.get(edit.column()))
        || Iterables.any(listJoinedGroups(), this::hasConflict);
  }

  /**
   * Returns the joined groups without a summary that may still change a cell. A group whose key an
   * earlier one may change waits for the next batch.
   */
  List<Group> listMissingGroups() {
    List<Group> missing = new ArrayList<>();
    var unsettledColumns = new BitSet();
    var confirmedColumns = new BitSet();
    for (Group group : listJoinedGroups()) {
      boolean hasSettledKey = !Iterables.any(group.getKeyColumns(), unsettledColumns::get);
      boolean mayChangeCell = false;
      for (int column : rules.getDependents(group.getDeterminant().index())) {
        if (group.isKnown()) {
          confirmedColumns.set(
              column, confirmedColumns.get(column) || group.getSummary().rowCount() > 0);
        } else if (hypothesis.findEdit(column) == null && !confirmedColumns.get(column)) {
          unsettledColumns.set(column);
          mayChangeCell = true;
        }
      }
      if (hasSettledKey && mayChangeCell) {
        missing.add(group);
      }
    }
    return missing;
  }

  private static boolean isDownstream(RowEvidence evidence, Conflict conflict) {
    return Iterables.any(conflict.group().getKeyColumns(), evidence::hasConflict);
  }

  /** Whether at least half of the group holds the competing value, which is not NULL. */
  private static boolean isHeldByHalf(Conflict conflict) {
    return conflict.value() != null
        && 2 * conflict.weight() >= conflict.group().getSummary().weight();
  }

  /** Returns the groups that the edits put the row in, in topological order. */
  private List<Group> listJoinedGroups() {
    List<Group> groups = new ArrayList<>();
    for (int determinant : rules.getTopologicalOrder()) {
      Group group = hypothesis.isMoved(determinant) ? hypothesis.findGroup(determinant) : null;
      if (group != null) {
        groups.add(group);
      }
    }
    return groups;
  }

  private boolean hasConflict(Group group) {
    for (int column : rules.getDependents(group.getDeterminant().index())) {
      if (hypothesis.findConflict(group, column) != null) {
        return true;
      }
    }
    return false;
  }
}
