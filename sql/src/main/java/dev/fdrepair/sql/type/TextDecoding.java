package dev.fdrepair.sql.type;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.function.IntUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a client's bytes into text, and refuses NUL and what is not UTF-8. */
public final class TextDecoding {
  /** A backslash and one of these letters stand for the same index of CONTROL_CHARACTERS. */
  public static final String ESCAPE_LETTERS = "bfnrt";

  public static final String CONTROL_CHARACTERS = "\b\f\n\r\t";

  private static final int VERTICAL_TAB = 0x0B;
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|(?<other>.))", Pattern.DOTALL);

  private TextDecoding() {}

  public static String decodeUtf8(ByteBuffer bytes) {
    try {
      String text = UTF_8.newDecoder().decode(bytes).toString();
      if (text.indexOf(0) >= 0) {
        throw createEncodingError();
      }
      return text;
    } catch (CharacterCodingException _) {
      throw createEncodingError();
    }
  }

  public static SqlException createEncodingError() {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\", or a NUL byte");
  }

  /** Resolves the backslash escapes of a field in COPY's text format. */
  public static String unescapeCopyField(String text) {
    return unescapeText(text, letter -> letter == 'v' ? VERTICAL_TAB : letter);
  }

  /** Resolves the backslash escapes of an {@code E'...'} literal. */
  public static String unescapeLiteral(String text) {
    return unescapeText(
        text,
        letter -> {
          if (letter == 'u' || letter == 'U') {
            throw SqlException.ofUnsupported("a Unicode escape", "write the character itself");
          }
          return letter;
        });
  }

  /** Numeric escapes denote bytes, so the pattern runs on a string with one character per byte. */
  private static String unescapeText(String text, IntUnaryOperator otherEscapes) {
    if (text.indexOf('\\') < 0) {
      return text;
    }
    String bytes =
        ESCAPE
            .matcher(new String(text.getBytes(UTF_8), ISO_8859_1))
            .replaceAll(escape ->
                Matcher.quoteReplacement(Character.toString(decodeEscape(escape, otherEscapes))));
    return decodeUtf8(ISO_8859_1.encode(bytes));
  }

  private static int decodeEscape(MatchResult escape, IntUnaryOperator otherEscapes) {
    if (escape.group("octal") != null) {
      return Integer.parseInt(escape.group("octal"), 8) & 0xFF;
    }
    if (escape.group("hex") != null) {
      return HexFormat.fromHexDigits(escape.group("hex"));
    }
    char letter = escape.group("other").charAt(0);
    int index = ESCAPE_LETTERS.indexOf(letter);
    return index < 0 ? otherEscapes.applyAsInt(letter) : CONTROL_CHARACTERS.charAt(index);
  }
}
