package dev.fdrepair.core.table;

import com.google.common.base.Strings;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A key cell that has the form of a date or of a month.
 *
 * @param layout identifies the separator and the kinds of fields
 * @param fields the numbers of a delimited date, in the order of the text
 * @param leadingName the first field if it is a name, or the empty string
 * @param readings one for each valid field order and century
 * @param isCode whether the cell is neither a plausible date nor a placeholder, like 13/13/01
 * @param isMonth whether the cell has no day, in which case its readings are first days
 */
public record KeyDate(
    int layout,
    List<Integer> fields,
    String leadingName,
    List<Reading> readings,
    boolean isCode,
    boolean isMonth) {
  static final int DAY_FIRST = 1;
  static final int MONTH_FIRST = 2;
  static final int YEAR_FIRST = 4;
  static final int ALL_ORDERS = DAY_FIRST | MONTH_FIRST | YEAR_FIRST;

  /** The digit counts of 46053, 202601 and 20260131. */
  static final int SERIAL_DIGITS = 5;

  static final int MONTH_DIGITS = 6;
  static final int COMPACT_DIGITS = 8;

  /** Two or three fields and an optional time, unless they are ISO 8601. */
  static final Pattern DELIMITED_DATE =
      Pattern.compile(
          "(?!\\d{4}-\\d\\d-\\d\\d(?!.*[AaPp]\\.?[Mm]| \\d:))"
              + "(?<first>\\d{1,4}+(?!\\d)|\\p{L}{3,12}+)(?<separator>[-/. ]{0,2}+)"
              + "(?:(?<middle>\\d\\d?+(?!\\d)|\\p{L}{3,12}+)(?<lastSeparator>[-/., ]{0,2}+))?"
              + "(?<last>\\d{1,4}+)"
              + "(?:(?:,? |[T:])(?<hour>\\d\\d?)[:.](?<minute>\\d\\d)"
              + "(?:[:.](?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
              + "(?:\\h?(?<period>[AaPp])\\.?[Mm]\\.?)?)?");

  /** Finds the field of a default or an unknown date, as in 0, 12/31/9999 or 00/00/1950. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("^(?:0+|-1)$|(?<!\\d)(?:0+\\D|0001|99)");

  private static final Pattern ENGLISH_SHORT_NAME =
      Pattern.compile(MonthNames.ENGLISH_ABBREVIATION + "|(?i:june|july|sept)");

  private static final LocalDate SERIAL_EPOCH = LocalDate.of(1899, 12, 30);
  private static final int MIN_PLAUSIBLE_YEAR = 1500;
  private static final int MAX_PLAUSIBLE_YEAR = 2100;

  /** A layout is an index of this string, or one of the next three values, plus flags. */
  private static final String SEPARATORS = "-/. \0";

  private static final int ISO_LAYOUT = 5;
  private static final int SERIAL_LAYOUT = 6;
  private static final int COMPACT_LAYOUT = 7;
  private static final int LONG_FIRST_FLAG = 8;
  private static final int LONG_LAST_FLAG = 16;
  private static final int NAMED_FIRST_FLAG = 32;
  private static final int NAMED_MIDDLE_FLAG = 64;
  private static final int NO_DAY_FLAG = 128;
  private static final int NORMALIZED_FLAG = 256;
  private static final int DECIMAL_LAYOUT = SERIAL_LAYOUT | NO_DAY_FLAG;

  /** The value of a cell in one field order, which is a single bit. */
  public record Reading(int order, LocalDateTime time) {}

  /** Returns null unless {@code cell} is a number or has the fields of a date, valid or not. */
  public static @Nullable KeyDate parseCell(Value cell) {
    if (cell.getLength() > KeySpellings.MAX_TEXT_BYTES) {
      return null;
    }
    String text = cell.toString().trim();
    BigDecimal number = KeySpellings.parseNumber(text);
    if (number != null) {
      return number.scale() > 0 ? parseDecimal(number, text) : parseInteger(number, text);
    }
    KeyDate date = parseText(text);
    return date == null ? parseNormalizedText(text) : date;
  }

  /** Returns null unless {@link DateText} changes {@code text} into the fields of a date. */
  static @Nullable KeyDate parseNormalizedText(String text) {
    DateText normalized = DateText.normalizeText(text);
    KeyDate date = normalized.text().equals(text) ? null : parseText(normalized.text());
    if (date == null) {
      return null;
    }
    List<Reading> readings =
        date.readings.stream()
            .filter(reading ->
                normalized.weekdays().isEmpty()
                    || (!date.isMonth
                        && normalized.weekdays().contains(reading.time.getDayOfWeek())))
            .toList();
    return createDate(
        date.layout | NORMALIZED_FLAG, date.fields, date.leadingName, readings, normalized.text());
  }

  private static @Nullable KeyDate parseText(String text) {
    Matcher match = DELIMITED_DATE.matcher(text);
    if (match.matches()) {
      return parseFields(match);
    }
    return SequenceValue.tryParse(Value.of(text))
        .filter(value -> value.kind() == SequenceValue.Kind.TIMESTAMP)
        .map(value -> value.number().stripTrailingZeros())
        .filter(seconds -> seconds.scale() <= 9)
        .map(seconds ->
            LocalDateTime.ofEpochSecond(seconds.longValue(), 0, ZoneOffset.UTC)
                .plusNanos(seconds.remainder(BigDecimal.ONE).movePointRight(9).longValue()))
        .map(time ->
            createDate(ISO_LAYOUT, List.of(), "", List.of(new Reading(YEAR_FIRST, time)), text))
        .orElse(null);
  }

  /** Whether both cells can be one date. Cells of one layout share a field order if they can. */
  public boolean canEqual(KeyDate other) {
    return hasEqualReading(other, layout == other.layout && (getOrders() & other.getOrders()) != 0);
  }

  public boolean hasEqualReading(KeyDate other, boolean requiresEqualOrder) {
    for (Reading reading : readings) {
      for (Reading otherReading : other.readings) {
        if (requiresEqualOrder
            ? reading.equals(otherReading)
            : reading.time.equals(otherReading.time)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Removes the readings in the bit set {@code orders}. If none would remain, it removes only those
   * with the year first, because a column can mix the other two orders.
   */
  public KeyDate excludeOrders(int orders) {
    int excluded = hasOnlyOrders(orders) ? orders & YEAR_FIRST : orders;
    List<Reading> remaining =
        readings.stream().filter(reading -> (reading.order & excluded) == 0).toList();
    return new KeyDate(layout, fields, leadingName, remaining, isCode, isMonth);
  }

  /** Whether the bit set {@code orders} contains the field order of every reading. */
  public boolean hasOnlyOrders(int orders) {
    return (getOrders() & ~orders) == 0;
  }

  /** Whether the cell is a short name and one number, like Jan-26 or PRO12. */
  public boolean canBePrefixedCode() {
    return isMonth && hasName() && leadingName.length() <= MonthNames.MAX_CODE_PREFIX_LENGTH;
  }

  public boolean hasEnglishShortName() {
    return ENGLISH_SHORT_NAME.matcher(leadingName).matches();
  }

  /** Whether the cell is a plausible date, but in no reading the start of a month. */
  public boolean isAfterMonthStart() {
    return isPlausibleDate(readings)
        && readings.stream()
            .map(Reading::time)
            .noneMatch(time -> time.equals(time.toLocalDate().withDayOfMonth(1).atStartOfDay()));
  }

  /**
   * Returns the bit set of the field orders that do not fit, or 0 if the cell is no date. A day
   * that only its month lacks, as in 30/02/26, excludes no order.
   */
  public int getExcludedOrders() {
    if (readings.isEmpty()) {
      return 0;
    }
    boolean hasTwoDayFields =
        !fields.isEmpty()
            && !hasName()
            && Math.min(fields.getFirst(), fields.getLast()) >= 10
            && Math.max(fields.getFirst(), fields.getLast()) <= 31
            && fields.get(1) <= 12;
    return ALL_ORDERS & ~getOrders() & ~(hasTwoDayFields ? DAY_FIRST | YEAR_FIRST : 0);
  }

  public boolean isNumber() {
    return layout == SERIAL_LAYOUT || layout == COMPACT_LAYOUT || layout == DECIMAL_LAYOUT;
  }

  /** Whether the cell has more than the fields of a date, like Sat 31 Jan 2026 or 2026M01. */
  public boolean isNormalized() {
    return (layout & NORMALIZED_FLAG) != 0;
  }

  /** Whether the year is a delimited field of four digits. */
  public boolean hasLongYear() {
    return (layout & ~NORMALIZED_FLAG) == ISO_LAYOUT
        || (layout & (LONG_FIRST_FLAG | LONG_LAST_FLAG)) != 0;
  }

  public boolean hasName() {
    return (layout & (NAMED_FIRST_FLAG | NAMED_MIDDLE_FLAG)) != 0;
  }

  /** Returns a text that all readings share: it omits the century and the field order. */
  String formatInvariant() {
    LocalDateTime time = readings.getFirst().time;
    int[] numbers = {time.getYear() % 100, time.getMonthValue(), time.getDayOfMonth()};
    Arrays.sort(numbers);
    return "\0date " + Arrays.toString(numbers) + time.toLocalTime();
  }

  private int getOrders() {
    int orders = 0;
    for (Reading reading : readings) {
      orders |= reading.order;
    }
    return orders;
  }

  private static KeyDate parseInteger(BigDecimal value, String text) {
    int digitCount = value.signum() > 0 ? value.precision() - value.scale() : 0;
    int number = value.intValue();
    List<Reading> readings = List.of();
    if (digitCount == SERIAL_DIGITS) {
      readings = List.of(new Reading(YEAR_FIRST, SERIAL_EPOCH.plusDays(number).atStartOfDay()));
    } else if (digitCount == COMPACT_DIGITS && isPlausibleYear(number / 10_000)) {
      String year = Integer.toString(number / 10_000);
      readings = listReadings(YEAR_FIRST, year, number / 100 % 100, number % 100, Duration.ZERO);
    } else if (digitCount == MONTH_DIGITS) {
      readings = listMonthReadings(number / 100, number % 100);
    }
    return new KeyDate(
        digitCount == COMPACT_DIGITS ? COMPACT_LAYOUT : SERIAL_LAYOUT,
        List.of(),
        "",
        readings,
        isCodeText(text, readings),
        digitCount == MONTH_DIGITS);
  }

  /** Reads 10.2020 and 2020.10 by value, because all spellings of a number must share a hash. */
  private static KeyDate parseDecimal(BigDecimal value, String text) {
    List<Reading> readings = List.of();
    if (value.precision() <= MONTH_DIGITS) {
      int integer = value.intValue();
      boolean startsWithYear = isPlausibleYear(integer);
      BigDecimal fraction =
          value.subtract(BigDecimal.valueOf(integer)).movePointRight(startsWithYear ? 2 : 4);
      if (fraction.scale() == 0) {
        readings =
            startsWithYear
                ? listMonthReadings(integer, fraction.intValue())
                : listMonthReadings(fraction.intValue(), integer);
      }
    }
    return createDate(DECIMAL_LAYOUT, List.of(), "", readings, text);
  }

  private static List<Reading> listMonthReadings(int year, int month) {
    return isPlausibleYear(year)
        ? listReadings(YEAR_FIRST, Integer.toString(year), month, 1, Duration.ZERO)
        : List.of();
  }

  /** {@code match} is a match of {@link #DELIMITED_DATE}. */
  static @Nullable KeyDate parseFields(Matcher match) {
    String first = match.group("first");
    String middle = Strings.nullToEmpty(match.group("middle"));
    String last = match.group("last");
    String separator = match.group("separator");
    boolean hasName = isName(first) || isName(middle);
    boolean startsWithYear = first.length() == 4 && !isName(first);
    boolean hasLongYear = startsWithYear || last.length() == 4;
    if (!hasName
        && !(middle.isEmpty() ? hasLongYear : separator.equals(match.group("lastSeparator")))) {
      return null;
    }
    List<Integer> fields = List.of(parseField(first), parseField(middle), parseField(last));
    Duration time = parseTime(match);
    List<Reading> readings = new ArrayList<>();
    if (middle.isEmpty()) {
      readings.addAll(
          startsWithYear
              ? listReadings(YEAR_FIRST, first, fields.get(2), 1, time)
              : listReadings(MONTH_FIRST, last, fields.get(0), 1, time));
    }
    if (startsWithYear || (!hasName && last.length() == 2)) {
      readings.addAll(listReadings(YEAR_FIRST, first, fields.get(1), fields.get(2), time));
    }
    if (!startsWithYear && !isName(first)) {
      readings.addAll(listReadings(DAY_FIRST, last, fields.get(1), fields.get(0), time));
    }
    if (!startsWithYear && !isName(middle)) {
      readings.addAll(listReadings(MONTH_FIRST, last, fields.get(0), fields.get(1), time));
    }
    int layout =
        SEPARATORS.indexOf(separator.isEmpty() ? '\0' : separator.charAt(separator.length() - 1))
            | (startsWithYear ? LONG_FIRST_FLAG : 0)
            | (last.length() == 4 ? LONG_LAST_FLAG : 0)
            | (isName(first) ? NAMED_FIRST_FLAG : 0)
            | (isName(middle) ? NAMED_MIDDLE_FLAG : 0)
            | (middle.isEmpty() ? NO_DAY_FLAG : 0);
    return createDate(
        layout,
        fields,
        isName(first) ? first : "",
        readings,
        match.group().substring(0, match.end("last")));
  }

  private static KeyDate createDate(
      int layout, List<Integer> fields, String leadingName, List<Reading> readings, String text) {
    return new KeyDate(
        layout,
        fields,
        leadingName,
        readings,
        isCodeText(text, readings),
        (layout & NO_DAY_FLAG) != 0);
  }

  private static boolean isCodeText(String text, List<Reading> readings) {
    return !isPlausibleDate(readings) && !PLACEHOLDER.matcher(text).find();
  }

  private static boolean isPlausibleDate(List<Reading> readings) {
    return !readings.isEmpty() && isPlausibleYear(readings.getFirst().time.getYear());
  }

  private static boolean isPlausibleYear(int year) {
    return year >= MIN_PLAUSIBLE_YEAR && year <= MAX_PLAUSIBLE_YEAR;
  }

  private static List<Reading> listReadings(
      int order, String yearDigits, int month, int day, Duration time) {
    List<Reading> readings = new ArrayList<>();
    for (int year : listYears(yearDigits)) {
      if (month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)) {
        readings.add(new Reading(order, LocalDate.of(year, month, day).atStartOfDay().plus(time)));
      }
    }
    return readings;
  }

  private static List<Integer> listYears(String digits) {
    int year = Integer.parseInt(digits);
    return switch (digits.length()) {
      case 2 -> List.of(1900 + year, 2000 + year);
      case 4 -> List.of(year);
      default -> List.of();
    };
  }

  private static Duration parseTime(Matcher match) {
    int hour = parseField(match.group("hour"));
    String period = match.group("period");
    if (period != null) {
      hour = hour % 12 + ("Pp".contains(period) ? 12 : 0);
    }
    return Duration.ofHours(hour)
        .plusMinutes(parseField(match.group("minute")))
        .plusSeconds(parseField(match.group("second")))
        .plusNanos(
            parseField(Strings.padEnd(Strings.nullToEmpty(match.group("fraction")), 9, '0')));
  }

  /** Returns a number or the number of a month name, and otherwise 0. */
  private static int parseField(@Nullable String field) {
    if (field == null || field.isEmpty()) {
      return 0;
    }
    return isName(field) ? MonthNames.parseMonth(field) : Integer.parseInt(field);
  }

  static boolean isName(String field) {
    return !field.isEmpty() && !Character.isDigit(field.charAt(0));
  }
}
