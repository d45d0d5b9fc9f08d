package dev.fdrepair.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.Writer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Formats the rows that {@link CsvRowWriter} need not check: one line that is not blank. It copies
 * ASCII cells that need no quotes without creating strings. Not thread-safe.
 */
final class PlainRowFormatter {
  /** Longer rows gain nothing, and would need a second large buffer. */
  private static final int MAX_LINE_LENGTH = 1 << 16;

  private final CsvDialect dialect;
  private final byte[] nullBytes;

  /** Indexed by unsigned byte. */
  private final boolean[] isLiteral = new boolean[1 << Byte.SIZE];

  private final StringBuilder field = new StringBuilder();
  private final char[] line = new char[MAX_LINE_LENGTH];
  private int lineLength;

  PlainRowFormatter(CsvDialect dialect) {
    this.dialect = dialect;
    nullBytes = dialect.nullValue().getBytes(UTF_8);
    for (char character = ' '; character <= '~'; character++) {
      isLiteral[character] = !dialect.isSpecial(character);
    }
  }

  /** Returns false if {@code cells} are no such row. */
  boolean formatRow(List<@Nullable Value> cells) {
    lineLength = 0;
    boolean hasText = false;
    for (Value cell : cells) {
      if (cell != null && tryCopyCell(cell.getBytes())) {
        hasText = true;
      } else if (!tryFormatCell(cell)) {
        return false;
      }
      line[lineLength++] = dialect.delimiter();
    }
    return hasText;
  }

  /** Writes the row for which {@link #formatRow} has just returned true. */
  void writeRow(Writer writer) throws IOException {
    line[lineLength - 1] = '\n';
    writer.write(line, 0, lineLength);
  }

  private boolean tryCopyCell(byte[] cell) {
    if (cell.length == 0
        || cell[0] == ' '
        || !hasCapacity(cell.length)
        || Arrays.equals(cell, nullBytes)) {
      return false;
    }
    for (int index = 0; index < cell.length; index++) {
      int character = Byte.toUnsignedInt(cell[index]);
      if (!isLiteral[character]) {
        return false;
      }
      line[lineLength + index] = (char) character;
    }
    lineLength += cell.length;
    return true;
  }

  /** Without a quote character, the dialect can refuse a cell, whose row the error must name. */
  private boolean tryFormatCell(@Nullable Value cell) {
    if (cell != null
        && (dialect.quote() == CsvOptions.NO_QUOTE || !hasCapacity(cell.getLength()))) {
      return false;
    }
    field.setLength(0);
    dialect.appendField(cell == null ? null : cell.toString(), field);
    if (!hasCapacity(field.length()) || field.indexOf("\n") >= 0 || field.indexOf("\r") >= 0) {
      return false;
    }
    field.getChars(0, field.length(), line, lineLength);
    lineLength += field.length();
    return true;
  }

  /** Reserves one more character for the delimiter. */
  private boolean hasCapacity(int length) {
    return length < line.length - lineLength;
  }
}
