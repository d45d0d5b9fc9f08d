package dev.fdrepair.sql.type;

import com.google.common.base.CharMatcher;
import dev.fdrepair.client.table.wire.RowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of a one-dimensional array, such as <code>{a,"b c",NULL}</code>. */
public final class ArrayText {
  private static final int MAX_ELEMENTS = 100_000;
  private static final Pattern ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"(?<quoted>(?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|(?<plain>[^\"\\\\{},]++))(?:,(?!\\z)|}\\z)",
          Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  /** What PostgreSQL ignores around an unquoted element. Other control characters are data. */
  private static final CharMatcher WHITESPACE = CharMatcher.anyOf(" \t\n\r\f\013");

  private static final CharMatcher QUOTED_CHARACTERS = WHITESPACE.or(CharMatcher.anyOf("{},\"\\"));

  private ArrayText() {}

  public static List<@Nullable String> parseElements(String text) {
    List<@Nullable String> elements = new ArrayList<>();
    Matcher matcher = ELEMENT.matcher(text);
    int position = 1;
    while (!text.equals("{}") && (elements.isEmpty() || position < text.length())) {
      if (!text.startsWith("{") || !matcher.region(position, text.length()).lookingAt()) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal at offset %d", position);
      }
      elements.add(decodeElement(matcher));
      RowLimits.checkLimit("the number of array elements", elements.size(), MAX_ELEMENTS);
      position = matcher.end();
    }
    return elements;
  }

  public static String formatElements(List<@Nullable String> elements) {
    var text = new StringJoiner(",", "{", "}");
    for (String element : elements) {
      text.add(element == null ? "NULL" : quoteElement(element));
    }
    return text.toString();
  }

  /** Applies {@code function} to the elements of {@code array} that are not NULL. */
  public static String mapElements(String array, UnaryOperator<String> function) {
    List<@Nullable String> elements = parseElements(array);
    elements.replaceAll(element -> element == null ? null : function.apply(element));
    return formatElements(elements);
  }

  private static String quoteElement(String element) {
    return element.isEmpty()
            || element.equalsIgnoreCase("null")
            || QUOTED_CHARACTERS.matchesAnyOf(element)
        ? '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
        : element;
  }

  private static @Nullable String decodeElement(Matcher element) {
    if (element.group("quoted") != null) {
      return ESCAPE.matcher(element.group("quoted")).replaceAll("$1");
    }
    String text = WHITESPACE.trimFrom(element.group("plain"));
    return text.equalsIgnoreCase("null") ? null : text;
  }
}
