package dev.fdrepair.testkit.history;

import org.jspecify.annotations.Nullable;

/** The cells of one row of a {@link HistoryTable}, apart from its key. */
public record RowState(@Nullable String zip, @Nullable String city, @Nullable String note) {
  /** Stands for a row that does not exist. No row has this zip. */
  public static final RowState ABSENT = new RowState("absent", null, null);

  boolean isPresent() {
    return !equals(ABSENT);
  }

  RowState withCity(@Nullable String newCity) {
    return new RowState(zip, newCity, note);
  }
}
