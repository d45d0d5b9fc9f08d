package dev.fdrepair.cli.terminal;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses the durations and sizes of command-line options. */
public final class Quantities {
  private static final String NUMBER = "(\\d{1,9}(?:\\.\\d+)?) ?";
  private static final Pattern DURATION = Pattern.compile(NUMBER + "(ms|s|min|m|h|d|)");
  private static final Pattern SIZE = Pattern.compile(NUMBER + "([mgt])(?:i?b)?");

  private Quantities() {}

  /** Parses a positive duration such as 500ms, 30s, 5m, 2h or 1d. A bare number is in seconds. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text.toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      ChronoUnit unit =
          switch (matcher.group(2)) {
            case "ms" -> ChronoUnit.MILLIS;
            case "m", "min" -> ChronoUnit.MINUTES;
            case "h" -> ChronoUnit.HOURS;
            case "d" -> ChronoUnit.DAYS;
            default -> ChronoUnit.SECONDS;
          };
      long millis =
          Math.round(Double.parseDouble(matcher.group(1)) * unit.getDuration().toMillis());
      if (millis > 0) {
        return Duration.ofMillis(millis);
      }
    }
    throw new TypeConversionException(
        "expected a positive duration such as 30s, 5m or 2h, but got '" + text + "'");
  }

  /** Returns text such as 30s or 1h30m. */
  public static String formatDuration(Duration duration) {
    return duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }

  /** Converts a size such as 512m or 3.5g to bytes. The units are powers of 1,024. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
      if (!matcher.matches()) {
        throw new TypeConversionException(
            "expected a size such as 512m or 4g, but got '" + text + "'");
      }
      int exponent = 20 + 10 * "mgt".indexOf(matcher.group(2));
      return Math.round(Math.scalb(Double.parseDouble(matcher.group(1)), exponent));
    }
  }
}
