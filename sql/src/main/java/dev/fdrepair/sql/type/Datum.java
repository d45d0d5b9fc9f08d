package dev.fdrepair.sql.type;

import org.jspecify.annotations.Nullable;

/**
 * The value of a literal or a parameter.
 *
 * @param text the value as the client wrote it, or null for NULL
 * @param isNumber whether it is a numeric literal or has a numeric parameter type
 */
public record Datum(@Nullable String text, boolean isNumber) {
  public static final Datum NULL = ofText(null);

  public static Datum ofText(@Nullable String text) {
    return new Datum(text, false);
  }

  public static Datum ofNumber(@Nullable String text) {
    return new Datum(text, true);
  }

  public int getLength() {
    return text == null ? 0 : text.length();
  }
}
