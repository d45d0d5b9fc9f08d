package dev.fdrepair.repair.collective;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.wire.MessageReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The combiner of top-k reductions. */
public final class SortedLists {
  /** Selects the least element of any list, if there is one. */
  public static final Reduction<List<Value>> LEAST_VALUE =
      new Reduction<>(
          new RecordCodec<Value>(
                  (value, writer) -> writer.writeValue(value), MessageReader::readNonNullValue)
              .toListCodec(),
          (left, right) -> mergeFirst(left, right, Comparator.naturalOrder(), 1));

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
