package dev.fdrepair.formats.csv;

import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the first cell of CSV output that a spreadsheet would evaluate. Thread-safe. */
public final class FormulaFinder {
  /** A signed number or a lone sign. */
  private static final Pattern HARMLESS_TEXT =
      Pattern.compile("[+-]([\\d.,]*([eE][+-]?\\d+)?|Infinity)");

  private final AtomicReference<@Nullable String> firstFormula = new AtomicReference<>();

  /**
   * Returns {@code text} for a file that people read, which need not be exact. An apostrophe makes
   * a spreadsheet show a formula as text.
   */
  public static @Nullable Value toDisplayedCell(FileFormat format, String text) {
    if (!(format instanceof CsvFormat csv)) {
      return Value.of(text);
    }
    if (text.isEmpty() && csv.dialect().quote() == CsvOptions.NO_QUOTE) {
      return null;
    }
    return Value.of(isFormula(Value.of(text)) ? "'" + text : text);
  }

  /** Returns {@code writer}, whose rows are searched if {@code format} is CSV. */
  public RowWriter wrapWriter(RowWriter writer, FileFormat format, List<String> columnNames) {
    if (!(format instanceof CsvFormat)) {
      return writer;
    }
    for (String name : columnNames) {
      if (isFormula(Value.of(name))) {
        firstFormula.compareAndSet(null, "the column name \"" + name + "\"");
      }
    }
    return writer.mapRows(cells -> {
      int columnCount = firstFormula.get() == null ? cells.size() : 0;
      for (int column = 0; column < columnCount; column++) {
        if (isFormula(cells.get(column))) {
          firstFormula.compareAndSet(null, CsvRowWriter.describeCell(columnNames, cells, column));
        }
      }
      return cells;
    });
  }

  public Optional<String> findNotice() {
    return Optional.ofNullable(firstFormula.get())
        .map(cell ->
            "a spreadsheet would evaluate "
                + cell
                + " as a formula, and maybe others; import the columns as text");
  }

  private static boolean isFormula(@Nullable Value cell) {
    return cell != null
        && cell.getLength() > 0
        && switch (cell.getBytes()[0]) {
          case '=', '+', '-', '@', '\t', '\r' -> true;
          default -> false;
        }
        && !HARMLESS_TEXT.matcher(cell.toString()).matches();
  }
}
