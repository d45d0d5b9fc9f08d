package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/** Counts the fields on each line of one CSV record as if its quotes were ordinary characters. */
final class UnquotedLines {
  private static final int MIN_ROWS_PER_MALFORMED_LINE = 8;

  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private int fieldCount;
  private boolean hasLineBreak;
  private boolean hasQuotedDelimiter;
  private int unindentedRowCount;
  private int malformedLineCount;
  private boolean isLineIndented;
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
    unindentedRowCount = 0;
    malformedLineCount = 0;
    isLineIndented = false;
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
      isLineIndented |= isLineBlank;
      fieldCount++;
    } else if (character != '\n' && character != '\r') {
      isLineBlank &= CharMatcher.whitespace().matches(character);
    } else {
      hasLineBreak = true;
      if (!isLineBlank && !validFieldCounts.contains(fieldCount)) {
        malformedLineCount++;
      } else if (!isLineBlank && !isLineIndented) {
        unindentedRowCount++;
      }
      isLineIndented = false;
      fieldCount = 1;
      isLineBlank = true;
    }
  }

  /**
   * Whether the record has several lines, and nearly all that are not blank have the expected
   * fields. Indented lines do not offset a malformed one, because they are common in text.
   */
  boolean isSeveralRows() {
    return hasLineBreak
        && (hasQuotedDelimiter || validFieldCounts.contains(1))
        && malformedLineCount <= unindentedRowCount / MIN_ROWS_PER_MALFORMED_LINE
        && validFieldCounts.contains(fieldCount);
  }
}
