package dev.fdrepair.core.table;

import com.google.common.base.Ascii;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The dates that a key cell can denote.
 *
 * @param layout identifies the separator and the kinds of fields, from 0 to 63
 * @param fieldOrder {@link #DAY_FIRST} or {@link #MONTH_FIRST} if the layout has both orders and
 *     the cell fits only one, and otherwise 0
 * @param candidates has several elements if the field order or the century is unknown, and starts
 *     with those of {@link #DAY_FIRST}
 */
public record KeyDate(int layout, int fieldOrder, List<LocalDateTime> candidates) {
  public static final int DAY_FIRST = 1;
  public static final int MONTH_FIRST = 2;

  /** Three fields and an optional time, unless they are ISO 8601. */
  static final Pattern DELIMITED_DATE =
      Pattern.compile(
          "(?!\\d{4}-\\d\\d-\\d\\d)(?<first>\\d{1,4}|[ADFJMNOS]\\p{Alpha}{2,8})(?<separator>[-/. ])"
              + "(?<second>\\d\\d?|\\p{Alpha}{3,9}),?\\k<separator>(?<third>\\d{1,4})"
              + "(?: (?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<seconds>\\d\\d))?(?: (?<period>[AP])M)?)?");

  private static final LocalDate SERIAL_EPOCH = LocalDate.of(1899, 12, 30);
  private static final String SEPARATORS = "-/. ";
  private static final int YEAR_FIRST_FLAG = 4;
  private static final int SHORT_YEAR_FLAG = 8;
  private static final int FIRST_NAMED_FLAG = 16;
  private static final int SECOND_NAMED_FLAG = 32;

  /** No delimited date has both flags. */
  private static final int ISO_LAYOUT = YEAR_FIRST_FLAG | SHORT_YEAR_FLAG;

  private static final int INTEGER_LAYOUT = ISO_LAYOUT + 1;

  /** Whether two cells denote one date. */
  public enum Match {
    NONE,
    POSSIBLE,
    CERTAIN
  }

  /** Returns null unless {@code cell} can be a date with a time in whole seconds. */
  public static @Nullable KeyDate parseCell(Value cell) {
    if (cell.getLength() > KeySpellings.MAX_TEXT_BYTES) {
      return null;
    }
    String text = cell.toString().trim();
    BigDecimal number = KeySpellings.parseNumber(text);
    if (number != null) {
      return parseInteger(number);
    }
    Matcher fields = DELIMITED_DATE.matcher(text);
    if (fields.matches()) {
      return parseFields(fields);
    }
    return SequenceValue.tryParse(cell)
        .filter(value -> value.kind() == SequenceValue.Kind.TIMESTAMP)
        .map(value -> value.number().stripTrailingZeros())
        .filter(seconds -> seconds.scale() <= 0)
        .map(BigDecimal::longValue)
        .map(seconds -> LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC))
        .map(time -> new KeyDate(ISO_LAYOUT, 0, List.of(time)))
        .orElse(null);
  }

  /** Compares two cells whose {@linkplain KeySpellings#canonicalizeCell canonical texts} differ. */
  public static Match compareCells(Value firstCell, Value secondCell) {
    KeyDate first = parseCell(firstCell);
    KeyDate second = parseCell(secondCell);
    if (first == null
        || second == null
        || Collections.disjoint(first.candidates, second.candidates)) {
      return Match.NONE;
    }
    if (first.layout != second.layout) {
      return first.isUnambiguous() && second.isUnambiguous() ? Match.CERTAIN : Match.POSSIBLE;
    }
    // 1/2/2026 and 2/1/2026 list their candidates in opposite orders.
    if (first.layout == INTEGER_LAYOUT || !first.candidates.equals(second.candidates)) {
      return Match.NONE;
    }
    boolean canBeCode =
        first.layout == (SHORT_YEAR_FLAG | SEPARATORS.indexOf('-'))
            || first.layout == (SHORT_YEAR_FLAG | SEPARATORS.indexOf('.'));
    return first.fieldOrder == second.fieldOrder && !canBeCode ? Match.CERTAIN : Match.POSSIBLE;
  }

  /**
   * Returns a bit set of the field orders in which two cells can be one date. A cell that fits only
   * one order is always read in that order.
   */
  public static int computeMatchingOrders(Value firstCell, Value secondCell) {
    KeyDate first = parseCell(firstCell);
    KeyDate second = parseCell(secondCell);
    if (first == null || second == null) {
      return 0;
    }
    return IntStream.of(DAY_FIRST, MONTH_FIRST)
        .filter(order ->
            !Collections.disjoint(first.listCandidates(order), second.listCandidates(order)))
        .sum();
  }

  /** Whether the year is from 1900 to 2099. */
  public boolean hasPlausibleYear() {
    int year = candidates.getFirst().getYear();
    return year >= 1900 && year < 2100;
  }

  private List<LocalDateTime> listCandidates(int order) {
    Month month = (order == DAY_FIRST ? candidates.getFirst() : candidates.getLast()).getMonth();
    return candidates.stream().filter(time -> time.getMonth() == month).toList();
  }

  /** Returns a text that all candidates share: it omits the century and the field order. */
  String formatInvariant() {
    LocalDateTime time = candidates.getFirst();
    int day = time.getDayOfMonth();
    int month = time.getMonthValue();
    return "\0date "
        + (time.getYear() % 100)
        + " "
        + Math.min(day, month)
        + " "
        + Math.max(day, month)
        + " "
        + time.toLocalTime();
  }

  /** {@code fields} is a match of {@link #DELIMITED_DATE}, which need not be a valid date. */
  static int computeLayout(Matcher fields) {
    int layout =
        SEPARATORS.indexOf(fields.group("separator"))
            | (isName(fields.group("first")) ? FIRST_NAMED_FLAG : 0)
            | (isName(fields.group("second")) ? SECOND_NAMED_FLAG : 0);
    if (fields.group("first").length() == 4 && !isName(fields.group("first"))) {
      return layout | YEAR_FIRST_FLAG;
    }
    return fields.group("third").length() == 4 ? layout : layout | SHORT_YEAR_FLAG;
  }

  private boolean isUnambiguous() {
    return candidates.size() == 1 && layout != INTEGER_LAYOUT;
  }

  /** Excludes 1-13-20 and 13-1-20, which are more likely two codes. */
  private static boolean hasBothOrders(int layout) {
    return layout == SEPARATORS.indexOf('-')
        || (layout & ~SHORT_YEAR_FLAG) == SEPARATORS.indexOf('/');
  }

  /** Reads a serial number such as 46053, or 20260131. */
  private static @Nullable KeyDate parseInteger(BigDecimal value) {
    int digitCount = value.precision() - value.scale();
    if (value.scale() > 0 || (digitCount != 5 && digitCount != 8)) {
      return null;
    }
    int number = value.intValue();
    if (digitCount == 8 && (number < 1900_00_00 || number >= 2100_00_00)) {
      return null;
    }
    List<LocalDate> dates =
        digitCount == 5
            ? List.of(SERIAL_EPOCH.plusDays(number))
            : listValidDates(List.of(number / 10_000), number / 100 % 100, number % 100);
    return createDate(INTEGER_LAYOUT, 0, dates, 0);
  }

  private static @Nullable KeyDate parseFields(Matcher fields) {
    int layout = computeLayout(fields);
    boolean isYearFirst = (layout & YEAR_FIRST_FLAG) != 0;
    List<Integer> years = listYears(fields.group(isYearFirst ? "first" : "third"));
    int left = parseField(fields.group(isYearFirst ? "second" : "first"));
    int right = parseField(fields.group(isYearFirst ? "third" : "second"));
    List<LocalDate> dayFirst = listValidDates(years, right, left);
    List<LocalDate> monthFirst = listValidDates(years, left, right);
    if (!hasBothOrders(layout)) {
      boolean isMonthFirst = isYearFirst || (layout & FIRST_NAMED_FLAG) != 0;
      return createDate(layout, 0, isMonthFirst ? monthFirst : dayFirst, parseTime(fields));
    }
    List<LocalDate> dates = new ArrayList<>(dayFirst);
    dates.addAll(monthFirst);
    int fieldOrder =
        (monthFirst.isEmpty() ? DAY_FIRST : 0) | (dayFirst.isEmpty() ? MONTH_FIRST : 0);
    return createDate(layout, fieldOrder, dates, parseTime(fields));
  }

  private static @Nullable KeyDate createDate(
      int layout, int fieldOrder, List<LocalDate> dates, int secondOfDay) {
    return dates.isEmpty()
        ? null
        : new KeyDate(
            layout,
            fieldOrder,
            dates.stream()
                .distinct()
                .map(date -> date.atStartOfDay().plusSeconds(secondOfDay))
                .toList());
  }

  private static List<Integer> listYears(String digits) {
    int year = Integer.parseInt(digits);
    return switch (digits.length()) {
      case 2 -> List.of(1900 + year, 2000 + year);
      case 4 -> List.of(year);
      default -> List.of();
    };
  }

  private static List<LocalDate> listValidDates(List<Integer> years, int month, int day) {
    return years.stream()
        .filter(year -> month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day))
        .map(year -> LocalDate.of(year, month, day))
        .toList();
  }

  /** Returns the second of the day. */
  private static int parseTime(Matcher fields) {
    int hour = parseField(fields.group("hour"));
    String period = fields.group("period");
    if (period != null) {
      hour = hour % 12 + (period.equals("P") ? 12 : 0);
    }
    return (hour * 60 + parseField(fields.group("minute"))) * 60
        + parseField(fields.group("seconds"));
  }

  /** Returns a number or the number of an English month name, and otherwise 0. */
  private static int parseField(@Nullable String field) {
    if (field == null) {
      return 0;
    }
    if (!isName(field)) {
      return Integer.parseInt(field);
    }
    for (Month month : Month.values()) {
      if (month.name().startsWith(Ascii.toUpperCase(field))) {
        return month.getValue();
      }
    }
    return 0;
  }

  static boolean isName(String field) {
    return Character.isLetter(field.charAt(0));
  }
}
