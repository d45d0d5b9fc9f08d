package dev.fdrepair.repair.screen;

/**
 * Copies {@code array[indexes[i]]} for each i below a count. These loops have no branch, so their
 * cache misses overlap, unlike those of the same reads inside a loop that acts on each element.
 */
final class Gather {
  private Gather() {}

  static int[] selectInts(int[] array, int[] indexes, int count) {
    int[] selected = new int[count];
    for (int i = 0; i < count; i++) {
      selected[i] = array[indexes[i]];
    }
    return selected;
  }

  static long[] selectLongs(long[] array, int[] indexes, int count) {
    long[] selected = new long[count];
    for (int i = 0; i < count; i++) {
      selected[i] = array[indexes[i]];
    }
    return selected;
  }
}
