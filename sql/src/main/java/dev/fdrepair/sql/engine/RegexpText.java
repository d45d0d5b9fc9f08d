package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The arguments of regular expression functions that RE2 reads differently from PostgreSQL. */
final class RegexpText {
  /** An escape, a bracket expression, or a parenthesis that captures. */
  private static final Pattern PATTERN_ELEMENT =
      Pattern.compile(
          "\\\\.|\\[\\^?]?(?:\\[:[a-z]+:]|\\\\.|[^]])*+]|(?<group>\\((?!\\?))", Pattern.DOTALL);

  private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\]?)");

  private static final String LETTERS = "\\pL\\p{Mc}\\p{Nl}";
  private static final String WORD_CHARACTERS = LETTERS + "\\p{Nd}_";
  private static final String SPACES =
      "\\t-\\r \\x{1680}\\x{2000}-\\x{2006}\\x{2008}-\\x{200A}\\x{2028}\\x{2029}\\x{205F}\\x{3000}";

  /** The members of each class of characters that RE2 would limit to ASCII. */
  private static final ImmutableMap<String, String> CLASS_MEMBERS =
      ImmutableMap.of(
          "\\w",
          WORD_CHARACTERS,
          "[:word:]",
          WORD_CHARACTERS,
          "\\W",
          "\\pC\\pS\\pZ\\p{Mn}\\p{Me}\\p{No}\\p{Pd}\\p{Ps}\\p{Pe}\\p{Pi}\\p{Pf}\\p{Po}"
              + "\\x{203F}\\x{2040}\\x{2054}\\x{FE33}\\x{FE34}\\x{FE4D}-\\x{FE4F}\\x{FF3F}",
          "\\s",
          SPACES,
          "[:space:]",
          SPACES,
          "\\S",
          "\\x00-\\x08\\x0E-\\x1F!-\\x{167F}\\x{1681}-\\x{1FFF}\\x{2007}\\x{200B}-\\x{2027}"
              + "\\x{202A}-\\x{205E}\\x{2060}-\\x{2FFF}\\x{3001}-\\x{10FFFF}",
          "[:alpha:]",
          LETTERS,
          "[:alnum:]",
          LETTERS + "\\p{Nd}",
          "[:upper:]",
          "\\p{Lu}",
          "[:lower:]",
          "\\p{Ll}");

  private static final Pattern BRACKET_ELEMENT =
      Pattern.compile("\\\\.|\\[:[a-z]+:]", Pattern.DOTALL);

  private RegexpText() {}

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
