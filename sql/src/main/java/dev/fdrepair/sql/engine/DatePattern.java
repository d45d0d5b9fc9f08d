package dev.fdrepair.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import dev.fdrepair.sql.type.SqlException;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the patterns of {@code to_char} and {@code to_date} into those of strftime. */
final class DatePattern {
  private static final ImmutableMap<String, String> FIELDS =
      ImmutableMap.<String, String>builder()
          .put("YYYY", "%Y")
          .put("YY", "%y")
          .put("MM", "%m")
          .put("MI", "%M")
          .put("MS", "%g")
          .put("US", "%f")
          .put("DDD", "%j")
          .put("DD", "%d")
          .put("HH24", "%H")
          .put("HH12", "%I")
          .put("HH", "%I")
          .put("SS", "%S")
          .put("IYYY", "%G")
          .put("IW", "%V")
          .buildOrThrow();

  /** The letter case of these selects that of the output. */
  private static final ImmutableMap<String, String> NAME_FIELDS =
      ImmutableMap.of(
          "Mon", "%b", "Dy", "%a", "FMMonth", "%B", "FMDay", "%A", "AM", "%p", "PM", "%p");

  private static final Pattern ELEMENT =
      Pattern.compile(
          "(?!Month|(?i:SSSS))(?:%s|(?i:%s))|\"(?<quoted>[^\"]*)\"|(?<other>.)"
              .formatted(String.join("|", NAME_FIELDS.keySet()), String.join("|", FIELDS.keySet())),
          Pattern.DOTALL);

  private DatePattern() {}

  static String translatePattern(String pattern) {
    return ELEMENT
        .matcher(pattern)
        .replaceAll(element -> Matcher.quoteReplacement(translateElement(element)));
  }

  private static String translateElement(MatchResult element) {
    String other = element.group("other");
    if (other != null && Character.isLetter(other.charAt(0))) {
      throw SqlException.ofUnsupported(
          "a date pattern with the letter " + other,
          "use %s or %s".formatted(FIELDS.keySet(), NAME_FIELDS.keySet()));
    }
    String literal = other != null ? other : element.group("quoted");
    return literal != null
        ? literal.replace("%", "%%")
        : requireNonNull(
            NAME_FIELDS.getOrDefault(
                element.group(), FIELDS.get(Ascii.toUpperCase(element.group()))));
  }
}
