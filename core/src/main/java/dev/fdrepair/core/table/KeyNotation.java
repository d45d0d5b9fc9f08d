package dev.fdrepair.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The formats that could have written all added cells of each key column, as a range of each format
 * parameter. One format gives a value one text, so no two of the keys are {@linkplain KeySpellings
 * spellings} of each other unless a range is empty. Not thread-safe.
 */
public final class KeyNotation {
  private enum Parameter {
    MIN_INTEGER_DIGITS,
    MIN_FRACTION_DIGITS,
    MIN_SUBSECOND_DIGITS,
    MIN_HOUR_DIGITS,
    DATE_FIELD_ORDER,
    MONTH_NAME_STYLE,
    TIMESTAMP_LAYOUT,
    LETTER_CASE
  }

  private static final int PARAMETER_COUNT = Parameter.values().length;
  private static final Pattern PLAIN_NUMBER =
      Pattern.compile("(?!-[0.]++$)-?(\\d++)(?:\\.(\\d++))?");
  private static final long NON_ISO_LAYOUT = -1;

  /** For each column and parameter, the minimum and the negated maximum. */
  private final long[] bounds;

  public KeyNotation(int keyColumnCount) {
    bounds = new long[2 * PARAMETER_COUNT * keyColumnCount];
    Arrays.fill(bounds, Long.MIN_VALUE + 1);
  }

  /** Adds a cell of the key column at {@code keyIndex}. */
  public void addCell(int keyIndex, byte[] bytes, int offset, int length) {
    if (length == 0 || length > KeySpellings.MAX_TEXT_BYTES) {
      return;
    }
    int digitCount = 0;
    while (digitCount < length
        && bytes[offset + digitCount] >= '0'
        && bytes[offset + digitCount] <= '9') {
      digitCount++;
    }
    if (digitCount == length) {
      addDigits(keyIndex, Parameter.MIN_INTEGER_DIGITS, length, bytes[offset] == '0');
      addFraction(keyIndex, Parameter.MIN_FRACTION_DIGITS, "");
      addNonIsoLayout(keyIndex);
    } else if (canStartTypedText(bytes[offset])) {
      addText(keyIndex, new String(bytes, offset, length, UTF_8));
    }
  }

  /** Adds the cells of the notation that has returned {@code otherBounds}. */
  public void addBounds(List<Long> otherBounds) {
    Arrays.setAll(bounds, index -> Math.max(bounds[index], otherBounds.get(index)));
  }

  public List<Long> getBounds() {
    return List.copyOf(Longs.asList(bounds));
  }

  /** Whether each column has a format that writes all of its cells. */
  public boolean isUniform() {
    return IntStream.range(0, bounds.length / 2)
        .allMatch(range -> bounds[2 * range] <= -bounds[2 * range + 1]);
  }

  private static boolean canStartTypedText(byte first) {
    return (first >= 0 && first <= '9')
        || HexFormat.isHexDigit(first)
        || "tTJMNOS".indexOf(first) >= 0;
  }

  private void addText(int keyIndex, String cell) {
    Matcher number = PLAIN_NUMBER.matcher(cell);
    if (number.matches()) {
      String integer = number.group(1);
      addDigits(keyIndex, Parameter.MIN_INTEGER_DIGITS, integer.length(), integer.startsWith("0"));
      addFraction(keyIndex, Parameter.MIN_FRACTION_DIGITS, Strings.nullToEmpty(number.group(2)));
      return;
    }
    String text = cell.trim();
    Matcher timestamp = KeySpellings.TIMESTAMP.matcher(text);
    Matcher date = KeyDate.DELIMITED_DATE.matcher(text);
    boolean hasKnownFormat = text.equals(cell);
    if (timestamp.matches()) {
      byte[] layout =
          String.join("|", timestamp.group(1), timestamp.group(2), timestamp.group(4))
              .getBytes(UTF_8);
      long layoutHash = Hashes.hashStable(layout, 0, layout.length) >>> 1;
      restrictRange(keyIndex, Parameter.TIMESTAMP_LAYOUT, layoutHash, layoutHash);
      addFraction(
          keyIndex, Parameter.MIN_SUBSECOND_DIGITS, Strings.nullToEmpty(timestamp.group(3)));
    } else if (KeySpellings.CASE_INSENSITIVE_TEXT.matcher(text).matches()) {
      addLetterCase(keyIndex, text);
    } else if (date.matches()) {
      addDate(keyIndex, date);
    } else if (KeySpellings.SPREADSHEET_DATE.matcher(cell).matches()) {
      addNonIsoLayout(keyIndex);
    } else {
      hasKnownFormat = !KeySpellings.NUMBER.matcher(text).matches();
    }
    if (!hasKnownFormat) {
      restrictRange(keyIndex, Parameter.MIN_INTEGER_DIGITS, 1, 0);
    }
  }

  private void addDate(int keyIndex, Matcher fields) {
    long layout = KeyDate.computeLayout(fields);
    for (String group : List.of("hour", "seconds", "period")) {
      layout = 2 * layout + (fields.group(group) == null ? 0 : 1);
    }
    restrictRange(keyIndex, Parameter.TIMESTAMP_LAYOUT, layout, layout);
    KeyDate date = KeyDate.parseCell(Value.of(fields.group()));
    if (date != null && date.fieldOrder() != 0) {
      restrictRange(keyIndex, Parameter.DATE_FIELD_ORDER, date.fieldOrder(), date.fieldOrder());
    }
    String first = fields.group("first");
    boolean isYearFirst = first.length() == 4 && !KeyDate.isName(first);
    for (String field :
        List.of(fields.group("second"), isYearFirst ? fields.group("third") : first)) {
      if (!KeyDate.isName(field)) {
        addDigits(keyIndex, Parameter.MIN_INTEGER_DIGITS, field.length(), field.startsWith("0"));
      } else if (date != null) {
        // Distinguishes Jan, JAN, jan and January.
        int style =
            (field.length() > 3 ? 4 : 0)
                + (Ascii.isUpperCase(field.charAt(0)) ? 2 : 0)
                + (Ascii.isUpperCase(field.charAt(1)) ? 1 : 0);
        restrictRange(keyIndex, Parameter.MONTH_NAME_STYLE, style, style);
      }
    }
    String hour = fields.group("hour");
    if (hour != null) {
      addDigits(keyIndex, Parameter.MIN_HOUR_DIGITS, hour.length(), hour.startsWith("0"));
    }
  }

  /** A date of a spreadsheet has no format in common with one of ISO 8601. */
  private void addNonIsoLayout(int keyIndex) {
    restrictRange(keyIndex, Parameter.TIMESTAMP_LAYOUT, NON_ISO_LAYOUT, NON_ISO_LAYOUT);
  }

  /** Lower case is 0, upper case 1, and an initial capital 2. */
  private void addLetterCase(int keyIndex, String text) {
    if (text.equals("True") || text.equals("False")) {
      restrictRange(keyIndex, Parameter.LETTER_CASE, 2, 2);
    } else {
      restrictRange(
          keyIndex,
          Parameter.LETTER_CASE,
          text.equals(Ascii.toLowerCase(text)) ? 0 : 1,
          text.equals(Ascii.toUpperCase(text)) ? 1 : 0);
    }
  }

  private void addFraction(int keyIndex, Parameter parameter, String digits) {
    addDigits(keyIndex, parameter, digits.length(), digits.endsWith("0"));
  }

  private void addDigits(int keyIndex, Parameter parameter, int digitCount, boolean isPadded) {
    restrictRange(keyIndex, parameter, isPadded ? digitCount : 0, digitCount);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order of the bounds.
  private void restrictRange(int keyIndex, Parameter parameter, long min, long max) {
    int index = 2 * (keyIndex * PARAMETER_COUNT + parameter.ordinal());
    bounds[index] = Math.max(bounds[index], min);
    bounds[index + 1] = Math.max(bounds[index + 1], -max);
  }
}
