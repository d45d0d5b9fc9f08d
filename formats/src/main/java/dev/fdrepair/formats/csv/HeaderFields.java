package dev.fdrepair.formats.csv;

import com.google.common.base.CharMatcher;
import dev.fdrepair.formats.io.TextFiles;
import java.util.BitSet;
import java.util.List;

/**
 * Recognizes the headers that concatenating CSV files leaves among the rows. It compares the fields
 * of one record at a time with the column names, ignoring letter case and padding.
 */
final class HeaderFields {
  enum Match {
    NONE,
    SAME_ORDER,
    OTHER_ORDER
  }

  /** After the byte order mark of an appended file, the parser takes quotes as text. */
  private static final CharMatcher PADDING = CharMatcher.anyOf(" \t\"" + TextFiles.BYTE_ORDER_MARK);

  private final List<String> names;
  private final BitSet matchedNames = new BitSet();
  private Match match = Match.NONE;

  /** {@code fields} is empty for a file without a header. */
  HeaderFields(List<String> fields) {
    names =
        fields.reversed().stream()
            .map(PADDING::trimFrom)
            .dropWhile(String::isEmpty)
            .toList()
            .reversed();
  }

  void clear() {
    matchedNames.clear();
    match = names.isEmpty() ? Match.NONE : Match.SAME_ORDER;
  }

  /** Whether {@link #addField} can still change the result. */
  boolean isMatching() {
    return match != Match.NONE;
  }

  void addField(int index, CharSequence field) {
    int start = 0;
    int end = field.length();
    while (start < end && PADDING.matches(field.charAt(start))) {
      start++;
    }
    while (start < end && PADDING.matches(field.charAt(end - 1))) {
      end--;
    }
    for (int name = matchedNames.nextClearBit(0);
        name < names.size();
        name = matchedNames.nextClearBit(name + 1)) {
      if (equalsIgnoringCase(names.get(name), field, start, end)) {
        matchedNames.set(name);
        match = name == index || !isMatching() ? match : Match.OTHER_ORDER;
        return;
      }
    }
    if (index < names.size() || start < end) {
      match = Match.NONE;
    }
  }

  /** Returns the result for the fields that were added since {@link #clear}. */
  Match getMatch() {
    return isMatching() && matchedNames.cardinality() == names.size() ? match : Match.NONE;
  }

  private static boolean equalsIgnoringCase(String name, CharSequence text, int start, int end) {
    if (name.length() != end - start) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      if (Character.toLowerCase(name.charAt(index))
          != Character.toLowerCase(text.charAt(start + index))) {
        return false;
      }
    }
    return true;
  }
}
