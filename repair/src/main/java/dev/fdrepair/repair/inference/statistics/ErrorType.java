package dev.fdrepair.repair.inference.statistics;

import dev.fdrepair.core.EditDistance;
import dev.fdrepair.core.Value;
import org.jspecify.annotations.Nullable;

/** How a wrong value relates to the correct one. */
enum ErrorType {
  /** The cell is NULL. */
  OMISSION,
  /** The cell is within a small edit distance of the correct value. */
  TYPO,
  /** The cell holds an unrelated value, typically that of another row. */
  SUBSTITUTION;

  private static final int BYTES_PER_EXTRA_EDIT = 8;
  private static final int MAX_EDIT_COUNT = 16;
  private static final int MAX_COMPARED_LENGTH = 1024;

  /** Returns the number of edits that make {@code wrong} a typo of {@code correct}, or else 0. */
  static int countTypoEdits(Value wrong, Value correct) {
    int length = Math.max(wrong.getLength(), correct.getLength());
    if (length > MAX_COMPARED_LENGTH) {
      return 0;
    }
    int limit = Math.min(MAX_EDIT_COUNT, 1 + length / BYTES_PER_EXTRA_EDIT);
    int distance = EditDistance.computeDistance(wrong.getBytes(), correct.getBytes(), limit);
    return distance > limit ? 0 : distance;
  }

  static ErrorType classifyError(@Nullable Value wrong, Value correct) {
    if (wrong == null) {
      return OMISSION;
    }
    return countTypoEdits(wrong, correct) > 0 ? TYPO : SUBSTITUTION;
  }
}
