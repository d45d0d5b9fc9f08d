package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The arguments of regular expression functions that RE2 reads differently from PostgreSQL. */
final class RegexpText {
  /** An escape, a bracket expression, or a parenthesis that captures. */
  private static final Pattern PATTERN_ELEMENT =
      Pattern.compile(
          "\\\\.|\\[\\^?]?(?:\\[:[a-z]+:]|\\\\.|[^]])*+]|(?<group>\\((?!\\?))", Pattern.DOTALL);

  private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\]?)");

  private static final int LAST_MARK = 0xE01EF;

  private static final String LETTERS = "\\pL\\p{Mc}\\p{Nl}" + formatMarks(true);
  private static final String OTHER_MARKS = formatMarks(false) + "\\p{Me}";
  private static final String NO_BREAK_SPACES = "\\x{A0}\\x{2007}\\x{202F}";
  private static final String GRAPHIC_CHARACTERS =
      "\\pL\\pM\\pN\\pP\\pS\\p{Cf}\\p{Co}" + NO_BREAK_SPACES;
  private static final String WORD_CHARACTERS = LETTERS + "\\p{Nd}_";
  private static final String SPACES =
      "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";

  /** The members of each class of characters that RE2 would limit to ASCII. */
  private static final ImmutableMap<String, String> CLASS_MEMBERS =
      ImmutableMap.<String, String>builder()
          .put("\\w", WORD_CHARACTERS)
          .put("[:word:]", WORD_CHARACTERS)
          .put(
              "\\W",
              OTHER_MARKS
                  + "\\pC\\pS\\pZ\\p{No}\\p{Pd}\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}\\p{Po}"
                  + "\\x{203F}\\x{2040}\\x{2054}\\x{FE33}\\x{FE34}\\x{FE4D}-\\x{FE4F}\\x{FF3F}")
          .put("\\s", SPACES)
          .put("[:space:]", SPACES)
          .put(
              "\\S",
              "\\x00-\\x08\\x0E-\\x1F!-\\x{167F}\\x{1681}-\\x{1FFF}\\x{2007}\\x{200B}-\\x{2027}"
                  + "\\x{202A}-\\x{205E}\\x{2060}-\\x{2FFF}\\x{3001}-\\x{10FFFF}")
          .put("[:alpha:]", LETTERS)
          .put("[:alnum:]", LETTERS + "\\p{Nd}")
          .put("[:upper:]", "\\p{Lu}")
          .put("[:lower:]", "\\p{Ll}")
          .put("[:graph:]", GRAPHIC_CHARACTERS)
          .put("[:print:]", GRAPHIC_CHARACTERS + "\\p{Zs}")
          .put("[:punct:]", OTHER_MARKS + NO_BREAK_SPACES + "\\pP\\pS\\p{No}\\p{Cf}\\p{Co}")
          .put("[:cntrl:]", "\\p{Cc}")
          .buildOrThrow();

  private static final Pattern BRACKET_ELEMENT =
      Pattern.compile("\\\\.|\\[:[a-z]+:]", Pattern.DOTALL);

  private RegexpText() {}

  /** RE2 has no name for the nonspacing marks that are letters, such as Indic vowel signs. */
  private static String formatMarks(boolean isAlphabetic) {
    var marks = new BitSet();
    for (int character = 0; character <= LAST_MARK; character++) {
      if (Character.getType(character) == Character.NON_SPACING_MARK
          && Character.isAlphabetic(character) == isAlphabetic) {
        marks.set(character);
      }
    }
    var ranges = new StringBuilder();
    for (int start = marks.nextSetBit(0); start >= 0; ) {
      int end = marks.nextClearBit(start);
      ranges.appendCodePoint(start).append('-').appendCodePoint(end - 1);
      start = marks.nextSetBit(end);
    }
    return ranges.toString();
  }

  /** Gives classes such as {@code \w} the characters that they have in a UTF-8 locale. */
  static String translatePattern(String pattern) {
    return PATTERN_ELEMENT
        .matcher(pattern)
        .replaceAll(element -> Matcher.quoteReplacement(translateElement(element.group())));
  }

  private static String translateElement(String element) {
    if (element.startsWith("[")) {
      return "["
          + BRACKET_ELEMENT
              .matcher(element.substring(1))
              .replaceAll(member ->
                  Matcher.quoteReplacement(
                      requireNonNullElse(CLASS_MEMBERS.get(member.group()), member.group())));
    }
    String members = CLASS_MEMBERS.get(element);
    return members == null ? element : "[" + members + "]";
  }

  static boolean hasCapturingGroup(String pattern) {
    return PATTERN_ELEMENT
        .matcher(pattern)
        .results()
        .anyMatch(element -> element.group("group") != null);
  }

  /**
   * PostgreSQL writes the whole match as {@code \&}, and keeps a backslash that escapes nothing.
   */
  static String translateReplacement(String replacement) {
    return REPLACEMENT_ESCAPE
        .matcher(replacement)
        .replaceAll(escape ->
            Matcher.quoteReplacement(
                switch (escape.group(1)) {
                  case "&" -> "\\0";
                  case "" -> "\\\\";
                  default -> escape.group();
                }));
  }
}
