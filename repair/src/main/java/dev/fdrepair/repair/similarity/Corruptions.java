package dev.fdrepair.repair.similarity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.fdrepair.core.Value;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes the damage that software does to a value. Unlike a typo it has a direction, because no
 * error undoes it.
 */
public final class Corruptions {
  /** The charsets that UTF-8 is commonly mistaken for. */
  private static final List<Charset> WRONG_CHARSETS =
      Stream.of(
              "windows-1252",
              "ISO-8859-1",
              "ISO-8859-15",
              "windows-1250",
              "windows-1251",
              "IBM437",
              "IBM850",
              "x-MacRoman",
              "GBK",
              "windows-31j")
          .filter(Charset::isSupported)
          .map(Charset::forName)
          .toList();

  private static final CharMatcher SUBSTITUTE = CharMatcher.anyOf("?\uFFFD\u001A");
  private static final CharMatcher PRESERVED = CharMatcher.ascii().and(SUBSTITUTE.negate());

  private Corruptions() {}

  /**
   * Whether {@code copy} is {@code original} decoded with a wrong charset, once or twice, or with
   * substitutes for characters that a charset lacks.
   */
  public static boolean isMisdecoded(Value copy, Value original) {
    if (isAscii(original) || copy.equals(original)) {
      return false;
    }
    String text = copy.toString();
    String source = original.toString();
    if (SUBSTITUTE.countIn(text) > SUBSTITUTE.countIn(source)
        && PRESERVED.retainFrom(text).equals(PRESERVED.retainFrom(source))
        && SUBSTITUTE.removeFrom(text).chars().allMatch(code -> source.indexOf(code) >= 0)) {
      return true;
    }
    // Each wrong decoding lengthens the UTF-8 text.
    return copy.getLength() > original.getLength()
        && !isAscii(copy)
        && WRONG_CHARSETS.stream().anyMatch(charset -> isDecodedAs(text, original, charset));
  }

  /** Whether {@code copy} is {@code original} without some of its leading zeros. */
  public static boolean lacksLeadingZeros(Value copy, Value original) {
    byte[] bytes = original.getBytes();
    int zeroCount = bytes.length - copy.getLength();
    for (int index = 0; index < zeroCount; index++) {
      if (bytes[index] != '0') {
        return false;
      }
    }
    return zeroCount > 0
        && Arrays.equals(bytes, zeroCount, bytes.length, copy.getBytes(), 0, copy.getLength());
  }

  /** Whether {@code copy} is a spreadsheet's rounded form of {@code original}, such as 1.2E+11. */
  public static boolean isRoundedToExponent(Value copy, Value original) {
    return hasExponent(copy) && !hasExponent(original) && ValueSimilarity.isRounded(copy, original);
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
          character == decoded.charAt(index)
              || (decoded.charAt(index) == '\uFFFD'
                  && (character == '?' || Character.isISOControl(character)));
    }
    return isEqual;
  }

  private static boolean hasExponent(Value value) {
    byte[] bytes = value.getBytes();
    return bytes.length > 4 && bytes[bytes.length - 3] == '+';
  }

  private static boolean isAscii(Value value) {
    int bits = 0;
    for (byte character : value.getBytes()) {
      bits |= character;
    }
    return bits >= 0;
  }
}
