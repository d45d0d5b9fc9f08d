package dev.fdrepair.sql.copy;

import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses COPY's CSV format. Unlike in RFC 4180, which CSV libraries implement, a quote at any
 * position of a field opens or closes a quoted section.
 */
final class CsvRecords extends CopyRecords {
  private static final char QUOTE = '"';

  CsvRecords(Reader reader, CopyFormat format) {
    super(reader, format, QUOTE);
  }

  @Override
  void readEscapedText(Reader reader, StringBuilder line) throws IOException {
    int character;
    do {
      character = reader.read();
      checkFormat(character >= 0, "unterminated CSV quoted field");
      appendCharacter(line, character);
    } while (character != QUOTE);
  }

  @Override
  List<@Nullable Value> splitLine(String line, CopyFormat format) {
    List<@Nullable Value> cells = new ArrayList<>();
    var field = new StringBuilder();
    boolean isInQuotes = false;
    boolean hasQuotes = false;
    for (int index = 0; index <= line.length(); index++) {
      if (index == line.length() || (!isInQuotes && line.charAt(index) == format.delimiter())) {
        String text = field.toString();
        cells.add(!hasQuotes && text.equals(format.nullText()) ? null : Value.of(text));
        field.setLength(0);
        hasQuotes = false;
      } else if (line.charAt(index) != QUOTE) {
        field.append(line.charAt(index));
      } else {
        if (!isInQuotes && hasQuotes && line.charAt(index - 1) == QUOTE) {
          field.append(QUOTE);
        }
        isInQuotes = !isInQuotes;
        hasQuotes = true;
      }
    }
    return cells;
  }
}
