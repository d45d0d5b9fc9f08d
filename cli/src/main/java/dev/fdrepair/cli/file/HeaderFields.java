package dev.fdrepair.cli.file;

import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * Recognizes the copies of a CSV header that concatenating files leaves among the rows. A row that
 * equals the header is data only if all of its fields are quoted, and the header's are not.
 *
 * @param isFullyQuoted whether all fields that are not empty are quoted
 */
record HeaderFields(List<String> fields, boolean isFullyQuoted) {
  /** After the byte order mark of an appended file, the parser takes quotes as text. */
  private static final CharMatcher PADDING = CharMatcher.anyOf(" \t\"" + TextFiles.BYTE_ORDER_MARK);

  HeaderFields {
    fields = fields.stream().map(PADDING::trimFrom).toList();
  }

  boolean matchesField(int index, CharSequence field) {
    return index < fields.size()
        && field.length() >= fields.get(index).length()
        && PADDING.trimFrom(field).equals(fields.get(index));
  }
}
