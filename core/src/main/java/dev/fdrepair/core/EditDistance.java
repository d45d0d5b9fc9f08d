package dev.fdrepair.core;

import java.util.Arrays;

/** The Levenshtein distance of byte strings, in time proportional to length times limit. */
public final class EditDistance {
  private EditDistance() {}

  /** Returns the distance of the two strings, or {@code limit + 1} if it exceeds {@code limit}. */
  public static int computeDistance(byte[] left, byte[] right, int limit) {
    int exceeded = limit + 1;
    if (Math.abs(left.length - right.length) > limit) {
      return exceeded;
    }
    // A common prefix and suffix do not change the distance, and are nearly all of a typo.
    int start = Arrays.mismatch(left, right);
    if (start < 0) {
      return 0;
    }
    int leftEnd = left.length;
    int rightEnd = right.length;
    while (leftEnd > start && rightEnd > start && left[leftEnd - 1] == right[rightEnd - 1]) {
      leftEnd--;
      rightEnd--;
    }
    int maxLength = Math.max(leftEnd, rightEnd) - start;
    // The rests differ in their first and last bytes.
    return maxLength == 1 || Math.min(leftEnd, rightEnd) == start
        ? Math.min(exceeded, maxLength)
        : computeInBand(left, right, start, leftEnd - start, rightEnd - start, limit);
  }

  /** Compares the bytes from {@code start} on, with the given lengths. */
  private static int computeInBand(
      byte[] left, byte[] right, int start, int leftLength, int rightLength, int limit) {
    int exceeded = limit + 1;
    // band[k] is the distance between the first i bytes of left and i + k - limit - 1 of right.
    int[] band = new int[2 * limit + 3];
    for (int k = 0; k < band.length; k++) {
      band[k] = k > limit ? k - limit - 1 : exceeded;
    }

    for (int i = 1; i <= leftLength; i++) {
      int minimum = exceeded;
      for (int k = 1; k < band.length - 1; k++) {
        int j = i + k - limit - 1;
        if (j < 0 || j > rightLength) {
          band[k] = exceeded;
        } else {
          int substitution =
              band[k] + (j > 0 && left[start + i - 1] == right[start + j - 1] ? 0 : 1);
          band[k] = Math.min(substitution, Math.min(band[k - 1], band[k + 1]) + 1);
          minimum = Math.min(minimum, band[k]);
        }
      }
      if (minimum > limit) {
        return exceeded;
      }
    }
    return Math.min(exceeded, band[rightLength - leftLength + limit + 1]);
  }
}
