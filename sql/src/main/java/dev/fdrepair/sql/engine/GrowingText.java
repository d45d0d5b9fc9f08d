package dev.fdrepair.sql.engine;

import com.google.common.base.Joiner;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.sql.type.ArrayText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions whose result can be a multiple of their input. The engine's memory limit does not
 * cover the values of an expression, so these have their own.
 */
final class GrowingText {
  private static final int MAX_LENGTH = 20_000;

  private GrowingText() {}

  /** Throws if a result of {@code resultLength} is long, and longer than {@code input}. */
  static void checkLength(String input, long resultLength) {
    if (resultLength > input.length()) {
      RowLimits.checkLimit(
          "the length to which a function can expand a text", resultLength, MAX_LENGTH);
    }
  }

  static String repeat(String text, int count) {
    checkLength(text, (long) text.length() * count);
    return text.repeat(Math.max(0, count));
  }

  static String replace(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    long matchCount = ((long) text.length() - text.replace(target, "").length()) / target.length();
    checkLength(text, text.length() + matchCount * ((long) replacement.length() - target.length()));
    return text.replace(target, replacement);
  }

  /** {@code array} is the text of an array, or of a vector, which has no braces. */
  static String joinElements(String array, String delimiter) {
    List<@Nullable String> elements =
        ArrayText.parseElements(
            array.startsWith("{") ? array : "{" + array.replace(' ', ',') + "}");
    checkLength(array, array.length() + elements.size() * (delimiter.length() - 1L));
    return Joiner.on(delimiter).skipNulls().join(elements);
  }

  /** Truncates {@code text} to {@code length} characters, or extends it with {@code fill}. */
  static String pad(String text, int length, String fill, boolean isLeft) {
    checkLength(text, length);
    int missingCount = Math.max(0, length) - text.codePointCount(0, text.length());
    if (missingCount <= 0 || fill.isEmpty()) {
      return text.substring(0, text.offsetByCodePoints(text.length(), Math.min(0, missingCount)));
    }
    String fills = fill.repeat(Math.ceilDiv(missingCount, fill.codePointCount(0, fill.length())));
    String padding = fills.substring(0, fills.offsetByCodePoints(0, missingCount));
    return isLeft ? padding + text : text + padding;
  }
}
