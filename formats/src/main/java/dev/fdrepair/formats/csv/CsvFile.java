package dev.fdrepair.formats.csv;

import com.google.common.collect.Range;
import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.TableFile;
import dev.fdrepair.formats.proto.EscapeEvidence;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A CSV input file. A row's position is the line on which it starts. Blank rows are skipped. */
public final class CsvFile implements TableFile {
  public static final long DEFAULT_SPLIT_BYTES = 32 << 20;
  static final String QUOTE_HINT =
      "; if quotes are ordinary characters in this file, pass --quote none";
  static final String ESCAPE_HINT = ", and if a backslash escapes them, --escape '\\'";
  private static final String ESCAPE_SCOPE_HINT =
      "; if escapes apply only between quotes, as in Spark's files, pass --escape-scope quoted,"
          + " and if they apply everywhere, as in MySQL's, --escape-scope all";

  static final int MAX_FIELD_LENGTH = 16 << 20;

  private final CsvInput input;
  private final CsvSplitter splitter;
  private final CsvFormat format;
  private final CsvHeader header;
  private final int firstFieldIndex;
  private final List<String> columnNames;
  private final LongAccumulator firstSkippedHeaderLine =
      new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator firstJoinedLine = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator firstUnescapedLine = new LongAccumulator(Math::min, Long.MAX_VALUE);

  private boolean suggestsQuotedScope;
  private boolean suggestsAllScope;

  public CsvFile(Path path, CsvOptions options, long splitBytes) {
    input = CsvInput.openInput(path, options);
    header = CsvHeader.readHeader(input);
    CsvDialect dialect = options.createDialect(header.delimiter());
    SequencedMap<String, String> fieldsByName = header.nameColumns();
    var headerFormat =
        new CsvFormat.HeaderFormat(
            input.hasByteOrderMark(),
            input.declaredDelimiter().isPresent(),
            header.isInFile(),
            fieldsByName);
    format = new CsvFormat(dialect, input.encoding(), headerFormat, input.isGzip());
    firstFieldIndex = options.omitsRowIndex() && header.hasRowIndex() ? 1 : 0;
    columnNames = fieldsByName.keySet().stream().skip(firstFieldIndex).toList();
    splitter = new CsvSplitter(input, dialect, splitBytes);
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
    readSplit(
        split,
        sink,
        (line, cause, _) -> {
          throw FileErrors.createError(input.describeLine(line), cause);
        });
  }

  @Override
  public void readSplit(int split, RowSink sink, BadRowListener badRows) {
    CsvRange range = splitter.findRange(split);
    var quoteDetector =
        new LiteralQuoteDetector(
            format.dialect().delimiter(),
            Range.closed(firstFieldIndex + columnNames.size(), header.fields().size()),
            header.line() - range.precedingLineCount());
    var headerFields = new HeaderFields(header.isInFile() ? header.fields() : List.of());
    PlainRowParser plainRows =
        PlainRowParser.supportsFormat(format)
            ? new PlainRowParser(
                firstFieldIndex, columnNames.size(), format.dialect(), headerFields, quoteDetector)
            : null;
    var handler =
        new CsvRowHandler(
            firstFieldIndex,
            columnNames.size(),
            format.dialect(),
            headerFields,
            range.precedingLineCount(),
            quoteDetector);
    try (handler) {
      input.parseRecords(
          range,
          plainRows == null ? UnaryOperator.identity() : plainRows::openStream,
          format.dialect(),
          MAX_FIELD_LENGTH,
          handler,
          handler.getEscapedLines(),
          _ -> {
            if (handler.getLine() > header.line() && !handler.isBlank() && !skipHeader(handler)) {
              emitRow(handler, sink, badRows);
            }
            if (plainRows != null && handler.getLine() >= header.line()) {
              handler.addOmittedLines(plainRows.emitRows(handler.getLine(), sink));
            }
            return true;
          });
    } catch (CsvParseException failure) {
      if (failure.getCause() instanceof FdRepairException refusal) {
        throw FileErrors.createError(input.describeLine(handler.getLine()), refusal.getMessage());
      }
      // The parser counts lines from the start of the range.
      String cause = String.valueOf(failure.getMessage()).replaceFirst(" \\(record starting.*", "");
      throw FileErrors.createError(
          input.describeLine(handler.getLine()),
          "malformed quotes: " + cause + QUOTE_HINT + ESCAPE_HINT);
    }
    quoteDetector
        .findAmbiguousLine()
        .ifPresent(line -> checkQuotingIsDeclared(range.precedingLineCount() + line));
    if (!isQuotingDeclared()) {
      quoteDetector
          .findCandidateLine()
          .ifPresent(line -> firstJoinedLine.accumulate(range.precedingLineCount() + line));
    }
    EscapedLines escapedLines = handler.getEscapedLines();
    if (escapedLines != null && needsEscapeScope()) {
      addEscapeEvidence(escapedLines.getScopeEvidence(), range.precedingLineCount());
    }
  }

  @Override
  public String describePosition(int split, long position) {
    return input.describeLine(position);
  }

  @Override
  public String describeHeader() {
    return header.isInFile() ? input.describeLine(header.line()) : input.path() + ", --columns";
  }

  @Override
  public List<String> getNotices() {
    List<String> notices = new ArrayList<>(header.notices());
    if (firstFieldIndex > 0) {
      notices.add(
          "the unnamed first column is skipped as a row index; to load it, name it or use it as --key "
              + CsvOptions.ROW_INDEX_COLUMN);
    }
    List<String> generatedNames =
        columnNames.stream().filter(name -> !header.fields().contains(name)).toList();
    if (!generatedNames.isEmpty()) {
      notices.add(
          "reading the unnamed or repeated columns as "
              + String.join(", ", generatedNames)
              + "; if this line is not the header, pass --skip-lines or --columns");
    }
    if (input.endsWithTotalsRow()) {
      notices.add(
          "the last line looks like a totals row but is read as data; if it is one, delete it");
    }
    return notices.stream().map(notice -> describeHeader() + ": " + notice).toList();
  }

  @Override
  public List<String> getRowNotices() {
    return Stream.of(
            describeFirstLine(
                firstSkippedHeaderLine, "skipped this and any later repetition of the header"),
            describeFirstLine(
                firstJoinedLine,
                "a quoted field is read as one cell, although its lines have the field count of a row"
                    + QUOTE_HINT
                    + ", and to confirm this reading, --quote '\"'"),
            describeFirstLine(
                firstUnescapedLine,
                "an escape character in an unquoted field is not read as literal"
                    + ESCAPE_SCOPE_HINT))
        .flatMap(Optional::stream)
        .toList();
  }

  @Override
  public synchronized EscapeEvidence getEscapeEvidence() {
    long line = firstUnescapedLine.get();
    return EscapeEvidence.newBuilder()
        .setAmbiguousLocation(line == Long.MAX_VALUE ? "" : input.describeLine(line))
        .setSuggestsQuotedScope(suggestsQuotedScope)
        .setSuggestsAllScope(suggestsAllScope)
        .build();
  }

  /**
   * Throws INVALID_INPUT if the {@code evidence} of a whole input leaves two readings of a line.
   */
  public static void checkEscapeScope(EscapeEvidence evidence) {
    if (!evidence.getAmbiguousLocation().isEmpty()
        && (evidence.getSuggestsQuotedScope() || !evidence.getSuggestsAllScope())) {
      throw FileErrors.createError(
          evidence.getAmbiguousLocation(),
          "an escape character in an unquoted field can be literal or not" + ESCAPE_SCOPE_HINT);
    }
  }

  private Optional<String> describeFirstLine(LongAccumulator firstLine, String notice) {
    long line = firstLine.get();
    return line == Long.MAX_VALUE
        ? Optional.empty()
        : Optional.of(input.describeLine(line) + ": " + notice);
  }

  private boolean isQuotingDeclared() {
    return header.hasQuotingMark() || input.options().hasOption(CsvOptions.QUOTE);
  }

  private boolean needsEscapeScope() {
    return format.dialect().quote() != CsvOptions.NO_QUOTE
        && !input.options().hasOption(CsvOptions.ESCAPE_SCOPE);
  }

  /** No other range can outweigh a sign of the quoted scope, so that fails without reading them. */
  private synchronized void addEscapeEvidence(
      EscapeScopeEvidence evidence, long precedingLineCount) {
    int fieldCount = header.fields().size();
    evidence
        .findAmbiguousLine(fieldCount)
        .ifPresent(line -> firstUnescapedLine.accumulate(precedingLineCount + line));
    suggestsQuotedScope |= evidence.suggestsQuotedScope();
    suggestsAllScope |= evidence.suggestsAllScope(fieldCount);
    if (suggestsQuotedScope) {
      checkEscapeScope(getEscapeEvidence());
    }
  }

  private void checkQuotingIsDeclared(long ambiguousLine) {
    if (!isQuotingDeclared()) {
      throw FileErrors.createError(
          input.describeLine(ambiguousLine),
          "a quoted field spans several lines that are also complete rows"
              + QUOTE_HINT
              + ", and otherwise --quote '\"'");
    }
  }

  /**
   * Returns whether {@code row} is the header of an appended file. Throws INVALID_INPUT if the rows
   * around such a header could be misread.
   */
  private boolean skipHeader(CsvRowHandler row) {
    HeaderFields.Match match = row.getHeaderMatch();
    if (match == HeaderFields.Match.NONE
        || (header.hasQuotingMark() && row.getQuotedFieldCount() < header.quotedFieldCount())
        || (header.quotedFieldCount() == 0 && row.hasDataMark())) {
      return false;
    }
    String cause;
    if (match == HeaderFields.Match.OTHER_ORDER) {
      cause = "this line has the column names in another order";
    } else if (header.hasTitle() || input.getSkippedLineCount() > 0) {
      cause = "this line repeats the header, so the lines above the header could repeat too";
    } else if (header.fields().size() == 1) {
      cause = "this line equals the header of the only column";
    } else {
      firstSkippedHeaderLine.accumulate(row.getLine());
      return true;
    }
    throw FileErrors.createError(
        input.describeLine(row.getLine()),
        cause
            + "; if files were concatenated, pass them separately, and if the line is data, pass"
            + " --skip-lines %d and --columns".formatted(header.line()));
  }

  private void emitRow(CsvRowHandler row, RowSink sink, BadRowListener badRows) {
    int fieldCount = row.getFieldCount();
    int minFieldCount = firstFieldIndex + columnNames.size();
    String cause;
    if (fieldCount < minFieldCount || fieldCount > header.fields().size()) {
      cause = "expected %d fields, but got %d".formatted(minFieldCount, fieldCount);
    } else if (row.hasExtraValue()) {
      cause = "a value follows the last named column, \"" + columnNames.getLast() + "\"";
    } else {
      row.getRow().emitRow(sink, row.getLine());
      return;
    }
    EscapedLines escapedLines = row.getEscapedLines();
    if (escapedLines != null && needsEscapeScope()) {
      escapedLines.getScopeEvidence().recordBadRow();
      cause += escapedLines.getScopeEvidence().hasEscapedSeparator() ? ESCAPE_SCOPE_HINT : "";
    }
    badRows.addBadRow(row.getLine(), cause + header.getLayoutHint(), row.copyCells());
  }
}
