package dev.fdrepair.repair.inference;

import com.google.common.collect.Lists;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The keys that identify nothing. Setting them to NULL keeps the dependents of their rows. */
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

  private final WorkingTable table;
  private final List<GroupRows> groups;

  /** Takes the suspected {@code groups}, each with all of its rows on this worker. */
  Placeholders(WorkingTable table, List<GroupRows> groups) {
    this.table = table;
    this.groups =
        groups.stream().filter(group -> table.isRewritable(getKey(group).column())).toList();
  }

  /** Returns the placeholders of all workers. */
  Supplier<List<Condition>> listKeys(ReductionBatch batch) {
    return batch.addRecord(
        new Reduction<>(CODEC.toListCodec(), Placeholders::mergeLists),
        mergeLists(Lists.transform(groups, Placeholders::getKey), List.of()));
  }

  BitSet findRows() {
    var rows = new BitSet();
    groups.forEach(group -> Arrays.stream(group.rows()).forEach(rows::set));
    return rows;
  }

  /** Sets each key cell to NULL, unless it has been rewritten since its group was counted. */
  void clearKeys() {
    for (GroupRows group : groups) {
      Condition key = getKey(group);
      RewriteCause cause = createCause(group);
      for (int row : group.rows()) {
        if (table.getCause(row, key.column()) == null) {
          table.replaceValue(row, key.column(), key.value(), null, cause);
        }
      }
    }
  }

  private static RewriteCause createCause(GroupRows rows) {
    int dependent =
        Collections.max(
                rows.summary().columns(), Comparator.comparingLong(ColumnSummary::distinctCount))
            .column();
    return new Group(rows).createCause(dependent, null, Decision.PLACEHOLDER);
  }

  private static Condition getKey(GroupRows group) {
    return new Condition(
        group.key().grouping().getKeyColumns().getFirst(), group.key().values().getFirst());
  }

  private static List<Condition> mergeLists(List<Condition> left, List<Condition> right) {
    return Stream.concat(left.stream(), right.stream()).distinct().sorted(ORDER).toList();
  }
}
