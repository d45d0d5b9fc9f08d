package dev.fdrepair.client.table;

import java.util.List;

/**
 * The result of an atomic write.
 *
 * @param isApplied false if nothing was written, because the condition of the last element of
 *     {@code unmatchedMutations} did not hold
 * @param unmatchedMutations the indexes of the mutations whose conditions did not hold
 */
public record WriteResult(boolean isApplied, List<Integer> unmatchedMutations) {
  /** Whether the write's mutation number {@code index}, counted from 0, took effect. */
  public boolean isMutationApplied(int index) {
    return isApplied && !unmatchedMutations.contains(index);
  }
}
