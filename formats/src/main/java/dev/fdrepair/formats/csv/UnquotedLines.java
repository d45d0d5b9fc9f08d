package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/**
 * Reads the lines of one CSV record as if its double quotes were ordinary characters.
 *
 * <p>The record is ambiguous if two or more of its lines, and the majority, have the field count of
 * a row. A quoted delimiter before a space or line break is punctuation, as in an address, and is
 * no evidence of a row unless the record's real delimiters are written the same way.
 */
final class UnquotedLines {
  private enum Delimiter {
    NONE,
    QUOTED,
    UNQUOTED
  }

  private final char delimiter;
  private final Range<Integer> validFieldCounts;

  /** The kind of the previous character, if it is a delimiter. */
  private Delimiter previousDelimiter = Delimiter.NONE;

  private boolean hasQuotedDelimiterBeforeText;
  private boolean hasUnquotedDelimiterBeforeText;
  private boolean hasUnquotedDelimiterBeforeSpace;
  private int lineCount;
  private int rowCount;
  private int punctuatedRowCount;
  private int lineFieldCount;
  private boolean isLinePunctuated;
  private boolean isLineBlank;

  UnquotedLines(CsvDialect dialect, Range<Integer> validFieldCounts) {
    this.delimiter = dialect.delimiter();
    this.validFieldCounts = validFieldCounts;
    clear();
  }

  void clear() {
    previousDelimiter = Delimiter.NONE;
    hasQuotedDelimiterBeforeText = false;
    hasUnquotedDelimiterBeforeText = false;
    hasUnquotedDelimiterBeforeSpace = false;
    lineCount = 0;
    rowCount = 0;
    punctuatedRowCount = 0;
    lineFieldCount = 0;
    isLinePunctuated = false;
    isLineBlank = false;
  }

  /** Adds a field from which the parser has removed the quoting. */
  void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    startField();
    if (isQuoted) {
      addLiteral();
      for (int index = offset; index < offset + length; index++) {
        addCharacter(buffer[index]);
      }
      addLiteral();
    } else if (length > 0) {
      addCharacter(buffer[offset]);
    }
  }

  void startField() {
    previousDelimiter = lineFieldCount == 0 ? Delimiter.NONE : Delimiter.UNQUOTED;
    lineFieldCount++;
  }

  /** Adds a character that is not escaped. A delimiter or line break is between quotes. */
  void addCharacter(char character) {
    if (character == '\n' || character == '\r') {
      endLine();
      return;
    }
    if (Character.isSpaceChar(character)) {
      isLinePunctuated |= previousDelimiter == Delimiter.QUOTED;
      hasUnquotedDelimiterBeforeSpace |= previousDelimiter == Delimiter.UNQUOTED;
    } else {
      hasQuotedDelimiterBeforeText |= previousDelimiter == Delimiter.QUOTED;
      hasUnquotedDelimiterBeforeText |= previousDelimiter == Delimiter.UNQUOTED;
    }
    if (character == delimiter) {
      previousDelimiter = Delimiter.QUOTED;
      lineFieldCount++;
    } else {
      previousDelimiter = Delimiter.NONE;
      isLineBlank = isLineBlank && CharMatcher.whitespace().matches(character);
    }
  }

  /** Adds a quote or an escaped character. */
  void addLiteral() {
    addCharacter('"');
  }

  /** Ends the record, and returns whether it could be several rows with literal quotes. */
  boolean finishRecord() {
    if (lineCount == 0) {
      return false;
    }
    endLine();
    if (rowCount < 2 || 2 * rowCount <= lineCount) {
      return false;
    }
    boolean isPunctuationDistinct =
        hasUnquotedDelimiterBeforeText && !hasUnquotedDelimiterBeforeSpace;
    return !isPunctuationDistinct
        || (hasQuotedDelimiterBeforeText && rowCount - punctuatedRowCount >= 2);
  }

  private void endLine() {
    if (!isLineBlank) {
      lineCount++;
      if (validFieldCounts.contains(lineFieldCount)) {
        rowCount++;
        punctuatedRowCount += isLinePunctuated ? 1 : 0;
      }
    }
    previousDelimiter = Delimiter.NONE;
    lineFieldCount = 1;
    isLinePunctuated = false;
    isLineBlank = true;
  }
}
