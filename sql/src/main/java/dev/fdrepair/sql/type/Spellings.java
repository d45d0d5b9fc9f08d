package dev.fdrepair.sql.type;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The cells that equal a boolean or a UUID in a comparison. They are few, so that a shard or an
 * index can look them up.
 */
public final class Spellings {
  private static final ImmutableSet<String> TRUE_SPELLINGS = expandLetterCases(SqlType.TRUE_WORDS);
  private static final ImmutableSet<String> FALSE_SPELLINGS =
      expandLetterCases(SqlType.FALSE_WORDS);

  private Spellings() {}

  /** {@code text} is the text format of a value of {@code type}, which is BOOLEAN or UUID. */
  public static ImmutableSet<String> listSpellings(String text, SqlType type) {
    if (type == SqlType.BOOLEAN) {
      return SqlType.parseBoolean(text) ? TRUE_SPELLINGS : FALSE_SPELLINGS;
    }
    return Stream.of(text, Ascii.toUpperCase(text))
        .flatMap(digits -> Stream.of(digits, digits.replace("-", "")))
        .flatMap(digits -> Stream.of(digits, "{" + digits + "}"))
        .collect(ImmutableSet.toImmutableSet());
  }

  private static ImmutableSet<String> expandLetterCases(Set<String> words) {
    return words.stream()
        .flatMap(word ->
            Lists.cartesianProduct(
                word.chars()
                    .mapToObj(Character::toString)
                    .map(letter -> List.of(letter, Ascii.toUpperCase(letter)))
                    .toList())
                .stream())
        .map(letters -> String.join("", letters))
        .collect(ImmutableSet.toImmutableSet());
  }
}
