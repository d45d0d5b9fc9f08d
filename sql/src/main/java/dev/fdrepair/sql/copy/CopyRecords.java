package dev.fdrepair.sql.copy;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import dev.fdrepair.sql.type.TextDecoding;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The records of a COPY FROM in either format. The end marker is a record without cells. */
abstract sealed class CopyRecords extends AbstractIterator<List<@Nullable Value>>
    permits CsvRecords, TextRecords {
  /** A cell takes many times the memory of its delimiter, so a record is not split beyond this. */
  private static final int MAX_EXTRA_FIELD_COUNT = 1_000;

  private final BufferedReader input;
  private final int fieldCount;
  private final CopyFormat copyFormat;
  private final char escapeCharacter;
  private boolean isFirstLine = true;
  private boolean endsLinesWithCarriageReturn;

  CopyRecords(Reader reader, CopyFormat format, char escapeCharacter, int fieldCount) {
    this.fieldCount = fieldCount;
    this.input = new BufferedReader(reader);
    this.copyFormat = format;
    this.escapeCharacter = escapeCharacter;
  }

  /** Appends the text after the escape character, in which a line break does not end the record. */
  abstract void readEscapedText(Reader reader, StringBuilder line) throws IOException;

  abstract List<@Nullable Value> splitLine(String line, CopyFormat format);

  /**
   * Whether the latest record declares itself a row even if its cells are the column names. See
   * {@link CopyEncoder#encodeRow}.
   */
  abstract boolean isDeclaredRow();

  /**
   * Returns the first record that could be several rows in another input, unless the quoting is
   * declared.
   */
  OptionalLong findCandidateRecord() {
    return OptionalLong.empty();
  }

  /** Returns the first record that could be several rows. Call it after the last record. */
  OptionalLong findAmbiguousRecord() {
    return OptionalLong.empty();
  }

  final void addCell(List<@Nullable Value> cells, @Nullable Value cell) {
    if (cells.size() == fieldCount + MAX_EXTRA_FIELD_COUNT) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "expected %d fields, but got more than %d",
          fieldCount,
          cells.size());
    }
    cells.add(cell);
  }

  static void appendCharacter(StringBuilder line, int character) {
    if (character == 0) {
      throw TextDecoding.createEncodingError();
    }
    line.append((char) character);
    RowLimits.checkLimit("the length of the record", line.length(), RowLimits.MAX_WRITE_BYTES);
  }

  static void checkFormat(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "%s", message);
    }
  }

  @Override
  protected final @Nullable List<@Nullable Value> computeNext() {
    try {
      String line = readLine();
      if (line == null) {
        return endOfData();
      }
      return line.equals(CopyFormat.END_MARKER) ? List.of() : splitLine(line, copyFormat);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads up to an unescaped line terminator. Returns null at the end of the data. */
  private @Nullable String readLine() throws IOException {
    var line = new StringBuilder();
    for (int character = input.read(); character != '\n'; character = input.read()) {
      if (character < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      if (character == '\r') {
        readLineTerminator();
        break;
      }
      appendCharacter(line, character);
      if (character == escapeCharacter) {
        readEscapedText(input, line);
      }
    }
    isFirstLine = false;
    return line.toString();
  }

  /** Follows a CR. One without LF ends a line only if the first line ends that way. */
  private void readLineTerminator() throws IOException {
    input.mark(1);
    if (input.read() != '\n') {
      input.reset();
      endsLinesWithCarriageReturn |= isFirstLine;
      checkFormat(endsLinesWithCarriageReturn, "literal carriage return found in data");
    }
  }
}
