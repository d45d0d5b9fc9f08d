package dev.fdrepair.formats.csv;

import dev.fdrepair.client.load.LiteralQuoteDetector;
import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/**
 * Translates CSV with an escape character to CSV with doubled quotes, which the CSV library parses.
 * An unquoted field with an escape sequence becomes quoted. Before a character that is not special,
 * the escape character is literal. A CR before an escaped LF is data, because MySQL escapes only
 * the LF, unless the lines end with only a CR.
 */
final class CsvEscapeReader extends Reader {
  private enum State {
    FIELD_START,
    UNQUOTED,
    QUOTED,
    AFTER_QUOTE
  }

  private static final int MAX_PROBE_LENGTH = 16 << 20;

  private final Reader input;
  private final CsvDialect dialect;
  private final StringBuilder output = new StringBuilder();
  private final StringBuilder unquotedField = new StringBuilder();

  /** An unescaped CR and possibly the escape character, which are not yet translated. */
  private final StringBuilder lookahead = new StringBuilder();

  private final @Nullable EscapedLines escapedLines;
  private State state = State.FIELD_START;
  private long line = 1;
  private long recordLine = 1;
  private char previousCharacter;
  private boolean followsEscape;
  private boolean needsQuotes;
  private boolean isAtEnd;
  private char lastLineEnd;
  private boolean hasLineFeedLineEnd;

  CsvEscapeReader(
      Reader input,
      CsvDialect dialect,
      @Nullable EscapedLines escapedLines,
      boolean hasLineFeedLineEnd) {
    this.input = input;
    this.dialect = dialect;
    this.escapedLines = escapedLines;
    this.hasLineFeedLineEnd = hasLineFeedLineEnd;
    startRecord();
  }

  /** Whether the first line end of {@code input} that precedes no escaped LF is LF or CRLF. */
  static boolean endsLinesWithLineFeed(Reader input, CsvDialect dialect) throws IOException {
    var probe = new CsvEscapeReader(input, dialect, null, /* hasLineFeedLineEnd= */ true);
    for (int length = 0; length < MAX_PROBE_LENGTH && probe.lastLineEnd != '\n'; length++) {
      int character = input.read();
      if (character < 0 || probe.lastLineEnd == '\r') {
        return false;
      }
      probe.acceptCharacter((char) character);
      probe.output.setLength(0);
      probe.unquotedField.setLength(0);
    }
    return true;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    while (output.isEmpty() && !isAtEnd && length > 0) {
      int readCount = input.read(buffer, offset, length);
      for (int index = 0; index < readCount; index++) {
        acceptCharacter(buffer[offset + index]);
      }
      if (unquotedField.length() > CsvFile.MAX_FIELD_LENGTH) {
        throw new IOException(
            "a field has more than %d characters".formatted(CsvFile.MAX_FIELD_LENGTH));
      }
      if (readCount < 0) {
        isAtEnd = true;
        flushLookahead();
        if (escapedLines != null && needsQuotes && previousCharacter == '\n') {
          escapedLines.getScopeEvidence().recordEscapedEnd();
        }
        appendPendingEscape(dialect.escape());
        endField();
        startRecord();
      }
    }
    int count = Math.min(length, output.length());
    output.getChars(0, count, buffer, offset);
    output.delete(0, count);
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void acceptCharacter(char character) throws IOException {
    if (lookahead.length() == 1 && character == dialect.escape() && isInEscapeScope()) {
      lookahead.append(character);
    } else if (lookahead.length() == 2 && character == '\n') {
      lookahead.setLength(0);
      followsEscape = true;
      translateCharacter('\r');
      followsEscape = true;
      translateCharacter('\n');
    } else {
      flushLookahead();
      if (character == '\r' && !followsEscape && hasLineFeedLineEnd) {
        lookahead.append(character);
      } else {
        translateCharacter(character);
      }
    }
  }

  private void flushLookahead() throws IOException {
    for (int index = 0; index < lookahead.length(); index++) {
      translateCharacter(lookahead.charAt(index));
    }
    lookahead.setLength(0);
  }

  private boolean isInEscapeScope() {
    return state == State.QUOTED || !dialect.escapesOnlyInQuotes();
  }

  private void translateCharacter(char character) throws IOException {
    if (followsEscape && !isInEscapeScope() && dialect.isSpecial(character)) {
      appendPendingEscape(dialect.escape());
    }
    if (escapedLines != null) {
      countFields(character, escapedLines);
    }
    if (!dialect.isSpecial(character)) {
      if (character == dialect.bareEscape()) {
        throw new IOException("the noncharacter U+FFFE cannot be written with --escape");
      }
      appendPendingEscape(dialect.bareEscape());
      appendLiteral(character);
    } else if (followsEscape) {
      followsEscape = false;
      appendLiteral(character);
      needsQuotes = state == State.UNQUOTED;
    } else if (character == dialect.escape()) {
      followsEscape = true;
    } else if (character == dialect.quote() && state != State.UNQUOTED) {
      state = state == State.QUOTED ? State.AFTER_QUOTE : State.QUOTED;
      output.append(character);
    } else if (character == dialect.quote() || state == State.QUOTED) {
      appendLiteral(character);
    } else {
      endField();
      output.append(character);
      lastLineEnd = character == dialect.delimiter() ? lastLineEnd : character;
      hasLineFeedLineEnd |= character == '\n';
    }
  }

  private void countFields(char character, EscapedLines findings) {
    boolean isLineBreak = character == '\n' || character == '\r';
    if (character != '\n' || previousCharacter != '\r') {
      line += isLineBreak ? 1 : 0;
    } else if (needsQuotes && !followsEscape) {
      findings.recordAddedLine(line++);
    }
    if (followsEscape || character != dialect.escape()) {
      previousCharacter = character;
    }
    if (followsEscape && state != State.QUOTED) {
      findings.recordUnquotedEscape(character, recordLine);
    } else if (state == State.FIELD_START && character == dialect.quote()) {
      findings.getScopeEvidence().recordQuotedField();
    }
    LiteralQuoteDetector detector = findings.getDetector();
    if (followsEscape && dialect.isSpecial(character)) {
      detector.addCharacter(character == dialect.quote() ? '"' : '\\');
    } else if (state == State.QUOTED || !(isLineBreak || character == dialect.delimiter())) {
      detector.addCharacter(character);
    } else if (isLineBreak) {
      startRecord();
    } else {
      detector.startField();
    }
  }

  private void startRecord() {
    if (escapedLines != null) {
      escapedLines.endRecord(recordLine);
      recordLine = line;
    }
  }

  private void appendPendingEscape(char literal) {
    if (followsEscape) {
      followsEscape = false;
      appendLiteral(literal);
    }
  }

  private void appendLiteral(char character) {
    switch (state) {
      case FIELD_START, UNQUOTED -> {
        state = State.UNQUOTED;
        unquotedField.append(character);
      }
      case QUOTED -> output.repeat(character, character == dialect.quote() ? 2 : 1);
      // The parser rejects any text after a closing quote.
      case AFTER_QUOTE ->
          output.append(dialect.isSpecial(character) ? dialect.escape() : character);
    }
  }

  private void endField() {
    if (needsQuotes) {
      String quote = String.valueOf(dialect.quote());
      output.append(quote + unquotedField.toString().replace(quote, quote + quote) + quote);
    } else {
      output.append(unquotedField);
    }
    unquotedField.setLength(0);
    needsQuotes = false;
    state = State.FIELD_START;
  }
}
