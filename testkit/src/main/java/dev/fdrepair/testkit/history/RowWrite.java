package dev.fdrepair.testkit.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to change one row. Every kind but DELETE sets the note, and the row's zip if it can
 * create the row.
 *
 * @param city the new city, or null to leave that cell unchanged
 * @param expectedNote the condition of COMPARE_AND_SET; null stands for NULL
 */
public record RowWrite(
    Kind kind, int row, @Nullable String city, String note, @Nullable String expectedNote) {
  /** The condition and the effect of a write. */
  public enum Kind {
    PUT,
    /** Applies if the row does not exist. */
    INSERT,
    /** Applies if the row exists. */
    UPDATE,
    /** Applies if the row exists and has the expected note. */
    COMPARE_AND_SET,
    /** Applies if the row exists. */
    DELETE
  }

  boolean appliesTo(RowState state) {
    return switch (kind) {
      case PUT -> true;
      case INSERT -> !state.isPresent();
      case UPDATE, DELETE -> state.isPresent();
      case COMPARE_AND_SET -> state.isPresent() && Objects.equals(state.note(), expectedNote);
    };
  }

  /** Returns the row after this write has applied to {@code state}. */
  RowState applyTo(RowState state) {
    if (kind == Kind.DELETE) {
      return RowState.ABSENT;
    }
    return new RowState(
        state.isPresent() ? state.zip() : HistoryTable.getZip(row),
        city == null ? state.city() : city,
        note);
  }

  boolean replacesCity() {
    return kind == Kind.DELETE || city != null;
  }
}
