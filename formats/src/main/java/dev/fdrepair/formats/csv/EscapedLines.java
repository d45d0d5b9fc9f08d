package dev.fdrepair.formats.csv;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/**
 * What the translated text of {@link CsvEscapeReader} cannot show about its lines. The translation
 * is ahead of the parser, so each finding waits here under the parser's line number.
 */
final class EscapedLines {
  private final UnquotedLines currentRecord;
  private final Set<Long> ambiguousLines = new HashSet<>();
  private final Queue<Long> addedLines = new ArrayDeque<>();
  private long addedLineCount;

  EscapedLines(UnquotedLines currentRecord) {
    this.currentRecord = currentRecord;
  }

  /** Returns the counter of the record that is being translated. */
  UnquotedLines getCurrentRecord() {
    return currentRecord;
  }

  void endRecord(long firstLine) {
    if (currentRecord.finishRecord()) {
      ambiguousLines.add(firstLine);
    }
    currentRecord.clear();
    currentRecord.startField();
  }

  /** Returns whether the record at {@code firstLine} is ambiguous. */
  boolean removeAmbiguity(long firstLine) {
    return ambiguousLines.remove(firstLine);
  }

  /** Notes that the translation has added {@code line} by putting a quote between CR and LF. */
  void recordAddedLine(long line) {
    addedLines.add(line);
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
