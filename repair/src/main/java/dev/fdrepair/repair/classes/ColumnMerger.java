package dev.fdrepair.repair.classes;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.collective.GroupIds;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Merges the groups of some rules with one dependent into classes, and gives each class the value
 * of its vote. A class's counts are split over the workers by value, so that a class with very many
 * distinct values overloads none of them.
 */
public final class ColumnMerger {
  /** Bounds the rows per worker whose keys or tallies are on the heap at once. */
  private static final int MAX_ROWS_PER_RANGE = 1 << 20;

  private final WorkingTable table;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final List<Rule> rules;
  private final int column;
  private int[] rows = {};

  /** The class of each of {@link #rows}. Labels depend on placement, so they never reach a log. */
  private long[] labels = {};

  public ColumnMerger(
      WorkingTable table, GroupCounter counter, Exchange exchange, List<Rule> rules) {
    this.table = table;
    this.counter = counter;
    this.exchange = exchange;
    this.rules = rules;
    column = rules.getFirst().dependent();
  }

  /** Repairs the column once. A class becomes NULL if one of its rows {@code isDetached}. */
  public void mergeClasses(IntPredicate isDetached) {
    rows = rules.size() == 1 ? findViolatingRows() : listLiveRows();
    repairClasses(createKeyFunctions(), isDetached);
  }

  /** Repairs the column, keeping together the cells that an earlier call has merged. */
  void growClasses() {
    rows = listLiveRows();
    long[] previousLabels = labels;
    List<ClassLabeler.KeyFunction> keyFunctions = createKeyFunctions();
    keyFunctions.add(i -> i < previousLabels.length ? encodeLabel(previousLabels[i]) : null);
    repairClasses(keyFunctions, _ -> false);
  }

  private void repairClasses(List<ClassLabeler.KeyFunction> keyFunctions, IntPredicate isDetached) {
    long maxRowCount = exchange.reduceLongs(new long[] {rows.length}, Math::max)[0];
    int rangeCount = (int) Math.ceilDiv(maxRowCount, MAX_ROWS_PER_RANGE);
    labels = new ClassLabeler(exchange, rows.length, rangeCount).computeLabels(keyFunctions);
    for (int range = 0; range < rangeCount; range++) {
      int[] members = selectMembers(range, rangeCount);
      applyWinners(members, tallyClasses(members, isDetached));
    }
  }

  private int[] listLiveRows() {
    Snapshot snapshot = table.getSnapshot();
    return IntStream.range(0, snapshot.getRowLimit()).filter(snapshot::isLive).toArray();
  }

  private int[] findViolatingRows() {
    return counter.findViolations(List.of(column), RowSelection.ALL).localGroups().stream()
        .filter(group -> group.determinant().rules().contains(rules.getFirst()))
        .flatMapToInt(group -> Arrays.stream(group.rows()))
        .toArray();
  }

  private List<ClassLabeler.KeyFunction> createKeyFunctions() {
    List<ClassLabeler.KeyFunction> keyFunctions = new ArrayList<>();
    for (Rule rule : rules) {
      keyFunctions.add(i -> {
        List<Value> key = table.getKey(rows[i], rule.determinant(), rule.conditions());
        return key == null ? null : GroupIds.encodeGroup(rule.index(), key);
      });
    }
    return keyFunctions;
  }

  /** Returns the indexes into {@link #rows} of the classes in one hash range. */
  private int[] selectMembers(int range, int rangeCount) {
    return IntStream.range(0, rows.length)
        .filter(i -> Hashes.getBucket(Hashes.mixBits(labels[i]), rangeCount) == range)
        .toArray();
  }

  /** Returns the complete tally of each member's class, by encoded label. */
  private Map<Value, ClassTally> tallyClasses(int[] members, IntPredicate isDetached) {
    Map<Value, ClassTally> talliesByValue = new HashMap<>();
    Map<Value, ClassTally> talliesByClass = new HashMap<>();
    var keyWriter = new MessageWriter();
    for (int member : members) {
      int row = rows[member];
      Value value = table.getValue(row, column);
      keyWriter.writeFixedLong(labels[member]);
      keyWriter.writeValue(value);
      long recency = isDetached.test(row) ? ClassTally.DETACHED_RECENCY : getRecency(row);
      talliesByValue.merge(
          Value.wrap(keyWriter.drainBytes()),
          ClassTally.ofCell(value, table.getWeight(row), table.hashPrimaryKey(row), recency),
          ClassTally::addSameValue);
      talliesByClass.put(encodeLabel(labels[member]), ClassTally.EMPTY);
    }
    new Reduction<>(ClassTally.CODEC, ClassTally::addSameValue)
        .reduceAtOwners(exchange, talliesByValue)
        .forEach((key, tally) -> {
          long label = new MessageReader(key.getBytes()).readFixedLong();
          talliesByClass.merge(encodeLabel(label), tally, ClassTally::addOtherValues);
        });
    new Reduction<>(ClassTally.CODEC, ClassTally::addOtherValues)
        .reduceByKey(exchange, talliesByClass);
    return talliesByClass;
  }

  /** A rewritten cell no longer holds the value that its timestamp or edit time refers to. */
  private long getRecency(int row) {
    return table.getCause(row, column) == null ? table.getRecency(row, column) : Recency.NONE;
  }

  private void applyWinners(int[] members, Map<Value, ClassTally> talliesByClass) {
    Map<List<Value>, RewriteCause> causesByClassAndGroup = new HashMap<>();
    for (int member : members) {
      Value label = encodeLabel(labels[member]);
      ClassTally tally = Objects.requireNonNull(talliesByClass.get(label));
      if (!Objects.equals(table.getValue(rows[member], column), tally.getWinner())) {
        int row = rows[member];
        Rule rule = findRule(row);
        List<Value> key =
            Objects.requireNonNullElse(
                table.getKey(row, rule.determinant(), rule.conditions()), List.of());
        RewriteCause cause =
            causesByClassAndGroup.computeIfAbsent(
                List.of(label, GroupIds.encodeGroup(rule.index(), key)),
                _ -> tally.createCause(rules, rule, key));
        table.setValue(row, column, tally.getWinner(), cause);
      }
    }
  }

  /** Returns the first rule that applies to {@code row}, unless the row has left all groups. */
  private Rule findRule(int row) {
    return rules.stream()
        .filter(rule -> table.getKey(row, rule.determinant(), rule.conditions()) != null)
        .findFirst()
        .orElse(rules.getFirst());
  }

  private static Value encodeLabel(long label) {
    return Value.wrap(Longs.toByteArray(label));
  }
}
