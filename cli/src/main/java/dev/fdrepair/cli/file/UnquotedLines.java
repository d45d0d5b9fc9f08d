package dev.fdrepair.cli.file;

/** Counts the fields on each line of one CSV record as if its quotes were ordinary characters. */
final class UnquotedLines {
  private final char delimiter;
  private final int expectedFieldCount;
  private int fieldCount;
  private boolean hasLineBreak;
  private boolean areEarlierLinesRows;

  UnquotedLines(char delimiter, int expectedFieldCount) {
    this.delimiter = delimiter;
    this.expectedFieldCount = expectedFieldCount;
  }

  void clear() {
    fieldCount = 0;
    hasLineBreak = false;
    areEarlierLinesRows = true;
  }

  /** Adds a field with {@code quotedLength} characters between quotes. */
  void addField(char[] buffer, int offset, int quotedLength) {
    fieldCount++;
    boolean followsLineBreak = false;
    for (int index = offset; index < offset + quotedLength; index++) {
      boolean isLineBreak = buffer[index] == '\n' || buffer[index] == '\r';
      if (buffer[index] == delimiter) {
        fieldCount++;
      } else if (isLineBreak && !followsLineBreak) {
        hasLineBreak = true;
        areEarlierLinesRows &= fieldCount == expectedFieldCount;
        fieldCount = 1;
      }
      followsLineBreak = isLineBreak;
    }
  }

  /** Whether the record has several lines, and each that is not empty has the expected fields. */
  boolean isSeveralRows() {
    return hasLineBreak && areEarlierLinesRows && fieldCount == expectedFieldCount;
  }
}
