package dev.fdrepair.cli.file;

import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.client.load.RowSink;
import java.nio.file.Path;
import java.util.List;

/** A CSV input file. A row's position is the line on which it starts. Blank rows are skipped. */
final class CsvFile implements TableFile {
  static final long DEFAULT_SPLIT_BYTES = 32 << 20;
  static final String QUOTE_HINT =
      "; if quotes are ordinary characters in this file, pass --quote none";

  private final CsvInput input;
  private final CsvSplitter splitter;
  private final CsvFormat format;
  private final CsvHeader header;
  private final List<String> columnNames;

  CsvFile(Path path, CsvOptions options, long splitBytes) {
    input = new CsvInput(path, options);
    boolean hasByteOrderMark = input.hasByteOrderMark();
    header = CsvHeader.readHeader(input);
    format =
        new CsvFormat(
            header.delimiter(), options.getQuoteCharacter(), options.encoding(), hasByteOrderMark);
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
    var handler =
        new CsvRowHandler(
            columnNames.size(),
            range.precedingLineCount(),
            isQuotingUncertain()
                ? new UnquotedLines(header.delimiter(), header.fields().size())
                : null);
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
          input.describeLine(handler.getLine()), "malformed quotes: " + cause + QUOTE_HINT);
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

  /** Files with tabs or bars are often written without quoting. */
  private boolean isQuotingUncertain() {
    return input.options().quote().isEmpty()
        && header.delimiter() != ','
        && header.delimiter() != ';';
  }

  private void checkFields(CsvRowHandler row) {
    if (row.isSeveralUnquotedRows()) {
      throw FileErrors.createError(
          input.describeLine(row.getLine()),
          "a quoted field spans several lines, each of which is also a complete row"
              + QUOTE_HINT
              + ", and otherwise --quote '\"'");
    }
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
