package dev.fdrepair.repair.decision;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.cost.LossFunction;
import dev.fdrepair.repair.decision.statistics.MinorityCells;
import dev.fdrepair.repair.decision.statistics.TableSample;
import dev.fdrepair.repair.placeholder.DefaultKeyDetector;
import dev.fdrepair.repair.placeholder.KeyLists;
import dev.fdrepair.repair.table.ClassIds;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.RewriteCause;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The keys that identify nothing, such as a default phone number. Their groups can have millions of
 * rows and no majority, so their key cells become NULL before any row is priced.
 */
final class Placeholders {

  /** A key with so many distinct dependent values is as probably shared as it is a placeholder. */
  private static final double SHARED_KEY_VALUE_COUNT = 8;

  /** A placeholder may stand for a real key, which NULL does not restore. */
  private static final double MIN_ERROR_PROBABILITY = 0.05;

  private static final int GROUPS_PER_TASK = 2048;

  private final WorkingTable table;
  private final List<GroupRows> groups;
  private final DefaultKeyDetector defaultKeys;

  /** The indexes in {@link #groups} of those that may be a placeholder's, ascending. */
  private final IntArrayList dispersedIndexes = new IntArrayList();

  /** The indexes of the other groups with a dispersed column. */
  private final IntArrayList undecidedIndexes = new IntArrayList();

  private final Map<Integer, BitSet> rowsByKeyColumn = new TreeMap<>();

  /** Takes the groups that {@link RowSelection#MINORITY_OR_DISPERSED} has selected. */
  Placeholders(EngineContext context, List<GroupRows> groups, DefaultKeyDetector defaultKeys) {
    table = context.getTable();
    this.defaultKeys = defaultKeys;
    this.groups = groups;
    var isDispersed = new boolean[groups.size()];
    context.runInParallel(
        groups.size(),
        GROUPS_PER_TASK,
        index -> isDispersed[index] = groups.get(index).summary().hasDispersedColumn());
    for (int index = 0; index < groups.size(); index++) {
      if (isDispersed[index]) {
        undecidedIndexes.add(index);
      }
    }
    selectPlaceholders();
  }

  /**
   * Takes the undecided groups whose keys are placeholders as far as the known domains show, and
   * returns whether there were any.
   */
  @CanIgnoreReturnValue
  boolean selectPlaceholders() {
    int previousCount = dispersedIndexes.size();
    for (int index : undecidedIndexes.toIntArray()) {
      GroupRows group = groups.get(index);
      List<Integer> keyColumns = group.determinant().grouping().getKeyColumns();
      if (table.isRewritable(keyColumns.getFirst()) && !listDispersedRules(group).isEmpty()) {
        dispersedIndexes.add(index);
        Arrays.stream(group.rows())
            .forEach(
                rowsByKeyColumn.computeIfAbsent(keyColumns.getFirst(), _ -> new BitSet())::set);
      }
    }
    undecidedIndexes.removeIf(getDispersedIndexes()::get);
    dispersedIndexes.sort(null);
    return dispersedIndexes.size() > previousCount;
  }

  /** A key that a reference table lists is real. */
  static boolean mayHavePlaceholder(WorkingTable table, GroupRows group, Rule rule) {
    return rule.determinant().size() == 1
        && !rule.isApproximate()
        && (!table.getRuleSet().hasPrescribedValues(rule)
            || group.determinant().rules().stream()
                .allMatch(other ->
                    table.getRuleSet().findReferenceValue(other, group.key().values()) == null));
  }

  /** Returns the groups whose key cannot be a placeholder. */
  Iterable<GroupRows> getOtherGroups() {
    BitSet omittedIndexes = getDispersedIndexes();
    return () ->
        IntStream.range(0, groups.size())
            .filter(index -> !omittedIndexes.get(index))
            .mapToObj(groups::get)
            .iterator();
  }

  /** Reads the minority cells of {@link #getOtherGroups}. */
  MinorityCells readOtherGroups(EngineContext context, MemoryAccount memory) {
    return new MinorityCells(
        context.rules(), groups, getDispersedIndexes(), context.scheduler(), memory);
  }

  private BitSet getDispersedIndexes() {
    var indexes = new BitSet();
    dispersedIndexes.forEach(indexes::set);
    return indexes;
  }

  /** Adds to {@code columns} those in which {@code row} may hold a placeholder. */
  void markKeyColumns(int row, BitSet columns) {
    rowsByKeyColumn.forEach(
        (column, rows) -> columns.set(column, columns.get(column) || rows.get(row)));
  }

  /**
   * Moves the groups of false and noisy rules to the other groups, and returns whether there were
   * any. An {@linkplain DefaultKeyDetector#isIsolated isolated} key stands out under any rule.
   */
  boolean rejectNoisyKeys(TableSample sample) {
    return dispersedIndexes.removeIf(index -> {
      GroupRows group = groups.get(index);
      Rule rule = listDispersedRules(group).getFirst();
      return DefaultKeyDetector.isNoisy(rule, sample) && !defaultKeys.isIsolated(group, rule);
    });
  }

  /** Passes each group that only an ambiguous verdict makes a placeholder's to {@code action}. */
  void forEachAmbiguousGroup(TableSample sample, BiConsumer<GroupRows, Rule> action) {
    for (int index : dispersedIndexes.toIntArray()) {
      GroupRows group = groups.get(index);
      List<Rule> rules = listDispersedRules(group);
      if (rules.stream()
          .allMatch(rule ->
              defaultKeys.isAmbiguous(group, rule, sample)
                  || DefaultKeyDetector.isNoisy(rule, sample))) {
        action.accept(group, rules.getFirst());
      }
    }
  }

  /** Sets the placeholders to NULL, and adds the first ones of all workers to {@code reduction}. */
  Supplier<List<Condition>> clearKeys(LossFunction losses, ReductionBatch reduction) {
    List<Condition> keys = new ArrayList<>();
    for (int index : dispersedIndexes.toIntArray()) {
      GroupRows group = groups.get(index);
      for (Rule rule : listDispersedRules(group)) {
        var key = new Condition(rule.determinant().getFirst(), group.key().values().getFirst());
        keys.add(key);
        RewriteCause cause = createCause(group, rule, losses.getWeight(key.column()));
        Arrays.stream(group.rows())
            .filter(row -> table.getValue(row, key.column()) != null && !table.isExempt(row, rule))
            .forEach(row -> table.replaceValue(row, key.column(), key.value(), null, cause));
      }
    }
    return reduction.addRecord(KeyLists.KEY_UNION, KeyLists.mergeLists(keys, List.of()));
  }

  private List<Rule> listDispersedRules(GroupRows group) {
    GroupSummary summary = group.summary();
    if (!summary.hasDispersedColumn()) {
      return List.of();
    }
    return group.determinant().rules().stream()
        .filter(rule -> mayHavePlaceholder(table, group, rule))
        .filter(rule ->
            defaultKeys.isPlaceholder(group, rule)
                || (summary.isDispersed(rule.dependent())
                    && NullMarkers.isAbsent(
                        table, rule.determinant().getFirst(), group.key().values().getFirst())))
        .toList();
  }

  private static RewriteCause createCause(GroupRows group, Rule rule, double loss) {
    List<Value> key = group.key().values();
    int column = rule.determinant().getFirst();
    long id = ClassIds.forGroup(rule, key, null);
    double odds =
        StrictMath.pow(
            group.summary().getColumn(rule.dependent()).distinctCount() / SHARED_KEY_VALUE_COUNT,
            2);
    float doubt = (float) Math.max(MIN_ERROR_PROBABILITY, 1 / (1 + odds));
    var decision =
        new Decision(
            id,
            rule.index(),
            key,
            List.of(new Decision.ColumnValue(column, null)),
            List.of(new Decision.ColumnValue(column, key.getFirst())),
            1 - doubt,
            (float) (doubt * loss),
            false,
            false);
    return new RewriteCause(
        ClassIds.forRow(id, column, null),
        rule.index(),
        RewriteReason.PLACEHOLDER,
        DecisionWriter.createExplanation(
            "the rows with this key have no dominant dependent value", rule, group.summary()),
        decision,
        0);
  }
}
