package dev.fdrepair.sql.copy;

import dev.fdrepair.sql.type.TextDecoding;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.regex.Pattern;

/** Parses COPY's text format. */
final class TextRecords extends CopyRecords {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private final char delimiter;
  private boolean isDeclaredRow;

  TextRecords(Reader reader, CopyFormat format, int fieldCount) {
    super(reader, format, '\\', fieldCount);
    delimiter = format.delimiter();
  }

  @Override
  boolean isDeclaredRow() {
    return isDeclaredRow;
  }

  @Override
  void skipEscapedText() throws IOException {
    checkFormat(readCharacter() >= 0, "the data ends with a backslash");
  }

  @Override
  void splitLine(char[] text, int start, int end, boolean hasEscape) {
    for (int fieldStart = start, index = start; index <= end; fieldStart = ++index) {
      boolean isEscaped = false;
      for (; index < end && text[index] != delimiter; index++) {
        if (text[index] == '\\') {
          isEscaped = true;
          index++;
        }
      }
      isDeclaredRow =
          index == end
              && isEscaped
              && OCTAL_ESCAPE
                  .matcher(CharBuffer.wrap(text, fieldStart, index - fieldStart))
                  .lookingAt();
      if (isEscaped && !isNullText(fieldStart, index)) {
        String cell =
            TextDecoding.unescapeCopyField(new String(text, fieldStart, index - fieldStart));
        cell.getChars(0, cell.length(), text, fieldStart);
        addCell(fieldStart, cell.length());
      } else {
        addPlainCell(fieldStart, index);
      }
    }
  }
}
