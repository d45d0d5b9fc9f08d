package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.DateLayoutSummary;
import dev.fdrepair.client.load.proto.KeyColumnSummary;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.KeyDate;
import dev.fdrepair.core.table.KeySpellings;
import java.util.regex.Pattern;

/** Builds and interprets the summary of the numbers in one key column of a table or a load. */
public final class KeyColumnSummaries {
  private static final Pattern INTEGER = Pattern.compile("-?\\d++");
  private static final Pattern FLOATING_POINT_INTEGER = Pattern.compile("-?\\d++\\.0++");
  private static final Pattern SMALL_FRACTION = Pattern.compile("\\d++\\.0\\d++");
  private static final int RADIX = 10;

  private KeyColumnSummaries() {}

  public static void addCell(KeyColumnSummary.Builder summary, Value cell, int rowCount) {
    String text = cell.toString();
    if (!summary.hasQuotedExample()) {
      summary.setQuotedExample(SequenceValue.quoteCell(cell));
    }
    KeyDate date = KeyDate.parseCell(cell);
    if (date != null) {
      DateLayoutSummary.Builder layout =
          DateLayoutSummary.newBuilder()
              .setRowCount(rowCount)
              .setCodeRowCount(date.isCode() ? rowCount : 0)
              .setDayRowCount(date.isAfterMonthStart() ? rowCount : 0)
              .setExcludedOrders(date.getExcludedOrders());
      date.fields().forEach(value -> layout.addFieldValues(1L << value));
      addLayout(summary, date.layout(), layout.build());
    }
    summary
        .setHasNonIsoDate(
            summary.getHasNonIsoDate() || !KeySpellings.TIMESTAMP.matcher(text).matches())
        .setHasNonSpreadsheetDate(
            summary.getHasNonSpreadsheetDate()
                || !KeySpellings.SPREADSHEET_DATE.matcher(text).matches())
        .setHasNonInteger(
            summary.getHasNonInteger()
                || !(KeySpellings.isShortInteger(text) || INTEGER.matcher(text).matches()))
        .setHasNonFloatingPointInteger(
            summary.getHasNonFloatingPointInteger()
                || !FLOATING_POINT_INTEGER.matcher(text).matches());
    if (text.indexOf('.') < 0) {
      return;
    }
    summary.setHasSmallFraction(
        summary.getHasSmallFraction() || SMALL_FRACTION.matcher(text).matches());
    long counter = KeySpellings.parseCounter(text);
    if (counter > 0) {
      int lengthBit = 1 << Long.toString(counter).length();
      summary.setCounterLengths(summary.getCounterLengths() | lengthBit);
      if (counter % RADIX == 0) {
        summary.setRoundCounterLengths(summary.getRoundCounterLengths() | lengthBit);
      } else if ((counter + 1) % RADIX == 0) {
        summary.setMaxRoundSuccessor(Math.max(summary.getMaxRoundSuccessor(), counter + 1));
      }
    }
  }

  static KeyColumnSummary mergeSummaries(KeyColumnSummary first, KeyColumnSummary second) {
    KeyColumnSummary.Builder merged =
        first.toBuilder().mergeFrom(second.toBuilder().clearDateLayouts().build());
    second.getDateLayoutsMap().forEach((layout, cells) -> addLayout(merged, layout, cells));
    return merged
        .setCounterLengths(first.getCounterLengths() | second.getCounterLengths())
        .setRoundCounterLengths(first.getRoundCounterLengths() | second.getRoundCounterLengths())
        .setMaxRoundSuccessor(Math.max(first.getMaxRoundSuccessor(), second.getMaxRoundSuccessor()))
        .build();
  }

  private static void addLayout(
      KeyColumnSummary.Builder summary, int layout, DateLayoutSummary cells) {
    DateLayoutSummary.Builder total = summary.putDateLayoutsBuilderIfAbsent(layout);
    total
        .setRowCount(total.getRowCount() + cells.getRowCount())
        .setCodeRowCount(total.getCodeRowCount() + cells.getCodeRowCount())
        .setDayRowCount(total.getDayRowCount() + cells.getDayRowCount())
        .setExcludedOrders(total.getExcludedOrders() | cells.getExcludedOrders());
    if (total.getFieldValuesCount() == 0) {
      total.addAllFieldValues(cells.getFieldValuesList());
    }
    for (int index = 0; index < cells.getFieldValuesCount(); index++) {
      total.setFieldValues(index, total.getFieldValues(index) | cells.getFieldValues(index));
    }
  }

  /** Whether all cells of {@code first} are like 1, and all of {@code second} like 1.0. */
  static boolean addsZeroFraction(KeyColumnSummary first, KeyColumnSummary second) {
    return !first.getHasNonInteger() && !second.getHasNonFloatingPointInteger();
  }

  /**
   * Whether all cells of {@code first} are like 2026-01-31, and all of {@code second} like
   * 1/31/2026.
   */
  static boolean reformatsIsoDates(KeyColumnSummary first, KeyColumnSummary second) {
    return !first.getHasNonIsoDate() && !second.getHasNonSpreadsheetDate();
  }

  /**
   * Returns the greatest number of a line or version, such as the 10 of 7.10, that the column has
   * counted up to, or 0 if its cells are decimals. A writer of decimals pads all fractions or none,
   * and a counter rarely has a leading zero.
   *
   * @param hasDistinctPair whether the table or the load has keys like both 7.1 and 7.10
   */
  static long computeCounterLimit(
      KeyColumnSummary stored, KeyColumnSummary loaded, boolean hasDistinctPair) {
    KeyColumnSummary all = mergeSummaries(stored, loaded);
    if (all.getHasSmallFraction() && !keepsTrailingZeros(stored, loaded)) {
      return 0;
    }
    if (hasDistinctPair || hasPartialPadding(loaded)) {
      return Math.max(RADIX, all.getMaxRoundSuccessor());
    }
    return hasPartialPadding(stored) ? all.getMaxRoundSuccessor() : 0;
  }

  /** Whether neither the table nor the load can come from a writer of decimals. */
  static boolean keepsTrailingZeros(KeyColumnSummary stored, KeyColumnSummary loaded) {
    return hasPartialPadding(stored) && hasPartialPadding(loaded);
  }

  /** Whether the column has a cell like 7.10 and a shorter counter, as in 8.9. */
  private static boolean hasPartialPadding(KeyColumnSummary summary) {
    return Integer.highestOneBit(summary.getRoundCounterLengths())
        > Integer.lowestOneBit(summary.getCounterLengths());
  }
}
