package dev.fdrepair.workload.timeline;

import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.SyllableNames;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The random draws of a timeline. Not thread-safe. */
final class Sampler implements RandomGenerator {
  private final SplittableRandom random;
  private final Set<String> uniqueValues = new HashSet<>();
  private final RowBuffer nameBuffer = new RowBuffer();

  Sampler(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return random.nextLong();
  }

  boolean drawBoolean(double probability) {
    return nextDouble() < probability;
  }

  /** Returns an index of {@code weights}, with a probability proportional to its weight. */
  int drawWeightedIndex(int... weights) {
    int remainder = nextInt(Arrays.stream(weights).sum());
    int index = 0;
    while (remainder >= weights[index]) {
      remainder -= weights[index++];
    }
    return index;
  }

  /** Returns a geometrically distributed count of at least 1. */
  int drawCount(double mean) {
    int count = 1;
    while (!drawBoolean(1 / mean)) {
      count++;
    }
    return count;
  }

  <T> T drawItem(List<T> items) {
    return items.get(nextInt(items.size()));
  }

  /** Prefers early items: the first quarter receives half of the draws. */
  <T> T drawSkewedItem(List<T> items) {
    return items.get(drawSkewedIndex(items.size()));
  }

  <T> List<T> shuffleItems(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, this);
    return shuffled;
  }

  /** Returns one of {@code nameCount} names of uneven frequency. */
  String drawName(int nameCount) {
    nameBuffer.clear();
    SyllableNames.appendName(nameBuffer, drawSkewedIndex(nameCount) * 37L + nameCount).endCell();
    return nameBuffer.toStrings()[0];
  }

  /** Replaces each {@code #} of {@code pattern} with a digit and each {@code ?} with a letter. */
  String drawCode(String pattern) {
    char[] code = pattern.toCharArray();
    for (int index = 0; index < code.length; index++) {
      if (code[index] == '#') {
        code[index] = (char) ('0' + nextInt(10));
      } else if (code[index] == '?') {
        code[index] = (char) ('A' + nextInt(26));
      }
    }
    return new String(code);
  }

  String drawUniqueCode(String pattern) {
    return drawUniqueValue(() -> drawCode(pattern));
  }

  /** Returns the first value of {@code generator} that this method has not returned before. */
  String drawUniqueValue(Supplier<String> generator) {
    String value = generator.get();
    while (!uniqueValues.add(value)) {
      value = generator.get();
    }
    return value;
  }

  String drawDate(int firstYear, int endYear) {
    return LocalDate.ofYearDay(nextInt(firstYear, endYear), nextInt(1, 366)).toString();
  }

  String drawAmount(int min, int bound) {
    return nextInt(min, bound) + drawCode(".##");
  }

  private int drawSkewedIndex(int count) {
    double uniform = nextDouble();
    return (int) (uniform * uniform * count);
  }
}
