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

  /** A signature is a set of these bits. Punctuation counts only in a field without letters. */
  private static final int DIGIT = 1;

  private static final int LETTER = 2;
  private static final int PUNCTUATION = 4;
  private static final int SPACE_AFTER_DELIMITER = 8;

  private final char delimiter;
  private final Range<Integer> validFieldCounts;
  private boolean hasQuotedDelimiter;

  /** The lines are compared by their first field, unless the quoted text starts in it. */
  private boolean comparesLastField;

  private int lineCount;
  private int completeRowCount;
  private int similarRowCount;
  private boolean hasTextLine;
  private int firstSignature;
  private int signature;
  private int fieldCount;
  private boolean isLineBlank;
  private boolean followsQuotedDelimiter;

  UnquotedLines(char delimiter, Range<Integer> validFieldCounts) {
    this.delimiter = delimiter;
    this.validFieldCounts = validFieldCounts;
  }

  void clear() {
    hasQuotedDelimiter = false;
    comparesLastField = false;
    lineCount = 0;
    completeRowCount = 0;
    similarRowCount = 0;
    hasTextLine = false;
    signature = 0;
    fieldCount = 0;
    isLineBlank = false;
  }

  void addField(char[] buffer, int offset, int length, boolean isQuoted) {
    startField();
    if (isQuoted || isFieldCompared()) {
      for (int index = offset; index < offset + length; index++) {
        addCharacter(buffer[index]);
      }
    }
  }

  void startField() {
    addDelimiter();
    followsQuotedDelimiter = false;
    isLineBlank = false;
  }

  /** Adds a character of a field that is not escaped. */
  void addCharacter(char character) {
    if (character == delimiter) {
      comparesLastField |= lineCount == 0 && fieldCount == 1;
      hasQuotedDelimiter = true;
      addDelimiter();
    } else if (character == '\n' || character == '\r') {
      endLine();
    } else if (CharMatcher.whitespace().matches(character)) {
      signature |= followsQuotedDelimiter ? SPACE_AFTER_DELIMITER : 0;
    } else {
      isLineBlank = false;
      signature |= isFieldCompared() ? classifyCharacter(character) : 0;
    }
    followsQuotedDelimiter = character == delimiter;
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
    // Files with tabs or bars are often written without quoting.
    boolean isUnquotedTable = completeRowCount == lineCount && delimiter != ',' && delimiter != ';';
    return isUnquotedTable
            || (hasQuotedDelimiter && !hasTextLine && 2 * similarRowCount > lineCount)
        ? Ambiguity.LIKELY_ROWS
        : Ambiguity.UNLIKELY_ROWS;
  }

  private boolean isFieldCompared() {
    return comparesLastField || fieldCount == 1;
  }

  private void addDelimiter() {
    fieldCount++;
    if (comparesLastField) {
      signature &= SPACE_AFTER_DELIMITER;
    }
  }

  private void endLine() {
    if (!isLineBlank) {
      if ((signature & LETTER) != 0) {
        signature &= ~PUNCTUATION;
      }
      if (lineCount == 0) {
        firstSignature = signature;
      }
      boolean isSimilar = signature == firstSignature;
      if (validFieldCounts.contains(fieldCount)) {
        completeRowCount++;
        similarRowCount += isSimilar ? 1 : 0;
      } else {
        // A later line that has a similar id is a malformed row.
        hasTextLine |= lineCount == 0 || !isSimilar || (signature & DIGIT) == 0;
      }
      lineCount++;
    }
    signature = 0;
    fieldCount = 1;
    isLineBlank = true;
  }

  private static int classifyCharacter(char character) {
    if (Character.isLetterOrDigit(character)) {
      return Character.isDigit(character) ? DIGIT : LETTER;
    }
    return character == '"' || character == '\\' ? 0 : PUNCTUATION;
  }
}
