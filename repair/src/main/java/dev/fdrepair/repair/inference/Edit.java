package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.RewriteCause;
import org.jspecify.annotations.Nullable;

/**
 * A hypothetical rewrite of one cell.
 *
 * @param conflict the conflict that the edit removes
 */
record Edit(int column, @Nullable Value value, Conflict conflict) {
  /** Whether the edit takes the row out of the conflict's group. */
  boolean changesKey() {
    return column != conflict.column();
  }

  /** Whether the NULL that the edit writes stands for a key that the data does not identify. */
  boolean detachesRow() {
    return changesKey() && value == null;
  }

  RewriteCause createCause(RowEvidence evidence) {
    if (changesKey()) {
      return createRowCause(
          evidence, value, value == null ? Decision.KEY_UNKNOWN : Decision.KEY_RECOVERED);
    }
    Group group = conflict.group();
    Decision decision =
        group.isDissenting(column, value) ? Decision.MOST_PROBABLE : Decision.MOST_VOTES;
    return group.createCause(column, value, decision);
  }

  /** Returns the cause of a rewrite to {@code newValue} whose cell is a class of its own. */
  RewriteCause createRowCause(RowEvidence evidence, @Nullable Value newValue, Decision decision) {
    RewriteCause cause = conflict.group().createCause(conflict.column(), newValue, decision);
    long primaryKeyHash = evidence.getModel().table().hashPrimaryKey(evidence.getRow());
    return new RewriteCause(
        ClassIds.forRow(primaryKeyHash, column, newValue),
        cause.ruleIndex(),
        cause.reason(),
        cause.explanation());
  }
}
