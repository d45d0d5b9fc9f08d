package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;

/** The number of sampled majority cells with each word of a column, by hash. Immutable. */
final class WordCounts {
  private final Int2IntMap cellCountsByWord = new Int2IntOpenHashMap();

  WordCounts(SampledValues values) {
    for (int index = 0; index < values.getSize(); index++) {
      int cellCount = values.getMajorityCount(index);
      ValueSimilarity.hashWords(values.getValue(index))
          .forEach(word -> cellCountsByWord.mergeInt(word, cellCount, Integer::sum));
    }
  }

  /**
   * Counts the cells with the rarest word of {@code value} that {@code other} lacks. Returns {@link
   * Integer#MAX_VALUE} if it has no such word.
   */
  int countRarestOwnWord(Value value, Value other) {
    IntSet words = ValueSimilarity.hashWords(value);
    words.removeAll(ValueSimilarity.hashWords(other));
    return words.intStream().map(cellCountsByWord).min().orElse(Integer.MAX_VALUE);
  }
}
