package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/** Reads the lines of one CSV record as if its quotes were ordinary characters. */
final class UnquotedLines {
  /** Whether the record could be several rows with literal quotes. */
  enum Ambiguity {
    /** No delimiter or line break is quoted. */
    NONE,
    /** The record is valid only with quoting. */
    NEEDS_QUOTING,
    /** Several lines are complete rows, but they are more like the text of a cell. */
    UNLIKELY_ROWS,
    LIKELY_ROWS
  }

  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private boolean hasQuotedDelimiter;
  private int lineCount;
  private int completeRowCount;
  private int recordFieldCount;
  private int minLineFieldCount = Integer.MAX_VALUE;
  private int fieldCount;
  private boolean isLineBlank;

  UnquotedLines(char delimiter, Range<Integer> validFieldCounts) {
    this.delimiter = delimiter;
    this.validFieldCounts = validFieldCounts;
  }

  void clear() {
    hasQuotedDelimiter = false;
    lineCount = 0;
    completeRowCount = 0;
    recordFieldCount = 0;
    minLineFieldCount = Integer.MAX_VALUE;
    fieldCount = 0;
    isLineBlank = false;
  }

  void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    startField();
    if (isQuoted) {
      for (int index = offset; index < offset + length; index++) {
        addCharacter(buffer[index]);
      }
    }
  }

  void startField() {
    recordFieldCount++;
    fieldCount++;
    isLineBlank = false;
  }

  /** Adds a character of a field that is not escaped. */
  void addCharacter(char character) {
    if (character == delimiter) {
      hasQuotedDelimiter = true;
      fieldCount++;
    } else if (character == '\n' || character == '\r') {
      endLine();
    } else if (!CharMatcher.whitespace().matches(character)) {
      isLineBlank = false;
    }
  }

  /** Call it once, at the end of the record. */
  Ambiguity getAmbiguity() {
    if (lineCount == 0) {
      return hasQuotedDelimiter ? Ambiguity.NEEDS_QUOTING : Ambiguity.NONE;
    }
    // The last line has at least the closing quote.
    isLineBlank = false;
    endLine();
    if (completeRowCount < 2 || !(hasQuotedDelimiter || validFieldCounts.contains(1))) {
      return Ambiguity.NEEDS_QUOTING;
    }
    boolean areAllLinesRows =
        completeRowCount == lineCount && minLineFieldCount >= recordFieldCount;
    // Files with tabs or bars are often written without quoting.
    return areAllLinesRows && delimiter != ',' && delimiter != ';'
        ? Ambiguity.LIKELY_ROWS
        : Ambiguity.UNLIKELY_ROWS;
  }

  private void endLine() {
    if (!isLineBlank) {
      completeRowCount += validFieldCounts.contains(fieldCount) ? 1 : 0;
      minLineFieldCount = Math.min(minLineFieldCount, fieldCount);
      lineCount++;
    }
    fieldCount = 1;
    isLineBlank = true;
  }
}
