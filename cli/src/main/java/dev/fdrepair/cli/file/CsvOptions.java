package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * What the user has stated about CSV files.
 *
 * @param delimiter the field delimiter, or empty to take it from the header
 * @param skippedLineCount the number of lines above the header, or empty to skip a title
 * @param quote the quote character or {@link #NO_QUOTE}, or empty if the user has stated none
 */
public record CsvOptions(
    Optional<Character> delimiter,
    Charset encoding,
    OptionalInt skippedLineCount,
    Optional<Character> quote) {
  /** The quote of a file without quoting: a Unicode noncharacter. */
  public static final char NO_QUOTE = '\uFFFF';

  static final char DEFAULT_QUOTE = '"';

  public static final CsvOptions DEFAULT =
      new CsvOptions(Optional.empty(), UTF_8, OptionalInt.empty(), Optional.empty());

  private static final String DELIMITER = "delimiter";
  private static final String ENCODING = "encoding";
  private static final String SKIP_LINES = "skip-lines";
  private static final String QUOTE = "quote";

  /** Reads the options that {@link #toArguments} has written. */
  public static CsvOptions fromArguments(Map<String, String> arguments) {
    String skippedLineCount = arguments.get(SKIP_LINES);
    return new CsvOptions(
        Optional.ofNullable(arguments.get(DELIMITER)).map(text -> text.charAt(0)),
        Charset.forName(arguments.getOrDefault(ENCODING, UTF_8.name())),
        skippedLineCount == null
            ? OptionalInt.empty()
            : OptionalInt.of(Integer.parseInt(skippedLineCount)),
        Optional.ofNullable(arguments.get(QUOTE)).map(text -> text.charAt(0)));
  }

  /** Returns a mutable map that carries these options to the nodes. */
  public Map<String, String> toArguments() {
    Map<String, String> arguments = new TreeMap<>();
    delimiter.ifPresent(character -> arguments.put(DELIMITER, character.toString()));
    arguments.put(ENCODING, encoding.name());
    skippedLineCount.ifPresent(count -> arguments.put(SKIP_LINES, Integer.toString(count)));
    quote.ifPresent(character -> arguments.put(QUOTE, character.toString()));
    return arguments;
  }

  char getQuoteCharacter() {
    return quote.orElse(DEFAULT_QUOTE);
  }

  /** Returns the format of files that are written with these options. */
  public FileFormat getOutputFormat() {
    return CsvFormat.of(this);
  }
}
