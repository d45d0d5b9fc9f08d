package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.TextFiles;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Copies the parser's current record into a {@link RowBuilder} without creating strings. */
final class CsvRowHandler extends AbstractBaseCsvCallbackHandler<RowBuilder>
    implements AutoCloseable {
  /**
   * A node reserves memory for a split before it knows the row sizes. Only one split at a time may
   * therefore have a row of more than {@link #MAX_ORDINARY_ROW_LENGTH} characters.
   */
  private static final Semaphore LARGE_ROW_PERMIT = new Semaphore(1);

  private static final int MAX_ORDINARY_ROW_LENGTH = 2 << 20;

  /** A file without line ends would otherwise be held whole, as one bad row. */
  private static final int MAX_EXTRA_FIELD_COUNT = 100_000;

  private static final int MAX_ROW_LENGTH = 2 * CsvFile.MAX_FIELD_LENGTH;

  private final int firstFieldIndex;
  private final int columnCount;
  private final char[] nullValue;
  private final boolean isNullQuoted;
  private final long precedingLineCount;
  private final RowBuilder row;
  private final @Nullable LiteralQuoteDetector quoteDetector;
  private final @Nullable EscapedLines escapedLines;
  private final HeaderFields header;
  private final List<Value> extraCells = new ArrayList<>();
  private long omittedLineCount;
  private int quotedFieldCount;
  private boolean isLastFieldQuoted;
  private boolean hasByteOrderMark;
  private long rowLength;
  private boolean hasLargeRowPermit;
  private boolean isBlank;
  private boolean hasExtraValue;

  CsvRowHandler(
      int firstFieldIndex,
      int columnCount,
      CsvDialect dialect,
      HeaderFields header,
      long precedingLineCount,
      LiteralQuoteDetector quoteDetector) {
    this.firstFieldIndex = firstFieldIndex;
    this.nullValue =
        dialect.getNullText().replace(dialect.escape(), dialect.bareEscape()).toCharArray();
    this.isNullQuoted = dialect.isNullQuoted();
    this.quoteDetector = dialect.hasEscape() ? null : quoteDetector;
    this.escapedLines = dialect.hasEscape() ? new EscapedLines(quoteDetector, dialect) : null;
    this.precedingLineCount = precedingLineCount;
    this.columnCount = columnCount;
    this.header = header;
    this.row = new RowBuilder(columnCount);
  }

  /** Returns the line of the file on which the record starts. */
  long getLine() {
    long line = getStartingLineNumber() + omittedLineCount;
    return precedingLineCount + (escapedLines == null ? line : escapedLines.toOriginalLine(line));
  }

  /** Counts lines before the next record that the parser has not read. */
  void addOmittedLines(int lineCount) {
    omittedLineCount += lineCount;
  }

  /** Returns null unless the dialect has an escape character. */
  @Nullable EscapedLines getEscapedLines() {
    return escapedLines;
  }

  @Override
  public int getFieldCount() {
    return super.getFieldCount();
  }

  /** Whether the record consists of delimiters and unquoted white space. */
  boolean isBlank() {
    return isBlank;
  }

  RowBuilder getRow() {
    return row;
  }

  HeaderFields.Match getHeaderMatch() {
    return header.getMatch();
  }

  int getQuotedFieldCount() {
    return quotedFieldCount;
  }

  /**
   * Whether only the last of several fields is quoted, as COPY TO does in a row that equals its
   * header.
   */
  boolean hasDataMark() {
    return isLastFieldQuoted && quotedFieldCount == 1 && getFieldCount() > 1 && !hasByteOrderMark;
  }

  /** Whether a field after the last column is not empty. */
  boolean hasExtraValue() {
    return hasExtraValue;
  }

  /** Returns the record's cells, however many it has. */
  List<@Nullable Value> copyCells() {
    List<@Nullable Value> cells = row.copyAddedCells();
    cells.addAll(extraCells);
    return cells;
  }

  @Override
  protected void handleBegin(long startingLineNumber) {
    row.clear();
    extraCells.clear();
    rowLength = 0;
    isBlank = true;
    header.clear();
    quotedFieldCount = 0;
    hasExtraValue = false;
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
    if (quoteDetector != null) {
      quoteDetector.addField(buffer, offset, length, isQuoted);
    }
    rowLength += length;
    if (index - columnCount > MAX_EXTRA_FIELD_COUNT || rowLength > MAX_ROW_LENGTH) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected %d fields, but the record has at least %d, with %d characters; check the file's line ends"
              .formatted(firstFieldIndex + columnCount, index + 1, rowLength));
    }
    if (rowLength > MAX_ORDINARY_ROW_LENGTH && !hasLargeRowPermit) {
      LARGE_ROW_PERMIT.acquireUninterruptibly();
      hasLargeRowPermit = true;
    }
    if (header.isMatching()) {
      header.addField(index, CharBuffer.wrap(buffer, offset, length));
    }
    quotedFieldCount += isQuoted ? 1 : 0;
    isLastFieldQuoted = isQuoted;
    if (index == 0) {
      hasByteOrderMark = length > 0 && buffer[offset] == TextFiles.BYTE_ORDER_MARK;
    }
    if (isBlank) {
      isBlank =
          !isQuoted
              && CharMatcher.whitespace().matchesAllOf(CharBuffer.wrap(buffer, offset, length));
    }
    boolean hasNullText =
        Arrays.equals(buffer, offset, offset + length, nullValue, 0, nullValue.length);
    if (index < firstFieldIndex) {
      return;
    }
    if (index >= firstFieldIndex + columnCount) {
      hasExtraValue |= length > 0;
      if (hasExtraValue) {
        extraCells.add(Value.of(new String(buffer, offset, length)));
      }
    } else if (hasNullText && isQuoted == isNullQuoted) {
      row.addCell(null);
    } else {
      row.addCell(buffer, offset, length);
    }
  }

  @Override
  protected RowBuilder buildRecord() {
    if (quoteDetector != null) {
      quoteDetector.endRecord(getStartingLineNumber() + omittedLineCount);
    }
    return row;
  }

  @Override
  public void close() {
    if (hasLargeRowPermit) {
      hasLargeRowPermit = false;
      LARGE_ROW_PERMIT.release();
    }
  }
}
