package dev.fdrepair.formats.csv;

import dev.fdrepair.client.load.LiteralQuoteDetector;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * What the translated text of {@link CsvEscapeReader} cannot show about its lines. The translation
 * is ahead of the parser, so each added line waits here under the parser's line number.
 */
final class EscapedLines {
  private final LiteralQuoteDetector detector;
  private final EscapeScopeEvidence scopeEvidence;
  private final Queue<Long> addedLines = new ArrayDeque<>();
  private long addedLineCount;

  /** The lines that the translation has added before the current record, and in it. */
  private long earlierAddedLineCount;

  private long recordAddedLineCount;

  EscapedLines(LiteralQuoteDetector detector, CsvDialect dialect) {
    this.detector = detector;
    scopeEvidence = new EscapeScopeEvidence(dialect);
  }

  EscapeScopeEvidence getScopeEvidence() {
    return scopeEvidence;
  }

  /**
   * Records an unquoted escape before {@code character}, in the record on the parser's line {@code
   * firstLine}.
   */
  void recordUnquotedEscape(char character, long firstLine) {
    scopeEvidence.recordEscape(character, firstLine - earlierAddedLineCount);
  }

  LiteralQuoteDetector getDetector() {
    return detector;
  }

  /** Ends the record that starts on the parser's line {@code firstLine}, and starts the next. */
  void endRecord(long firstLine) {
    detector.endRecord(firstLine - earlierAddedLineCount);
    detector.startField();
    earlierAddedLineCount += recordAddedLineCount;
    recordAddedLineCount = 0;
  }

  /** Notes that the translation has added {@code line} by putting a quote between CR and LF. */
  void recordAddedLine(long line) {
    addedLines.add(line);
    recordAddedLineCount++;
  }

  /** {@code parsedLine} must not decrease between calls. */
  long toOriginalLine(long parsedLine) {
    while (!addedLines.isEmpty() && addedLines.element() < parsedLine) {
      addedLines.remove();
      addedLineCount++;
    }
    return parsedLine - addedLineCount;
  }
}
