package dev.fdrepair.cli.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.client.load.RowSink;
import java.nio.file.Path;
import java.util.List;

/** A CSV input file. A row's position is the line on which it starts. Blank rows are skipped. */
final class CsvFile implements TableFile {
  static final long DEFAULT_SPLIT_BYTES = 32 << 20;

  private final CsvInput input;
  private final CsvSplitter splitter;
  private final CsvFormat format;
  private final CsvHeader header;
  private final List<String> columnNames;

  CsvFile(Path path, CsvOptions options, long splitBytes) {
    input = new CsvInput(path, options);
    boolean hasByteOrderMark = input.hasByteOrderMark();
    header = CsvHeader.readHeader(input);
    format = new CsvFormat(header.delimiter(), options.encoding(), hasByteOrderMark);
    columnNames = header.getColumnNames();
    splitter = new CsvSplitter(input, format, splitBytes);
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
  public int getSplitCount() {
    return splitter.getSplitCount();
  }

  @Override
  public void readSplit(int split, RowSink sink) {
    CsvRange range = splitter.findRange(split);
    var handler = new CsvRowHandler(columnNames.size(), range.precedingLineCount());
    try {
      input.parseRecords(
          range,
          header.delimiter(),
          handler,
          row -> {
            if (handler.getLine() > header.line() && !handler.isBlank()) {
              checkFields(handler);
              row.emitRow(sink, handler.getLine());
            }
            return true;
          });
    } catch (CsvParseException failure) {
      // The parser counts lines from the start of the range.
      String cause = String.valueOf(failure.getMessage()).replaceFirst(" \\(record starting.*", "");
      throw FileErrors.createError(
          input.describeLine(handler.getLine()), "malformed quotes: " + cause);
    }
  }

  @Override
  public String describePosition(int split, long position) {
    return input.describeLine(position);
  }

  @Override
  public String describeHeader() {
    return input.describeLine(header.line());
  }

  @Override
  public List<String> getNotices() {
    return header.notices().stream().map(notice -> describeHeader() + ": " + notice).toList();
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
    throw FileErrors.createError(input.describeLine(row.getLine()), cause + header.getLayoutHint());
  }
}
