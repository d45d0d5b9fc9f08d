package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.RowCells;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A row with at most one edit per cell. It is extended in place until its cost is computed. */
final class Hypothesis implements RowCells {
  private final RowEvidence evidence;
  private final List<Edit> edits = new ArrayList<>();
  private final BitSet editedColumns = new BitSet();

  /** The determinants under which the edits take the row out of its current group. */
  private final BitSet movedDeterminants = new BitSet();

  /** Caches the groups of the moved determinants. */
  private final @Nullable Group[] newGroups;

  /** Creates the hypothesis that the row is correct. */
  Hypothesis(RowEvidence evidence) {
    this.evidence = evidence;
    newGroups = new Group[evidence.getModel().rules().getDeterminantCount()];
  }

  List<Edit> getEdits() {
    return edits;
  }

  boolean detachesRow() {
    return edits.stream().anyMatch(Edit::detachesRow);
  }

  boolean canEdit(int column) {
    return !editedColumns.get(column) && evidence.isEditable(column);
  }

  void addEdit(Edit edit) {
    edits.add(edit);
    editedColumns.set(edit.column());
    for (int determinant : evidence.getModel().rules().getDownstreamDeterminants(edit.column())) {
      movedDeterminants.set(determinant);
      newGroups[determinant] = null;
    }
  }

  @Nullable Edit findEdit(int column) {
    if (editedColumns.get(column)) {
      for (Edit edit : edits) {
        if (edit.column() == column) {
          return edit;
        }
      }
    }
    return null;
  }

  @Override
  public @Nullable Value getValue(int column) {
    Edit edit = findEdit(column);
    return edit == null ? evidence.getValue(column) : edit.value();
  }

  boolean hasSameCells(Hypothesis other) {
    return editedColumns.equals(other.editedColumns)
        && edits.stream()
            .allMatch(edit -> Objects.equals(edit.value(), other.getValue(edit.column())));
  }

  boolean isMoved(int determinant) {
    return movedDeterminants.get(determinant);
  }

  /** Returns the edited row's group under {@code determinant}, or null if it is in none. */
  @Nullable Group findGroup(int determinant) {
    if (!isMoved(determinant)) {
      return evidence.findCurrentGroup(determinant);
    }
    if (newGroups[determinant] == null) {
      newGroups[determinant] = evidence.findNewGroup(determinant, this);
    }
    return newGroups[determinant];
  }

  /** Returns the columns that have a conflict, an edit or another group than before. */
  BitSet getAffectedColumns() {
    var columns = (BitSet) editedColumns.clone();
    evidence.getConflicts().forEach(conflict -> columns.set(conflict.column()));
    for (int moved = movedDeterminants.nextSetBit(0);
        moved >= 0;
        moved = movedDeterminants.nextSetBit(moved + 1)) {
      for (int column : evidence.getModel().rules().getDependents(moved)) {
        columns.set(column);
      }
    }
    return columns;
  }

  /** Returns the conflict of the edited row with one of its groups, or null if none is known. */
  @Nullable Conflict findConflict(Group group, int column) {
    if (!group.isKnown()) {
      return null;
    }
    Value value = getValue(column);
    if (!isMoved(group.getDeterminant().index())) {
      Conflict conflict = evidence.findCurrentConflict(group, column);
      return conflict == null || Objects.equals(conflict.value(), value) ? null : conflict;
    }
    Conflict conflict = evidence.findCompetitor(group, column, value);
    return conflict == null
            || conflict.weight() <= group.getWeight(column, value)
            || group.isPlaceholder()
        ? null
        : conflict;
  }
}
