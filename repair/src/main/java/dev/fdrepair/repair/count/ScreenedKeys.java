package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.ProjectionIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The indexes of one determinant, by screen number. A full pass has one, which covers all keys. An
 * incremental pass adds one whenever a call needs keys that no earlier index covers. Each key
 * belongs to the first index that covers it, and all workers agree on that.
 */
final class ScreenedKeys {
  static final int NOT_SCREENED = -1;

  private final List<LongPredicate> coverages = new ArrayList<>();
  private final List<ProjectionIndex> indexes = new ArrayList<>();

  /** Returns the screen number of the added index. */
  int addIndex(ProjectionIndex index, LongPredicate coversKeyHash) {
    coverages.add(coversKeyHash);
    indexes.add(index);
    return indexes.size() - 1;
  }

  /** Returns the number of the index that has this key's rows, or {@link #NOT_SCREENED}. */
  int findScreenNumber(long keyHash) {
    for (int screenNumber = 0; screenNumber < coverages.size(); screenNumber++) {
      if (coverages.get(screenNumber).test(keyHash)) {
        return screenNumber;
      }
    }
    return NOT_SCREENED;
  }

  boolean isScreened(long keyHash) {
    return findScreenNumber(keyHash) != NOT_SCREENED;
  }

  ProjectionIndex getIndex(int screenNumber) {
    return indexes.get(screenNumber);
  }
}
