package dev.fdrepair.formats.csv;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * What the translated text of {@link CsvEscapeReader} cannot show about its lines. The translation
 * is ahead of the parser, so each finding waits here under the parser's line number.
 */
final class EscapedLines {
  private final UnquotedLines currentRecord;
  private final Map<Long, UnquotedLines.Ambiguity> ambiguitiesByLine = new HashMap<>();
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
    UnquotedLines.Ambiguity ambiguity = currentRecord.getAmbiguity();
    if (ambiguity != UnquotedLines.Ambiguity.NONE) {
      ambiguitiesByLine.put(firstLine, ambiguity);
    }
    currentRecord.clear();
    currentRecord.startField();
  }

  UnquotedLines.Ambiguity removeAmbiguity(long firstLine) {
    return Objects.requireNonNullElse(
        ambiguitiesByLine.remove(firstLine), UnquotedLines.Ambiguity.NONE);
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
