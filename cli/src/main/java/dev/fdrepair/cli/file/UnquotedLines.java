package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/** Counts the fields on each line of one CSV record as if its quotes were ordinary characters. */
final class UnquotedLines {
  /** Which lines of a record with a line break would be complete rows. */
  enum Ambiguity {
    /** At most one. */
    NONE,
    SOME_LINES,
    /** All that are not blank, so the file is also valid without quoting. */
    ALL_LINES
  }

  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private int fieldCount;
  private boolean hasLineBreak;
  private boolean hasQuotedDelimiter;
  private int completeRowCount;
  private int malformedLineCount;
  private boolean isLineBlank;

  UnquotedLines(char delimiter, Range<Integer> validFieldCounts) {
    this.delimiter = delimiter;
    this.validFieldCounts = validFieldCounts;
  }

  void clear() {
    fieldCount = 0;
    isLineBlank = false;
    hasLineBreak = false;
    hasQuotedDelimiter = false;
    completeRowCount = 0;
    malformedLineCount = 0;
  }

  /** Adds a field with {@code quotedLength} characters between quotes. */
  void addField(char[] buffer, int offset, int quotedLength) {
    startField();
    for (int index = offset; index < offset + quotedLength; index++) {
      addQuotedCharacter(buffer[index]);
    }
  }

  void startField() {
    fieldCount++;
    isLineBlank = false;
  }

  /** Adds a character between quotes that is not escaped. */
  void addQuotedCharacter(char character) {
    if (character == delimiter) {
      hasQuotedDelimiter = true;
      fieldCount++;
    } else if (character != '\n' && character != '\r') {
      isLineBlank &= CharMatcher.whitespace().matches(character);
    } else {
      hasLineBreak = true;
      if (!isLineBlank && !validFieldCounts.contains(fieldCount)) {
        malformedLineCount++;
      } else if (!isLineBlank) {
        completeRowCount++;
      }
      fieldCount = 1;
      isLineBlank = true;
    }
  }

  Ambiguity getAmbiguity() {
    if (!hasLineBreak || !(hasQuotedDelimiter || validFieldCounts.contains(1))) {
      return Ambiguity.NONE;
    }
    boolean endsWithRow = validFieldCounts.contains(fieldCount);
    if (endsWithRow && malformedLineCount == 0) {
      return Ambiguity.ALL_LINES;
    }
    return completeRowCount + (endsWithRow ? 1 : 0) > 1 ? Ambiguity.SOME_LINES : Ambiguity.NONE;
  }
}
