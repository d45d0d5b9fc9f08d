package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The words that only one source writes in a column, such as its abbreviation of Road. A word is
 * known by its hash.
 */
final class SourceWords {
  private final Long2LongOpenHashMap sourceMasksByWord = new Long2LongOpenHashMap();

  /** Learns from the distinct sampled values of each source. */
  SourceWords(List<List<Value>> valuesBySource) {
    List<LongArrayList> wordsBySource =
        valuesBySource.stream().map(SourceWords::listWordsOfPhrases).toList();
    var totalCounts = new Long2IntOpenHashMap(wordsBySource.stream().mapToInt(List::size).sum());
    wordsBySource.forEach(words -> words.forEach(word -> totalCounts.addTo(word, 1)));
    double valueCount = valuesBySource.stream().mapToInt(List::size).sum();
    for (int source = 0; source < wordsBySource.size(); source++) {
      double share = valuesBySource.get(source).size() / valueCount;
      double information = -StrictMath.log(share);
      LongArrayList words = wordsBySource.get(source);
      var counts = new Long2IntOpenHashMap(words.size());
      words.forEach(word -> counts.addTo(word, 1));
      for (int index = 0; index < words.size(); index++) {
        long word = words.getLong(index);
        int count = counts.get(word);
        if (count > 1
            && information * count > SourceFormats.MIN_SIGNIFICANCE
            && count * (1 - share)
                >= SourceFormats.MIN_CONSISTENCY_RATIO * (totalCounts.get(word) - count) * share) {
          sourceMasksByWord.put(word, sourceMasksByWord.get(word) | (1L << source));
        }
      }
    }
  }

  /**
   * Returns the mask of the sources whose own word {@code value} has and {@code original} lacks.
   */
  long findSources(Value value, Value original) {
    if (sourceMasksByWord.isEmpty()) {
      return 0;
    }
    var words = new LongArrayList();
    addWords(value, words);
    int wordCount = words.size();
    addWords(original, words);
    long sourceMask = 0;
    for (int index = 0; index < wordCount; index++) {
      long word = words.getLong(index);
      long mask = sourceMasksByWord.get(word);
      sourceMask |= mask != 0 && words.lastIndexOf(word) < wordCount ? mask : 0;
    }
    return sourceMask;
  }

  /** Omits the values that have only one word. */
  private static LongArrayList listWordsOfPhrases(List<Value> values) {
    var words = new LongArrayList();
    for (Value value : values) {
      int start = words.size();
      addWords(value, words);
      if (words.size() == start + 1) {
        words.size(start);
      }
    }
    return words;
  }

  private static void addWords(Value value, LongArrayList words) {
    byte[] bytes = value.getBytes();
    for (int start = 0, end = 0; end <= bytes.length; end++) {
      if (end == bytes.length || bytes[end] == ' ') {
        if (end > start) {
          words.add(Hashes.hashStable(bytes, start, end - start));
        }
        start = end + 1;
      }
    }
  }
}
