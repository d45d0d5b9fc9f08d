package dev.fdrepair.server.sql.copy;

import com.google.common.collect.AbstractIterator;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.sql.type.SqlException;
import dev.fdrepair.server.sql.type.SqlState;
import dev.fdrepair.server.sql.type.TextDecoding;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses COPY's text format. The end marker is a record without cells. */
final class TextRecords extends AbstractIterator<List<@Nullable Value>> {
  private final BufferedReader reader;
  private final CopyFormat format;

  TextRecords(Reader reader, CopyFormat format) {
    this.reader = new BufferedReader(reader);
    this.format = format;
  }

  @Override
  protected @Nullable List<@Nullable Value> computeNext() {
    try {
      String line = readLine();
      if (line == null) {
        return endOfData();
      }
      return line.equals(CopyFormat.END_MARKER) ? List.of() : splitLine(line);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads up to an unescaped LF or CRLF. Returns null at the end of the data. */
  private @Nullable String readLine() throws IOException {
    var line = new StringBuilder();
    for (int character = reader.read(); character != '\n'; character = reader.read()) {
      if (character < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      if (character == '\r') {
        checkFormat(reader.read() == '\n', "literal carriage return found in data");
        break;
      }
      line.append((char) character);
      if (character == '\\') {
        int escapedCharacter = reader.read();
        checkFormat(escapedCharacter >= 0, "the data ends with a backslash");
        line.append((char) escapedCharacter);
      }
      CopySource.checkRecordLength(line.length());
    }
    return line.toString();
  }

  private List<@Nullable Value> splitLine(String line) {
    List<@Nullable Value> cells = new ArrayList<>();
    int start = 0;
    for (int index = 0; index <= line.length(); index++) {
      if (index == line.length() || line.charAt(index) == format.delimiter()) {
        String field = line.substring(start, index);
        cells.add(
            field.equals(format.nullText())
                ? null
                : Value.of(TextDecoding.unescapeCopyField(field)));
        start = index + 1;
      } else if (line.charAt(index) == '\\') {
        index++;
      }
    }
    return cells;
  }

  private static void checkFormat(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "%s", message);
    }
  }
}
