package dev.fdrepair.repair.table;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the values that stand for a missing one. */
public final class NullMarkers {
  private static final ImmutableSet<Value> MARKERS =
      Stream.of(
              "", "\\N", "NaT", "NULL", "null", "Null", "N/A", "n/a", "#N/A", "NaN", "nan", "<NA>",
              "?", "UNKNOWN", "Unknown", "unknown")
          .map(Value::of)
          .collect(ImmutableSet.toImmutableSet());

  /** Values that are data in some columns, in lower case and without punctuation. */
  private static final ImmutableSet<String> AMBIGUOUS_WORDS =
      ImmutableSet.of(
          "",
          "na",
          "nan",
          "nat",
          "nil",
          "none",
          "null",
          "undefined",
          "unk",
          "unknown",
          "missing",
          "blank",
          "empty",
          "tbd",
          "nodata",
          "notset",
          "unspecified",
          "notavailable",
          "notapplicable",
          "notprovided",
          "notspecified",
          "invaliddate",
          "objectobject");

  private static final IntSet AMBIGUOUS_WORD_HASHES =
      IntOpenHashSet.toSet(AMBIGUOUS_WORDS.stream().mapToInt(String::hashCode));
  private static final int LOWER_CASE_BIT = 0x20;

  private static final ImmutableSet<String> PERSONAL_NAMES =
      ImmutableSet.of("Na", "Nan", "Nat", "Nil", "Null");
  private static final CharMatcher WORD_PUNCTUATION =
      CharMatcher.anyOf(" -_./\\?()[]<>\u2013\u2014");
  private static final int MAX_PHRASE_LENGTH = 32;
  private static final int MIN_REPEATED_LETTER_COUNT = 4;
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("#[\u00a1\u00bf]?\\p{Lu}[\\p{Lu}/0]++[!?]|Err:\\d{3}");
  private static final Pattern BLANK = Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}]++");

  private static final Value SURNAME_MARKER = Value.of("Null");
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern FIELD_SEPARATOR = Pattern.compile("\\d[-/ )]++\\d|\\.\\d++\\.");

  /**
   * A repeated digit in several fields, as in a phone number or a date, is missing from this count.
   */
  private static final int MIN_MISSING_FIELD_DIGIT_COUNT = 7;

  private static final int MIN_MISSING_INTEGER_DIGIT_COUNT = 9;

  private static final int MAX_MARKER_LENGTH = 7;

  private static final int MIN_DEFAULT_DIGIT_COUNT = 5;

  /** A shorter run of consecutive digits is a plausible id. */
  private static final int MIN_DIGIT_RUN_LENGTH = 7;

  private static final Pattern DIGITS_AND_PUNCTUATION = Pattern.compile("[\\d\\p{Punct} ]++");

  private NullMarkers() {}

  /** Whether {@code key} is a built-in marker, or consecutive digits such as 123-456-7890. */
  public static boolean resemblesDefaultKey(Value key) {
    String text = key.toString();
    String digits = DIGITS_AND_PUNCTUATION.matcher(text).matches() ? DIGITS.retainFrom(text) : "";
    return isBuiltInMarker(key)
        || (digits.length() >= MIN_DIGIT_RUN_LENGTH
            && ("01234567890".contains(digits) || "09876543210".contains(digits)));
  }

  /**
   * Whether {@code value} is a usual representation of NULL and no {@linkplain
   * WorkingTable#setRealKeys real key}, or an {@code ignore} directive names it.
   */
  public static boolean isMarker(WorkingTable table, int column, @Nullable Value value) {
    return value != null
        && ((isBuiltInMarker(value) && !table.isRealKey(column, value))
            || table.getDomain(column).isMarker(value)
            || table.isIgnored(column, value));
  }

  /**
   * Whether {@code value} is a usual representation of NULL or a default number, either of which
   * may still be a real value.
   */
  public static boolean isBuiltInMarker(Value value) {
    Value trimmed = trimPadding(value);
    byte[] bytes = trimmed.getBytes();
    return (bytes.length <= MAX_MARKER_LENGTH && MARKERS.contains(trimmed))
        || ((bytes[0] == '#' || (bytes.length > 3 && bytes[3] == ':'))
            && SPREADSHEET_ERROR.matcher(trimmed.toString()).matches())
        || (bytes[0] < 0 && BLANK.matcher(trimmed.toString()).matches())
        || isDefaultNumber(value);
  }

  /** Whether {@code value} is a marker in some columns. */
  static boolean resemblesMarker(Value value) {
    return isBuiltInMarker(value) || isAmbiguousNullWord(value);
  }

  /**
   * Whether {@code value} is a word such as None or NA, several of them, only punctuation such as a
   * dash, or one repeated letter.
   */
  static boolean isAmbiguousNullWord(Value value) {
    Value trimmed = trimPadding(value);
    byte[] bytes = trimmed.getBytes();
    if (isRepeatedLetter(bytes)) {
      return true;
    }
    if (bytes.length > MAX_PHRASE_LENGTH || !mayBeAmbiguousWord(bytes)) {
      return false;
    }
    String text = trimmed.toString();
    return isAmbiguousWord(text)
        || Splitter.on(' ')
            .splitToStream(text)
            .allMatch(word -> isAmbiguousWord(CharMatcher.is('#').trimLeadingFrom(word)));
  }

  private static boolean isAmbiguousWord(String text) {
    return AMBIGUOUS_WORDS.contains(Ascii.toLowerCase(WORD_PUNCTUATION.removeFrom(text)))
        && !PERSONAL_NAMES.contains(text);
  }

  private static boolean isRepeatedLetter(byte[] bytes) {
    return bytes.length >= MIN_REPEATED_LETTER_COUNT
        && isAsciiLetter(bytes[0])
        && Arrays.equals(bytes, 1, bytes.length, bytes, 0, bytes.length - 1);
  }

  /** Rejects nearly every value without creating a string. */
  private static boolean mayBeAmbiguousWord(byte[] bytes) {
    int hash = 0;
    for (byte character : bytes) {
      if (character >= '0' && character <= '9') {
        return false;
      }
      if (character == ' ' && AMBIGUOUS_WORD_HASHES.contains(hash)) {
        return true;
      }
      hash = isAsciiLetter(character) ? 31 * hash + (character | LOWER_CASE_BIT) : hash;
    }
    return AMBIGUOUS_WORD_HASHES.contains(hash);
  }

  static boolean isAsciiLetter(byte character) {
    return (character | LOWER_CASE_BIT) >= 'a' && (character | LOWER_CASE_BIT) <= 'z';
  }

  private static Value trimPadding(Value value) {
    byte[] bytes = value.getBytes();
    int start = 0;
    int end = bytes.length;
    while (start < end && isPadding(bytes[start])) {
      start++;
    }
    while (start < end && isPadding(bytes[end - 1])) {
      end--;
    }
    return end - start == bytes.length ? value : Value.wrap(Arrays.copyOfRange(bytes, start, end));
  }

  private static boolean isPadding(byte character) {
    return character >= 0 && character <= ' ';
  }

  /**
   * Whether a marker that no directive names fills most of a group of {@code groupRowCount} rows.
   */
  public static boolean isDominantMarker(
      WorkingTable table, int column, @Nullable Value marker, long rowCount, long groupRowCount) {
    return marker != null && !table.isIgnored(column, marker) && 4 * rowCount > 3 * groupRowCount;
  }

  /**
   * Whether {@code value} counts as NULL where no evidence is weighed. Such a decision takes a
   * marker that is also a plausible value, such as Null, 999.99 or 00:00:00, as real.
   */
  public static boolean isMissingValue(@Nullable Value value) {
    if (value == null || !isDefaultNumber(value)) {
      return value == null
          || (isBuiltInMarker(value) && !trimPadding(value).equals(SURNAME_MARKER));
    }
    String text = value.toString();
    return DIGITS.matchesAllOf(text)
        ? text.startsWith("0") || text.length() >= MIN_MISSING_INTEGER_DIGIT_COUNT
        : DIGITS.countIn(text) >= MIN_MISSING_FIELD_DIGIT_COUNT
            && FIELD_SEPARATOR.matcher(text).find();
  }

  /** Like {@link #isMissingValue(Value)}, and includes the markers of {@code column}. */
  public static boolean isAbsent(WorkingTable table, int column, @Nullable Value value) {
    return value == null || isMissingValue(value) || table.getDomain(column).isMarker(value);
  }

  /** Like {@link #isAbsent}, and includes what cannot be data in {@code column}. */
  public static boolean isMissingValue(WorkingTable table, int column, @Nullable Value value) {
    return value == null
        || isAbsent(table, column, value)
        || table.getDomain(column).excludesValue(value);
  }

  /**
   * Whether {@code value} is missing only by its type, and may be a label such as the size One Size
   * or the model 911.
   */
  public static boolean mayBeLabel(WorkingTable table, int column, Value value) {
    return table.getDomain(column).mayBeLabel(value) && !isMarker(table, column, value);
  }

  /** Whether {@code value} is neither NULL nor a marker. */
  public static boolean isRealValue(WorkingTable table, int column, @Nullable Value value) {
    return value != null && !isMarker(table, column, value);
  }

  /** Whether {@code value} is one repeated digit with punctuation, such as 000-000-0000. */
  public static boolean isDefaultNumber(Value value) {
    int digitCount = 0;
    int digit = 0;
    for (byte character : value.getBytes()) {
      if (character < 0
          || Character.isLetter(character)
          || (Character.isDigit(character) && digitCount > 0 && character != digit)) {
        return false;
      }
      if (Character.isDigit(character)) {
        digit = character;
        digitCount++;
      }
    }
    return digitCount >= MIN_DEFAULT_DIGIT_COUNT;
  }
}
