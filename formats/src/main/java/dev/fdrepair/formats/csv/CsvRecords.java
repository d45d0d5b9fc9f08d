package dev.fdrepair.formats.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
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

  /** Parses a comma-separated list of column names. An absent option gives an empty list. */
  public static List<String> parseColumnNames(@Nullable String text) {
    return text == null ? List.of() : parseRecord(text).stream().map(String::strip).toList();
  }
}
