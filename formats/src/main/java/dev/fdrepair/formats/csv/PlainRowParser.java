package dev.fdrepair.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.fdrepair.client.load.LiteralQuoteDetector;
import dev.fdrepair.client.load.RowSink;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.util.Arrays;

/**
 * Splits in place the rows that the CSV library and {@link CsvFile} need not check: one line of
 * valid UTF-8 with a field for each column, without an escape, that is neither blank nor a header.
 * The library reads all other lines from {@link #openStream}. Not thread-safe.
 */
final class PlainRowParser {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int NOT_PLAIN = -1;

  private final byte delimiter;
  private final char quote;
  private final byte[] nullBytes;
  private final boolean isNullQuoted;
  private final int firstFieldIndex;
  private final HeaderFields header;
  private final LiteralQuoteDetector quoteDetector;

  /** A line feed at {@link #limit} ends every search. */
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];

  private final int[] offsets;
  private final int[] lengths;

  /** The indexes at which the line's fields start, with their quotes. */
  private final int[] fieldStarts;

  private int position;
  private int limit;

  /** Whether the stream has returned a line feed last. */
  private boolean isAtLineStart;

  /** The line breaks that the stream has returned since the library's previous record. */
  private int lineBreakCount;

  /** Whether a later field than the line's first can tell {@link #quoteDetector} anything. */
  private boolean hasNotableField;

  private char[] characters = {};

  PlainRowParser(
      int firstFieldIndex,
      int columnCount,
      CsvDialect dialect,
      HeaderFields header,
      LiteralQuoteDetector quoteDetector) {
    delimiter = (byte) dialect.delimiter();
    quote = dialect.quote();
    nullBytes = dialect.getNullText().getBytes(UTF_8);
    isNullQuoted = dialect.isNullQuoted();
    this.firstFieldIndex = firstFieldIndex;
    this.header = header;
    this.quoteDetector = quoteDetector;
    offsets = new int[columnCount];
    lengths = new int[columnCount];
    fieldStarts = new int[firstFieldIndex + columnCount + 1];
  }

  static boolean supportsFormat(CsvFormat format) {
    CsvDialect dialect = format.dialect();
    return format.encoding().equals(UTF_8)
        && !dialect.hasEscape()
        && CharMatcher.ascii().matches(dialect.delimiter())
        && (CharMatcher.ascii().matches(dialect.quote()) || dialect.quote() == CsvOptions.NO_QUOTE);
  }

  /**
   * Returns the bytes of {@code input} without the lines of {@link #emitRows}. A read never passes
   * the end of a line, so that the library holds no further text when it returns a record.
   */
  InputStream openStream(InputStream input) {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] next = new byte[1];
        return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
      }

      @Override
      public int read(byte[] target, int offset, int maxLength) throws IOException {
        if (position == limit) {
          position = 0;
          limit = input.readNBytes(buffer, 0, BUFFER_BYTES);
          buffer[limit] = '\n';
        }
        return limit == 0 ? -1 : copyLine(target, offset, maxLength);
      }
    };
  }

  /**
   * Passes the plain rows at the stream's position to {@code sink}, and returns their number. Call
   * it after each record of the library. It does nothing after a record of several lines, whose end
   * only the library can number.
   *
   * @param recordLine the line of the file on which that record starts
   */
  int emitRows(long recordLine, RowSink sink) {
    boolean followsSingleLine = isAtLineStart && lineBreakCount == 1;
    lineBreakCount = 0;
    int rowCount = 0;
    while (followsSingleLine) {
      int end = splitLine();
      if (end == NOT_PLAIN || !describeFields()) {
        break;
      }
      position = end;
      rowCount++;
      quoteDetector.endRecord(recordLine + rowCount);
      sink.addRow(buffer, offsets, lengths, recordLine + rowCount);
    }
    return rowCount;
  }

  private int copyLine(byte[] target, int offset, int maxLength) {
    int end = findLineBreak(position);
    end += buffer[end] == '\r' && buffer[end + 1] == '\n' ? 2 : 1;
    int length = Math.min(maxLength, Math.min(end, limit) - position);
    System.arraycopy(buffer, position, target, offset, length);
    position += length;
    isAtLineStart = length > 0 && buffer[position - 1] == '\n';
    lineBreakCount += length > 0 && isLineBreak(position - 1) ? 1 : 0;
    return length;
  }

  /** Sets the cells of the line at {@link #position}, and returns the start of the next line. */
  private int splitLine() {
    hasNotableField = false;
    int fieldCount = fieldStarts.length - 1;
    int start = position;
    int end = start;
    for (int field = 0; field < fieldCount; field++, start = end + 1) {
      fieldStarts[field] = start;
      byte firstByte = buffer[start];
      int quoteCount = firstByte == quote ? 1 : 0;
      end = quoteCount == 0 ? findByteOrLineBreak(start, delimiter) : findQuotedEnd(start);
      if (end == NOT_PLAIN || (buffer[end] == delimiter) == (field == fieldCount - 1)) {
        return NOT_PLAIN;
      }
      hasNotableField |= field > 0 && (quoteCount > 0 || (firstByte <= ' ' && end > start));
      if (field >= firstFieldIndex) {
        setCell(field - firstFieldIndex, start + quoteCount, end - quoteCount, quoteCount > 0);
      }
    }
    fieldStarts[fieldCount] = start;
    int lineFeed = end + (buffer[end] == '\r' ? 1 : 0);
    return lineFeed < limit && buffer[lineFeed] == '\n' && isValidText(position, end)
        ? lineFeed + 1
        : NOT_PLAIN;
  }

  private void setCell(int cell, int start, int end, boolean isQuoted) {
    boolean isNull =
        end - start == nullBytes.length
            && isQuoted == isNullQuoted
            && Arrays.equals(buffer, start, end, nullBytes, 0, nullBytes.length);
    offsets[cell] = start;
    lengths[cell] = isNull ? RowSink.NULL_LENGTH : end - start;
  }

  /** Returns the index after the closing quote, unless another character follows in the field. */
  private int findQuotedEnd(int start) {
    int index = findByteOrLineBreak(start + 1, (byte) quote);
    return buffer[index] == quote && (buffer[index + 1] == delimiter || isLineBreak(index + 1))
        ? index + 1
        : NOT_PLAIN;
  }

  private int findLineBreak(int start) {
    return findByteOrLineBreak(start, (byte) '\n');
  }

  private int findByteOrLineBreak(int start, byte target) {
    return ByteSearch.findByteOrLineBreak(buffer, start, target);
  }

  private boolean isLineBreak(int index) {
    return ByteSearch.isLineBreak(buffer[index]);
  }

  private boolean isValidText(int start, int end) {
    return ByteSearch.isAscii(buffer, start, end) || Utf8.isWellFormed(buffer, start, end - start);
  }

  /**
   * Returns false if the line's first field does not rule out a blank row and a header. Otherwise
   * passes the line to {@link #quoteDetector}, except for inner fields that start with plain text:
   * a record of one line teaches it nothing about those.
   */
  private boolean describeFields() {
    int length = decodeField(0);
    var firstField = CharBuffer.wrap(characters, 0, length);
    header.clear();
    header.addField(0, firstField);
    if (header.isMatching() || CharMatcher.whitespace().matchesAllOf(firstField)) {
      return false;
    }
    quoteDetector.addField(characters, 0, length, isQuoted(0));
    int lastField = fieldStarts.length - 2;
    for (int field = hasNotableField ? 1 : Math.max(1, lastField); field <= lastField; field++) {
      if (field == lastField || isNotable(field)) {
        length = decodeField(field);
        quoteDetector.addField(characters, 0, length, isQuoted(field));
      }
    }
    return true;
  }

  /** Whether a field may start with a space, or has a delimiter between quotes. */
  private boolean isNotable(int field) {
    int start = fieldStarts[field];
    return isQuoted(field)
        ? findByteOrLineBreak(start, delimiter) < fieldStarts[field + 1] - 1
        : buffer[start] <= ' ';
  }

  private boolean isQuoted(int field) {
    return buffer[fieldStarts[field]] == quote;
  }

  /** Writes the text of {@code field} to {@link #characters}, and returns its length. */
  private int decodeField(int field) {
    int quoteCount = isQuoted(field) ? 1 : 0;
    int start = fieldStarts[field] + quoteCount;
    var text = new String(buffer, start, fieldStarts[field + 1] - 1 - quoteCount - start, UTF_8);
    if (characters.length < text.length()) {
      characters = new char[2 * text.length()];
    }
    text.getChars(0, text.length(), characters, 0);
    return text.length();
  }
}
