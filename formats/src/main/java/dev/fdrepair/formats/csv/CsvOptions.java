package dev.fdrepair.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.fdrepair.formats.io.FileFormat;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the user has stated about CSV files.
 *
 * @param arguments the text of each stated option by its name, as it is sent to the nodes
 */
public record CsvOptions(Map<String, String> arguments) {
  public static final CsvOptions DEFAULT = new CsvOptions(Map.of());

  public static final String DELIMITER = "delimiter";
  public static final String ENCODING = "encoding";
  public static final String SKIP_LINES = "skip-lines";
  public static final String QUOTE = "quote";
  public static final String ESCAPE = "escape";
  public static final String ESCAPE_SCOPE = "escape-scope";
  public static final String NULL_VALUE = "null-value";
  public static final String COLUMNS = "columns";

  /** If true, an unnamed first column of integers, which pandas and R write, is not read. */
  public static final String OMIT_ROW_INDEX = "omit-row-index";

  /** If present, cells are read as {@link BareEscapes} describes. */
  public static final String MARK_BARE_ESCAPES = "mark-bare-escapes";

  /** If present, the files may have different columns, and a row keeps the cells that it lacks. */
  public static final String UNION_COLUMNS = "union-columns";

  private static final String TABLE_COLUMNS = "table-columns";

  /** The name of an unnamed first column. */
  public static final String ROW_INDEX_COLUMN = CsvHeader.UNNAMED_COLUMN_PREFIX + 1;

  /** The quote of a file without quoting: a Unicode noncharacter. */
  public static final char NO_QUOTE = '\uFFFF';

  /** The fields in which the escape character applies. */
  public enum EscapeScope {
    QUOTED,
    ALL
  }

  public CsvOptions {
    arguments = Map.copyOf(arguments);
  }

  /** Returns these options with {@code name} set to {@code value}, or unset if that is null. */
  public CsvOptions withOption(String name, @Nullable Object value) {
    Map<String, String> newArguments = new HashMap<>(arguments);
    newArguments.compute(name, (_, _) -> value == null ? null : value.toString());
    return new CsvOptions(newArguments);
  }

  /** Returns these options for a load into an existing table that has {@code columnNames}. */
  public CsvOptions withTableColumns(List<String> columnNames) {
    return withOption(TABLE_COLUMNS, String.join("\0", columnNames));
  }

  public List<String> getTableColumns() {
    return Splitter.on('\0')
        .omitEmptyStrings()
        .splitToList(arguments.getOrDefault(TABLE_COLUMNS, ""));
  }

  /** Returns the format of files that are written with these options. */
  public FileFormat getOutputFormat() {
    return CsvFormat.of(this);
  }

  public CsvDialect createDialect(char delimiter) {
    return new CsvDialect(
            delimiter,
            getCharacter(QUOTE).orElse('"'),
            getCharacter(ESCAPE).or(() -> getCharacter(QUOTE)).orElse('"'),
            arguments.getOrDefault(NULL_VALUE, ""),
            EscapeScope.QUOTED.name().equals(arguments.get(ESCAPE_SCOPE)))
        .withEscapeMark(hasOption(MARK_BARE_ESCAPES));
  }

  public boolean hasOption(String name) {
    return arguments.containsKey(name);
  }

  public Optional<Character> getDelimiter() {
    return getCharacter(DELIMITER);
  }

  Charset getEncoding() {
    return Charset.forName(arguments.getOrDefault(ENCODING, UTF_8.name()));
  }

  int getSkippedLineCount() {
    return Integer.parseInt(arguments.getOrDefault(SKIP_LINES, "0"));
  }

  /** Returns the column names of files without a header, or else an empty list. */
  List<String> getColumnNames() {
    return CsvRecords.parseColumnNames(arguments.get(COLUMNS));
  }

  boolean omitsRowIndex() {
    return Boolean.parseBoolean(arguments.get(OMIT_ROW_INDEX));
  }

  private Optional<Character> getCharacter(String name) {
    return Optional.ofNullable(arguments.get(name)).map(text -> text.charAt(0));
  }
}
