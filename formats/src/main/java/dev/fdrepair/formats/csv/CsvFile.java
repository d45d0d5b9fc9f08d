package dev.fdrepair.formats.csv;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import de.siegmar.fastcsv.reader.CsvParseException;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.TableFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A CSV input file. A row's position is the line on which it starts. Blank rows are skipped. */
public final class CsvFile implements TableFile {
  public static final long DEFAULT_SPLIT_BYTES = 32 << 20;
  static final String QUOTE_HINT =
      "; if quotes are ordinary characters in this file, pass --quote none";
  static final String ESCAPE_HINT = ", and if a backslash escapes them, --escape '\\'";

  private static final int MAX_FIELD_LENGTH = 16 << 20;

  private final CsvInput input;
  private final CsvSplitter splitter;
  private final CsvFormat format;
  private final CsvHeader header;
  private final int firstFieldIndex;
  private final List<String> columnNames;
  private final LongAccumulator firstRepeatedHeaderLine =
      new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator firstSkippedHeaderLine =
      new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator firstAmbiguousLine = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final Supplier<Boolean> usesQuoting = Suppliers.memoize(this::detectQuoting);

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
    var firstMergedLine = new LongAccumulator(Math::min, Long.MAX_VALUE);
    visitRows(
        splitter.findRange(split),
        row -> {
          UnquotedLines.Ambiguity ambiguity = row.consumeAmbiguity();
          if (ambiguity == UnquotedLines.Ambiguity.LIKELY_ROWS) {
            firstMergedLine.accumulate(row.getLine());
          }
          if (ambiguity.hasSeveralRows()) {
            firstAmbiguousLine.accumulate(row.getLine());
          }
          checkFields(row);
          if (row.isHeader()) {
            firstSkippedHeaderLine.accumulate(row.getLine());
            return true;
          }
          if (row.equalsHeader()) {
            firstRepeatedHeaderLine.accumulate(row.getLine());
          }
          row.buildRecord().emitRow(sink, row.getLine());
          return true;
        });
    if (firstMergedLine.get() != Long.MAX_VALUE
        && !hasQuoteOption()
        && !header.hasQuotedName()
        && !usesQuoting.get()) {
      throw FileErrors.createError(
          input.describeLine(firstMergedLine.get()),
          "a quoted field spans several lines that are also complete rows"
              + QUOTE_HINT
              + ", and otherwise --quote '\"'");
    }
  }

  private boolean hasQuoteOption() {
    return input.options().hasOption(CsvOptions.QUOTE);
  }

  /** Reads the file up to the first row that a writer without quoting would not produce. */
  private boolean detectQuoting() {
    var hasQuoting = new AtomicBoolean();
    visitRows(
        new CsvRange(0, Long.MAX_VALUE, input.getSkippedLineCount()),
        row -> {
          hasQuoting.set(row.consumeAmbiguity().provesQuoting());
          return !hasQuoting.get();
        });
    return hasQuoting.get();
  }

  /** Passes the rows that are not blank for as long as {@code visitor} returns true. */
  private void visitRows(CsvRange range, Predicate<CsvRowHandler> visitor) {
    var handler =
        new CsvRowHandler(
            firstFieldIndex,
            columnNames.size(),
            format.dialect(),
            new HeaderFields(
                header.isInFile() ? header.fields() : List.of(), input.hasByteOrderMark()),
            range.precedingLineCount(),
            new UnquotedLines(
                format.dialect(),
                Range.closed(firstFieldIndex + columnNames.size(), header.fields().size())));
    try (handler) {
      input.parseRecords(
          range,
          format.dialect(),
          MAX_FIELD_LENGTH,
          handler,
          handler.getEscapedLines(),
          _ -> {
            if (handler.getLine() > header.line()) {
              return handler.isBlank() || visitor.test(handler);
            }
            if (handler.consumeAmbiguity().hasSeveralRows()) {
              firstAmbiguousLine.accumulate(handler.getLine());
            }
            return true;
          });
    } catch (CsvParseException failure) {
      // The parser counts lines from the start of the range.
      String cause = String.valueOf(failure.getMessage()).replaceFirst(" \\(record starting.*", "");
      throw FileErrors.createError(
          input.describeLine(handler.getLine()),
          "malformed quotes: " + cause + QUOTE_HINT + ESCAPE_HINT);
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
    List<String> notices = new ArrayList<>();
    addRowNotice(
        firstSkippedHeaderLine,
        "skipped this and any later repetition of the byte order mark and the header",
        notices);
    addRowNotice(
        firstRepeatedHeaderLine,
        "this row equals the header; it and any later one is read as data, so delete it if it is a header",
        notices);
    if (!hasQuoteOption()) {
      addRowNotice(
          firstAmbiguousLine,
          "a quoted field spans lines that are also complete rows; this and any later one is read as one cell"
              + QUOTE_HINT,
          notices);
    }
    return notices;
  }

  private void addRowNotice(LongAccumulator firstLine, String text, List<String> notices) {
    if (firstLine.get() != Long.MAX_VALUE) {
      notices.add(input.describeLine(firstLine.get()) + ": " + text);
    }
  }

  private void checkFields(CsvRowHandler row) {
    int fieldCount = row.getFieldCount();
    int minFieldCount = firstFieldIndex + columnNames.size();
    String cause;
    if (fieldCount < minFieldCount || fieldCount > header.fields().size()) {
      cause = "expected %d fields, but got %d".formatted(minFieldCount, fieldCount);
    } else if (row.hasExtraValue()) {
      cause = "a value follows the last named column, \"" + columnNames.getLast() + "\"";
    } else {
      return;
    }
    throw FileErrors.createError(input.describeLine(row.getLine()), cause + header.getLayoutHint());
  }
}
