package dev.fdrepair.repair.table;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueFeature;
import java.util.Set;

/**
 * The type of the values that a sample shows in one column. It decides which values cannot be data
 * there: None among streets, but not among three plans; NA among names, but not among country
 * codes. Immutable.
 */
public final class ValueDomain {
  /** The domain of a column that was not sampled. It has every value. */
  public static final ValueDomain UNKNOWN = new ValueDomain();

  /** A property of the column holds for at least this share of its distinct values. */
  private static final double MIN_CONFORMING_SHARE = 0.9;

  private static final int MAX_CATEGORY_COUNT = 16;
  private static final int MIN_CATEGORY_CELL_COUNT = 8;

  /** A category is at most so many times rarer than the column's average one. */
  private static final int MAX_CATEGORY_RARITY = 4;

  private enum Type {
    UNKNOWN,
    /** Mostly letters: names, cities, streets. */
    TEXT,
    /** Mostly digits: amounts, dates, phone numbers. */
    NUMERIC,
    OTHER
  }

  private final Type type;
  private final Set<Value> categories;

  /** A value with the length and shape that nearly all have, or the empty string. */
  private final Value codeExample;

  private ValueDomain() {
    type = Type.UNKNOWN;
    categories = Set.of();
    codeExample = Value.of("");
  }

  /** Derives the domain from the non-NULL {@code cells} of a sample. */
  public ValueDomain(Multiset<Value> cells) {
    categories = findCategories(cells);
    Set<Value> values =
        ImmutableSet.copyOf(
            Sets.filter(cells.elementSet(), value -> !NullMarkers.resemblesMarker(value)));
    long letterCount = 0;
    long digitCount = 0;
    int valuesWithDigitCount = 0;
    for (Value value : values) {
      letterCount += countLetters(value);
      digitCount += countDigits(value);
      valuesWithDigitCount += Math.min(1, countDigits(value));
    }
    codeExample = findCodeExample(values);
    type =
        digitCount > 2 * letterCount && valuesWithDigitCount >= MIN_CONFORMING_SHARE * values.size()
            ? Type.NUMERIC
            : letterCount > digitCount ? Type.TEXT : Type.OTHER;
  }

  /** Whether the values are mostly letters, and no codes of one format. */
  public boolean isFreeText() {
    return type == Type.TEXT && codeExample.getLength() == 0;
  }

  /** Whether {@code value} is a word for a missing value that this column does not use as data. */
  public boolean isUnusedNullWord(Value value) {
    return type != Type.UNKNOWN
        && NullMarkers.isAmbiguousNullWord(value)
        && !categories.contains(value)
        && !haveSameFormat(value, codeExample);
  }

  /** Whether {@code value} has no digit in a numeric column, in any language or notation. */
  public boolean lacksNumber(Value value) {
    return type == Type.NUMERIC && countDigits(value) == 0 && !categories.contains(value);
  }

  /** Whether {@code value} has no letter in a column of text. */
  public boolean lacksText(Value value) {
    return type == Type.TEXT && countLetters(value) == 0;
  }

  private static Set<Value> findCategories(Multiset<Value> cells) {
    int distinctCount = cells.elementSet().size();
    return distinctCount > MAX_CATEGORY_COUNT
        ? Set.of()
        : ImmutableSet.copyOf(
            Sets.filter(
                cells.elementSet(),
                value ->
                    cells.count(value) >= MIN_CATEGORY_CELL_COUNT
                        && MAX_CATEGORY_RARITY * distinctCount * cells.count(value)
                            >= cells.size()));
  }

  /** Finds the most frequent format by the majority vote of Boyer and Moore. */
  private static Value findCodeExample(Set<Value> values) {
    Value candidate = Value.of("");
    int lead = 0;
    for (Value value : values) {
      candidate = lead == 0 ? value : candidate;
      lead += haveSameFormat(value, candidate) ? 1 : -1;
    }
    int conformingCount = 0;
    for (Value value : values) {
      conformingCount += haveSameFormat(value, candidate) ? 1 : 0;
    }
    return conformingCount >= MIN_CONFORMING_SHARE * values.size() ? candidate : Value.of("");
  }

  private static boolean haveSameFormat(Value left, Value right) {
    return left.getLength() == right.getLength()
        && ValueFeature.hashShape(left.getBytes()) == ValueFeature.hashShape(right.getBytes());
  }

  /** Each byte of a non-ASCII character counts as a letter. */
  private static int countLetters(Value value) {
    int count = 0;
    for (byte character : value.getBytes()) {
      count += character < 0 || Character.isLetter(character) ? 1 : 0;
    }
    return count;
  }

  private static int countDigits(Value value) {
    int count = 0;
    for (byte character : value.getBytes()) {
      count += character >= '0' && character <= '9' ? 1 : 0;
    }
    return count;
  }
}
