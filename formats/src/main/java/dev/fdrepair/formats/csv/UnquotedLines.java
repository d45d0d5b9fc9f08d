package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Range;

/** Reads the lines of one CSV record as if its double quotes were ordinary characters. */
final class UnquotedLines {
  /** Whether the record could be several rows with literal quotes. */
  enum Ambiguity {
    /** The record is one row with and without quoting. */
    NONE,
    /** A writer without quoting would not produce the record. */
    NEEDS_QUOTING,
    /** The record is valid only with quoting, but several of its lines are complete rows. */
    SOME_ROWS,
    /** All lines are complete rows, but they are more like the text of a cell. */
    UNLIKELY_ROWS,
    LIKELY_ROWS;

    boolean provesQuoting() {
      return this == NEEDS_QUOTING || this == SOME_ROWS;
    }

    boolean hasSeveralRows() {
      return this != NONE && this != NEEDS_QUOTING;
    }
  }

  /** Text rarely has this many commas or semicolons in the positions that rows need. */
  private static final int MIN_MERGED_DELIMITER_COUNT = 8;

  private static final int SIMILAR_LINES_PER_MALFORMED_ROW = 20;

  /** More complete rows than this are not text, whatever their keys are. */
  private static final int MAX_TEXT_ROW_COUNT = 50;

  private final CsvDialect dialect;
  private final Range<Integer> validFieldCounts;
  private final LineKeys keys = new LineKeys();
  private boolean hasQuotedDelimiter;
  private boolean hasEscapedQuote;
  private boolean startsWithRow;
  private int lineCount;
  private int completeRowCount;
  private int recordFieldCount;
  private int minRowFieldCount;
  private int fieldCount;
  private boolean isLineBlank;

  UnquotedLines(CsvDialect dialect, Range<Integer> validFieldCounts) {
    this.dialect = dialect;
    this.validFieldCounts = validFieldCounts;
    clear();
  }

  void clear() {
    keys.clear();
    hasQuotedDelimiter = false;
    hasEscapedQuote = false;
    startsWithRow = false;
    lineCount = 0;
    completeRowCount = 0;
    recordFieldCount = 0;
    minRowFieldCount = Integer.MAX_VALUE;
    fieldCount = 0;
    isLineBlank = false;
  }

  /** Adds a field from which the parser has removed the quoting. */
  void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    startField();
    if (!isQuoted) {
      for (int index = offset; index < offset + length && keys.isInKey(); index++) {
        keys.addCharacter(buffer[index]);
      }
      return;
    }
    addCharacter('"');
    for (int index = offset; index < offset + length; index++) {
      if (buffer[index] == '"') {
        addEscapedQuote();
      } else {
        addCharacter(buffer[index]);
      }
    }
    addCharacter('"');
  }

  void startField() {
    keys.startField(recordFieldCount == 0);
    recordFieldCount++;
    fieldCount++;
    isLineBlank = false;
  }

  /** Adds a character that is not escaped, or one of the quotes around a field. */
  void addCharacter(char character) {
    if (character == dialect.delimiter()) {
      hasQuotedDelimiter = true;
      fieldCount++;
      keys.startField(/* isFirstOfLine= */ false);
    } else if (character == '\n' || character == '\r') {
      endLine();
    } else {
      keys.addCharacter(character);
      isLineBlank = isLineBlank && CharMatcher.whitespace().matches(character);
    }
  }

  /** Adds a doubled or escaped quote. */
  void addEscapedQuote() {
    hasEscapedQuote = true;
    addCharacter('"');
  }

  /** Call it once, at the end of the record. */
  Ambiguity getAmbiguity() {
    if (lineCount == 0) {
      return hasEscapedQuote || (hasQuotedDelimiter && !validFieldCounts.contains(fieldCount))
          ? Ambiguity.NEEDS_QUOTING
          : Ambiguity.NONE;
    }
    endLine();
    if (completeRowCount < 2 || !(hasQuotedDelimiter || validFieldCounts.contains(1))) {
      return Ambiguity.NEEDS_QUOTING;
    }
    int malformedRowCount = lineCount - completeRowCount;
    if (!startsWithRow
        || malformedRowCount > keys.getSimilarLineCount() / SIMILAR_LINES_PER_MALFORMED_ROW) {
      return Ambiguity.SOME_ROWS;
    }
    return minRowFieldCount >= recordFieldCount && resemblesRows()
        ? Ambiguity.LIKELY_ROWS
        : Ambiguity.UNLIKELY_ROWS;
  }

  /** The more usual quoting is in the dialect, the more evidence against it is required. */
  private boolean resemblesRows() {
    // Files with tabs or bars are often written without quoting.
    boolean isDelimiterRare = dialect.delimiter() != ',' && dialect.delimiter() != ';';
    if (isDelimiterRare && !dialect.hasEscape()) {
      return true;
    }
    if (!hasQuotedDelimiter) {
      return false;
    }
    int minSimilarLineCount;
    if (keys.hasDigit()) {
      minSimilarLineCount = isDelimiterRare || keys.areConsecutive() ? 1 : 2;
    } else {
      int neededLineCount =
          Math.ceilDiv(MIN_MERGED_DELIMITER_COUNT, Math.max(1, minRowFieldCount - 1));
      minSimilarLineCount = isDelimiterRare ? Math.min(2, neededLineCount) : neededLineCount;
    }
    return keys.getSimilarLineCount() >= minSimilarLineCount
        || completeRowCount > MAX_TEXT_ROW_COUNT;
  }

  private void endLine() {
    if (!isLineBlank) {
      if (validFieldCounts.contains(fieldCount)) {
        startsWithRow |= lineCount == 0;
        completeRowCount++;
        minRowFieldCount = Math.min(minRowFieldCount, fieldCount);
      }
      keys.endLine();
      lineCount++;
    }
    fieldCount = 1;
    keys.startField(/* isFirstOfLine= */ true);
    isLineBlank = true;
  }
}
