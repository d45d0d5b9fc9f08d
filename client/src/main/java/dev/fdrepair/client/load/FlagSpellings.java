package dev.fdrepair.client.load;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Compares the values of a flag column, which writers spell according to the column's type. */
final class FlagSpellings {
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?\\d{1,40}([.,]\\d{0,40})?(e[+-]?\\d{1,3})?");
  private static final Set<String> TRUE_TEXTS = Set.of("true", "t", "yes", "y", "1");
  private static final Set<String> FALSE_TEXTS = Set.of("false", "f", "no", "n", "0");

  private FlagSpellings() {}

  /**
   * Whether the texts are equal apart from spaces, letter case and the notation of a number or a
   * boolean.
   */
  static boolean canBeEqual(String firstText, String secondText) {
    String first = normalizeText(firstText);
    String second = normalizeText(secondText);
    // Two single letters, such as T and Y, can be codes of different operations.
    return first.equals(second)
        || (!(isLetter(first) && isLetter(second))
            && ((TRUE_TEXTS.contains(first) && TRUE_TEXTS.contains(second))
                || (FALSE_TEXTS.contains(first) && FALSE_TEXTS.contains(second))));
  }

  private static boolean isLetter(String text) {
    return text.length() == 1 && Character.isLetter(text.charAt(0));
  }

  private static String normalizeText(String text) {
    String folded = text.strip().toLowerCase(Locale.ROOT);
    return NUMBER.matcher(folded).matches()
        ? new BigDecimal(folded.replace(',', '.')).stripTrailingZeros().toString()
        : folded;
  }
}
