package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.SpellingDifference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sums differences by key column and kind. Not thread-safe. */
public final class SpellingDifferences {
  private record Category(int keyIndex, SpellingDifference.Kind kind) {}

  private final Map<Category, SpellingDifference> sums = new LinkedHashMap<>();

  public void addDifference(SpellingDifference difference) {
    sums.merge(
        new Category(difference.getKeyIndex(), difference.getKind()),
        difference,
        SpellingDifferences::mergeDifferences);
  }

  public List<SpellingDifference> toList() {
    return List.copyOf(sums.values());
  }

  private static SpellingDifference mergeDifferences(
      SpellingDifference first, SpellingDifference second) {
    boolean keepsFirstExample =
        first.getConflictCount() > 0
            && first.getMaxInsertedCounter() >= second.getMaxInsertedCounter();
    return (keepsFirstExample ? first : second)
        .toBuilder()
            .setDistinctPairCount(first.getDistinctPairCount() + second.getDistinctPairCount())
            .setConflictCount(first.getConflictCount() + second.getConflictCount())
            .build();
  }
}
