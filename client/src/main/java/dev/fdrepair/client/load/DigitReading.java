package dev.fdrepair.client.load;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * How the digits at which some file names differ are compared. Counters are numbers. Hexadecimal
 * and other codes, times of several precisions, and fractions of a second are text.
 */
enum DigitReading {
  NUMBER,
  TEXT,
  /** The names are probably text, but can be counters too. */
  AMBIGUOUS;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher ALPHANUMERIC =
      DIGIT.or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('A', 'Z'));
  private static final CharMatcher HEXADECIMAL = DIGIT.or(CharMatcher.anyOf("abcdefABCDEF"));
  private static final Pattern BEFORE_FRACTION =
      Pattern.compile(
          "((:|%3A)\\d\\d|[T_ ]\\d\\d[-.]\\d\\d[-.]\\d\\d|(T|\\d\\d[_ -])\\d{6}|\\d{10})\\.\\z");
  private static final Pattern BEFORE_TIME =
      Pattern.compile("(19|20)\\d\\d(-?\\d\\d-?\\d\\d|-\\d\\d?-\\d\\d?)[T_ -]\\z");

  /** An hour, with or without minutes, seconds and their fraction. */
  private static final Pattern TIME =
      Pattern.compile("([01]\\d|2[0-3])([0-5]\\d([0-5]\\d(\\d{3}){0,3})?)?");

  /** A date with any further digits, or a Unix time in seconds or a smaller unit. */
  private static final Pattern TIMESTAMP =
      Pattern.compile(
          "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])\\d*|1\\d{9}(\\d{3}){0,3}");

  /** Beside names of other lengths, a shorter one such as 2a is a number with a suffix. */
  private static final int MIN_CODE_LENGTH = 4;

  /** Shorter codes can as well be counters with letters between them. */
  private static final int MIN_HEXADECIMAL_CODE_LENGTH = 8;

  private static final int MIN_ALPHANUMERIC_CODE_LENGTH = 20;

  /** No counter of the files of one second or one day has this many digits. */
  private static final int MIN_PRECISE_TIME_LENGTH = 5;

  /**
   * A writer pads a fraction to a multiple of this many digits, or else omits its trailing zeros.
   */
  private static final int FRACTION_GROUP_LENGTH = 3;

  boolean isNumeric(boolean isAlternative) {
    return this == NUMBER || (this == AMBIGUOUS && isAlternative);
  }

  /** Classifies the digits at {@code offset} of {@code paths}, which are equal before it. */
  static DigitReading classifyDigits(List<String> paths, int offset) {
    List<String> codes =
        paths.stream()
            .filter(path -> offset < path.length() && DIGIT.matches(path.charAt(offset)))
            .map(path -> readCode(path, offset))
            .toList();
    List<String> numbers = Lists.transform(codes, code -> readDigits(code, 0));
    if (!hasSeveralValues(numbers, String::length)) {
      return NUMBER;
    }
    if (hasSeveralValues(
        numbers.stream().filter(TIMESTAMP.asMatchPredicate()).toList(), String::length)) {
      return TEXT;
    }
    String prefix = paths.getFirst().substring(0, offset);
    if ((BEFORE_TIME.matcher(prefix).find() && numbers.stream().allMatch(TIME.asMatchPredicate()))
        || (BEFORE_FRACTION.matcher(prefix).find()
            && numbers.stream().allMatch(DigitReading::canBeFraction))) {
      return numbers.stream()
              .anyMatch(number -> isPadded(number) || number.length() >= MIN_PRECISE_TIME_LENGTH)
          ? TEXT
          : AMBIGUOUS;
    }
    return classifyCodes(prefix.substring(ALPHANUMERIC.negate().lastIndexIn(prefix) + 1), codes);
  }

  /** Among codes of one length, a letter is a further digit. All start with {@code prefix}. */
  private static DigitReading classifyCodes(String prefix, List<String> codes) {
    Collection<List<String>> groups = codes.stream().collect(groupingBy(String::length)).values();
    DigitReading reading = NUMBER;
    for (List<String> group : groups) {
      if (!hasSeveralValues(group, code -> readDigits(code, 0).length())
          || hasCommonSeparators(group)) {
        continue;
      }
      int length = prefix.length() + group.getFirst().length();
      boolean isHexadecimal = group.stream().allMatch(HEXADECIMAL::matchesAllOf);
      if (groups.size() > 1 && group.getFirst().length() < MIN_CODE_LENGTH) {
        continue;
      }
      if (length >= (isHexadecimal ? MIN_HEXADECIMAL_CODE_LENGTH : MIN_ALPHANUMERIC_CODE_LENGTH)
          || group.stream().anyMatch(code -> isPadded(code) || isPadded(prefix + code))) {
        return TEXT;
      }
      reading = AMBIGUOUS;
    }
    return reading;
  }

  /** Whether the codes are numbers around the same letters, as 9p10 and 10p1 are. */
  private static boolean hasCommonSeparators(List<String> codes) {
    return !hasSeveralValues(codes, code -> DIGIT.collapseFrom(code, '0'))
        && !HEXADECIMAL.matchesAllOf(codes.getFirst());
  }

  private static boolean canBeFraction(String digits) {
    return digits.length() == 1
        || !digits.endsWith("0")
        || digits.length() % FRACTION_GROUP_LENGTH == 0;
  }

  private static boolean isPadded(String code) {
    return code.length() > 1 && code.startsWith("0");
  }

  private static boolean hasSeveralValues(List<String> texts, Function<String, ?> valueFinder) {
    return texts.stream().map(valueFinder).distinct().limit(2).count() > 1;
  }

  static String readDigits(String path, int offset) {
    return readRun(path, offset, DIGIT);
  }

  /** Returns the letters and digits from {@code offset} on. */
  static String readCode(String path, int offset) {
    return readRun(path, offset, ALPHANUMERIC);
  }

  private static String readRun(String path, int offset, CharMatcher characters) {
    int endOffset = characters.negate().indexIn(path, offset);
    return path.substring(offset, endOffset < 0 ? path.length() : endOffset);
  }
}
