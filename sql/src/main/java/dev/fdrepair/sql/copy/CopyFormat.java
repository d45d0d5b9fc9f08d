package dev.fdrepair.sql.copy;

import com.google.common.base.CharMatcher;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The options of a COPY.
 *
 * @param nullText the unquoted, unescaped field that stands for NULL
 * @param statedQuote the option QUOTE, which also declares that no such character is literal
 */
public record CopyFormat(
    boolean isCsv,
    char delimiter,
    String nullText,
    Header header,
    Optional<Character> statedQuote) {
  /** The values of the option HEADER. */
  public enum Header {
    ABSENT,
    PRESENT,
    /** Every field must be the name of its column. */
    MATCH
  }

  char getQuote() {
    return statedQuote.orElse('"');
  }

  public boolean hasHeader() {
    return header != Header.ABSENT;
  }

  /** The line with which psql ends the data. */
  static final String END_MARKER = "\\.";

  private static final Pattern DELIMITER =
      Pattern.compile("[\\p{ASCII}&&[^\\p{Alnum}\r\n\\\\.\"]]");
  private static final List<String> OPTION_NAMES =
      List.of("format", "delimiter", "null", "header", "encoding", "quote", "escape");

  /** Validates {@code options}, whose keys are in lower case. */
  public static CopyFormat fromOptions(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!OPTION_NAMES.contains(name)) {
        throw SqlException.ofUnsupported(
            "the COPY option " + name, "the options are " + OPTION_NAMES);
      }
    }
    String format = options.getOrDefault("format", "text");
    if (!format.equals("text") && !format.equals("csv")) {
      throw SqlException.ofUnsupported("the COPY format " + format, "use text or csv");
    }
    if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8")) {
      throw SqlException.ofUnsupported("a COPY encoding other than UTF8");
    }
    boolean isCsv = format.equals("csv");
    String delimiter = options.getOrDefault("delimiter", isCsv ? "," : "\t");
    String nullText = options.getOrDefault("null", isCsv ? "" : "\\N");
    if (!DELIMITER.matcher(delimiter).matches()
        || CharMatcher.anyOf(delimiter + "\r\n\"").matchesAnyOf(nullText)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY cannot use DELIMITER '%s' with NULL '%s'",
          delimiter,
          nullText);
    }
    return new CopyFormat(
        isCsv,
        delimiter.charAt(0),
        nullText,
        parseHeader(options.getOrDefault("header", "false")),
        parseQuote(options, isCsv, delimiter + nullText));
  }

  private static Optional<Character> parseQuote(
      Map<String, String> options, boolean isCsv, String reservedCharacters) {
    if (!options.containsKey("quote") && !options.containsKey("escape")) {
      return Optional.empty();
    }
    String quote = options.getOrDefault("quote", "\"");
    if (!isCsv || !options.getOrDefault("escape", quote).equals(quote)) {
      throw SqlException.ofUnsupported(
          "COPY with QUOTE outside the format csv, or with an ESCAPE other than QUOTE");
    }
    if (!quote.matches("[\\p{ASCII}&&[^\r\n]]") || reservedCharacters.contains(quote)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "expected a QUOTE of one ASCII character that is neither in DELIMITER nor in NULL, but got '%s'",
          quote);
    }
    return Optional.of(quote.charAt(0));
  }

  private static Header parseHeader(String value) {
    if (value.equalsIgnoreCase("match")) {
      return Header.MATCH;
    }
    return SqlType.parseBoolean(value) ? Header.PRESENT : Header.ABSENT;
  }
}
