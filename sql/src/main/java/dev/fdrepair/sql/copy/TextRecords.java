package dev.fdrepair.sql.copy;

import dev.fdrepair.core.Value;
import dev.fdrepair.sql.type.TextDecoding;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses COPY's text format. */
final class TextRecords extends CopyRecords {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private String lastField = "";

  TextRecords(Reader reader, CopyFormat format, int fieldCount) {
    super(reader, format, '\\', fieldCount);
  }

  @Override
  boolean isDeclaredRow() {
    return OCTAL_ESCAPE.matcher(lastField).lookingAt();
  }

  @Override
  void readEscapedText(Reader reader, StringBuilder line) throws IOException {
    int escapedCharacter = reader.read();
    checkFormat(escapedCharacter >= 0, "the data ends with a backslash");
    appendCharacter(line, escapedCharacter);
  }

  @Override
  List<@Nullable Value> splitLine(String line, CopyFormat format) {
    List<@Nullable Value> cells = new ArrayList<>();
    int start = 0;
    for (int index = 0; index <= line.length(); index++) {
      if (index == line.length() || line.charAt(index) == format.delimiter()) {
        String field = line.substring(start, index);
        lastField = field;
        addCell(
            cells,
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
}
