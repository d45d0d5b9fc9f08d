package dev.fdrepair.repair.decision.statistics;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import dev.fdrepair.core.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The words that only one source writes in a column, such as its abbreviation of Road. */
final class SourceWords {
  private static final Splitter WORD_SPLITTER = Splitter.on(' ').omitEmptyStrings();

  private final Map<String, Long> sourceMasksByWord = new HashMap<>();

  /** Learns from the distinct sampled values of each source. */
  SourceWords(List<List<Value>> valuesBySource) {
    Map<String, int[]> countsByWord = new HashMap<>();
    for (int source = 0; source < valuesBySource.size(); source++) {
      for (Value value : valuesBySource.get(source)) {
        List<String> words =
            Bytes.contains(value.getBytes(), (byte) ' ')
                ? WORD_SPLITTER.splitToList(value.toString())
                : List.of();
        for (int index = 0; words.size() > 1 && index < words.size(); index++) {
          countsByWord
              .computeIfAbsent(words.get(index), _ -> new int[valuesBySource.size()])[source]++;
        }
      }
    }
    double valueCount = valuesBySource.stream().mapToInt(List::size).sum();
    countsByWord.forEach((word, counts) -> {
      int wordCount = 0;
      for (int count : counts) {
        wordCount += count;
      }
      for (int source = 0; wordCount > 1 && source < counts.length; source++) {
        double share = valuesBySource.get(source).size() / valueCount;
        if (counts[source] > 1
            && counts[source] * (1 - share)
                >= SourceFormats.MIN_CONSISTENCY_RATIO * (wordCount - counts[source]) * share
            && -StrictMath.log(share) * counts[source] > SourceFormats.MIN_SIGNIFICANCE) {
          sourceMasksByWord.merge(word, 1L << source, (left, right) -> left | right);
        }
      }
    });
  }

  /**
   * Returns the mask of the sources whose own word {@code value} has and {@code original} lacks.
   */
  long findSources(Value value, Value original) {
    if (sourceMasksByWord.isEmpty()) {
      return 0;
    }
    long sourceMask = 0;
    for (String word : WORD_SPLITTER.split(value.toString())) {
      Long mask = sourceMasksByWord.get(word);
      if (mask != null && !WORD_SPLITTER.splitToList(original.toString()).contains(word)) {
        sourceMask |= mask;
      }
    }
    return sourceMask;
  }
}
