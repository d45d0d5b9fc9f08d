package dev.fdrepair.formats.csv;

import java.util.OptionalLong;

/**
 * What a range of a file shows about its writer's escapes outside quotes. MySQL writes them there
 * too, whereas Spark writes an unquoted cell as it is. Not thread-safe.
 */
final class EscapeScopeEvidence {
  /** The characters that follow an escape character in the dumps of MySQL and PostgreSQL. */
  private static final String DUMP_SEQUENCES = "0bfnrtvNZ";

  private final CsvDialect dialect;
  private OptionalLong firstDoubledEscapeLine = OptionalLong.empty();
  private OptionalLong firstEscapedLineBreakLine = OptionalLong.empty();
  private boolean hasEscapedQuote;
  private boolean hasEscapedDelimiter;
  private boolean endsWithEscapedLineBreak;
  private boolean hasBadRow;
  private boolean hasQuotedField;
  private boolean hasLiteralEscape;

  EscapeScopeEvidence(CsvDialect dialect) {
    this.dialect = dialect;
  }

  /**
   * Records an unquoted escape character before {@code character}, in the record at {@code line}.
   */
  void recordEscape(char character, long line) {
    if (character == dialect.escape()) {
      firstDoubledEscapeLine = OptionalLong.of(firstDoubledEscapeLine.orElse(line));
    } else if (character == '\n' || character == '\r') {
      firstEscapedLineBreakLine = OptionalLong.of(firstEscapedLineBreakLine.orElse(line));
    } else if (character == dialect.quote()) {
      hasEscapedQuote = true;
    } else if (character == dialect.delimiter()) {
      hasEscapedDelimiter = true;
    } else {
      hasLiteralEscape |= DUMP_SEQUENCES.indexOf(character) < 0;
    }
  }

  void recordQuotedField() {
    hasQuotedField = true;
  }

  /**
   * Records that the last record ends with an escaped line break, and has no line end of its own.
   */
  void recordEscapedEnd() {
    endsWithEscapedLineBreak = true;
  }

  void recordBadRow() {
    hasBadRow = true;
  }

  boolean hasEscapedSeparator() {
    return hasEscapedDelimiter || firstEscapedLineBreakLine.isPresent();
  }

  /**
   * Returns a record that would differ if escapes applied only between quotes, if that is valid.
   */
  OptionalLong findAmbiguousLine(int fieldCount) {
    if (excludesQuotedScope(fieldCount)) {
      return OptionalLong.empty();
    }
    return firstDoubledEscapeLine.isEmpty() && canEndLines(fieldCount)
        ? firstEscapedLineBreakLine
        : firstDoubledEscapeLine;
  }

  /**
   * Whether the range is valid only as a dump, or the user has stated a dump's NULL, such as \N.
   */
  boolean suggestsAllScope(int fieldCount) {
    return excludesQuotedScope(fieldCount) || dialect.nullValue().indexOf(dialect.escape()) == 0;
  }

  /** Spark quotes a cell with a quote, and an escaped separator changes a field count. */
  private boolean excludesQuotedScope(int fieldCount) {
    return hasEscapedQuote
        || (!hasBadRow
            && (hasEscapedDelimiter
                || (firstEscapedLineBreakLine.isPresent() && !canEndLines(fieldCount))));
  }

  private boolean canEndLines(int fieldCount) {
    return fieldCount == 1 || endsWithEscapedLineBreak;
  }

  /** Whether the range has something that a dump with escapes in unquoted fields lacks. */
  boolean suggestsQuotedScope() {
    return hasQuotedField || hasLiteralEscape || endsWithEscapedLineBreak;
  }
}
