package dev.fdrepair.repair.inference;

import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Sets keys that identify nothing to NULL, which keeps the dependents of their rows. */
final class Placeholders {
  private static final Comparator<Condition> ORDER =
      Comparator.comparingInt(Condition::column).thenComparing(Condition::value);
  private static final RecordCodec<Condition> CODEC =
      new RecordCodec<>(
          (condition, writer) -> {
            writer.writeVarint(condition.column());
            writer.writeValue(condition.value());
          },
          reader -> new Condition(reader.readInt(), reader.readNonNullValue()));

  /** Bounds the reported list, but not the rewrites. */
  private static final int MAX_REPORTED_COUNT = 1000;

  private Placeholders() {}

  /** Rewrites the keys of {@code groups} to NULL, and returns them. Collective. */
  static List<Condition> removePlaceholders(InferenceContext context, List<GroupRows> groups) {
    WorkingTable table = context.table();
    List<GroupKey> keys =
        groups.stream()
            .filter(group -> table.isRewritable(getKeyColumn(group)))
            .map(GroupRows::key)
            .toList();
    List<Condition> placeholders = new ArrayList<>();
    for (GroupRows group : context.counter().findGroupRows(keys)) {

      RewriteCause cause = createCause(group);
      for (int row : group.rows()) {
        table.setValue(row, getKeyColumn(group), null, cause);
      }
      placeholders.add(new Condition(getKeyColumn(group), group.key().values().getFirst()));
    }
    return new Reduction<>(CODEC.toListCodec(), Placeholders::mergeLists)
        .reduceAll(context.exchange(), mergeLists(placeholders, List.of()));
  }

  private static RewriteCause createCause(GroupRows rows) {
    int dependent =
        Collections.max(
                rows.summary().columns(), Comparator.comparingLong(ColumnSummary::distinctCount))
            .column();
    return new Group(rows.determinant(), rows.key(), rows.summary())
        .createCause(dependent, null, Decision.PLACEHOLDER);
  }

  private static int getKeyColumn(GroupRows group) {
    return group.key().grouping().getKeyColumns().getFirst();
  }

  private static List<Condition> mergeLists(List<Condition> left, List<Condition> right) {
    return Stream.concat(left.stream(), right.stream())
        .distinct()
        .sorted(ORDER)
        .limit(MAX_REPORTED_COUNT)
        .toList();
  }
}
