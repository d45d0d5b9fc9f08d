package dev.fdrepair.formats.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import java.io.StringWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses command-line arguments that are one CSV record, such as a composite key. */
public final class CsvRecords {
  private CsvRecords() {}

  public static List<String> parseRecord(String text) {
    try {
      return CsvInput.createParser(',').ofSingleCsvRecord(text).getFields();
    } catch (CsvParseException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, "expected one CSV record, but got '" + text + "'", failure);
    }
  }

  /** The inverse of {@link #parseRecord}. */
  public static String formatRecord(List<String> fields) {
    var text = new StringWriter();
    FileErrors.runUnchecked(() -> {
      try (CsvWriter writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(text)) {
        writer.writeRecord(fields);
      }
    });
    return text.toString().substring(0, text.getBuffer().length() - 1);
  }

  /** Parses a comma-separated list of column names. An absent option gives an empty list. */
  public static List<String> parseColumnNames(@Nullable String text) {
    return text == null ? List.of() : parseRecord(text).stream().map(String::strip).toList();
  }
}
