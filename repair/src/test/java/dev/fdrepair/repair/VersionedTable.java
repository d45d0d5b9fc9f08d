package dev.fdrepair.repair;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.ExemptionMark;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.decision.model.InferenceParameters;
import dev.fdrepair.repair.decision.model.Parameter;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table with write history, on which tests interleave edits, loads and passes. A row is a line of
 * cells separated by spaces, in which "-" is NULL and two adjacent spaces enclose the empty string.
 * The primary key {@code id} is the row's index.
 */
public final class VersionedTable {
  /** A guarded pass that holds no vote. */
  static final RepairOptions FALLBACK_ONLY =
      new RepairOptions(RepairPolicy.GUARDED, 1, 1)
          .withParameters(InferenceParameters.DEFAULT.withValue(Parameter.MAX_ITERATIONS, 0));

  private static final int WORKER_COUNT = 3;
  private static final long WRITE_INTERVAL_MILLIS = 5000;

  private final Schema schema;
  private final List<Value[]> rows = new ArrayList<>();
  private final List<RowHistory> histories = new ArrayList<>();
  private RuleSet rules;
  private long time;
  private InferenceParameters parameters = InferenceParameters.DEFAULT;

  public VersionedTable(String header, String... ruleLines) {
    schema = Schema.of(Splitter.on(' ').splitToList("id " + header), List.of("id"), List.of());
    setRules(ruleLines);
  }

  void setRules(String... ruleLines) {
    rules = RulesParser.parseRules("rules", String.join("\n", ruleLines), schema);
  }

  @CanIgnoreReturnValue
  public VersionedTable addRows(String... lines) {
    for (String line : lines) {
      addRow(Splitter.on(' ').splitToList(line));
    }
    return this;
  }

  void addRow(List<String> cells) {
    rows.add(
        Stream.concat(Stream.of(Integer.toString(rows.size())), cells.stream())
            .map(VersionedTable::parseCell)
            .toArray(Value[]::new));
    histories.add(RowHistory.ofInsert(CellOrigin.LOAD, time));
  }

  @CanIgnoreReturnValue
  public VersionedTable addRows(int count, IntFunction<String> lineFunction) {
    return addRows(IntStream.range(0, count).mapToObj(lineFunction).toArray(String[]::new));
  }

  /** Adds {@code count} rows with {@code cells}, which may contain spaces and are never NULL. */
  @CanIgnoreReturnValue
  VersionedTable addRowsWithCells(int count, String... cells) {
    for (int index = 0; index < count; index++) {
      rows.add(
          Stream.concat(Stream.of(Integer.toString(rows.size())), Stream.of(cells))
              .map(Value::of)
              .toArray(Value[]::new));
      histories.add(RowHistory.ofInsert(CellOrigin.LOAD, time));
    }
    return this;
  }

  /** Inserts a row after all earlier writes. */
  public void insertRow(String line) {
    addRows(line);
    time += WRITE_INTERVAL_MILLIS;
    histories.set(rows.size() - 1, RowHistory.ofInsert(CellOrigin.INSERT, time));
  }

  void setReferenceValue(int ruleIndex, String key, String value) {
    Map<Integer, Map<List<Value>, Value>> valuesByRule = new HashMap<>(rules.referenceValues());
    valuesByRule
        .computeIfAbsent(ruleIndex, _ -> new HashMap<>())
        .put(List.of(Value.of(key)), Value.of(value));
    rules = rules.withReferenceValues(valuesByRule);
  }

  /** Gives a cell {@code value} and an exception, as the rejection of its rewrite does. */
  void addException(int row, String column, String value) {
    int index = schema.columnNames().indexOf(column);
    rows.get(row)[index] = parseCell(value);
    RowHistory history = histories.get(row);
    histories.set(
        row,
        history.withCell(
            index, history.getCell(index).withException(new ExemptionMark(1, List.of()))));
  }

  void advanceTime(long millis) {
    time += millis;
  }

  /** Writes {@code assignments}, such as "zip=10001 city=Oslo", to one row. */
  public void writeCells(CellOrigin origin, int row, String assignments) {
    writeCells(origin, row, Splitter.on(' ').withKeyValueSeparator('=').split(assignments));
  }

  void writeCells(CellOrigin origin, int row, Map<String, String> cellsByColumn) {
    time += WRITE_INTERVAL_MILLIS;
    cellsByColumn.forEach((column, cell) ->
        changeCell(row, schema.columnNames().indexOf(column), parseCell(cell), origin, time));
  }

  /** Sets {@code column} of several rows in one load. */
  void loadCells(String column, Map<Integer, String> cellsByRow) {
    time += WRITE_INTERVAL_MILLIS;
    int index = schema.columnNames().indexOf(column);
    cellsByRow.forEach((row, cell) -> {
      if (!Objects.equals(parseCell(cell), rows.get(row)[index])) {
        changeCell(row, index, parseCell(cell), CellOrigin.LOAD, time);
      }
    });
  }

  /** Sets cells of several rows, by column name, in one load. */
  void loadRows(Map<Integer, Map<String, String>> cellsByRow) {
    time += WRITE_INTERVAL_MILLIS;
    cellsByRow.forEach((row, cells) ->
        cells.forEach((column, cell) ->
            changeCell(
                row,
                schema.columnNames().indexOf(column),
                parseCell(cell),
                CellOrigin.LOAD,
                time)));
  }

  int getRuleCount() {
    return rules.rules().size();
  }

  int getRowCount() {
    return rows.size();
  }

  String getCell(int row, String column) {
    return Objects.toString(rows.get(row)[schema.columnNames().indexOf(column)], "-");
  }

  /** Returns the rows with their histories as the table of a single worker. */
  public WorkingTable createWorkingTable() {
    return new WorkingTable(
        schema,
        rules,
        List.of(HeapRowBatch.of(schema.getColumnCount(), rows).withHistories(histories::get)));
  }

  /** Returns the cells of {@code row}, without its id. */
  String getRow(int row) {
    return Arrays.stream(rows.get(row))
        .skip(1)
        .map(cell -> Objects.toString(cell, "-"))
        .collect(Collectors.joining(" "));
  }

  List<String> getRows() {
    return IntStream.range(0, rows.size()).mapToObj(this::getRow).toList();
  }

  /** Runs and commits a pass. Returns the decision of each rewrite, and those that it withheld. */
  @CanIgnoreReturnValue
  public List<Decision> runPass() {
    return runPass(new RepairOptions(RepairPolicy.GUARDED, 1, 1).withParameters(parameters));
  }

  /** Sets the parameters of {@link #runPass()}. */
  void setParameters(InferenceParameters parameters) {
    this.parameters = parameters;
  }

  @CanIgnoreReturnValue
  List<Decision> runPass(RepairOptions options) {
    return commitResults(runJob(context -> RepairPass.runFullPass(context, options)));
  }

  /** Runs and commits a pass, and returns only the decisions that it withheld. */
  List<Decision> listWithheldDecisions(RepairOptions options) {
    List<RepairResult> results = runJob(context -> RepairPass.runFullPass(context, options));
    var _ = commitResults(results);
    return results.stream().flatMap(result -> result.withheldDecisions().stream()).toList();
  }

  private List<Decision> commitResults(List<RepairResult> results) {
    List<Decision> decisions = new ArrayList<>();
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      decisions.addAll(results.get(worker).withheldDecisions());
      for (Rewrite rewrite : results.get(worker).rewritesByBatch().getFirst()) {
        boolean isSpread = rewrite.spreadEditTime() != 0;
        changeCell(
            rewrite.row() * WORKER_COUNT + worker,
            rewrite.column(),
            rewrite.newValue(),
            isSpread ? CellOrigin.SPREAD_EDIT : CellOrigin.REWRITE,
            isSpread ? rewrite.spreadEditTime() : time + 1);
        decisions.add(rewrite.decision());
      }
    }
    histories.replaceAll(RowHistory::withCommittedRepair);
    return decisions;
  }

  /** Returns each worker's result. */
  <T> List<T> runJob(Function<WorkerContext, T> job) {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return new InMemoryCluster(scheduler, WORKER_COUNT)
          .runJob(exchange -> {
            List<Integer> ids =
                IntStream.range(0, rows.size())
                    .filter(id -> id % WORKER_COUNT == exchange.getWorkerIndex())
                    .boxed()
                    .toList();
            RowBatch batch =
                HeapRowBatch.of(schema.getColumnCount(), Lists.transform(ids, rows::get))
                    .withHistories(row -> histories.get(ids.get(row)));
            return job.apply(
                new WorkerContext(
                    schema,
                    rules,
                    List.of(batch),
                    exchange,
                    scheduler,
                    1 << 24,
                    ScratchSpace.HEAP,
                    _ -> {}));
          });
    }
  }

  private void changeCell(int row, int column, Value value, CellOrigin origin, long changeTime) {
    histories.set(
        row,
        histories
            .get(row)
            .withChange(column, new CellChange(origin, changeTime, rows.get(row)[column], value)));
    rows.get(row)[column] = value;
  }

  private static Value parseCell(String cell) {
    return cell.equals("-") ? null : Value.of(cell);
  }
}
