package dev.fdrepair.repair.collective;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The combiner of top-k reductions. */
public final class SortedLists {
  private SortedLists() {}

  /** Returns the first {@code limit} elements, in {@code order}, of both lists together. */
  public static <T> List<T> mergeFirst(
      List<T> left, List<T> right, Comparator<T> order, int limit) {
    List<T> merged = new ArrayList<>(left);
    merged.addAll(right);
    merged.sort(order);
    return List.copyOf(merged.subList(0, Math.min(limit, merged.size())));
  }
}
