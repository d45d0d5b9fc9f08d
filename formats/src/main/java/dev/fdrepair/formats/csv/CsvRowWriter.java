package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.SequenceValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.RowWriter;
import java.io.Writer;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Writes CSV rows, and refuses a cell that would be read back differently. */
final class CsvRowWriter implements RowWriter {
  private final Writer writer;
  private final CsvDialect dialect;
  private final List<String> columnNames;
  private final HeaderFields header;
  private final CharMatcher blankCharacters;
  private final StringBuilder line = new StringBuilder();
  private final int[] fieldEndOffsets;
  private final Runnable headerQuoter;
  private final boolean canMarkHeader;
  private boolean hasAmbiguousRow;

  /** Null if the encoding has every character. */
  private final @Nullable Charset partialEncoding;

  private final @Nullable PlainRowFormatter plainRows;

  /** {@code headerQuoter} runs after closing {@code writer} if a row needs the quoting mark. */
  CsvRowWriter(Writer writer, CsvFormat format, List<String> columnNames, Runnable headerQuoter) {
    this.headerQuoter = headerQuoter;
    this.writer = writer;
    this.columnNames = columnNames;
    fieldEndOffsets = new int[columnNames.size()];
    dialect = format.dialect();
    header = new HeaderFields(format.getHeaderFields(columnNames));
    canMarkHeader =
        dialect.quote() != CsvOptions.NO_QUOTE
            && !dialect.findPlainNames(format.getHeaderFields(columnNames)).isEmpty();
    blankCharacters = CharMatcher.whitespace().or(CharMatcher.is(dialect.delimiter()));
    partialEncoding = format.encoding().name().startsWith("UTF-") ? null : format.encoding();
    plainRows = partialEncoding == null ? new PlainRowFormatter(dialect) : null;
  }

  /** Names a cell in a message. */
  static String describeCell(List<String> columnNames, List<@Nullable Value> cells, int column) {
    return "the cell %s in the column \"%s\" of the row that starts with %s"
        .formatted(
            SequenceValue.quoteCell(cells.get(column)),
            columnNames.get(column),
            SequenceValue.quoteCell(cells.getFirst()));
  }

  @Override
  public void writeRow(List<@Nullable Value> cells) {
    if (plainRows != null && plainRows.formatRow(cells) && !equalsHeader(cells)) {
      FileErrors.runUnchecked(() -> plainRows.writeRow(writer));
      return;
    }
    boolean hasQuotes = dialect.quote() != CsvOptions.NO_QUOTE;
    formatRow(cells, _ -> false);
    if (equalsHeader(cells)) {
      if (!canMarkHeader) {
        throw createCellError(
            cells, 0, "the row would be read as a repeated header; delete it, or write Parquet");
      }
      hasAmbiguousRow = true;
    }
    hasAmbiguousRow = hasAmbiguousRow || couldBeSeveralRows();
    if (blankCharacters.matchesAllOf(line) && cells.stream().anyMatch(Objects::nonNull)) {
      if (!hasQuotes || dialect.isNullQuoted()) {
        throw createCellError(
            cells, 0, "the row would be skipped as blank; omit --quote and --null-value");
      }
      formatRow(cells, column -> column == 0);
    }
    FileErrors.runUnchecked(() -> writer.append(line));
  }

  @Override
  public void close() {
    FileErrors.runUnchecked(writer::close);
    if (hasAmbiguousRow) {
      headerQuoter.run();
    }
  }

  /** Whether a reader needs proof that the quotes of {@code line} are not literal. */
  private boolean couldBeSeveralRows() {
    if (dialect.quote() != '"'
        || (line.indexOf("\n") == line.length() - 1 && line.indexOf("\r") < 0)) {
      return false;
    }
    var detector =
        new LiteralQuoteDetector(dialect.delimiter(), Range.singleton(columnNames.size()), 0);
    int offset = 0;
    for (int endOffset : fieldEndOffsets) {
      detector.startField();
      for (int index = offset; index < endOffset; index++) {
        detector.addCharacter(line.charAt(index));
      }
      offset = endOffset + 1;
    }
    detector.endRecord(1);
    return detector.hasCandidate();
  }

  private boolean equalsHeader(List<@Nullable Value> cells) {
    header.clear();
    for (int column = 0; column < cells.size() && header.isMatching(); column++) {
      header.addField(column, Objects.toString(cells.get(column), dialect.getNullText()));
    }
    return header.getMatch() != HeaderFields.Match.NONE;
  }

  /** Sets {@code line}. The cells of {@code quotedColumns} are quoted even without need. */
  private void formatRow(List<@Nullable Value> cells, IntPredicate quotedColumns) {
    line.setLength(0);
    for (int column = 0; column < cells.size(); column++) {
      Value cell = cells.get(column);
      int start = line.length();
      try {
        dialect.appendField(
            cell == null ? null : cell.toString(), quotedColumns.test(column), line);
      } catch (FdRepairException failure) {
        throw createCellError(cells, column, String.valueOf(failure.getMessage()));
      }
      if (partialEncoding != null && !isEncodable(line.substring(start), partialEncoding)) {
        throw createCellError(
            cells, column, partialEncoding + " cannot encode this text; pass --encoding utf-8");
      }
      fieldEndOffsets[column] = line.length();
      line.append(column == cells.size() - 1 ? '\n' : dialect.delimiter());
    }
  }

  /** An encoder also accepts characters that it maps to others, as Shift JIS does the yen sign. */
  private static boolean isEncodable(String text, Charset encoding) {
    return new String(text.getBytes(encoding), encoding).equals(text);
  }

  private FdRepairException createCellError(List<@Nullable Value> cells, int column, String cause) {
    return FileErrors.createError(describeCell(columnNames, cells, column), cause);
  }
}
