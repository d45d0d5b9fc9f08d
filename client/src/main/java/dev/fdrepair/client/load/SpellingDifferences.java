package dev.fdrepair.client.load;

import dev.fdrepair.client.load.proto.SpellingDifference;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sums differences by key column and kind. Not thread-safe. */
public final class SpellingDifferences {
  /** The count of different pairs of cells saturates at this value. */
  private static final int MAX_CELL_PAIRS = 1_024;

  private record Category(int keyIndex, SpellingDifference.Kind kind) {}

  private final Map<Category, Sum> sums = new LinkedHashMap<>();

  public void addDifference(SpellingDifference difference) {
    sums.computeIfAbsent(new Category(difference.getKeyIndex(), difference.getKind()), Sum::new)
        .addDifference(difference);
  }

  public List<SpellingDifference> toList() {
    return sums.values().stream().map(Sum::toMessage).toList();
  }

  private static final class Sum {
    private final SpellingDifference.Builder total;
    private final Set<Long> distinctCellPairs = new LinkedHashSet<>();
    private final Set<Long> conflictingCellPairs = new LinkedHashSet<>();

    Sum(Category category) {
      total =
          SpellingDifference.newBuilder().setKeyIndex(category.keyIndex()).setKind(category.kind());
    }

    void addDifference(SpellingDifference difference) {
      if (difference.getConflictCount() > 0
          && (total.getConflictCount() == 0
              || difference.getMaxCounter() > total.getMaxCounter())) {
        total
            .setStoredKey(difference.getStoredKey())
            .setInsertedKey(difference.getInsertedKey())
            .setMaxCounter(difference.getMaxCounter());
      }
      total
          .setDistinctPairCount(total.getDistinctPairCount() + difference.getDistinctPairCount())
          .setConflictCount(total.getConflictCount() + difference.getConflictCount())
          .setInsertsShorterText(
              total.getInsertsShorterText() || difference.getInsertsShorterText())
          .setHasStoredPair(total.getHasStoredPair() || difference.getHasStoredPair())
          .setHasLoadedPair(total.getHasLoadedPair() || difference.getHasLoadedPair());
      addCellPairs(distinctCellPairs, difference.getDistinctCellPairsList());
      addCellPairs(conflictingCellPairs, difference.getConflictingCellPairsList());
    }

    SpellingDifference toMessage() {
      return total
          .clone()
          .addAllDistinctCellPairs(distinctCellPairs)
          .addAllConflictingCellPairs(conflictingCellPairs)
          .build();
    }

    private static void addCellPairs(Set<Long> cellPairs, List<Long> hashes) {
      for (Long hash : hashes) {
        if (cellPairs.size() < MAX_CELL_PAIRS) {
          cellPairs.add(hash);
        }
      }
    }
  }
}
