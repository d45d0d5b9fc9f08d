package dev.fdrepair.repair;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.InMemoryCluster;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.testkit.local.HeapRowBatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table for scenario tests, distributed over several workers. A row is a line of cells separated
 * by spaces, in which "-" is NULL. The primary key {@code id} is the row's index.
 */
final class TextTable {

  private final Schema schema;
  private final RuleSet rules;
  private final List<Value[]> rows = new ArrayList<>();
  private final BitSet editedRows = new BitSet();
  private long memoryBudgetBytes = 64 << 20;
  private int workerCount = 3;
  private int parallelism = 2;

  TextTable(String header, String... ruleLines) {
    schema = Schema.of(List.of(("id " + header).split(" ")), List.of("id"), List.of());
    rules = RulesParser.parseRules("rules", String.join("\n", ruleLines), schema);
  }

  @CanIgnoreReturnValue
  TextTable addRows(String... lines) {
    for (String line : lines) {
      rows.add(
          Stream.of((rows.size() + " " + line).split(" "))
              .map(cell -> cell.equals("-") ? null : Value.of(cell))
              .toArray(Value[]::new));
    }
    return this;
  }

  @CanIgnoreReturnValue
  TextTable addRows(int rowCount, IntFunction<String> lineFunction) {
    return addRows(IntStream.range(0, rowCount).mapToObj(lineFunction).toArray(String[]::new));
  }

  @CanIgnoreReturnValue
  TextTable addEditedRow(String line) {
    editedRows.set(rows.size());
    return addRows(line);
  }

  void setWorkerCount(int count) {
    workerCount = count;
  }

  void setParallelism(int coreCount) {
    parallelism = coreCount;
  }

  void setMemoryBudget(long bytes) {
    memoryBudgetBytes = bytes;
  }

  /** Returns each worker's result. */
  <T> List<T> runJob(Function<WorkerContext, T> job) {
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return new InMemoryCluster(scheduler, workerCount)
          .runJob(exchange ->
              job.apply(
                  new WorkerContext(
                      schema,
                      rules,
                      List.of(createBatch(exchange.getWorkerIndex())),
                      exchange,
                      overrideParallelism(scheduler),
                      memoryBudgetBytes,
                      ScratchSpace.HEAP,
                      _ -> {})));
    }
  }

  List<RepairResult> runPass(RepairPolicy policy, double maxRewriteShare) {
    return runJob(
        context -> RepairPass.runFullPass(context, new RepairOptions(policy, maxRewriteShare, 1)));
  }

  /** Returns the pass's rewrites by their text, "id column=value reason". */
  Map<String, Rewrite> repairRows(RepairPolicy policy) {
    List<RepairResult> results = runPass(policy, 1);
    Map<String, Rewrite> rewrites = new TreeMap<>();
    for (int worker = 0; worker < workerCount; worker++) {
      for (Rewrite rewrite : results.get(worker).rewritesByBatch().getFirst()) {
        String text =
            "%s %s=%s %s"
                .formatted(
                    rewrite.row() * workerCount + worker,
                    schema.getColumnName(rewrite.column()),
                    Objects.toString(rewrite.newValue(), "-"),
                    rewrite.reason().getLabel());
        rewrites.put(text, rewrite);
      }
    }
    return rewrites;
  }

  private Scheduler overrideParallelism(Scheduler scheduler) {
    return Reflection.newProxy(
        Scheduler.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("getParallelism")) {
            return parallelism;
          }
          try {
            return method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : method.invoke(scheduler, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  private RowBatch createBatch(int worker) {
    int[] ids = IntStream.range(0, rows.size()).filter(id -> id % workerCount == worker).toArray();
    return HeapRowBatch.of(schema.getColumnCount(), Arrays.stream(ids).mapToObj(rows::get).toList())
        .withEditTimes((row, _) -> editedRows.get(ids[row]) ? 1 : 0);
  }
}
