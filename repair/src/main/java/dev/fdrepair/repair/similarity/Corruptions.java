package dev.fdrepair.repair.similarity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes the damage that software does to a value. Unlike a typo it has a direction, because no
 * error undoes it.
 */
public final class Corruptions {
  /** The charsets that are commonly mistaken for UTF-8 and for each other. */
  private static final List<Charset> LEGACY_CHARSETS =
      Stream.concat(
              IntStream.rangeClosed(1250, 1257).mapToObj(number -> "windows-" + number),
              Stream.of(
                  "ISO-8859-1",
                  "ISO-8859-2",
                  "ISO-8859-15",
                  "IBM437",
                  "IBM850",
                  "IBM852",
                  "IBM866",
                  "KOI8-R",
                  "x-MacRoman",
                  "GBK",
                  "windows-31j"))
          .filter(Charset::isSupported)
          .map(Charset::forName)
          .toList();

  /** The non-ASCII symbols that ordinary text has at the start or end of a word. */
  private static final String TYPOGRAPHY =
      "\u00a0\u00a1\u00a3\u00a5\u00a9\u00ab\u00ae\u00b0\u00b2\u00b3\u00bb\u00bf"
          + "\u2013\u2014\u2018\u2019\u201c\u201d\u201e\u2026\u20ac\u2122";

  /** Matches a non-ASCII character at a position at which no language has it. */
  private static final Pattern MISPLACED_CHARACTER =
      Pattern.compile(
          "(?=\\P{ASCII})(?:"
              // A symbol in a word, except for an apostrophe, a dash or a space.
              + "(?<=\\p{L})[^\\p{L}\\p{M}\u00a0\u2013\u2014\u2019](?=\\p{L})"
              // An unusual symbol beside a word.
              + "|(?=[^\\p{L}\\p{M}"
              + TYPOGRAPHY
              + "])(?:(?<=\\p{L}).|.(?=\\p{L}))"
              // A capital after the start of a word in lower case, or the reverse.
              + "|(?<=\\p{Ll})\\p{Lu}|(?<=\\p{Lu})\\p{Lu}(?=\\p{Ll})|[\\p{Ll}&&[^\u00df]](?=\\p{Lu})"
              + "|(?<=\\p{Lu})\\p{Lu}(?=\\p{Lu}\\p{Ll})"
              // A sharp s that follows no vowel.
              + "|(?<![aeiouy\u00e4\u00f6\u00fcAEIOUY\u00c4\u00d6\u00dc])\u00df(?=\\p{L})"
              // A no-break space after the first letter of a name.
              + "|(?<=\\b\\p{Lu})\\u00a0(?=\\p{Ll})"
              // A letter of another script in a Latin word, except for the prefix micro.
              + "|(?=[\\p{Lm}[\\p{L}&&[^\\p{IsLatin}\\u00b5\\u03bc]]])(?:(?<=[a-zA-Z]).|.(?=[a-zA-Z]))"
              // The fifth accented letter in succession.
              + "|(?<=[\\p{IsLatin}&&\\P{ASCII}]{4})\\p{IsLatin})",
          Pattern.DOTALL);

  /** What a spreadsheet or a data frame appends to an integer. */
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]00?$");

  /** A non-ASCII character or byte as HTML, JSON, Python, R, a URL or an email escapes it. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "&#?\\w{2,8};|\\\\(?:u\\p{XDigit}{4}|x\\p{XDigit}{2}|[23][0-7]{2})|<(?:U\\+)?\\p{XDigit}{2,8}>|[%=][89A-F][0-9A-F]");

  /** Stray characters are mostly symbols or at the end of a word, so removing those is no loss. */
  private static final Pattern STRAY_CHARACTER =
      Pattern.compile("[^\\p{ASCII}\\p{L}]|\\P{ASCII}(?!\\p{L})");

  private static final Pattern EXPONENT_NOTATION =
      Pattern.compile("\\d(?:[.,]\\d{1,20})?[eE]\\+?\\d\\d");

  /** A spreadsheet or a double keeps so many digits of a number. */
  private static final int PRESERVED_DIGIT_COUNT = 15;

  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher SUBSTITUTE = CharMatcher.anyOf("?\uFFFD\u001A");
  private static final CharMatcher PRESERVED = CharMatcher.ascii().and(SUBSTITUTE.negate());

  private static final Pattern NO_ACCENT = Pattern.compile("\\P{M}++");

  private Corruptions() {}

  /**
   * Whether {@code copy} is {@code original} decoded with a wrong charset, once or twice, or with
   * substitutes, escapes or nothing for the characters that a charset lacks.
   */
  public static boolean isMisdecoded(Value copy, Value original) {
    if (isAscii(original) || copy.equals(original)) {
      return false;
    }
    String text = copy.toString();
    String source = original.toString();
    if (hasSubstitutes(
        ESCAPE.matcher(text).replaceAll("?"), ESCAPE.matcher(source).replaceAll("?"))) {
      return true;
    }
    if (isAscii(copy)) {
      return text.equals(CharMatcher.ascii().retainFrom(source))
          && !STRAY_CHARACTER.matcher(source).find();
    }
    // Each wrong decoding lengthens UTF-8 text.
    return (copy.getLength() > original.getLength()
            && LEGACY_CHARSETS.stream().anyMatch(charset -> isDecodedAs(text, original, charset)))
        || isTranscoded(text, source);
  }

  /**
   * Whether {@code copy} is {@code original} read as a number: without some of its leading zeros,
   * or with a fraction of zero.
   */
  public static boolean isParsedAsNumber(Value copy, Value original) {
    byte[] bytes = original.getBytes();
    if (bytes.length == 0 || (bytes[0] != '0' && copy.getLength() < bytes.length + 2)) {
      return false;
    }
    String source = original.toString();
    String text =
        DIGIT.matchesAllOf(source)
            ? ZERO_FRACTION.matcher(copy.toString()).replaceFirst("")
            : copy.toString();
    return !copy.equals(original)
        && source.endsWith(text)
        && CharMatcher.is('0').matchesAllOf(source.substring(0, source.length() - text.length()));
  }

  /**
   * Whether {@code copy} is a spreadsheet's form of the long number {@code original}: with an
   * exponent, such as 1.2E+11, or with zeros after its first 15 digits.
   */
  public static boolean isRoundedBySpreadsheet(Value copy, Value original) {
    byte[] bytes = copy.getBytes();
    if (bytes.length == original.getLength()
        && Arrays.mismatch(bytes, original.getBytes()) >= PRESERVED_DIGIT_COUNT
        && DIGIT.matchesAllOf(original.toString())) {
      return CharMatcher.is('0').matchesAllOf(copy.toString().substring(PRESERVED_DIGIT_COUNT));
    }
    if (!hasExponent(copy) || hasExponent(original)) {
      return false;
    }
    BigDecimal precise = ValueSimilarity.parseNumber(original);
    if (precise == null || !EXPONENT_NOTATION.matcher(copy.toString()).matches()) {
      return false;
    }
    var number = new BigDecimal(copy.toString().replace(',', '.'));
    BigDecimal error = number.subtract(precise).abs();
    return error.compareTo(
            number
                .ulp()
                .divide(BigDecimal.TWO)
                .max(precise.abs().movePointLeft(PRESERVED_DIGIT_COUNT)))
        <= 0;
  }

  /**
   * Whether {@code text} is {@code source} written in one legacy charset and read in another. That
   * also holds in reverse, so only a misplaced character shows which of the two is the copy.
   */
  private static boolean isTranscoded(String text, String source) {
    return hasOwnMisplacedCharacter(text, source)
        && !hasOwnMisplacedCharacter(source, text)
        && hasTranscoding(source, decoded -> matchesDecoding(text, decoded));
  }

  /**
   * Whether one value is the other, written in one legacy charset and read in another, as Espańa is
   * España. Unless {@link #isMisdecoded} holds, nothing shows which is the copy.
   */
  public static boolean areTranscodings(Value first, Value second) {
    if (isAscii(first) || isAscii(second) || first.equals(second)) {
      return false;
    }
    String text = first.toString();
    String source = second.toString();
    return text.length() == source.length()
        && CharMatcher.ascii().retainFrom(text).equals(CharMatcher.ascii().retainFrom(source))
        && !hasSameAccents(text, source)
        && hasTranscoding(source, text::equals);
  }

  /** A wrong charset gives arbitrary letters, so two with the same accent are two spellings. */
  private static boolean hasSameAccents(String left, String right) {
    String accents =
        NO_ACCENT.matcher(Normalizer.normalize(left, Normalizer.Form.NFD)).replaceAll("");
    return !accents.isEmpty()
        && accents.equals(
            NO_ACCENT.matcher(Normalizer.normalize(right, Normalizer.Form.NFD)).replaceAll(""));
  }

  /**
   * Whether software has made {@code copy} from {@code original}.
   *
   * @param isFixedWidthCode whether a value has the one width of its column
   */
  public static boolean isCorrupted(Value copy, Value original, Predicate<Value> isFixedWidthCode) {
    return (isParsedAsNumber(copy, original) && isFixedWidthCode.test(original))
        || isLeadingNumber(copy, original)
        || isRoundedBySpreadsheet(copy, original)
        || isMisdecoded(copy, original);
  }

  /**
   * Whether {@code copy} is the first field of {@code original} without its leading zeros: 5301 and
   * 05301-9049.
   */
  private static boolean isLeadingNumber(Value copy, Value original) {
    if (original.getLength() < copy.getLength() + 2 || original.getBytes()[0] != '0') {
      return false;
    }
    String source = CharMatcher.is('0').trimLeadingFrom(original.toString());
    int length = DIGIT.negate().indexIn(source);
    return length > 1 && source.substring(0, length).equals(copy.toString());
  }

  private static boolean hasTranscoding(String source, Predicate<String> condition) {
    return LEGACY_CHARSETS.stream()
        .filter(charset -> charset.newEncoder().canEncode(source))
        .map(source::getBytes)
        .anyMatch(bytes ->
            LEGACY_CHARSETS.stream()
                .anyMatch(charset -> condition.test(new String(bytes, charset))));
  }

  private static boolean hasSubstitutes(String text, String source) {
    return SUBSTITUTE.countIn(text) > SUBSTITUTE.countIn(source)
        && PRESERVED.retainFrom(text).equals(PRESERVED.retainFrom(source))
        && SUBSTITUTE.removeFrom(text).chars().allMatch(code -> source.indexOf(code) >= 0);
  }

  private static boolean hasOwnMisplacedCharacter(String text, String other) {
    return MISPLACED_CHARACTER
        .matcher(text)
        .results()
        .anyMatch(match -> !other.contains(match.group()));
  }

  private static boolean isDecodedAs(String text, Value original, Charset charset) {
    String once = new String(original.getBytes(), charset);
    return matchesDecoding(text, once)
        || matchesDecoding(text, new String(once.getBytes(UTF_8), charset));
  }

  /** Decoders differ in what they return for a byte that their charset does not define. */
  private static boolean matchesDecoding(String text, String decoded) {
    boolean isEqual = text.length() == decoded.length();
    for (int index = 0; isEqual && index < text.length(); index++) {
      char character = text.charAt(index);
      isEqual =
          Character.toUpperCase(character) == Character.toUpperCase(decoded.charAt(index))
              || (decoded.charAt(index) == '\uFFFD'
                  && (character == '?' || Character.isISOControl(character)));
    }
    return isEqual;
  }

  private static boolean hasExponent(Value value) {
    byte[] bytes = value.getBytes();
    int last = bytes.length < 5 ? 0 : bytes[bytes.length - 3];
    return last == '+' || last == 'e' || last == 'E';
  }

  private static boolean isAscii(Value value) {
    int bits = 0;
    for (byte character : value.getBytes()) {
      bits |= character;
    }
    return bits >= 0;
  }
}
