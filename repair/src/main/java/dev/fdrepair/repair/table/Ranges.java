package dev.fdrepair.repair.table;

/** Searches consecutive index ranges, some of which may be empty. */
public final class Ranges {
  private Ranges() {}

  /** Returns the r for which {@code bounds[r] <= index < bounds[r + 1]}. */
  public static int findRange(int[] bounds, int index) {
    int low = 0;
    int high = bounds.length - 1;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (bounds[middle] <= index) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
