package dev.fdrepair.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.InputPath;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Divides a UTF-8 CSV file at line feeds outside quotes, so that all cores can parse it.
 *
 * <p>Split {@code i} ends with the first record that reaches {@code (i + 1) * splitBytes}. Each
 * thread scans its own split for quotes, escapes and line ends, and speculates that the first line
 * feed is outside quotes. If the preceding split ends elsewhere, the scan is repeated from there. A
 * range that ended inside quotes would fail to parse. Thread-safe.
 */
final class CsvSplitter {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BYTE_ORDER_MARK_BYTES = 3;

  private final CsvInput input;
  private final CsvDialect dialect;
  private final long splitBytes;

  /** One for each split but the last. */
  private final List<Supplier<Scan>> speculativeScans = new ArrayList<>();

  private final List<CsvRange> ranges = new ArrayList<>();
  private long nextOffset;
  private long precedingLineCount;

  private record Scan(long start, long end, long lineCount) {}

  CsvSplitter(CsvInput input, CsvDialect dialect, long splitBytes) {
    this.input = input;
    this.dialect = dialect;
    this.splitBytes = splitBytes;
    boolean isSplittable =
        !input.isGzip()
            && input.encoding().equals(UTF_8)
            && CharMatcher.ascii().matches(dialect.delimiter());
    long splittableBytes = isSplittable ? InputPath.readAttributes(input.path()).size() : 0;
    for (long offset = 0; offset + splitBytes < splittableBytes; offset += splitBytes) {
      long minStart = offset;
      speculativeScans.add(
          Suppliers.memoize(() ->
              new RecordScanner(findLineStart(minStart), minStart + splitBytes).scanRecords()));
    }
  }

  int getSplitCount() {
    return speculativeScans.size() + 1;
  }

  /** Returns the range of {@code split}, which can be empty. */
  CsvRange findRange(int split) {
    if (split < speculativeScans.size()) {
      // Scans before taking the lock.
      var _ = speculativeScans.get(split).get();
    }
    synchronized (ranges) {
      while (ranges.size() <= split) {
        ranges.add(findNextRange(ranges.size()));
      }
      return ranges.get(split);
    }
  }

  private CsvRange findNextRange(int split) {
    long unparsedLineCount = split == 0 ? input.getSkippedLineCount() : precedingLineCount;
    if (split == speculativeScans.size()) {
      return new CsvRange(nextOffset, Long.MAX_VALUE, unparsedLineCount);
    }
    Scan scan = speculativeScans.get(split).get();
    if (scan.start != nextOffset) {
      scan = new RecordScanner(nextOffset, (split + 1) * splitBytes).scanRecords();
    }
    nextOffset = scan.end;
    precedingLineCount += scan.lineCount;
    return new CsvRange(scan.start, scan.end, unparsedLineCount);
  }

  /** Returns the first offset from {@code minOffset} that is 0, the end or after a line feed. */
  private long findLineStart(long minOffset) {
    if (minOffset == 0) {
      return 0;
    }
    try (InputStream bytes = new BufferedInputStream(Files.newInputStream(input.path()))) {
      bytes.skipNBytes(minOffset - 1);
      long offset = minOffset - 1;
      for (int current = bytes.read(); current >= 0; current = bytes.read()) {
        offset++;
        if (current == '\n') {
          break;
        }
      }
      return offset;
    } catch (IOException failure) {
      throw FileErrors.createAccessError(input.path(), failure);
    }
  }

  /** Scans from the start of a record to the first end of a record from {@code minEnd}. */
  private final class RecordScanner {
    private final char quote = dialect.quote();
    private final char escape = dialect.escape();
    private final long start;
    private final long minEnd;
    private final int skippedLineCount;
    private long offset;
    private long lineCount;
    private byte previousByte = '\n';
    private boolean isInQuotes;
    private long offsetAfterClosingQuote = -1;
    private long carriageReturnOffset = Long.MIN_VALUE;
    private long escapedOffset = Long.MIN_VALUE;

    RecordScanner(long start, long minEnd) {
      this.start = start;
      this.minEnd = minEnd;
      skippedLineCount = start == 0 ? input.getSkippedLineCount() : 0;
      offset = start == 0 && input.hasByteOrderMark() ? BYTE_ORDER_MARK_BYTES : start;
    }

    Scan scanRecords() {
      byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];
      try (InputStream bytes = Files.newInputStream(input.path())) {
        bytes.skipNBytes(offset);
        int length = start < minEnd ? bytes.read(buffer, 0, BUFFER_BYTES) : 0;
        while (length > 0 && !scanBytes(buffer, length)) {
          length = bytes.read(buffer, 0, BUFFER_BYTES);
        }
        return new Scan(start, offset, lineCount);
      } catch (IOException failure) {
        throw FileErrors.createAccessError(input.path(), failure);
      }
    }

    /**
     * Advances {@code offset} over the buffer, and returns whether it stopped at a record's end.
     */
    private boolean scanBytes(byte[] buffer, int length) {
      buffer[length] = '\n';
      for (int index = findSpecialByte(buffer, 0, length);
          index < length;
          index = findSpecialByte(buffer, index + 1, length)) {
        byte current = buffer[index];
        byte previous = index == 0 ? previousByte : buffer[index - 1];
        boolean isLiteral = offset + index == escapedOffset || lineCount < skippedLineCount;
        if (current == '\r' || current == '\n') {
          countLine(current, offset + index);
        } else if (!isLiteral && current == quote) {
          scanQuote(previous, offset + index);
        } else if (!isLiteral && (isInQuotes || !dialect.escapesOnlyInQuotes())) {
          escapedOffset = offset + index + 1;
        }
        if (current == '\n' && !isInQuotes && !isLiteral && offset + index + 1 >= minEnd) {
          advanceOffset(buffer, index + 1);
          return true;
        }
      }
      advanceOffset(buffer, length);
      return false;
    }

    /** CR and LF end one line, also if the LF is escaped. */
    private void countLine(byte lineBreak, long breakOffset) {
      long previousOffset = breakOffset - (breakOffset == escapedOffset ? 2 : 1);
      lineCount += lineBreak == '\n' && previousOffset == carriageReturnOffset ? 0 : 1;
      if (lineBreak == '\r') {
        carriageReturnOffset = breakOffset;
      }
    }

    /** A quote inside an unquoted field is data. A doubled quote closes and reopens the field. */
    private void scanQuote(byte previous, long quoteOffset) {
      if (isInQuotes) {
        isInQuotes = false;
        offsetAfterClosingQuote = quoteOffset + 1;
      } else if (quoteOffset - 1 != escapedOffset) {
        isInQuotes =
            previous == dialect.delimiter()
                || previous == '\n'
                || previous == '\r'
                || quoteOffset == offsetAfterClosingQuote;
      }
    }

    private void advanceOffset(byte[] buffer, int length) {
      previousByte = buffer[length - 1];
      offset += length;
    }

    private int findSpecialByte(byte[] buffer, int startIndex, int endIndex) {
      if (!dialect.hasEscape()) {
        byte target = quote <= Byte.MAX_VALUE ? (byte) quote : (byte) '\n';
        return ByteSearch.findByteOrLineBreak(buffer, startIndex, target);
      }
      for (int index = startIndex; index < endIndex; index++) {
        byte current = buffer[index];
        if (current == quote || current == escape || current == '\n' || current == '\r') {
          return index;
        }
      }
      return endIndex;
    }
  }
}
