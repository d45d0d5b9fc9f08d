package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a UTF-8 CSV file at line feeds outside quotes, so that all cores can parse it.
 *
 * <p>The scan looks only at quotes, escapes and line ends, and advances only as far as the ranges
 * requested so far, so it overlaps with parsing. A range that ended inside quotes would fail to
 * parse, so a wrong boundary cannot produce wrong rows. Thread-safe.
 */
final class CsvSplitter {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BYTE_ORDER_MARK_BYTES = 3;

  private final CsvInput input;
  private final char delimiter;
  private final char quote;
  private final char escape;
  private final long splitBytes;
  private final int splitCount;
  private final List<CsvRange> ranges = new ArrayList<>();
  private long offset;
  private long lineCount;
  private byte previousByte = '\n';
  private boolean isInQuotes;
  private long offsetAfterClosingQuote = -1;
  private long escapedOffset = Long.MIN_VALUE;

  CsvSplitter(CsvInput input, CsvDialect dialect, long splitBytes) {
    this.input = input;
    this.delimiter = dialect.delimiter();
    this.quote = dialect.quote();
    this.escape = dialect.escape();
    this.splitBytes = splitBytes;
    boolean isSplittable =
        !input.isGzip() && input.encoding().equals(UTF_8) && CharMatcher.ascii().matches(delimiter);
    this.splitCount =
        isSplittable
            ? Math.max(1, Math.toIntExact(Math.ceilDiv(input.path().toFile().length(), splitBytes)))
            : 1;
    this.offset = input.hasByteOrderMark() ? BYTE_ORDER_MARK_BYTES : 0;
  }

  int getSplitCount() {
    return splitCount;
  }

  /** Returns the range of {@code split}. The last ranges can be empty. */
  synchronized CsvRange findRange(int split) {
    while (ranges.size() <= split) {
      long start = ranges.isEmpty() ? 0 : offset;
      long precedingLineCount = ranges.isEmpty() ? input.getSkippedLineCount() : lineCount;
      boolean isLast = ranges.size() == splitCount - 1;
      ranges.add(
          new CsvRange(
              start,
              isLast ? Long.MAX_VALUE : scanToRecordEnd(start + splitBytes),
              precedingLineCount));
    }
    return ranges.get(split);
  }

  /** Returns the first end of a record from {@code minOffset}, or the end of the file. */
  private long scanToRecordEnd(long minOffset) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream bytes = Files.newInputStream(input.path())) {
      bytes.skipNBytes(offset);
      int length = bytes.read(buffer);
      while (length > 0 && !scanBytes(buffer, length, minOffset)) {
        length = bytes.read(buffer);
      }
      return offset;
    } catch (IOException failure) {
      throw FileErrors.createAccessError(input.path(), failure);
    }
  }

  /** Advances {@code offset} over the buffer, and returns whether it stopped at a record's end. */
  private boolean scanBytes(byte[] buffer, int length, long minOffset) {
    for (int index = findSpecialByte(buffer, 0, length);
        index < length;
        index = findSpecialByte(buffer, index + 1, length)) {
      byte current = buffer[index];
      byte previous = index == 0 ? previousByte : buffer[index - 1];
      boolean isEscaped = offset + index == escapedOffset;
      if (current == '\r' || current == '\n') {
        lineCount += current == '\n' && previous == '\r' ? 0 : 1;
      } else if (current == quote && !isEscaped) {
        scanQuote(previous, offset + index);
      } else if (!isEscaped && lineCount >= input.getSkippedLineCount()) {
        escapedOffset = offset + index + 1;
      }
      if (current == '\n'
          && !isInQuotes
          && !isEscaped
          && offset + index + 1 >= minOffset
          && lineCount >= input.getSkippedLineCount()) {
        advanceOffset(buffer, index + 1);
        return true;
      }
    }
    advanceOffset(buffer, length);
    return false;
  }

  /** A quote inside an unquoted field is data. An escaped quote closes and reopens the field. */
  private void scanQuote(byte previous, long quoteOffset) {
    if (isInQuotes) {
      isInQuotes = false;
      offsetAfterClosingQuote = quoteOffset + 1;
    } else if (lineCount >= input.getSkippedLineCount() && quoteOffset - 1 != escapedOffset) {
      isInQuotes =
          previous == delimiter
              || previous == '\n'
              || previous == '\r'
              || quoteOffset == offsetAfterClosingQuote;
    }
  }

  private void advanceOffset(byte[] buffer, int length) {
    previousByte = buffer[length - 1];
    offset += length;
  }

  private int findSpecialByte(byte[] buffer, int start, int end) {
    for (int index = start; index < end; index++) {
      byte current = buffer[index];
      if (current == quote || current == escape || current == '\n' || current == '\r') {
        return index;
      }
    }
    return end;
  }
}
