package dev.fdrepair.repair.count;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.core.rules.ColumnPredicate.Operator;
import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RuleSet.PreferEdits;
import dev.fdrepair.core.rules.RuleSet.PreferLatest;
import dev.fdrepair.core.rules.RuleSet.Preference;
import dev.fdrepair.core.rules.RuleSet.Trust;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws a table, its rules and a sequence of rewrites and counter calls from one seed. */
final class RandomCountScenario {
  private static final int COLUMN_COUNT = 7;
  private static final List<Integer> ALL_COLUMNS =
      IntStream.range(0, COLUMN_COUNT).boxed().toList();
  private static final Schema SCHEMA =
      new Schema(ALL_COLUMNS.stream().map(column -> "c" + column).toList(), List.of(0), List.of(0));

  private final SplittableRandom random;
  private final int entityCount;
  private final double errorRate;
  private final RuleSet ruleSet;
  private final CounterComparison comparison;
  private final List<RowBatch> batches;
  private final int[] liveRows;

  private RandomCountScenario(SplittableRandom random) {
    this.random = random;
    entityCount = drawElement(List.of(4, 60, 200, 1_000));
    errorRate = drawElement(List.of(0.0, 0.002, 0.02, 0.3));
    ruleSet = drawRuleSet();
    int batchCount = CounterComparison.BATCHES_PER_WORKER * drawElement(List.of(1, 2, 3, 7));
    batches = Stream.generate(this::drawBatch).limit(batchCount).toList();
    comparison = new CounterComparison(SCHEMA, ruleSet, batches);
    Snapshot snapshot = comparison.getWholeTable().getSnapshot();
    liveRows = IntStream.range(0, snapshot.getRowLimit()).filter(snapshot::isLive).toArray();
  }

  static CounterComparison recordCalls(SplittableRandom random, CountPlan plan) {
    var scenario = new RandomCountScenario(random);
    switch (plan) {
      case FULL -> {}
      case BROADCAST -> scenario.touchOneRowPerViolation();
      case INDEXED ->
          scenario.comparison.setIndexedBatches(
              scenario.batches.stream().map(scenario::drawOlderBatch).toList());
    }
    for (int step = 0; step < 10; step++) {
      scenario.recordRandomStep();
    }
    scenario.comparison.findViolations(ALL_COLUMNS, RowSelection.MINORITY);
    scenario.comparison.recheckTable();
    scenario.detachMinorityRows();
    scenario.comparison.recheckTable();
    return scenario.comparison;
  }

  /** Removes the violations, unless NULL cells keep putting rows into other groups. */
  private void detachMinorityRows() {
    for (int iteration = 0; iteration < 3; iteration++) {
      for (GroupRows group :
          comparison.findViolations(ALL_COLUMNS, RowSelection.MINORITY).localGroups()) {
        for (int row : group.rows()) {
          comparison.setValue(row, group.key().grouping().getKeyColumns().getFirst(), null);
        }
      }
    }
  }

  private void recordRandomStep() {
    switch (random.nextInt(5)) {
      case 0 ->
          comparison.findViolations(
              drawColumns(6),
              drawElement(
                  List.of(
                      RowSelection.MINORITY,
                      RowSelection.MINORITY_OR_DISPERSED,
                      RowSelection.ALL)));
      case 1 -> {
        List<Grouping> groupings = Stream.generate(this::drawLookupGrouping).limit(3).toList();
        List<GroupKey> keys = drawList(40, () -> drawKey(drawElement(groupings)));
        comparison.lookUpGroups(keys.subList(0, keys.size() / 2));
        comparison.lookUpGroupsDirectly(keys);
      }
      case 2 ->
          comparison.findViolations(
              drawColumns(6),
              RowSelection.MINORITY,
              drawList(10, () -> drawKey(drawDeterminantGrouping())));
      default -> rewriteCells();
    }
  }

  /** Half of the rewrites hit the same few rows, and some restore the snapshot value. */
  private void rewriteCells() {
    for (int i = random.nextInt(60); i > 0 && liveRows.length > 0; i--) {
      int rowLimit = random.nextBoolean() ? liveRows.length : Math.min(5, liveRows.length);
      int row = liveRows[random.nextInt(rowLimit)];
      int column = drawColumn();
      Value snapshotValue = comparison.getWholeTable().getSnapshot().getValue(row, column);
      comparison.setValue(row, column, random.nextInt(4) == 0 ? snapshotValue : drawError(column));
    }
  }

  private void touchOneRowPerViolation() {
    WorkingTable table = comparison.getWholeTable();
    List<BitSet> rowsByColumn = Stream.generate(BitSet::new).limit(COLUMN_COUNT).toList();
    var violations = new HashMapGroupCounter(table).findViolations(ALL_COLUMNS, RowSelection.ALL);
    for (GroupRows group : violations.localGroups()) {
      Grouping grouping = group.key().grouping();
      var columns = random.nextBoolean() ? grouping.getKeyColumns() : grouping.getValueColumns();
      rowsByColumn.get(drawElement(columns)).set(group.rows()[random.nextInt(group.rows().length)]);
    }
    Snapshot snapshot = table.getSnapshot();
    comparison.setTouchedCells((batch, column) ->
        ((BitSet) rowsByColumn.get(column).clone())
            .get(snapshot.getFirstRow(batch), snapshot.getFirstRow(batch + 1)));
  }

  private RuleSet drawRuleSet() {
    List<Rule> rules = new ArrayList<>();
    for (int ruleCount = random.nextInt(1, 10); rules.size() < ruleCount; ) {
      int keyColumn = random.nextInt(COLUMN_COUNT - 1);
      int dependent = random.nextInt(4) == 0 ? drawColumn() : keyColumn + 1;
      int secondKeyColumn = random.nextInt(4) == 0 ? drawColumn() : keyColumn;
      List<Integer> key = Stream.of(keyColumn, secondKeyColumn).distinct().sorted().toList();
      if (!key.contains(dependent)) {
        rules.add(new Rule(rules.size(), key, dependent, drawRarely(this::drawPredicate), ""));
      }
    }
    Supplier<Preference> preference =
        () ->
            random.nextBoolean()
                ? new PreferEdits(drawColumn())
                : new PreferLatest(drawColumn(), drawColumn());
    return new RuleSet(
        rules,
        drawRarely(this::drawCondition),
        List.of(),
        drawRarely(this::drawTrust),
        drawRarely(preference));
  }

  private RowBatch drawBatch() {
    List<Value[]> rows = drawList(drawElement(List.of(0, 20, 300, 300)), this::drawRow);
    var deletedRows = new BitSet();
    IntStream.range(0, rows.size()).filter(_ -> random.nextInt(20) == 0).forEach(deletedRows::set);
    HeapRowBatch edited =
        HeapRowBatch.of(COLUMN_COUNT, rows)
            .withDeletedRows(deletedRows)
            .withEditTimes((row, column) -> (row + column) % 11 == 0 ? row % 7 : 0);
    RowBatch current = random.nextInt(3) == 0 ? addExceptions(edited) : edited;
    return random.nextInt(3) == 0
        ? current
        : OverlaidRowBatch.of(drawBase(rows), current, COLUMN_COUNT);
  }

  /** Changes, deletes and restores rows, and keeps the base or reorders the rows in a new one. */
  private RowBatch drawOlderBatch(RowBatch batch) {
    List<Value[]> rows = new ArrayList<>();
    var deletedRows = (BitSet) batch.getDeletedRows().clone();
    for (int row = 0; row < batch.getRowCount(); row++) {
      var cells = new Value[COLUMN_COUNT];
      for (int column = 0; column < COLUMN_COUNT; column++) {
        cells[column] =
            random.nextInt(50) == 0 ? drawError(column) : batch.getColumn(column).getValue(row);
      }
      rows.add(cells);
      if (random.nextInt(30) == 0) {
        deletedRows.flip(row);
      }
    }
    boolean keepsBase = random.nextInt(4) > 0;
    if (!keepsBase) {
      Collections.rotate(rows, random.nextInt(100));
    }
    HeapRowBatch older = HeapRowBatch.of(COLUMN_COUNT, rows).withDeletedRows(deletedRows);
    RowBatch excepted = random.nextInt(3) == 0 ? addExceptions(older) : older;
    return keepsBase ? OverlaidRowBatch.of(batch.getBase(), excepted, COLUMN_COUNT) : excepted;
  }

  private RowBatch drawBase(List<Value[]> currentRows) {
    HeapRowBatch base =
        HeapRowBatch.of(
            COLUMN_COUNT,
            currentRows.stream().map(row -> random.nextInt(30) == 0 ? drawRow() : row).toList());
    return ComputedRowHashes.addRowHashes(
        base, COLUMN_COUNT, random.nextInt(2), new AtomicInteger());
  }

  private static RowBatch addExceptions(HeapRowBatch batch) {
    var mark = new ExemptionMark(1, List.of());
    return batch.withHistories(row -> {
      RowHistory history = batch.getHistory(row);
      int column = row % COLUMN_COUNT;
      return row % 17 > 0
          ? history
          : history.withCell(column, history.getCell(column).withException(mark));
    });
  }

  private Value[] drawRow() {
    int entity = random.nextInt(entityCount);
    var row = new Value[COLUMN_COUNT];
    Arrays.setAll(
        row,
        column -> random.nextDouble() < errorRate ? drawError(column) : getValue(entity, column));
    return row;
  }

  private Value drawError(int column) {
    return switch (random.nextInt(4)) {
      case 0 -> null;
      case 1 -> Value.of("x".repeat(random.nextInt(200)));
      default -> getValue(random.nextInt(entityCount), column);
    };
  }

  /** Each column determines the later ones. */
  private static Value getValue(int entity, int column) {
    return Value.of(Integer.toString(entity >> column));
  }

  private GroupKey drawKey(Grouping grouping) {
    Value[] row = drawRow();
    var values =
        grouping.getKeyColumns().stream()
            .map(column -> Objects.requireNonNullElse(row[column], Value.of("absent")));
    return new GroupKey(grouping, values.toList());
  }

  private Grouping drawLookupGrouping() {
    Grouping indexed = drawDeterminantGrouping();
    return switch (random.nextInt(7)) {
      case 4, 5 -> drawReverseGrouping(indexed);
      case 6 ->
          Grouping.createReverse(
              List.of(drawColumn()), drawRarely(this::drawPredicate), drawColumn());
      case 0 -> indexed;
      case 1 -> indexed.withValueColumns(drawList(1, () -> drawElement(indexed.getValueColumns())));
      case 2 -> new Grouping(List.of(drawColumn()), List.of(), List.of(), ruleSet.trusts());
      default ->
          new Grouping(
              Stream.of(drawColumn(), drawColumn()).distinct().toList(),
              drawRarely(this::drawPredicate),
              drawColumns(2),
              drawRarely(this::drawTrust));
    };
  }

  private Grouping drawReverseGrouping(Grouping determinant) {
    int keyColumn = drawElement(determinant.getKeyColumns());
    List<Integer> columns =
        Stream.concat(
                Stream.generate(() -> drawElement(determinant.getValueColumns())).limit(2),
                determinant.getKeyColumns().stream().filter(column -> column != keyColumn))
            .distinct()
            .toList();
    return Grouping.createReverse(columns, determinant.getConditions(), keyColumn);
  }

  private Grouping drawDeterminantGrouping() {
    return drawElement(Determinant.listDeterminants(ruleSet)).grouping();
  }

  private Trust drawTrust() {
    return new Trust(drawCondition(), random.nextInt(1, 6));
  }

  private ColumnPredicate drawPredicate() {
    int column = drawColumn();
    Operator operator = drawElement(List.of(Operator.values()));
    int valueCount =
        switch (operator) {
          case IN -> random.nextInt(1, 4);
          case NOT_IN -> random.nextInt(3);
          case IS_NULL -> 0;
        };
    return new ColumnPredicate(
        column,
        operator,
        random
            .ints(valueCount, 0, entityCount)
            .mapToObj(entity -> getValue(entity, column))
            .toList());
  }

  private Condition drawCondition() {
    int column = drawColumn();
    return new Condition(column, getValue(random.nextInt(entityCount), column));
  }

  private int drawColumn() {
    return random.nextInt(COLUMN_COUNT);
  }

  private List<Integer> drawColumns(int maxCount) {
    return drawList(maxCount, this::drawColumn).stream().distinct().toList();
  }

  private <T> List<T> drawRarely(Supplier<T> supplier) {
    return drawList(random.nextInt(3) == 0 ? 2 : 0, supplier);
  }

  private <T> List<T> drawList(int maxSize, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(random.nextInt(maxSize + 1)).toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
