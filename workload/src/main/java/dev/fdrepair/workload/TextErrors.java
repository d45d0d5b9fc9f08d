package dev.fdrepair.workload;

import com.google.common.base.Strings;
import java.util.random.RandomGenerator;

/** Errors of manual entry. */
public final class TextErrors {
  private TextErrors() {}

  /** Replaces, omits, doubles or transposes one character. The result differs from {@code text}. */
  public static String addTypo(String text, RandomGenerator random) {
    if (text.length() < 2) {
      return text + "x";
    }
    String result = text;
    while (result.equals(text)) {
      int index = random.nextInt(1, text.length());
      char character = text.charAt(index);
      var typo = new StringBuilder(text);
      switch (random.nextInt(5)) {
        case 0 -> typo.deleteCharAt(index);
        case 1 -> typo.insert(index, character);
        case 2 -> typo.deleteCharAt(index).insert(index - 1, character);
        default -> typo.setCharAt(index, drawSimilarCharacter(character, random));
      }
      result = typo.toString();
    }
    return result;
  }

  /** Names the difference between two unequal values, of which an empty one is NULL. */
  static String classifyError(String dirty, String clean) {
    if (dirty.isEmpty() || clean.isEmpty()) {
      return dirty.isEmpty() ? "missing value" : "placeholder";
    }
    int commonLength =
        Strings.commonPrefix(dirty, clean).length() + Strings.commonSuffix(dirty, clean).length();
    return commonLength + 1 >= Math.max(dirty.length(), clean.length())
        ? "one character differs"
        : "other value";
  }

  private static char drawSimilarCharacter(char character, RandomGenerator random) {
    return (char)
        (Character.isDigit(character) ? '0' + random.nextInt(10) : 'a' + random.nextInt(26));
  }
}
