package dev.fdrepair.server.controller;

import static dev.fdrepair.core.Abbreviations.ELLIPSIS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Abbreviations;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.patch.RowPurge;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The values that only a purged row has, by column. Only the start and the hashes of a long value
 * are kept, so the memory does not depend on the size of the cells. One thread uses an instance at
 * a time.
 */
public final class PurgedValues {
  static final String REDACTED_TEXT = RowPurge.REDACTED_VALUE.toString();

  /** A label that {@link Abbreviations} shortens keeps more characters than this. */
  private static final int MAX_PREFIX_LENGTH = Abbreviations.MAX_LABEL_LENGTH / 2;

  private final SetMultimap<Integer, Prefix> prefixesByColumn = LinkedHashMultimap.create();
  private final Set<Long> textHashes = new LinkedHashSet<>();

  /** The start of a value, which is all of it if {@code isWhole}. */
  public record Prefix(String text, boolean isWhole) {
    static Prefix fromValue(String value) {
      if (value.length() <= MAX_PREFIX_LENGTH) {
        return new Prefix(value, true);
      }
      int end = value.offsetByCodePoints(MAX_PREFIX_LENGTH + 1, -1);
      return new Prefix(value.substring(0, end), false);
    }
  }

  /** Adds a value, and the label that abbreviates it, which ends with a hash of the whole. */
  public void addValue(int column, String value) {
    prefixesByColumn.put(column, Prefix.fromValue(value));
    textHashes.add(hashText(column, value));
    textHashes.add(
        hashText(column, Abbreviations.abbreviateText(value, Abbreviations.MAX_LABEL_LENGTH)));
  }

  /** Adds all values that {@link ReviewMessages#truncateValue} shortens to {@code text}. */
  public void addTruncation(int column, String text) {
    prefixesByColumn.put(
        column, new Prefix(ReviewMessages.findTruncatedPrefix(text).orElseThrow(), false));
    textHashes.add(hashText(column, text));
  }

  /** Returns the {@link RowPurge#hashCell} of each value, label and truncation. */
  public Set<Long> getTextHashes() {
    return textHashes;
  }

  public Set<Integer> getColumns() {
    return prefixesByColumn.keySet();
  }

  public Set<Prefix> getValues(int column) {
    return prefixesByColumn.get(column);
  }

  /** {@code value} may be a label that abbreviates a cell. */
  boolean containsValue(int column, String value) {
    return textHashes.contains(hashText(column, value))
        || textHashes.contains(hashText(column, ReviewMessages.truncateValue(Value.of(value))));
  }

  private static long hashText(int column, String text) {
    return RowPurge.hashCell(column, Value.of(text));
  }

  /**
   * Replaces each value that {@code message} has as whole words, or cut off by an ellipsis. A
   * message does not record the columns of its values, so those of all columns are replaced.
   */
  String redactMessage(String message) {
    if (message.isEmpty()) {
      return message;
    }
    List<Prefix> prefixes =
        prefixesByColumn.values().stream()
            .filter(prefix -> !prefix.text().isBlank())
            .flatMap(prefix ->
                List.of(prefix, new Prefix(prefix.text().replace("'", "''"), prefix.isWhole()))
                    .stream())
            .distinct()
            .toList();
    var redacted = new StringBuilder();
    for (int start = 0; start < message.length(); ) {
      int end = start;
      if (!isWordCharacter(message, start - 1)) {
        for (Prefix prefix : prefixes) {
          end = Math.max(end, findMatchEnd(message, start, prefix));
        }
      }
      if (end > start) {
        redacted.append(REDACTED_TEXT);
        start = end;
      } else {
        redacted.append(message.charAt(start++));
      }
    }
    return redacted.toString();
  }

  /** Returns the end of the quotation of the value that begins at {@code start}, or else that. */
  private static int findMatchEnd(String message, int start, Prefix prefix) {
    String text = prefix.text();
    int end = start;
    while (end < message.length()
        && end - start < text.length()
        && message.charAt(end) == text.charAt(end - start)) {
      end++;
    }
    if (end - start == text.length() && !prefix.isWhole()) {
      // The rest of the value is unknown, so it may extend to the end of the message.
      return message.length();
    }
    if (end - start == text.length() && !isWordCharacter(message, end)) {
      return end;
    }
    // The value itself may have periods where the ellipsis begins.
    for (int cut = end; cut > start && cut >= end - ELLIPSIS.length(); cut--) {
      if (message.startsWith(ELLIPSIS, cut)) {
        return cut + ELLIPSIS.length();
      }
    }
    return start;
  }

  private static boolean isWordCharacter(String text, int index) {
    return index >= 0
        && index < text.length()
        && (Character.isLetterOrDigit(text.charAt(index)) || text.charAt(index) == '_');
  }
}
