package dev.fdrepair.repair.inference;

import dev.fdrepair.core.Value;
import java.util.List;

/** The first edits of a hypothesis, which remove the row's conflicts with one group. */
sealed interface Move {
  /** Gives the row the competing value in each column of {@code conflicts}. */
  record AdoptValues(List<Conflict> conflicts) implements Move {}

  /** Sets the key cell {@code column} to NULL. */
  record DetachRow(Conflict conflict, int column) implements Move {}

  /** Sets the key cell {@code column} to another value. */
  record RecoverKey(Conflict conflict, int column, Value value) implements Move {}
}
