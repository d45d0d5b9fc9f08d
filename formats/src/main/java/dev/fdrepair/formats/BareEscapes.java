package dev.fdrepair.formats;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.csv.CsvDialect;
import dev.fdrepair.formats.csv.CsvFormat;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Preserves the sequences such as {@code \t} that a database dump uses. Cells have a backslash and
 * a letter for both {@code \t} and {@code \\t}, so a copy of the file reads and writes the first
 * with a mark instead of the backslash.
 */
public final class BareEscapes {

  private final InputFiles input;
  private final CsvDialect dialect;

  public BareEscapes(InputFiles input) {
    this.input = input;
    dialect = input.getOptions().createDialect(',').withEscapeMark(true);
  }

  /** Whether the input has an escape character. */
  public boolean isEnabled() {
    return dialect.hasEscape();
  }

  /** Opens the input again, so that its cells have marks. */
  public InputFiles openMarkedFiles() {
    return input.withOptions(input.getOptions().withOption(CsvOptions.MARK_BARE_ESCAPES, true));
  }

  /** Returns a writer of {@code format} that takes cells with marks. */
  public RowWriter createWriter(FileFormat format, Path file, List<String> columnNames) {
    if (!isEnabled()) {
      return format.createWriter(file, columnNames);
    }
    return format instanceof CsvFormat csv
        ? csv.withEscapeMark().createWriter(file, columnNames)
        : format.createWriter(file, columnNames).mapRows(this::removeMarks);
  }

  public boolean hasEscape(Value cell) {
    return isEnabled() && cell.toString().indexOf(dialect.escape()) >= 0;
  }

  /** Returns a view of {@code cells} as they are normally read. */
  public List<@Nullable Value> removeMarks(List<@Nullable Value> cells) {
    return isEnabled()
        ? Lists.<@Nullable Value, @Nullable Value>transform(
            cells, cell -> cell == null ? null : Value.of(dialect.removeMarks(cell.toString())))
        : cells;
  }
}
