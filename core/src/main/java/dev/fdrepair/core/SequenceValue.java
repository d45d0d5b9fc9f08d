package dev.fdrepair.core;

import com.google.common.primitives.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The exact value of a cell that orders the versions of a row. Replicas must agree on the order, so
 * it depends on no locale and no time zone database.
 *
 * @param number a timestamp's seconds since the epoch; 0 if {@code kind} is UNSET
 */
public record SequenceValue(Kind kind, BigDecimal number) {
  /** Completes the phrase "expected ..." in an error message. */
  public static final String SUPPORTED_FORMATS = "an ISO 8601 time, a number or a PostgreSQL LSN";

  public static final SequenceValue UNSET = new SequenceValue(Kind.UNSET, BigDecimal.ZERO);

  private static final int MAX_TEXT_BYTES = 200;
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,3})?");
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(\\d{4})-(\\d\\d)-(\\d\\d)(?:[T ](\\d\\d):(\\d\\d)(?::(\\d\\d)(?<fraction>\\.\\d+)?)?"
              + " ?(?:Z|UTC|GMT|(?<offset>[+-]\\d\\d(?::?\\d\\d){0,2})(?: UTC)?)?"
              // pgjdbc appends the client's offset to a java.sql.Date, which is still that date.
              + "| [+-]\\d\\d(?::\\d\\d){0,2})?",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern ZERO_DATE = Pattern.compile("0000-00-00([T ]00:00:00(\\.0+)?)?");

  /** The lookahead excludes a month and a year, such as 01/26 or 12/2025. */
  private static final Pattern LOG_SEQUENCE_NUMBER =
      Pattern.compile(
          "(?!0[1-9]/\\d\\d$|(?:0?[1-9]|1[0-2])/(?:19|20)\\d\\d$)(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  /** An LSN that could be a month with a day or a year, such as 1/26 or 26/1. */
  private static final Pattern PARTIAL_DATE =
      Pattern.compile("(0?[1-9]|1[0-2])/(?!0$)\\d\\d?|([12]\\d|3[01])/(0?[1-9]|1[0-2])");

  /** An LSN that could be a mistyped date or a placeholder, such as 13/25 or 99/9999. */
  private static final Pattern SHORT_DECIMAL_LSN = Pattern.compile("\\d{1,4}/\\d{1,4}");

  /** A part of a date, or padded hexadecimal digits, such as 07E1. */
  private static final Pattern AMBIGUOUS_TEXT =
      Pattern.compile(PARTIAL_DATE.pattern() + "|0\\d++[eE]\\d+");

  /** The seconds since the epoch of the years 2001 to 2286 have this many digits. */
  private static final int EPOCH_SECOND_DIGIT_COUNT = 10;

  /** What a cell holds. */
  public enum Kind {
    /** NULL or MySQL's zero date, which are older than every other value. */
    UNSET,
    /** A decimal number, or a PostgreSQL log sequence number. */
    NUMBER,
    TIMESTAMP
  }

  /** Returns nothing if {@code cell} cannot be ordered. A timestamp's default offset is UTC. */
  public static Optional<SequenceValue> tryParse(@Nullable Value cell) {
    return tryParseCommitted(cell)
        .filter(value ->
            value.kind != Kind.NUMBER
                || !AMBIGUOUS_TEXT.matcher(String.valueOf(cell).trim()).matches());
  }

  /**
   * Like {@link #tryParse}, but reads ambiguous text as an LSN or a number. A load that an earlier
   * release has committed may have such text, and its result must not change.
   */
  public static Optional<SequenceValue> tryParseCommitted(@Nullable Value cell) {
    if (cell == null) {
      return Optional.of(UNSET);
    }
    if (cell.getLength() > MAX_TEXT_BYTES) {
      return Optional.empty();
    }
    String text = cell.toString().trim();
    if (NUMBER.matcher(text).matches()) {
      return Optional.of(new SequenceValue(Kind.NUMBER, new BigDecimal(text)));
    }
    if (ZERO_DATE.matcher(text).matches()) {
      return Optional.of(UNSET);
    }
    Matcher timestamp = TIMESTAMP.matcher(text);
    return timestamp.matches() ? convertTimestamp(timestamp) : parseLogSequenceNumber(text);
  }

  /**
   * Like {@link #tryParse}, for a column in which a {@linkplain #isPartialDate partial date} is an
   * LSN.
   */
  public static Optional<SequenceValue> tryParseBesideLsn(@Nullable Value cell) {
    return isPartialDate(cell) ? tryParseCommitted(cell) : tryParse(cell);
  }

  /**
   * Whether {@code cell} has an order only beside an {@linkplain #isUnambiguousLsn unambiguous
   * LSN}.
   */
  public static boolean isPartialDate(@Nullable Value cell) {
    return cell != null && hasSlash(cell) && PARTIAL_DATE.matcher(cell.toString().trim()).matches();
  }

  public static boolean isUnambiguousLsn(@Nullable Value cell) {
    return cell != null && hasSlash(cell) && tryParse(cell).isPresent();
  }

  /** Whether {@code cell} is an LSN that a column of dates would not have even as a placeholder. */
  public static boolean identifiesLsnColumn(Value cell) {
    return isUnambiguousLsn(cell) && !SHORT_DECIMAL_LSN.matcher(cell.toString().trim()).matches();
  }

  private static boolean hasSlash(Value cell) {
    return Bytes.contains(cell.getBytes(), (byte) '/');
  }

  /** Returns {@code cell} in quotes, shortened for an error message. */
  public static String quoteCell(@Nullable Value cell) {
    return "'" + Abbreviations.truncateText(String.valueOf(cell), MAX_TEXT_BYTES) + "'";
  }

  /** Returns a positive number if this value is newer than {@code other}, and 0 if they tie. */
  public int compareOrder(SequenceValue other) {
    return kind == Kind.UNSET || other.kind == Kind.UNSET
        ? Boolean.compare(kind != Kind.UNSET, other.kind != Kind.UNSET)
        : number.compareTo(other.number);
  }

  /** False for a timestamp and a number that {@link #hasUnknownUnit}. */
  public boolean isComparableTo(SequenceValue other) {
    return !(kind == Kind.TIMESTAMP && other.hasUnknownUnit())
        && !(other.kind == Kind.TIMESTAMP && hasUnknownUnit());
  }

  /** Whether this is a number that is neither 0 nor plausible as epoch seconds. */
  public boolean hasUnknownUnit() {
    return kind == Kind.NUMBER
        && number.signum() != 0
        && number.precision() - number.scale() != EPOCH_SECOND_DIGIT_COUNT;
  }

  private static Optional<SequenceValue> convertTimestamp(Matcher fields) {
    try {
      long epochSecond =
          LocalDateTime.of(
                  parseField(fields, 1),
                  parseField(fields, 2),
                  parseField(fields, 3),
                  parseField(fields, 4),
                  parseField(fields, 5),
                  parseField(fields, 6))
              .toEpochSecond(
                  ZoneOffset.of(Objects.requireNonNullElse(fields.group("offset"), "Z")));
      var fraction = new BigDecimal(Objects.requireNonNullElse(fields.group("fraction"), "0"));
      return Optional.of(
          new SequenceValue(Kind.TIMESTAMP, BigDecimal.valueOf(epochSecond).add(fraction)));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private static int parseField(Matcher fields, int group) {
    return Integer.parseInt(Objects.requireNonNullElse(fields.group(group), "0"));
  }

  private static Optional<SequenceValue> parseLogSequenceNumber(String text) {
    Matcher halves = LOG_SEQUENCE_NUMBER.matcher(text);
    if (!halves.matches()) {
      return Optional.empty();
    }
    BigInteger position =
        new BigInteger(halves.group(1), 16)
            .shiftLeft(Integer.SIZE)
            .add(new BigInteger(halves.group(2), 16));
    return Optional.of(new SequenceValue(Kind.NUMBER, new BigDecimal(position)));
  }
}
