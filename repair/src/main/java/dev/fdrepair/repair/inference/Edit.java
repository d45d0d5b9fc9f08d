package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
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

  RewriteCause createCause() {
    return conflict.group().createCause(conflict.column(), value, getDecision());
  }

  private Decision getDecision() {
    if (changesKey()) {
      return value == null ? Decision.KEY_UNKNOWN : Decision.KEY_RECOVERED;
    }
    return conflict.group().getSummary().isDissenting(column, value)
        ? Decision.MOST_PROBABLE
        : Decision.MOST_VOTES;
  }
}
