package dev.fdrepair.core.table;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Relates the texts that one number, timestamp, UUID or boolean can have in a key cell. */
public final class KeySpellings {
  /** Longer text is none of these types. */
  static final int MAX_TEXT_BYTES = 100;

  /** Without a point or a sign, text such as 12E3 is more likely a code. */
  static final Pattern NUMBER =
      Pattern.compile(
          "(?!\\d++[eE]\\d)[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,3})?"
              + "|-?[1-9]\\d{0,2}(?:,\\d{3})++(?:\\.\\d++)?");

  /**
   * A date as a spreadsheet writes it, such as 31.01.2026, 31-Jan-26, 20260131 or the serial number
   * 46053. Its value is ambiguous.
   */
  public static final Pattern SPREADSHEET_DATE =
      Pattern.compile(
          "(?!\\d{4}-\\d\\d-\\d\\d)\\d{1,4}([-/. ])(?:\\d\\d?|\\p{Alpha}{3})\\1\\d{1,4}(?: \\d\\d?:.*)?|\\d{5}|\\d{8}");

  /** Its groups are the separator, the colon before the seconds, the fraction and the zone. */
  public static final Pattern TIMESTAMP =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d(?:([Tt ])\\d\\d:\\d\\d(?:(:)\\d\\d(?:\\.(\\d++))?)?(.*))?");

  /** Its groups are the day and the month, in either order, and the year. */
  private static final Pattern SLASHED_DATE =
      Pattern.compile("(\\d\\d?)/(\\d\\d?)/(\\d\\d|\\d{4})");

  static final Pattern CASE_INSENSITIVE_TEXT =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|(?i:true|false)");

  private static final Pattern DOTTED_COUNTER = Pattern.compile("\\d++\\.([1-9]\\d{0,17})");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final int MAX_LONG_DIGITS = 18;

  private KeySpellings() {}

  /** Returns equal results for two cells if and only if they are spellings of one value. */
  public static Value canonicalizeCell(Value cell) {
    if (cell.getLength() > MAX_TEXT_BYTES) {
      return cell;
    }
    String text = cell.toString().trim();
    BigDecimal number = parseNumber(text);
    if (number != null) {
      return Value.of(number.toString());
    }
    if (CASE_INSENSITIVE_TEXT.matcher(text).matches()) {
      return Value.of(Ascii.toLowerCase(text));
    }
    Matcher date = SLASHED_DATE.matcher(text);
    if (date.matches()) {
      return Value.of(
          Integer.parseInt(date.group(1))
              + "/"
              + Integer.parseInt(date.group(2))
              + "/"
              + date.group(3));
    }
    return SequenceValue.tryParse(cell)
        .filter(value -> value.kind() == SequenceValue.Kind.TIMESTAMP)
        .map(value -> Value.of("\0time " + value.number().stripTrailingZeros()))
        .orElse(cell);
  }

  /** Returns equal results for the spellings of one value, and for cells that can be one date. */
  public static long hashCell(Value cell) {
    KeyDate date = KeyDate.parseCell(cell);
    byte[] bytes =
        (date == null || date.readings().isEmpty()
                ? canonicalizeCell(cell)
                : Value.of(date.formatInvariant()))
            .getBytes();
    return Hashes.hashStable(bytes, 0, bytes.length);
  }

  /** Whether {@code text} is an unsigned integer that fits a long. Such keys need no pattern. */
  public static boolean isShortInteger(String text) {
    return !text.isEmpty() && text.length() <= MAX_LONG_DIGITS && DIGIT.matchesAllOf(text);
  }

  static @Nullable BigDecimal parseNumber(String text) {
    if (isShortInteger(text)) {
      return BigDecimal.valueOf(Long.parseLong(text)).stripTrailingZeros();
    }
    return NUMBER.matcher(text).matches()
        ? new BigDecimal(text.replace(",", "")).stripTrailingZeros()
        : null;
  }

  /** Returns the digits after the point if they can number a line or a version, and otherwise 0. */
  public static long parseCounter(String text) {
    Matcher fields = DOTTED_COUNTER.matcher(text);
    return fields.matches() ? Long.parseLong(fields.group(1)) : 0;
  }

  /** Replaces each long cell, which has only one spelling, with its start and its digest. */
  public static List<Value> abbreviateKey(List<Value> key) {
    return key.stream()
        .map(cell ->
            cell.getLength() <= MAX_TEXT_BYTES
                ? cell
                : Value.of(
                    "%s (SHA-256 %s)"
                        .formatted(
                            Abbreviations.truncateText(cell.toString(), MAX_TEXT_BYTES / 2),
                            Hashing.sha256().hashBytes(cell.getBytes()))))
        .toList();
  }
}
