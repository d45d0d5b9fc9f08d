package dev.fdrepair.sql.copy;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The records of a COPY FROM in either format. The end marker is a record without cells. A record
 * is a view of a reused buffer, and so valid only until the next call of {@link #hasNext}.
 */
abstract sealed class CopyRecords extends AbstractIterator<List<@Nullable Value>>
    permits CsvRecords, TextRecords {
  /** A cell takes many times the memory of its delimiter, so a record is not split beyond this. */
  private static final int MAX_EXTRA_FIELD_COUNT = 1_000;

  private static final int READ_LENGTH = 1 << 15;
  private static final char[] END_MARKER = CopyFormat.END_MARKER.toCharArray();

  private final Reader reader;
  private final int fieldCount;
  private final char delimiter;
  private final char[] nullText;
  private final char escapeCharacter;
  private final int[] cellOffsets;
  private final int[] cellLengths;
  private final List<@Nullable Value> cells = new CellList();
  private char[] buffer = new char[READ_LENGTH];
  private int recordStart;
  private int position;
  private int limit;
  private int cellCount;
  private boolean isFirstLine = true;
  private boolean endsLinesWithCarriageReturn;

  CopyRecords(Reader reader, CopyFormat format, char escapeCharacter, int fieldCount) {
    this.fieldCount = fieldCount;
    this.reader = reader;
    this.delimiter = format.delimiter();
    this.nullText = format.nullText().toCharArray();
    this.escapeCharacter = escapeCharacter;
    cellOffsets = new int[fieldCount + MAX_EXTRA_FIELD_COUNT];
    cellLengths = new int[cellOffsets.length];
  }

  /** Reads the text after the escape character, in which a line break does not end the record. */
  abstract void skipEscapedText() throws IOException;

  /**
   * Adds the cells of the record from {@code start} to {@code end}. It unescapes them in place,
   * because that never lengthens them.
   */
  abstract void splitLine(char[] text, int start, int end, boolean hasEscape);

  /**
   * Whether the latest record declares itself a row even if its cells are the column names. See
   * {@link CopyEncoder#encodeRow}.
   */
  abstract boolean isDeclaredRow();

  /** Skips the search for records that could be several rows, in data that has passed it. */
  void trustQuoting() {}

  /**
   * Returns the first record that could be several rows in another input, unless the quoting is
   * declared.
   */
  OptionalLong findCandidateRecord() {
    return OptionalLong.empty();
  }

  /** Returns the first record that could be several rows. Call it after the last record. */
  OptionalLong findAmbiguousRecord() {
    return OptionalLong.empty();
  }

  /** Adds the cells of the latest record to {@code row}. */
  final void copyCells(RowBuilder row) {
    for (int cell = 0; cell < cellCount; cell++) {
      if (cellLengths[cell] == RowSink.NULL_LENGTH) {
        row.addCell(null);
      } else {
        row.addCell(buffer, cellOffsets[cell], cellLengths[cell]);
      }
    }
  }

  final List<@Nullable Value> getCells() {
    return cells;
  }

  /** Adds a cell of the buffer, or NULL if {@code length} is {@link RowSink#NULL_LENGTH}. */
  final void addCell(int offset, int length) {
    if (cellCount == cellOffsets.length) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "expected %d fields, but got more than %d",
          fieldCount,
          cellCount);
    }
    cellOffsets[cellCount] = offset;
    cellLengths[cellCount++] = length;
  }

  /** Adds a field that needs no unescaping, and may stand for NULL. */
  final void addPlainCell(int start, int end) {
    addCell(start, isNullText(start, end) ? RowSink.NULL_LENGTH : end - start);
  }

  final boolean isNullText(int start, int end) {
    return end - start == nullText.length
        && Arrays.equals(buffer, start, end, nullText, 0, nullText.length);
  }

  /** Returns the index of the first delimiter from {@code start}, or else {@code end}. */
  final int findDelimiter(int start, int end) {
    int index = start;
    while (index < end && buffer[index] != delimiter) {
      index++;
    }
    return index;
  }

  /** Returns -1 at the end of the data. */
  final int readCharacter() throws IOException {
    if (position == limit && !fillBuffer()) {
      return -1;
    }
    if (buffer[position] == 0) {
      throw TextDecoding.createEncodingError();
    }
    return buffer[position++];
  }

  static void checkFormat(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "%s", message);
    }
  }

  @Override
  protected final @Nullable List<@Nullable Value> computeNext() {
    try {
      return readRecord();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads up to an unescaped line terminator. */
  private @Nullable List<@Nullable Value> readRecord() throws IOException {
    recordStart = position;
    boolean hasEscape = false;
    int character;
    do {
      skipOrdinaryCharacters();
      character = readCharacter();
      if (character == escapeCharacter) {
        hasEscape = true;
        skipEscapedText();
      }
    } while (character >= 0 && character != '\n' && character != '\r');
    int length = position - recordStart - (character < 0 ? 0 : 1);
    if (character < 0 && length == 0) {
      return endOfData();
    }
    checkLength(length);
    if (character == '\r') {
      readLineTerminator();
    }
    isFirstLine = false;
    if (Arrays.equals(
        buffer, recordStart, recordStart + length, END_MARKER, 0, END_MARKER.length)) {
      return List.of();
    }
    cellCount = 0;
    splitLine(buffer, recordStart, recordStart + length, hasEscape);
    return cells;
  }

  private void skipOrdinaryCharacters() {
    int index = position;
    while (index < limit && buffer[index] > '\r' && buffer[index] != escapeCharacter) {
      index++;
    }
    position = index;
  }

  /** Follows a CR. One without LF ends a line only if the first line ends that way. */
  private void readLineTerminator() throws IOException {
    if ((position < limit || fillBuffer()) && buffer[position] == '\n') {
      position++;
    } else {
      endsLinesWithCarriageReturn |= isFirstLine;
      checkFormat(endsLinesWithCarriageReturn, "literal carriage return found in data");
    }
  }

  /** Reads more text after that of the current record. Returns false at the end of the data. */
  private boolean fillBuffer() throws IOException {
    int length = limit - recordStart;
    // The last character may be the CR that ends the record.
    checkLength(length - 1);
    if (recordStart > 0) {
      System.arraycopy(buffer, recordStart, buffer, 0, length);
    } else if (length == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * length, RowLimits.MAX_WRITE_BYTES + READ_LENGTH));
    }
    recordStart = 0;
    position = length;
    limit = length + Math.max(0, reader.read(buffer, length, buffer.length - length));
    return limit > length;
  }

  private static void checkLength(int length) {
    RowLimits.checkLimit("the length of the record", length, RowLimits.MAX_WRITE_BYTES);
  }

  /** Creates each cell on demand, because the checks of most records read only one or two. */
  private final class CellList extends AbstractList<@Nullable Value> {
    @Override
    public @Nullable Value get(int index) {
      int length = cellLengths[Objects.checkIndex(index, cellCount)];
      return length == RowSink.NULL_LENGTH
          ? null
          : Value.of(new String(buffer, cellOffsets[index], length));
    }

    @Override
    public int size() {
      return cellCount;
    }
  }
}
