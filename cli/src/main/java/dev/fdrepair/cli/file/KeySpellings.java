package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The notations of numbers, timestamps, UUIDs and booleans in a sample of one stored key column.
 */
final class KeySpellings {
  /** Longer text is none of these types. */
  static final int MAX_TEXT_LENGTH = 100;

  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+)(?:\\.(\\d*))?([eE][+-]?\\d{1,2})?");
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false");
  private static final Pattern DOTTED_COUNTER = Pattern.compile("\\d+\\.([1-9]\\d*)");
  private static final Pattern SMALL_FRACTION = Pattern.compile("\\d+\\.0\\d+");
  private static final int TIME_COLON_INDEX = "2026-01-31T08".length();

  private final List<String> storedValues;

  /** One stored value of each shape. */
  private final Map<Long, String> examplesByShape = new TreeMap<>();

  private final long[] shapes;

  KeySpellings(List<String> storedValues) {
    this.storedValues = storedValues;
    for (String value : storedValues) {
      if (isTyped(value)) {
        byte[] bytes = value.getBytes(UTF_8);
        examplesByShape.putIfAbsent(computeShape(bytes, 0, bytes.length), value);
      }
    }
    shapes = Longs.toArray(examplesByShape.keySet());
  }

  static boolean isTyped(String text) {
    String value = text.strip();
    return text.length() <= MAX_TEXT_LENGTH
        && (isNumber(value)
            || UUID.matcher(value).matches()
            || BOOLEAN.matcher(value).matches()
            || TimestampText.tryParse(value).isPresent());
  }

  /**
   * Returns a hash of the text's notation. Of its hexadecimal digits, only the positions, the
   * letter case, a leading zero, a fraction's trailing zero and a timestamp's offset count.
   */
  static long computeShape(byte[] buffer, int offset, int length) {
    long shape = length > 1 && buffer[offset] == '0' ? 1 : 0;
    int letterCases = 0;
    boolean hasPoint = false;
    boolean hasTrailingZero = false;
    int zoneIndex = findZoneOffset(buffer, offset, length);
    for (int index = offset; index < offset + length; index++) {
      byte current = buffer[index];
      boolean isDigit = index < zoneIndex && HexFormat.isHexDigit(current);
      if (isDigit && current >= 'A') {
        letterCases |= current >= 'a' ? 1 : 2;
      }
      hasPoint |= current == '.';
      if (hasPoint && isDigit) {
        hasTrailingZero = current == '0';
      }
      shape = 31 * shape + (isDigit ? '0' : current);
    }
    return 31 * shape + letterCases + (hasTrailingZero ? 4 : 0);
  }

  boolean hasExamples() {
    return shapes.length > 0;
  }

  int getShapeCount() {
    return shapes.length;
  }

  /** Returns a negative number if no stored value has {@code shape}. */
  int findShapeIndex(long shape) {
    return Arrays.binarySearch(shapes, shape);
  }

  /** Returns the index of the sign of a timestamp's UTC offset, or else {@code offset + length}. */
  static int findZoneOffset(byte[] buffer, int offset, int length) {
    if (length > TIME_COLON_INDEX && buffer[offset + TIME_COLON_INDEX] == ':') {
      for (int index = offset + TIME_COLON_INDEX; index < offset + length; index++) {
        if (buffer[index] == '+' || buffer[index] == '-') {
          return index;
        }
      }
    }
    return offset + length;
  }

  /**
   * Whether the digits after a point count lines or versions, so that 7.10 differs from 7.1. A
   * writer of decimals pads all fractions or none, and a counter has no leading zero.
   */
  boolean hasDottedCounters(List<String> feedValues) {
    return (hasPartialPadding(storedValues) || hasPartialPadding(feedValues))
        && Stream.concat(storedValues.stream(), feedValues.stream())
            .noneMatch(SMALL_FRACTION.asMatchPredicate());
  }

  private static boolean hasPartialPadding(List<String> values) {
    List<String> counters =
        values.stream()
            .map(KeySpellings::getCounter)
            .filter(counter -> !counter.isEmpty())
            .toList();
    int minLength = counters.stream().mapToInt(String::length).min().orElse(0);
    return counters.stream()
        .anyMatch(counter -> counter.endsWith("0") && counter.length() > minLength);
  }

  /**
   * Returns the digits after the point, or the empty string if they cannot be a positive counter.
   */
  static String getCounter(String text) {
    Matcher fields = DOTTED_COUNTER.matcher(text);
    return fields.matches() ? fields.group(1) : "";
  }

  /** Returns {@code text}, followed by the texts of the same value in the stored notations. */
  List<String> listSpellings(String text) {
    Set<String> spellings = new LinkedHashSet<>(List.of(text));
    if (isTyped(text)) {
      for (String example : examplesByShape.values()) {
        for (String spelling : formatAlike(example.strip(), text.strip())) {
          spellings.add(example.replace(example.strip(), spelling));
        }
      }
    }
    return List.copyOf(spellings);
  }

  /** Without a point or a sign in the exponent, text such as 12E3 is more likely a code. */
  private static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches() && !text.matches("\\d+[eE]\\d+");
  }

  private static List<String> formatAlike(String example, String text) {
    Matcher number = NUMBER.matcher(example);
    if (number.matches()) {
      return isNumber(text) ? formatNumber(number, new BigDecimal(text)) : List.of();
    }
    if (UUID.matcher(text).matches() || BOOLEAN.matcher(text).matches()) {
      String lowerCase = Ascii.toLowerCase(text);
      return List.of(
          lowerCase,
          Ascii.toUpperCase(text),
          Ascii.toUpperCase(text.charAt(0)) + lowerCase.substring(1));
    }
    return TimestampText.tryParse(example)
        .flatMap(stored ->
            TimestampText.tryParse(text)
                .map(parsed ->
                    stored.listSeasonalVariants().stream()
                        .flatMap(variant -> variant.formatAlike(parsed.instant()).stream())
                        .toList()))
        .orElse(List.of());
  }

  /**
   * Returns {@code number} with and without padding, unless the notation of {@code example} would
   * round it.
   */
  private static List<String> formatNumber(Matcher example, BigDecimal number) {
    int scale = Strings.nullToEmpty(example.group(2)).length();
    String digits = number.abs().setScale(scale, RoundingMode.DOWN).toPlainString();
    String plusSign = example.group().startsWith("+") ? "+" : "";
    String sign = number.signum() < 0 ? "-" : plusSign;
    Stream<String> texts =
        example.group(3) != null
            ? Stream.of(Double.toString(number.doubleValue()))
            : Stream.of(
                sign + digits,
                sign + Strings.padStart(digits, example.end() - example.start(1), '0'));
    return texts.filter(text -> new BigDecimal(text).compareTo(number) == 0).toList();
  }
}
