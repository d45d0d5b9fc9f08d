package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.Field;

/** Gives a period the text that pandas prints. The file has only its number, counted from 1970. */
final class PandasPeriods {
  /** A multiple of the unit, as in {@code 2M}, changes neither the numbers nor their text. */
  private static final Pattern FREQUENCY =
      Pattern.compile("\"freq\": *\"\\d*([A-Za-z]+)(?:-([A-Z]+))?\"");

  private static final List<String> WEEKDAYS =
      List.of("SUN", "MON", "TUE", "WED", "THU", "FRI", "SAT");
  private static final LocalDateTime EPOCH = LocalDate.EPOCH.atStartOfDay();
  private static final YearMonth EPOCH_MONTH = YearMonth.from(EPOCH);

  /** The days from the Monday before the epoch to the epoch. */
  private static final int EPOCH_WEEKDAY = 3;

  private static final int DAYS_PER_WEEK = 7;
  private static final int BUSINESS_DAYS_PER_WEEK = 5;
  private static final int QUARTERS_PER_YEAR = 4;

  private PandasPeriods() {}

  static Optional<ArrowConversion> findConversion(Field field) {
    if (!"pandas.period".equals(field.getMetadata().get("ARROW:extension:name"))) {
      return Optional.empty();
    }
    Matcher frequency =
        FREQUENCY.matcher(field.getMetadata().getOrDefault("ARROW:extension:metadata", ""));
    // The capital letters of the times, and A for years, are the names before pandas 2.2.
    return Optional.of(
        switch (frequency.find() ? frequency.group(1) : "") {
          case "Y", "A" ->
              createConversion(
                  number -> Year.from(EPOCH).plusYears(number).toString(),
                  text -> Long.parseLong(text) - EPOCH.getYear());
          case "Q" -> createConversion(PandasPeriods::formatQuarter, PandasPeriods::parseQuarter);
          case "M" ->
              createConversion(
                  number -> EPOCH_MONTH.plusMonths(number).toString(),
                  text -> EPOCH_MONTH.until(YearMonth.parse(text), ChronoUnit.MONTHS));
          case "W" ->
              createWeekConversion(
                  frequency.group(2) == null ? 0 : WEEKDAYS.indexOf(frequency.group(2)));
          case "B" ->
              createConversion(PandasPeriods::formatBusinessDay, PandasPeriods::parseBusinessDay);
          case "D" ->
              createConversion(
                  number -> LocalDate.ofEpochDay(number).toString(),
                  text -> LocalDate.parse(text).toEpochDay());
          case "h", "H" -> createTimeConversion(ChronoUnit.HOURS, "");
          case "min", "T" -> createTimeConversion(ChronoUnit.MINUTES, "");
          case "s", "S" -> createTimeConversion(ChronoUnit.SECONDS, ":ss");
          case "ms", "L" -> createTimeConversion(ChronoUnit.MILLIS, ":ss.SSS");
          case "us", "U" -> createTimeConversion(ChronoUnit.MICROS, ":ss.SSSSSS");
          case "ns", "N" -> createTimeConversion(ChronoUnit.NANOS, ":ss.SSSSSSSSS");
          default -> new ArrowConversion(_ -> refuseFrequency(field), _ -> refuseFrequency(field));
        });
  }

  private static String refuseFrequency(Field field) {
    throw new IllegalArgumentException(
        "the column \"%s\" has pandas periods of an unknown frequency; convert it with astype(str)"
            .formatted(field.getName()));
  }

  private static ArrowConversion createConversion(
      LongFunction<String> formatter, ToLongFunction<String> parser) {
    return new ArrowConversion(
        text -> formatter.apply(Long.parseLong(text)),
        text -> {
          long number = parser.applyAsLong(text);
          checkArgument(
              formatter.apply(number).equals(text), "expected a period of the column's frequency");
          return Long.toString(number);
        });
  }

  private static String formatQuarter(long number) {
    return (EPOCH.getYear() + Math.floorDiv(number, QUARTERS_PER_YEAR))
        + "Q"
        + (Math.floorMod(number, QUARTERS_PER_YEAR) + 1);
  }

  private static long parseQuarter(String text) {
    int separator = Math.max(0, text.indexOf('Q'));
    return (Long.parseLong(text.substring(0, separator)) - EPOCH.getYear()) * QUARTERS_PER_YEAR
        + Long.parseLong(text.substring(separator + 1))
        - 1;
  }

  /** Week 0 ends on the day that is {@code lastWeekday} days after the Sunday before the epoch. */
  private static ArrowConversion createWeekConversion(int lastWeekday) {
    LocalDate firstEnd = LocalDate.EPOCH.plusDays(lastWeekday - EPOCH_WEEKDAY - 1L);
    return createConversion(
        number -> firstEnd.plusWeeks(number - 1).plusDays(1) + "/" + firstEnd.plusWeeks(number),
        text ->
            firstEnd.until(
                LocalDate.parse(text.substring(text.indexOf('/') + 1)), ChronoUnit.WEEKS));
  }

  private static String formatBusinessDay(long number) {
    long sinceMonday = number + EPOCH_WEEKDAY;
    return LocalDate.ofEpochDay(-EPOCH_WEEKDAY)
        .plusWeeks(Math.floorDiv(sinceMonday, BUSINESS_DAYS_PER_WEEK))
        .plusDays(Math.floorMod(sinceMonday, BUSINESS_DAYS_PER_WEEK))
        .toString();
  }

  private static long parseBusinessDay(String text) {
    long sinceMonday = LocalDate.parse(text).toEpochDay() + EPOCH_WEEKDAY;
    return Math.floorDiv(sinceMonday, DAYS_PER_WEEK) * BUSINESS_DAYS_PER_WEEK
        + Math.floorMod(sinceMonday, DAYS_PER_WEEK)
        - EPOCH_WEEKDAY;
  }

  private static ArrowConversion createTimeConversion(ChronoUnit unit, String secondsPattern) {
    var format = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm" + secondsPattern, Locale.ROOT);
    return createConversion(
        number -> format.format(EPOCH.plus(number, unit)),
        text ->
            Duration.between(EPOCH, LocalDateTime.parse(text, format))
                .dividedBy(unit.getDuration()));
  }
}
