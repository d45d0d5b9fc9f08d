package dev.fdrepair.repair.placeholder;

import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Merges the sorted, bounded lists of keys that workers report. */
public final class KeyLists {
  /** Bounds the list that the pass reports, but not the rewrites. */
  private static final int MAX_LISTED_COUNT = 1000;

  private static final Comparator<Condition> ORDER =
      Comparator.comparingInt(Condition::column).thenComparing(Condition::value);
  private static final RecordCodec<Condition> CODEC =
      new RecordCodec<>(
          (condition, writer) -> {
            writer.writeVarint(condition.column());
            writer.writeValue(condition.value());
          },
          reader -> new Condition(reader.readInt(), reader.readNonNullValue()));

  /** Keeps the first {@link #MAX_LISTED_COUNT} keys. */
  public static final Reduction<List<Condition>> KEY_UNION =
      new Reduction<>(CODEC.toListCodec(), KeyLists::mergeLists);

  private KeyLists() {}

  public static List<Condition> mergeLists(List<Condition> left, List<Condition> right) {
    return Stream.concat(left.stream(), right.stream())
        .distinct()
        .sorted(ORDER)
        .limit(MAX_LISTED_COUNT)
        .toList();
  }
}
