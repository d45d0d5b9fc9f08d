package dev.fdrepair.workload.logistics;

import java.util.Locale;
import java.util.SplittableRandom;

/** The equally likely errors of {@link LogisticsWorkload}. */
enum EntryError {
  UPPER_CASE,
  TRAILING_SPACE,
  ABBREVIATION,
  TRANSPOSED_CHARACTERS,
  MISSING_VALUE_TEXT,
  BLANK,
  SWAPPED_COLUMNS,
  OTHER_ROW_VALUE;

  static EntryError drawError(SplittableRandom random) {
    return values()[random.nextInt(values().length)];
  }

  /** Applies this error to {@code cells[column]}. The empty string is NULL. */
  void corruptCell(String[] cells, int column, String[] otherRow, SplittableRandom random) {
    String value = cells[column];
    cells[column] =
        switch (this) {
          case UPPER_CASE -> value.toUpperCase(Locale.ROOT);
          case TRAILING_SPACE -> value + " ";
          case ABBREVIATION -> value.substring(0, value.length() / 2) + ".";
          case TRANSPOSED_CHARACTERS -> transposeCharacters(value, random);
          case MISSING_VALUE_TEXT -> random.nextBoolean() ? "N/A" : "unknown";
          case BLANK -> "";
          case SWAPPED_COLUMNS -> cells[column - 1];
          case OTHER_ROW_VALUE -> otherRow[column];
        };
    if (this == SWAPPED_COLUMNS) {
      cells[column - 1] = value;
    }
  }

  private static String transposeCharacters(String value, SplittableRandom random) {
    if (value.length() < 2) {
      return value;
    }
    int index = random.nextInt(value.length() - 1);
    return value.substring(0, index)
        + value.charAt(index + 1)
        + value.charAt(index)
        + value.substring(index + 2);
  }
}
