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
import java.util.function.Supplier;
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
    MONTH_NAME_STYLE,
    TIMESTAMP_LAYOUT,
    LETTER_CASE
  }

  private static final int PARAMETER_COUNT = Parameter.values().length;
  private static final Pattern PLAIN_NUMBER =
      Pattern.compile("(?!-[0.]++$)-?(\\d++)(?:\\.(\\d++))?");
  private static final long NON_ISO_LAYOUT = -1;
  private static final Pattern DATE_FIELD = Pattern.compile("\\d++|\\p{L}{3,}+");
  private static final Pattern ENGLISH_MONTH = Pattern.compile(MonthNames.ENGLISH_ABBREVIATION);

  /** The lower bits of a column's flags are the field orders that one of its dates excludes. */
  private static final int DELIMITED_DATE_FLAG = 8;

  /** The forms of numbers that can be dates: 46053, 20260131, 202601, 2026.01 and 01.2026. */
  private static final int SERIAL_DATE_FLAG = 16;

  private static final int COMPACT_DATE_FLAG = 32;
  private static final int COMPACT_MONTH_FLAG = 64;
  private static final int YEAR_FIRST_DECIMAL_FLAG = 128;
  private static final int MONTH_FIRST_DECIMAL_FLAG = 256;
  private static final int NUMBER_FORM_MASK = 2 * MONTH_FIRST_DECIMAL_FLAG - SERIAL_DATE_FLAG;

  /** A number that is no date sets the flag of its form, shifted by this many bits. */
  private static final int CODE_FLAG_SHIFT = 16;

  /** For each column and parameter, the minimum and the negated maximum. */
  private final long[] bounds;

  private final long[] flags;

  public KeyNotation(int keyColumnCount) {
    bounds = new long[2 * PARAMETER_COUNT * keyColumnCount];
    Arrays.fill(bounds, Long.MIN_VALUE + 1);
    flags = new long[keyColumnCount];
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
      if (length == KeyDate.SERIAL_DIGITS) {
        flags[keyIndex] |= SERIAL_DATE_FLAG;
      } else if (length == KeyDate.COMPACT_DIGITS || length == KeyDate.MONTH_DIGITS) {
        int formFlag = length == KeyDate.MONTH_DIGITS ? COMPACT_MONTH_FLAG : COMPACT_DATE_FLAG;
        addNumberForm(keyIndex, formFlag, () -> new String(bytes, offset, length, UTF_8));
      }
    } else if (canStartTypedText(bytes[offset]) || canEndWithYear(bytes, offset, length)) {
      addText(keyIndex, new String(bytes, offset, length, UTF_8));
    }
  }

  /** Adds the cells of the notation that has returned {@code otherBounds}. */
  public void addBounds(List<Long> otherBounds) {
    Arrays.setAll(bounds, index -> Math.max(bounds[index], otherBounds.get(index)));
    Arrays.setAll(flags, index -> flags[index] | otherBounds.get(bounds.length + index));
  }

  public List<Long> getBounds() {
    return List.copyOf(Longs.asList(Longs.concat(bounds, flags)));
  }

  /** Whether each column has a format that writes all of its cells. */
  public boolean isUniform() {
    return IntStream.range(0, bounds.length / 2)
            .allMatch(range -> bounds[2 * range] <= -bounds[2 * range + 1])
        && Arrays.stream(flags).allMatch(KeyNotation::hasOneDateReading);
  }

  /** Parses the cell only while all numbers of the form {@code formFlag} have been dates. */
  private void addNumberForm(int keyIndex, long formFlag, Supplier<String> cell) {
    long codeFlag = formFlag << CODE_FLAG_SHIFT;
    if ((flags[keyIndex] & codeFlag) == 0) {
      KeyDate date = KeyDate.parseCell(Value.of(cell.get()));
      flags[keyIndex] |= date == null || date.isCode() ? codeFlag : formFlag;
    }
  }

  /** Whether exactly one field order fits, and at most one form of numbers has only dates. */
  private static boolean hasOneDateReading(long flags) {
    return Long.bitCount(flags & ~(flags >>> CODE_FLAG_SHIFT) & NUMBER_FORM_MASK) <= 1
        && ((flags & DELIMITED_DATE_FLAG) == 0 || Long.bitCount(KeyDate.ALL_ORDERS & ~flags) == 1);
  }

  private static boolean canEndWithYear(byte[] bytes, int offset, int length) {
    int digitCount = 0;
    while (digitCount < length && Character.isDigit(bytes[offset + length - 1 - digitCount])) {
      digitCount++;
    }
    return digitCount == 2 || digitCount == 4;
  }

  private static boolean canStartTypedText(byte first) {
    return (first >= 0 && first <= '9')
        || HexFormat.isHexDigit(first)
        || "tTJMNOSW".indexOf(first) >= 0;
  }

  private void addText(int keyIndex, String cell) {
    Matcher number = PLAIN_NUMBER.matcher(cell);
    if (number.matches()) {
      String integer = number.group(1);
      addDigits(keyIndex, Parameter.MIN_INTEGER_DIGITS, integer.length(), integer.startsWith("0"));
      addFraction(keyIndex, Parameter.MIN_FRACTION_DIGITS, Strings.nullToEmpty(number.group(2)));
      addNonIsoLayout(keyIndex);
      addNumberForm(
          keyIndex,
          integer.length() == 4 ? YEAR_FIRST_DECIMAL_FLAG : MONTH_FIRST_DECIMAL_FLAG,
          () -> cell);
      return;
    }
    String text = cell.trim();
    Matcher timestamp = KeySpellings.TIMESTAMP.matcher(text);
    Matcher date = KeyDate.DELIMITED_DATE.matcher(text);
    boolean hasKnownFormat = text.equals(cell);
    if (timestamp.matches()) {
      addLayout(
          keyIndex, String.join("|", timestamp.group(1), timestamp.group(2), timestamp.group(4)));
      addFraction(
          keyIndex, Parameter.MIN_SUBSECOND_DIGITS, Strings.nullToEmpty(timestamp.group(3)));
    } else if (KeySpellings.CASE_INSENSITIVE_TEXT.matcher(text).matches()) {
      addLetterCase(keyIndex, text);
    } else if (date.matches()) {
      hasKnownFormat &= addDate(keyIndex, date);
    } else if (isDateAfterNormalization(text)) {
      hasKnownFormat = false;
    } else if (KeySpellings.SPREADSHEET_DATE.matcher(cell).matches()) {
      addNonIsoLayout(keyIndex);
    } else {
      hasKnownFormat = !KeySpellings.NUMBER.matcher(text).matches();
    }
    if (!hasKnownFormat) {
      restrictRange(keyIndex, Parameter.MIN_INTEGER_DIGITS, 1, 0);
    }
  }

  private static boolean isDateAfterNormalization(String text) {
    KeyDate date = KeyDate.parseNormalizedText(text);
    return date != null && !date.readings().isEmpty();
  }

  /** Returns false if the month has a name that the parameters do not describe. */
  private boolean addDate(int keyIndex, Matcher match) {
    KeyDate date = KeyDate.parseFields(match);
    if (date == null
        || (date.readings().isEmpty() && (date.hasName() || match.group("middle") == null))) {
      return true;
    }
    addLayout(keyIndex, date.layout() + DATE_FIELD.matcher(match.group()).replaceAll("#"));
    if (!date.readings().isEmpty()) {
      flags[keyIndex] |= DELIMITED_DATE_FLAG | date.getExcludedOrders();
    }
    String hour = match.group("hour");
    if (hour != null) {
      addDigits(keyIndex, Parameter.MIN_HOUR_DIGITS, hour.length(), hour.startsWith("0"));
      addFraction(
          keyIndex, Parameter.MIN_SUBSECOND_DIGITS, Strings.nullToEmpty(match.group("fraction")));
    }
    String first = match.group("first");
    boolean isYearFirst = first.length() == 4 && !KeyDate.isName(first);
    boolean hasKnownFormat = true;
    for (String field :
        List.of(
            Strings.nullToEmpty(match.group("middle")),
            isYearFirst ? match.group("last") : first)) {
      if (KeyDate.isName(field)) {
        hasKnownFormat &= ENGLISH_MONTH.matcher(field).matches();
        // Distinguishes Jan, JAN and jan.
        int style =
            (Ascii.isUpperCase(field.charAt(0)) ? 2 : 0)
                + (Ascii.isUpperCase(field.charAt(1)) ? 1 : 0);
        restrictRange(keyIndex, Parameter.MONTH_NAME_STYLE, style, style);
      } else if (!field.isEmpty()) {
        addDigits(keyIndex, Parameter.MIN_INTEGER_DIGITS, field.length(), field.startsWith("0"));
      }
    }
    return hasKnownFormat;
  }

  private void addLayout(int keyIndex, String layout) {
    byte[] bytes = layout.getBytes(UTF_8);
    long hash = Hashes.hashStable(bytes, 0, bytes.length) >>> 1;
    restrictRange(keyIndex, Parameter.TIMESTAMP_LAYOUT, hash, hash);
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
