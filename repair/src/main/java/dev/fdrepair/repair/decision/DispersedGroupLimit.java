package dev.fdrepair.repair.decision;

import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.primitives.ImmutableIntArray;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RulesFormatter;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.collective.SortedLists;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.placeholder.DefaultKeyDetector;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * Stops a pass in which a directive would overwrite very many values of one key, or those of an
 * {@linkplain DefaultKeyDetector#isAmbiguous ambiguous} key. The counts do not show whether that
 * key has a long history or is a placeholder.
 */
final class DispersedGroupLimit {
  private static final int MAX_VALUE_COUNT = 200;

  /** The limit for a group that has far more values than the rule's other groups have rows. */
  private static final int MAX_OUTLIER_VALUE_COUNT = 24;

  /** This worker's {@code rows} with an ambiguous key in {@code column}. */
  record ClearedKey(int column, ImmutableIntArray rows, Value message) {}

  private DispersedGroupLimit() {}

  static List<ClearedKey> listClearedKeys(
      WorkingTable table, Placeholders placeholders, TableSample sample) {
    List<ClearedKey> keys = new ArrayList<>();
    placeholders.forEachAmbiguousGroup(
        sample,
        (group, rule) ->
            keys.add(
                new ClearedKey(
                    rule.determinant().getFirst(),
                    ImmutableIntArray.copyOf(group.rows()),
                    describeAmbiguousKey(table, group, rule))));
    return keys;
  }

  /**
   * Returns the message for one of all workers' {@code keys} that a row has lost without a
   * replacement. Collective.
   */
  static List<Value> findLostKey(WorkingTable table, Exchange exchange, List<ClearedKey> keys) {
    if (!DefaultKeyDetector.hasDirective(table)) {
      return List.of();
    }
    return SortedLists.LEAST_VALUE.reduceAll(
        exchange,
        keys.stream()
            .filter(
                key -> key.rows.stream().anyMatch(row -> table.getValue(row, key.column) == null))
            .map(ClearedKey::message)
            .sorted()
            .limit(1)
            .toList());
  }

  /** Adds the message for one such group of any worker to {@code reduction}. */
  static Supplier<List<Value>> findBreach(
      WorkingTable table,
      Placeholders placeholders,
      DefaultKeyDetector defaultKeys,
      TableSample sample,
      ReductionBatch reduction) {
    MinMaxPriorityQueue<Value> leastMessage = MinMaxPriorityQueue.maximumSize(1).create();
    if (DefaultKeyDetector.hasDirective(table)) {

      for (GroupRows group : placeholders.getOtherGroups()) {
        for (Rule rule : group.determinant().rules()) {
          if (exceedsLimit(table, group, rule, defaultKeys, sample)) {
            leastMessage.add(describeBreach(table, group, rule, "pass --max-rewrite-share 1"));
          }
        }
      }
    }
    return reduction.addRecord(SortedLists.LEAST_VALUE, List.copyOf(leastMessage));
  }

  private static boolean exceedsLimit(
      WorkingTable table,
      GroupRows group,
      Rule rule,
      DefaultKeyDetector defaultKeys,
      TableSample sample) {
    if (!Placeholders.mayHavePlaceholder(table, group, rule)
        || !table.isRewritable(rule.determinant().getFirst())
        || !DefaultKeyDetector.mayBeHistory(group, rule)) {
      return false;
    }
    long valueCount = group.summary().getColumn(rule.dependent()).distinctCount();
    return valueCount > MAX_VALUE_COUNT
        || (valueCount > MAX_OUTLIER_VALUE_COUNT
            && defaultKeys.isOutlier(rule, valueCount)
            && !DefaultKeyDetector.isNoisy(rule, sample))
        || defaultKeys.isAmbiguous(group, rule, sample);
  }

  private static Value describeAmbiguousKey(WorkingTable table, GroupRows group, Rule rule) {
    String directive =
        RulesFormatter.formatProtect(table.getSchema(), rule.determinant().getFirst());
    return describeBreach(table, group, rule, "add `" + directive + "` if it is a real key");
  }

  private static Value describeBreach(
      WorkingTable table, GroupRows group, Rule rule, String realKeyRemedy) {
    var key = new Condition(rule.determinant().getFirst(), group.key().values().getFirst());
    return Value.of(
        String.format(
            Locale.ROOT,
            "%s would replace %,d different values of one key because of a directive; add `%s` if that key is a placeholder,"
                + " or %s",
            rule.toMessageSubject(),
            group.summary().getColumn(rule.dependent()).distinctCount(),
            RulesFormatter.formatIgnore(table.getSchema(), key),
            realKeyRemedy));
  }
}
