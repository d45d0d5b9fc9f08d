package dev.fdrepair.cli.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.client.load.RowSink;
import java.nio.file.Path;
import java.util.List;

/** A CSV input file. A row's position is the line on which it starts. Blank rows are skipped. */
final class CsvFile implements TableFile {
  private final CsvInput input;
  private final CsvFormat format;
  private final CsvHeader header;
  private final List<String> columnNames;

  CsvFile(Path path, CsvOptions options) {
    input = new CsvInput(path, options);
    boolean hasByteOrderMark = input.hasByteOrderMark();
    header = CsvHeader.readHeader(input);
    format = new CsvFormat(header.delimiter(), options.encoding(), hasByteOrderMark);
    columnNames = header.getColumnNames();
  }

  @Override
  public Path getPath() {
    return input.path();
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public FileFormat getFormat() {
    return format;
  }

  @Override
  public void readRows(RowSink sink) {
    var handler = new CsvRowHandler(columnNames.size());
    try {
      input.parseRecords(
          header.delimiter(),
          handler,
          row -> {
            long line = handler.getStartingLineNumber();
            if (line > header.line() && !handler.isBlank()) {
              checkFields(handler);
              row.emitRow(sink, line);
            }
            return true;
          });
    } catch (CsvParseException failure) {
      throw FileErrors.createError(
          describePosition(handler.getStartingLineNumber()),
          "malformed quotes: " + failure.getMessage());
    }
  }

  @Override
  public String describePosition(long position) {
    return input.describeLine(position);
  }

  @Override
  public String describeHeader() {
    return describePosition(header.line());
  }

  @Override
  public List<String> getNotices() {
    return header.hasTitle()
        ? List.of(
            describeHeader()
                + ": reading this line as the header and the lines above it as a title")
        : List.of();
  }

  private void checkFields(CsvRowHandler row) {
    int fieldCount = row.getFieldCount();
    String cause;
    if (fieldCount < columnNames.size() || fieldCount > header.fields().size()) {
      cause = "expected %d fields, but got %d".formatted(columnNames.size(), fieldCount);
    } else if (row.hasExtraValue()) {
      cause = "a value follows the last named column, \"" + columnNames.getLast() + "\"";
    } else {
      return;
    }
    throw FileErrors.createError(
        describePosition(row.getStartingLineNumber()), cause + header.getLayoutHint());
  }
}
