package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import dev.fdrepair.formats.io.TextFiles;
import java.util.List;

/**
 * Recognizes the copies of a CSV header that concatenating files leaves among the rows. Such a row
 * can also be data, so it is skipped only if it repeats the file's byte order mark too.
 */
record HeaderFields(List<String> fields, boolean hasByteOrderMark) {
  /** After the byte order mark of an appended file, the parser takes quotes as text. */
  private static final CharMatcher PADDING = CharMatcher.anyOf(" \t\"" + TextFiles.BYTE_ORDER_MARK);

  HeaderFields {
    fields = fields.stream().map(PADDING::trimFrom).toList();
  }

  /** {@code text} is the start of a row whose first field is unquoted. */
  boolean repeatsByteOrderMark(CharSequence text) {
    return hasByteOrderMark && !text.isEmpty() && text.charAt(0) == TextFiles.BYTE_ORDER_MARK;
  }

  boolean matchesField(int index, CharSequence field) {
    return index < fields.size()
        && field.length() >= fields.get(index).length()
        && PADDING.trimFrom(field).equals(fields.get(index));
  }
}
