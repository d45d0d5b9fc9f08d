package dev.fdrepair.storage.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A key cell without the differences that an export or a spreadsheet introduces: letter case,
 * Unicode form, the script of digits, spaces, punctuation, leading zeros, the notation of a number
 * or a date, and a literal's type. Immutable.
 */
final class FoldedCell {
  private static final Pattern TOKEN =
      Pattern.compile("\\d+|[\\p{L}\\p{M}\\p{Nl}\\p{No}\\p{So}]+|[+#-]+$");
  private static final Pattern NUMBER =
      Pattern.compile(
          "[+-]?(\\d{1,40}|\\d{1,3}(,\\d{3}){1,12})(\\.\\d{0,40}(e[+-]?\\d{1,3})?|e[+-]\\d{1,3})?");
  private static final Pattern LEADING_ZEROS = Pattern.compile("(?<![\\d.])0+(?=\\d)");
  private static final Pattern LEADING_ZEROS_OF_WORD =
      Pattern.compile("(?<![\\d.\\p{L}])0+(?=\\d)");
  private static final Pattern NON_ASCII_DIGIT = Pattern.compile("[\\p{Nd}&&[^0-9]]");

  /** A value as a programming language prints it, such as b'A7', Decimal('7') or np.int64(7). */
  private static final Pattern LITERAL =
      Pattern.compile("[a-z][\\w.]*+(?:\\(?['\"]([^'\"]++)['\"](?:.*\\))?|\\(([^()]++)\\))");

  private static final Pattern UNIX_TIME = Pattern.compile("[1-3]\\d{9}(\\d{3}){0,3}(\\.\\d+)?");

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher ZERO = CharMatcher.is('0');
  private static final CharMatcher SEPARATOR = CharMatcher.anyOf(".,");
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

  /** A spreadsheet replaces the further digits of a number with zeros. */
  private static final MathContext SPREADSHEET_PRECISION = new MathContext(15, RoundingMode.DOWN);

  /** The significant digits of a number that was rounded to a float. */
  private static final Range<Integer> FLOAT_PRECISIONS = Range.closed(7, 9);

  private final String original;
  private final String text;
  private final List<String> digitGroups;
  private final @Nullable BigDecimal number;

  /** The value if a comma precedes the fraction, and periods separate the thousands. */
  private final @Nullable BigDecimal commaNumber;

  private final Set<String> dates;
  private final Set<String> forms;
  private final boolean hasWords;

  /** The forms in which a date in digits and one with words of an unknown language are equal. */
  private final Set<String> translatedDates = new HashSet<>();

  /** The value within this cell, if it is a {@link #LITERAL}. */
  private final @Nullable FoldedCell content;

  FoldedCell(String original) {
    this.original = original;
    text = normalizeText(restoreUtf8(original));
    Matcher literal = LITERAL.matcher(text);
    content =
        literal.matches() ? new FoldedCell(literal.group(literal.group(1) != null ? 1 : 2)) : null;
    List<String> tokens = TOKEN.matcher(text).results().map(MatchResult::group).toList();
    List<String> trimmedTokens = tokens.stream().map(ZERO::trimLeadingFrom).toList();
    digitGroups = trimmedTokens.stream().filter(DIGIT::matchesAllOf).toList();
    number = parseNumber(text);
    commaNumber =
        SEPARATOR.matchesAnyOf(text)
            ? parseNumber(text.replace('.', '\0').replace(',', '.').replace('\0', ','))
            : null;
    dates = DateReadings.readDates(text);
    forms = new HashSet<>(dates);
    if (commaNumber != null) {
      forms.add(commaNumber.toPlainString());
    }
    if (number != null) {
      forms.add(number.toPlainString());
    } else {
      forms.add(ZERO.trimLeadingFrom(String.join("", tokens)));
      forms.add(String.join(" ", trimmedTokens));
    }
    hasWords = DateReadings.hasWords(text);
    if (hasWords && dates.isEmpty()) {
      translatedDates.addAll(DateReadings.readDatesInWords(text));
    } else if (!hasWords && (number == null || text.contains("."))) {
      translatedDates.addAll(dates);
      dates.forEach(date -> translatedDates.add(DateReadings.removeMonth(date)));
    }
  }

  /**
   * Hashes the letters and the nonzero digits of ASCII text, without a number's exponent. That is
   * much faster than folding, and equal for cells with a common form other than a date.
   */
  static long hashSignificantCharacters(byte[] bytes, int offset, int length) {
    long hash = 0;
    boolean hasLetter = false;
    for (int index = offset; index < offset + length; index++) {
      int character = bytes[index];
      int lowerCase = character | ('a' - 'A');
      if (lowerCase >= 'a' && lowerCase <= 'z') {
        if (lowerCase == 'e' && !hasLetter && hasExponentAt(bytes, offset, length, index)) {
          break;
        }
        hasLetter = true;
        hash = 131 * hash + lowerCase;
      } else if (character >= '1' && character <= '9') {
        hash = 131 * hash + character;
      }
    }
    return hash;
  }

  private static boolean hasExponentAt(byte[] bytes, int offset, int length, int index) {
    return offset + length - index <= "e+308".length()
        && NUMBER.matcher(normalizeText(new String(bytes, offset, length, UTF_8))).matches();
  }

  long hashSignificantCharacters() {
    byte[] bytes = text.getBytes(UTF_8);
    return hashSignificantCharacters(bytes, 0, bytes.length);
  }

  /** Returns the texts of which two cells share one if they can be equal without rounding. */
  Set<String> getForms() {
    Set<String> ownForms = Sets.union(forms, translatedDates);
    return content == null ? ownForms : Sets.union(ownForms, content.getForms());
  }

  /** Returns the value within a literal, or else this cell. */
  FoldedCell getContent() {
    return content == null ? this : content;
  }

  static boolean canEndLiteral(byte character) {
    return character == '\'' || character == '"' || character == ')';
  }

  boolean canBeDateInWords() {
    return hasWords && !translatedDates.isEmpty();
  }

  /** Returns the form of this number after {@code rounding}. */
  Optional<String> findRoundedForm(MathContext rounding) {
    return number == null || text.contains("e")
        ? Optional.empty()
        : Optional.of(number.round(rounding).stripTrailingZeros().toPlainString());
  }

  /** Returns how a spreadsheet or a float column may have rounded a longer number to this one. */
  Optional<MathContext> findRounding() {
    if (number != null && (text.contains("e") || hasFloatPrecision(number))) {
      return Optional.of(new MathContext(number.precision()));
    }
    int maxPrecision = SPREADSHEET_PRECISION.getPrecision();
    return number != null
            && number.precision() <= maxPrecision
            && number.precision() - number.scale() > maxPrecision
        ? Optional.of(SPREADSHEET_PRECISION)
        : Optional.empty();
  }

  private static boolean hasFloatPrecision(BigDecimal number) {
    return number.scale() > 0
        && FLOAT_PRECISIONS.contains(number.precision())
        && new BigDecimal(Float.toString(number.floatValue())).compareTo(number) == 0;
  }

  boolean canBeDate() {
    return !dates.isEmpty();
  }

  boolean isNumber() {
    return number != null;
  }

  /** Returns the number of characters from the last period on, or 0 without one. */
  int getFractionLength() {
    return text.contains(".") ? text.length() - text.lastIndexOf('.') : 0;
  }

  /** Whether this cell is like 7.10, and {@code stored} like 7.1. */
  boolean extendsFraction(FoldedCell stored) {
    return number != null
        && number.scale() > 0
        && getFractionLength() > stored.getFractionLength()
        && !text.contains("e");
  }

  /** Whether this cell can be {@code stored}, written differently. */
  boolean canEqual(FoldedCell stored) {
    // Two literals are compared whole, because a(1) is not b(1).
    if ((content == null) != (stored.content == null)
        && getContent().canEqual(stored.getContent())) {
      return true;
    }
    if (number != null && stored.number != null) {
      return number.compareTo(stored.number) == 0
          || (stored.commaNumber != null && number.compareTo(stored.commaNumber) == 0)
          || (commaNumber != null && commaNumber.compareTo(stored.number) == 0)
          || isUnixTimeInOtherUnit(stored)
          || findRounding().flatMap(stored::findRoundedForm).filter(forms::contains).isPresent();
    }
    if (!removeDigits().equals(stored.removeDigits())) {
      return !Collections.disjoint(forms, stored.forms)
          || (hasWords != stored.hasWords
              && !Collections.disjoint(translatedDates, stored.translatedDates));
    }
    // In one format, other digits are another value, as 1-23 is beside 12-3, and 1/2/26 beside
    // 2/1/26.
    return digitGroups.equals(stored.digitGroups)
        || (dates.size() == 1 && dates.equals(stored.dates))
        || (!Collections.disjoint(dates, stored.dates)
            && listLastDigits().equals(stored.listLastDigits()));
  }

  /** Takes a cell that is a number, as this one is. */
  private boolean isUnixTimeInOtherUnit(FoldedCell stored) {
    return UNIX_TIME.matcher(text).matches()
        && UNIX_TIME.matcher(stored.text).matches()
        && ZERO.trimTrailingFrom(text.replace(".", ""))
            .equals(ZERO.trimTrailingFrom(stored.text.replace(".", "")))
        && !Collections.disjoint(dates, stored.dates);
  }

  /**
   * Whether {@code cell} has the digits of a Unix time of this century, in seconds or a smaller
   * unit.
   */
  static boolean canBeUnixTime(String cell) {
    return UNIX_TIME.matcher(cell).matches();
  }

  /**
   * Whether one cell is an integer, and the other is that integer between letters or punctuation.
   */
  boolean differsInAffix(FoldedCell stored) {
    return isInteger() != stored.isInteger()
        && isNumber() != stored.isNumber()
        && digitGroups.size() == 1
        && digitGroups.equals(stored.digitGroups);
  }

  boolean isInteger() {
    return !text.isEmpty() && DIGIT.matchesAllOf(text);
  }

  /** Returns the digits without leading zeros, if the cell has one group of them. */
  Optional<String> findOnlyDigitGroup() {
    return digitGroups.size() == 1 ? Optional.of(digitGroups.getFirst()) : Optional.empty();
  }

  /**
   * Whether the cells differ at most in surrounding spaces and leading zeros.
   *
   * @param areLettersDigits whether a zero after a letter is significant, as in hexadecimal a01
   */
  boolean differsOnlyInPadding(FoldedCell other, boolean areLettersDigits) {
    Pattern zeros = areLettersDigits ? LEADING_ZEROS_OF_WORD : LEADING_ZEROS;
    return removePadding(zeros).equals(other.removePadding(zeros));
  }

  /**
   * Whether this cell can be {@code stored} in a notation that folding does not know. A notation
   * adds no number, and within one format only the fields of a date can change their order.
   */
  boolean canBeOtherNotation(FoldedCell stored) {
    if (digitGroups.isEmpty()
        || !Multisets.containsOccurrences(
            ImmutableMultiset.copyOf(stored.digitGroups), ImmutableMultiset.copyOf(digitGroups))) {
      return false;
    }
    boolean canBeOtherMonth =
        canBeDate() && stored.canBeDate() && digitGroups.equals(stored.digitGroups);
    return !Collections.disjoint(dates, stored.dates)
        || !(canBeOtherMonth || removeDigits().equals(stored.removeDigits()));
  }

  private String removeDigits() {
    return DIGIT.collapseFrom(text, '0');
  }

  private String removePadding(Pattern zeros) {
    return zeros.matcher(CharMatcher.whitespace().trimFrom(original)).replaceAll("");
  }

  /** Removes the century from a year. */
  private List<String> listLastDigits() {
    return digitGroups.stream()
        .map(group -> ZERO.trimLeadingFrom(group.substring(Math.max(0, group.length() - 2))))
        .toList();
  }

  private static @Nullable BigDecimal parseNumber(String text) {
    return NUMBER.matcher(text).matches()
        ? new BigDecimal(text.replace(",", "")).stripTrailingZeros()
        : null;
  }

  /** Reverts the decoding of UTF-8 as Windows-1252, which turns ü into Ã¼. */
  private static String restoreUtf8(String cell) {
    if (CharMatcher.ascii().matchesAllOf(cell) || !WINDOWS_1252.newEncoder().canEncode(cell)) {
      return cell;
    }
    byte[] bytes = cell.getBytes(WINDOWS_1252);
    return Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : cell;
  }

  private static String normalizeText(String cell) {
    String text = Normalizer.normalize(cell, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT).strip();
    return NON_ASCII_DIGIT
        .matcher(text)
        .replaceAll(digit -> Integer.toString(Character.digit(digit.group().codePointAt(0), 10)));
  }
}
