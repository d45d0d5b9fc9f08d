package dev.fdrepair.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/** Shortens text that is stored or repeated as a label. */
public final class Abbreviations {
  /** The longest label that stays whole, in characters. */
  public static final int MAX_LABEL_LENGTH = 1_000;

  public static final String ELLIPSIS = "...";

  private static final int SUFFIX_LENGTH = 50;

  private Abbreviations() {}

  /**
   * Returns {@code text}, or its start and a hash if it is longer than {@code maxLength}, so that
   * different texts stay different.
   */
  public static String abbreviateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    int end = text.offsetByCodePoints(maxLength - SUFFIX_LENGTH, -1);
    return "%s... [%d characters, #%016x]"
        .formatted(
            text.substring(0, end),
            text.length(),
            Hashing.sha256().hashString(text, UTF_8).asLong());
  }

  /**
   * Returns at most {@code maxLength} characters, ending in "..." if any are omitted. It splits no
   * surrogate pair.
   */
  public static String truncateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    int end = maxLength - ELLIPSIS.length();
    return text.substring(0, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end) + ELLIPSIS;
  }
}
