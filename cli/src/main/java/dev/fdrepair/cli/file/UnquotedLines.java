package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/** Counts the fields on each line of one CSV record as if its quotes were ordinary characters. */
final class UnquotedLines {
  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private int fieldCount;
  private boolean hasLineBreak;
  private boolean areEarlierLinesRows;
  private boolean isLineBlank;

  UnquotedLines(char delimiter, Range<Integer> validFieldCounts) {
    this.delimiter = delimiter;
    this.validFieldCounts = validFieldCounts;
  }

  void clear() {
    fieldCount = 0;
    isLineBlank = false;
    hasLineBreak = false;
    areEarlierLinesRows = true;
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
      fieldCount++;
    } else if (character != '\n' && character != '\r') {
      isLineBlank &= CharMatcher.whitespace().matches(character);
    } else {
      hasLineBreak = true;
      areEarlierLinesRows &= isLineBlank || validFieldCounts.contains(fieldCount);
      fieldCount = 1;
      isLineBlank = true;
    }
  }

  /** Whether the record has several lines, and each that is not blank has the expected fields. */
  boolean isSeveralRows() {
    return hasLineBreak && areEarlierLinesRows && validFieldCounts.contains(fieldCount);
  }
}
