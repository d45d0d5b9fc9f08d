package dev.fdrepair.repair.similarity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.EditDistance;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes two spellings of one value: a typo, another format or an abbreviation. */
public final class ValueSimilarity {
  /** The similarity cost from which one value is a variant of another. */
  public static final double MIN_VARIANT_SIMILARITY = 3;

  private static final int BYTES_PER_EXTRA_EDIT = 8;
  private static final int MAX_EDIT_COUNT = 16;
  private static final int MAX_COMPARED_LENGTH = 1024;
  private static final int MIN_ABBREVIATION_LENGTH = 3;
  private static final int MAX_LABEL_LENGTH = 3;
  private static final int MAX_SHORT_WORD_LENGTH = 4;

  /** A real change of a number seldom keeps this many of its significant digits. */
  private static final int MIN_IDENTIFIER_DIGIT_COUNT = 6;

  /** Nor does it change only one digit of a code with this many significant ones. */
  private static final int MIN_CODE_DIGIT_COUNT = 4;

  /** The information of one character that both values have, as a cost. */
  private static final double CHARACTER_INFORMATION = 1.7;

  private static final CharMatcher PUNCTUATION = CharMatcher.anyOf(" -./,()'_:+");

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE]\\+?\\d{1,2})?");

  /** Text in mixed case that has neither padding nor other punctuation than names have. */
  private static final Pattern NAME =
      Pattern.compile("(?=.*\\p{Ll})(?=.*\\p{Lu})[\\p{L}\\d](?:[-'.,&/]?+ ?+[\\p{L}\\d&]++)*+");

  /** A word beside a space, as an address has it, but no number plate or postcode. */
  private static final Pattern SPACED_WORD =
      Pattern.compile(" (?:\\p{L}\\p{Ll}{2}|\\p{L}{5})|(?:\\p{L}\\p{Ll}{2}|\\p{L}{5})\\.? ");

  /** A shift key that was released one letter late, or pressed for a word's last letter. */
  private static final Pattern HELD_SHIFT =
      Pattern.compile("\\p{Lu}\\p{Lu}\\p{Ll}|\\p{Ll}\\p{Lu}(?!\\p{L})");

  /** By unsigned byte, its normal form, or 0 if it is removed. */
  private static final byte[] NORMAL_BYTES =
      Bytes.toArray(
          IntStream.range(0, 1 << Byte.SIZE)
              .mapToObj(code ->
                  code > Byte.MAX_VALUE
                      ? code
                      : Character.isLetterOrDigit(code) ? Character.toLowerCase(code) : 0)
              .toList());

  private ValueSimilarity() {}

  /** Returns an estimate of the information that the values share, or 0 if they are dissimilar. */
  public static double measureSharedInformation(Value left, Value right) {
    if (Math.max(left.getLength(), right.getLength()) > MAX_COMPARED_LENGTH) {
      return 0;
    }
    int sharedLength = countUneditedBytes(left.getBytes(), right.getBytes());
    if (sharedLength == 0) {
      sharedLength =
          compareNormalized(normalizeBytes(left.getBytes()), normalizeBytes(right.getBytes()));
    }
    return CHARACTER_INFORMATION * Math.max(0, sharedLength - 0.5);
  }

  /** Whether one value is a typo, another format, an abbreviation or a lossy copy of the other. */
  public static boolean isSpellingVariant(Value left, Value right) {
    return measureSharedInformation(left, right) > 0
        || isLossyCopy(left, right)
        || isLossyCopy(right, left);
  }

  /**
   * Whether {@code value} has the letters of {@code other}, and neither padding nor one case
   * throughout: St. Louis and St Louis, or McAllen and Mcallen.
   */
  public static boolean isOtherSpellingOfName(Value value, Value other) {
    if (!Arrays.equals(normalizeBytes(value.getBytes()), normalizeBytes(other.getBytes()))) {
      return false;
    }
    return NAME.matcher(value.toString()).matches();
  }

  public static boolean isPrefix(Value prefix, Value value) {
    int length = prefix.getLength();
    return length < value.getLength()
        && Arrays.equals(prefix.getBytes(), 0, length, value.getBytes(), 0, length);
  }

  /**
   * Whether the values have the same letters and digits in another format: another case, other
   * punctuation, padding, or reordered fields such as those of a date.
   */
  public static boolean isReformatted(Value left, Value right) {
    BigDecimal leftNumber = parseNumber(left);
    BigDecimal rightNumber = leftNumber == null ? null : parseNumber(right);
    if (leftNumber != null && rightNumber != null) {
      return leftNumber.compareTo(rightNumber) == 0;
    }
    byte[] leftBytes = normalizeBytes(left.getBytes());
    byte[] rightBytes = normalizeBytes(right.getBytes());
    if (leftBytes.length != rightBytes.length) {
      return false;
    }
    if (ValueFeature.hashShape(left.getBytes()) == ValueFeature.hashShape(right.getBytes())) {
      return left.getLength() != right.getLength() && Arrays.equals(leftBytes, rightBytes);
    }
    return isPermutation(leftBytes, rightBytes);
  }

  /** Whether one value is the other one reformatted, or abbreviated by more than a typo drops. */
  public static boolean isOtherNotation(Value left, Value right) {
    byte[] leftBytes = normalizeBytes(left.getBytes());
    byte[] rightBytes = normalizeBytes(right.getBytes());
    return isReformatted(left, right)
        || (Math.abs(leftBytes.length - rightBytes.length) > 1
            && (isAbbreviation(leftBytes, rightBytes) || isAbbreviation(rightBytes, leftBytes)));
  }

  /**
   * Whether {@code value} differs from {@code original} as a real change does: it adds text, or has
   * only other numbers, such as a new price or house number. A mistyped code or phone number does
   * not count.
   */
  public static boolean isRevision(Value value, Value original) {
    if (!differsOnlyInDigits(value.getBytes(), original.getBytes())) {
      return addsText(value, original)
          && isAbbreviation(normalizeBytes(original.getBytes()), normalizeBytes(value.getBytes()));
    }
    if (SPACED_WORD.matcher(value.toString()).find()) {
      return true;
    }
    byte[] digits = listSignificantDigits(value);
    byte[] originalDigits = listSignificantDigits(original);
    boolean isMistypedCode =
        !Bytes.contains(value.getBytes(), (byte) '.')
            && Math.max(digits.length, originalDigits.length) >= MIN_CODE_DIGIT_COUNT
            && isOneKeystrokeApart(value.getBytes(), original.getBytes());
    return !isMistypedCode
        && countUneditedBytes(digits, originalDigits) < MIN_IDENTIFIER_DIGIT_COUNT;
  }

  /**
   * Whether {@code original} is the name {@code value} with fewer capitals, accents or apostrophes:
   * Obrien and O'Brien.
   */
  public static boolean restoresSpelling(Value value, Value original) {
    String text = value.toString();
    return NAME.matcher(text).matches()
        && NAME.matcher(original.toString()).matches()
        && !HELD_SHIFT.matcher(text).find()
        && countSpellingMarks(text) > countSpellingMarks(original.toString())
        && Arrays.equals(removeSpellingMarks(value), removeSpellingMarks(original));
  }

  private static long countSpellingMarks(String text) {
    return text.chars()
        .filter(code -> code == '\'' || code > Byte.MAX_VALUE || Character.isUpperCase(code))
        .count();
  }

  private static byte[] removeSpellingMarks(Value value) {
    return normalizeBytes(
        CharMatcher.ascii()
            .retainFrom(Normalizer.normalize(value.toString(), Normalizer.Form.NFD))
            .getBytes(UTF_8));
  }

  /**
   * Whether {@code value} has letters but no word, like a number plate, in which a new digit may be
   * a typo.
   */
  public static boolean isAlphanumericCode(Value value) {
    String text = value.toString();
    return text.chars().anyMatch(Character::isLetter)
        && text.chars().anyMatch(Character::isDigit)
        && !SPACED_WORD.matcher(text).find();
  }

  /** Whether one keystroke turns one of two different values into the other. */
  public static boolean isOneKeystrokeApart(Value left, Value right) {
    return isOneKeystrokeApart(left.getBytes(), right.getBytes());
  }

  /**
   * Whether {@code value} is {@code original} cut off within a word, or with one slip of a key. A
   * new house number is none, and neither is another label, as in Apt 4C or Analyst III, or another
   * accented letter.
   */
  public static boolean isMistyped(Value value, Value original) {
    byte[] bytes = value.getBytes();
    byte[] originalBytes = original.getBytes();
    int index = Arrays.mismatch(bytes, originalBytes);
    boolean extendsNumber = index == originalBytes.length && index > 0 && isDigit(bytes[index - 1]);
    if (isLabel(bytes, index) && (extendsNumber || isLabel(originalBytes, index))) {
      return false;
    }
    if (isCutOff(value, original)) {
      return true;
    }
    boolean replacesAccentedLetter =
        bytes.length == originalBytes.length && bytes[index] < 0 && originalBytes[index] < 0;
    return isOneKeystrokeApart(bytes, originalBytes)
        && !replacesAccentedLetter
        && (!isRevision(value, original) || isAlphanumericCode(value));
  }

  /** Whether {@code value} is a prefix of {@code original} that ends within a word. */
  public static boolean isCutOff(Value value, Value original) {
    return isPrefix(value, original)
        && isLetter(value.getBytes(), value.getLength() - 1)
        && isLetter(original.getBytes(), value.getLength());
  }

  /** Whether the values differ in the capital of a short word, as many real ones do: St and Ct. */
  public static boolean differInShortInitial(Value left, Value right) {
    int index = Arrays.mismatch(left.getBytes(), right.getBytes());
    return isShortInitial(left.getBytes(), index) && isShortInitial(right.getBytes(), index);
  }

  private static boolean isShortInitial(byte[] bytes, int index) {
    return index + 1 < bytes.length
        && !isLetter(bytes, index - 1)
        && Character.isUpperCase(bytes[index])
        && Character.isLowerCase(bytes[index + 1])
        && !IntStream.rangeClosed(index, index + MAX_SHORT_WORD_LENGTH)
            .allMatch(i -> isLetter(bytes, i));
  }

  /** Returns a hash of each run of letters in {@code value}. */
  public static IntSet hashWords(Value value) {
    byte[] bytes = value.getBytes();
    var words = new IntOpenHashSet();
    int hash = 0;
    for (int index = 0; index <= bytes.length; index++) {
      if (isLetter(bytes, index)) {
        hash = HashCommon.mix(hash + bytes[index]);
      } else if (isLetter(bytes, index - 1)) {
        words.add(hash);
        hash = 0;
      }
    }
    return words;
  }

  /** Whether the letters around {@code index} are a single one, or a few capitals. */
  private static boolean isLabel(byte[] bytes, int index) {
    int start = index;
    int end = index;
    while (isLetter(bytes, start - 1)) {
      start--;
    }
    while (isLetter(bytes, end)) {
      end++;
    }
    boolean isDigit = index < bytes.length && isDigit(bytes[index]);
    return !isDigit
        && end > start
        && (end - start == 1
            || (end - start <= MAX_LABEL_LENGTH
                && IntStream.range(start, end).allMatch(i -> bytes[i] >= 'A' && bytes[i] <= 'Z')));
  }

  /** Counts the bytes of a non-ASCII character as letters. */
  private static boolean isLetter(byte[] bytes, int index) {
    return index >= 0
        && index < bytes.length
        && (bytes[index] < 0 || Character.isLetter(bytes[index]));
  }

  /**
   * Returns 2 if {@code word} is one of the runs of letters in {@code text}, in any case, 1 if it
   * is a long part of one, as Smith is of jsmith, and 0 otherwise.
   */
  public static int matchWord(Value text, Value word) {
    int score = 0;
    byte[] bytes = text.getBytes();
    byte[] wordBytes = word.getBytes();
    int length = wordBytes.length;
    for (int start = 0;
        length >= MIN_ABBREVIATION_LENGTH
            && start + length <= Math.min(bytes.length, MAX_COMPARED_LENGTH);
        start++) {
      int count = 0;
      while (count < length
          && isLetter(wordBytes, count)
          && NORMAL_BYTES[Byte.toUnsignedInt(bytes[start + count])]
              == NORMAL_BYTES[Byte.toUnsignedInt(wordBytes[count])]) {
        count++;
      }
      if (count == length && !isLetter(bytes, start - 1) && !isLetter(bytes, start + length)) {
        return 2;
      }
      score = count == length && length > MIN_ABBREVIATION_LENGTH ? 1 : score;
    }
    return score;
  }

  /** Whether one value is the other in another notation, or a lossy copy of it. */
  public static boolean isOtherForm(Value left, Value right) {
    return Math.max(left.getLength(), right.getLength()) <= MAX_COMPARED_LENGTH
        && (isOtherNotation(left, right) || isLossyCopy(left, right) || isLossyCopy(right, left));
  }

  /** Whether {@code value} is {@code original} with more further characters than a typo adds. */
  public static boolean addsText(Value value, Value original) {
    byte[] bytes = normalizeBytes(value.getBytes());
    byte[] originalBytes = normalizeBytes(original.getBytes());
    return bytes.length > originalBytes.length + 1 && isSubsequence(originalBytes, bytes);
  }

  /**
   * Whether {@code value} has nearly the text of {@code original}, and is no {@linkplain
   * #isRevision revision}. Unlike the similarity cost, this also holds in a column whose values all
   * resemble each other.
   */
  public static boolean mayBeTypo(Value value, Value original) {
    return measureSharedInformation(value, original) >= MIN_VARIANT_SIMILARITY
        && !isRevision(value, original);
  }

  /**
   * Whether mistyping explains how the values differ: by one keystroke, or by a few that keep the
   * shape and neither add nor drop text. Any other difference is one of format or of content.
   */
  public static boolean differsByKeystrokes(Value left, Value right) {
    byte[] leftBytes = left.getBytes();
    byte[] rightBytes = right.getBytes();
    return isOneKeystrokeApart(leftBytes, rightBytes)
        || (ValueFeature.hashShape(leftBytes) == ValueFeature.hashShape(rightBytes)
            && countUneditedBytes(leftBytes, rightBytes) > 0
            && !addsText(left, right)
            && !addsText(right, left));
  }

  /** Whether one byte is replaced, added or dropped, or two adjacent ones are swapped. */
  private static boolean isOneKeystrokeApart(byte[] left, byte[] right) {
    if (EditDistance.computeDistance(left, right, 1) <= 1) {
      return true;
    }
    int index = Arrays.mismatch(left, right);
    return left.length == right.length
        && left[index] == right[index + 1]
        && left[index + 1] == right[index]
        && Arrays.equals(left, index + 2, left.length, right, index + 2, right.length);
  }

  private static boolean differsOnlyInDigits(byte[] left, byte[] right) {
    int leftIndex = skipDigits(left, 0);
    int rightIndex = skipDigits(right, 0);
    while (leftIndex < left.length
        && rightIndex < right.length
        && left[leftIndex] == right[rightIndex]) {
      leftIndex = skipDigits(left, leftIndex + 1);
      rightIndex = skipDigits(right, rightIndex + 1);
    }
    return leftIndex == left.length && rightIndex == right.length;
  }

  private static int skipDigits(byte[] bytes, int start) {
    int index = start;
    while (index < bytes.length && isDigit(bytes[index])) {
      index++;
    }
    return index;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  /** Returns the digits without their leading and trailing zeros. */
  private static byte[] listSignificantDigits(Value value) {
    byte[] digits = new byte[value.getLength()];
    int count = 0;
    int significantCount = 0;
    for (byte character : value.getBytes()) {
      if (isDigit(character) && (count > 0 || character != '0')) {
        digits[count++] = character;
        significantCount = character == '0' ? significantCount : count;
      }
    }
    return Arrays.copyOf(digits, significantCount);
  }

  /**
   * Whether {@code copy} is {@code original} with information removed: its case, its end, its
   * leading zeros, its precision, its punctuation or its non-ASCII characters.
   */
  public static boolean isLossyCopy(Value copy, Value original) {
    if (copy.equals(original)) {
      return false;
    }
    String text = copy.toString();
    String source = original.toString();
    boolean isUpperCase = text.equals(text.toUpperCase(Locale.ROOT));
    if (isUpperCase != text.equals(text.toLowerCase(Locale.ROOT))) {
      source = isUpperCase ? source.toUpperCase(Locale.ROOT) : source.toLowerCase(Locale.ROOT);
    }
    if (source.startsWith(text)
        || isRounded(copy, original)
        || text.equals(CharMatcher.is('0').trimLeadingFrom(source))
        || text.equals(PUNCTUATION.removeFrom(source))) {
      return true;
    }
    return !CharMatcher.ascii().matchesAllOf(source)
        && (text.equals(
                CharMatcher.ascii().retainFrom(Normalizer.normalize(source, Normalizer.Form.NFD)))
            || text.equals(CharMatcher.ascii().retainFrom(source))
            || text.equals(CharMatcher.ascii().negate().replaceFrom(source, '?'))
            || Corruptions.isMisdecoded(copy, original));
  }

  private static boolean isRounded(Value copy, Value original) {
    BigDecimal number = parseNumber(copy);
    BigDecimal precise = number == null ? null : parseNumber(original);
    return number != null
        && precise != null
        && number.scale() < precise.scale()
        && precise.setScale(number.scale(), RoundingMode.HALF_UP).compareTo(number) == 0;
  }

  static @Nullable BigDecimal parseNumber(Value value) {
    byte[] bytes = value.getBytes();
    if (bytes.length == 0
        || bytes.length > MAX_COMPARED_LENGTH
        || !Character.isDigit(bytes[bytes.length - 1])) {
      return null;
    }
    String text = value.toString();
    return NUMBER.matcher(text).matches() ? new BigDecimal(text) : null;
  }

  private static boolean isAbbreviation(byte[] shorter, byte[] longer) {
    return shorter.length >= MIN_ABBREVIATION_LENGTH
        && shorter.length <= longer.length
        && 3 * shorter.length >= longer.length
        && shorter[0] == longer[0]
        && isSubsequence(shorter, longer);
  }

  private static int compareNormalized(byte[] left, byte[] right) {
    if (left.length > right.length) {
      return compareNormalized(right, left);
    }
    if (Arrays.equals(left, right) || isAbbreviation(left, right)) {
      return left.length;
    }
    int uneditedCount = countUneditedBytes(left, right);
    if (uneditedCount > 0 || left.length != right.length) {
      return uneditedCount;
    }
    return isPermutation(left, right) ? (left.length + 1) / 2 : 0;
  }

  /** Takes arrays of equal length, and may sort them. */
  private static boolean isPermutation(byte[] left, byte[] right) {
    int squareDifference = 0;
    for (int index = 0; index < left.length; index++) {
      squareDifference += left[index] * left[index] - right[index] * right[index];
    }
    if (squareDifference != 0) {
      return false;
    }
    Arrays.sort(left);
    Arrays.sort(right);
    return Arrays.equals(left, right);
  }

  private static int countUneditedBytes(byte[] left, byte[] right) {
    int length = Math.max(left.length, right.length);
    int limit = Math.min(MAX_EDIT_COUNT, 1 + length / BYTES_PER_EXTRA_EDIT);
    int distance = EditDistance.computeDistance(left, right, limit);
    return distance > limit ? 0 : length - distance;
  }

  /** Removes ASCII punctuation and white space, and converts ASCII letters to lower case. */
  private static byte[] normalizeBytes(byte[] bytes) {
    byte[] normalized = new byte[bytes.length];
    int length = 0;
    for (byte character : bytes) {
      byte normal = NORMAL_BYTES[Byte.toUnsignedInt(character)];
      normalized[length] = normal;
      length += normal == 0 ? 0 : 1;
    }
    return length == bytes.length ? normalized : Arrays.copyOf(normalized, length);
  }

  private static boolean isSubsequence(byte[] shorter, byte[] longer) {
    int matchedCount = 0;
    for (int i = 0; i < longer.length && matchedCount < shorter.length; i++) {
      matchedCount += longer[i] == shorter[matchedCount] ? 1 : 0;
    }
    return matchedCount == shorter.length;
  }
}
