package dev.fdrepair.storage.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a cell as a date and a time, in every order of the fields that is valid. */
final class DateReadings {
  private static final Set<String> IGNORED_WORDS =
      Set.of("t", "z", "utc", "gmt", "am", "pm", "st", "nd", "rd", "th");

  /** The indexes of the year, the month and the day. A month without a day is its first day. */
  private static final int[][] DAY_ORDERS = {{0, 1, 2}, {2, 0, 1}, {2, 1, 0}};

  private static final int[][] MONTH_ORDERS = {{0, 1}, {1, 0}};
  private static final LocalDate SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30);
  private static final int FIRST_TWO_DIGIT_YEAR = 1950;
  private static final int FRACTION_INDEX = 3;
  private static final Pattern ZONE_OFFSET =
      Pattern.compile("(.*:[\\d.]+) ?([+-]\\d\\d(:?\\d\\d)?)");
  private static final Pattern TOKEN = Pattern.compile("\\d+|\\p{L}+");

  /** A single Latin letter is no word, because it marks another period: 2025-Q4, 2025-W10. */
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}]{2,}|[\\p{L}&&[^a-z]]");

  private static final int MAX_WORD_COUNT = 5;

  /** A spreadsheet's days since its epoch. A shorter fraction can be a line number. */
  private static final Pattern SPREADSHEET_TIME = Pattern.compile("\\d{5}[.,]\\d{4,}");

  private static final Pattern UNIX_TIME = Pattern.compile("-?[1-9]\\d{2,18}(\\.\\d{1,9})?");
  private static final List<ChronoUnit> UNIX_TIME_UNITS =
      List.of(
          ChronoUnit.DAYS,
          ChronoUnit.SECONDS,
          ChronoUnit.MILLIS,
          ChronoUnit.MICROS,
          ChronoUnit.NANOS);

  /** The distance of a plausible Unix time from 1970. Any small number is a time of that year. */
  private static final Range<BigDecimal> UNIX_TIME_NANOS =
      Range.closed(
          BigDecimal.valueOf(Duration.ofDays(365).toNanos()),
          BigDecimal.valueOf(Duration.ofDays(130 * 365).toNanos()));

  /** The offsets of time zones are multiples of this. */
  private static final Duration ZONE_OFFSET_STEP = Duration.ofMinutes(30);

  private DateReadings() {}

  /**
   * Returns one text for each instant that the lower-case {@code text} can mean. The default zone
   * is UTC.
   */
  static Set<String> readDates(String text) {
    return Sets.union(
        SPREADSHEET_TIME.matcher(text).matches()
            ? readSpreadsheetTime(text)
            : readCalendarDates(text),
        readUnixTimes(text));
  }

  private static Set<String> readSpreadsheetTime(String text) {
    double days = Double.parseDouble(text.replace(',', '.'));
    long seconds = Math.round(days * Duration.ofDays(1).toSeconds());
    return Set.of(
        SPREADSHEET_EPOCH.atStartOfDay().plusSeconds(seconds).toInstant(ZoneOffset.UTC).toString());
  }

  /** Reads a number as a distance from 1970 in each unit, and as the midnight of any time zone. */
  private static Set<String> readUnixTimes(String text) {
    if (!UNIX_TIME.matcher(text).matches()) {
      return Set.of();
    }
    Set<String> dates = new HashSet<>();
    for (ChronoUnit unit : UNIX_TIME_UNITS) {
      BigDecimal nanos =
          new BigDecimal(text).multiply(BigDecimal.valueOf(unit.getDuration().toNanos()));
      if (UNIX_TIME_NANOS.contains(nanos.abs())) {
        Instant time = Instant.EPOCH.plusNanos(nanos.longValue());
        dates.add(time.toString());
        if (nanos.longValue() % ZONE_OFFSET_STEP.toNanos() == 0) {
          dates.add(time.plus(1, ChronoUnit.HALF_DAYS).truncatedTo(ChronoUnit.DAYS).toString());
        }
      }
    }
    return dates;
  }

  private static Set<String> readCalendarDates(String text) {
    Matcher offset = ZONE_OFFSET.matcher(text);
    boolean hasOffset = offset.matches();
    List<String> tokens =
        TOKEN
            .matcher(hasOffset ? offset.group(1) : text)
            .results()
            .map(MatchResult::group)
            .toList();
    try {
      ZoneOffset zone = hasOffset ? ZoneOffset.of(offset.group(2)) : ZoneOffset.UTC;
      return readLocalTimes(tokens).stream()
          .map(time -> time.toInstant(zone).toString())
          .collect(Collectors.toSet());
    } catch (DateTimeException _) {
      return Set.of();
    }
  }

  /**
   * Returns the forms that a date in digits shares with the same date in any language. A word of
   * {@code text} is either the name of an unknown month, or ignored, as a weekday is.
   */
  static Set<String> readDatesInWords(String text) {
    List<Integer> wordStarts =
        findWords(text).limit(MAX_WORD_COUNT + 1).map(MatchResult::start).toList();
    Set<String> forms = new HashSet<>();
    if (wordStarts.size() <= MAX_WORD_COUNT) {
      for (int monthStart : wordStarts) {
        readCalendarDates(replaceWords(text, monthStart))
            .forEach(date -> forms.add(removeMonth(date)));
      }
      String digits = replaceWords(text, -1);
      if (TOKEN.matcher(digits).results().count() > 1) {
        forms.addAll(readCalendarDates(digits));
      }
    }
    return forms;
  }

  static boolean hasWords(String text) {
    return findWords(text).findAny().isPresent();
  }

  /** Takes a result of {@link #readDates}. */
  static String removeMonth(String date) {
    return date.substring(0, "yyyy-".length()) + date.substring("yyyy-mm".length());
  }

  private static Stream<MatchResult> findWords(String text) {
    return WORD.matcher(text).results().filter(word -> !IGNORED_WORDS.contains(word.group()));
  }

  /** Replaces the word at {@code monthStart} with a month of 31 days, and removes the others. */
  private static String replaceWords(String text, int monthStart) {
    return WORD.matcher(text)
        .replaceAll(word ->
            IGNORED_WORDS.contains(word.group())
                ? word.group()
                : word.start() == monthStart ? " jan " : " ");
  }

  private static Set<LocalDateTime> readLocalTimes(List<String> tokens) {
    List<String> fields = new ArrayList<>(tokens);
    fields.removeAll(IGNORED_WORDS);
    if (fields.size() == 4 && fields.get(1).equals("w")) {
      String weekDate = fields.get(0) + "-W" + fields.get(2) + "-" + fields.get(3);
      return Set.of(LocalDate.parse(weekDate, DateTimeFormatter.ISO_WEEK_DATE).atStartOfDay());
    }
    if (fields.isEmpty() || fields.stream().anyMatch(field -> readField(field) < 0)) {
      return Set.of();
    }
    Set<LocalDateTime> dates = new HashSet<>();
    String first = fields.removeFirst();
    if (isNumber(first) && first.length() == 5 && fields.isEmpty()) {
      return Set.of(SPREADSHEET_EPOCH.plusDays(readField(first)).atStartOfDay());
    }
    for (List<String> firstFields : splitCompactDate(first)) {
      dates.addAll(
          readFields(Stream.concat(firstFields.stream(), fields.stream()).toList(), tokens));
    }
    return dates;
  }

  private static Set<LocalDateTime> readFields(List<String> fields, List<String> tokens) {
    Set<LocalDateTime> dates = new HashSet<>();
    for (int[] order : fields.size() > 2 ? DAY_ORDERS : MONTH_ORDERS) {
      if (order.length <= fields.size()) {
        List<String> timeFields = fields.subList(order.length, fields.size());
        readDate(fields, order)
            .flatMap(date -> readTime(timeFields, tokens).map(date::atTime))
            .ifPresent(dates::add);
      }
    }
    return dates;
  }

  /** Returns each division of {@code field} into the fields of a date without separators. */
  private static List<List<String>> splitCompactDate(String field) {
    if (!isNumber(field) || (field.length() != 6 && field.length() != 8)) {
      return List.of(List.of(field));
    }
    return List.of(
        Stream.of(field.substring(0, 4), field.substring(4, 6), field.substring(6))
            .filter(digits -> !digits.isEmpty())
            .toList(),
        List.of(field.substring(0, 2), field.substring(2, 4), field.substring(4)));
  }

  private static Optional<LocalDate> readDate(List<String> fields, int[] order) {
    String yearField = fields.get(order[0]);
    String monthField = fields.get(order[1]);
    boolean hasDay = order.length > 2;
    String dayField = hasDay ? fields.get(order[2]) : "1";
    boolean hasShortYear = yearField.length() == 2 && (hasDay || !isNumber(monthField));
    if (!isNumber(yearField + dayField) || !(hasShortYear || yearField.length() == 4)) {
      return Optional.empty();
    }
    int year =
        hasShortYear
            ? FIRST_TWO_DIGIT_YEAR + Math.floorMod(readField(yearField) - FIRST_TWO_DIGIT_YEAR, 100)
            : readField(yearField);
    int month = readField(monthField);
    int day = readField(dayField);
    return month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)
        ? Optional.of(LocalDate.of(year, month, day))
        : Optional.empty();
  }

  private static Optional<LocalTime> readTime(List<String> fields, List<String> tokens) {
    int[] values = new int[FRACTION_INDEX + 1];
    if (fields.size() > values.length) {
      return Optional.empty();
    }
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      values[index] = readField(index == FRACTION_INDEX ? Strings.padEnd(field, 9, '0') : field);
    }
    if (tokens.contains("am") || tokens.contains("pm")) {
      values[0] = values[0] % 12 + (tokens.contains("pm") ? 12 : 0);
    }
    return values[0] < 24 && values[1] < 60 && values[2] < 60
        ? Optional.of(LocalTime.of(values[0], values[1], values[2], values[FRACTION_INDEX]))
        : Optional.empty();
  }

  /** Returns the value of a number or of an English month's name or abbreviation, or else -1. */
  private static int readField(String field) {
    if (isNumber(field)) {
      return field.length() <= 9 ? Integer.parseInt(field) : -1;
    }
    for (Month month : Month.values()) {
      if (field.length() >= 3 && month.name().regionMatches(true, 0, field, 0, field.length())) {
        return month.getValue();
      }
    }
    return -1;
  }

  private static boolean isNumber(String field) {
    return CharMatcher.inRange('0', '9').matchesAllOf(field);
  }
}
