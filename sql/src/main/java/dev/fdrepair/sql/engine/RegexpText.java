package dev.fdrepair.sql.engine;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The arguments of regular expression functions that RE2 reads differently from PostgreSQL. */
final class RegexpText {
  /** An escape, a bracket expression, or a parenthesis that captures. */
  private static final Pattern PATTERN_ELEMENT =
      Pattern.compile(
          "\\\\.|\\[\\^?]?(?:\\[:[a-z]+:]|\\\\.|[^]])*+]|(?<group>\\((?!\\?))", Pattern.DOTALL);

  private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([1-9&\\\\]?)");

  private RegexpText() {}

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
