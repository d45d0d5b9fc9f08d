package dev.fdrepair.testkit.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.check.RuleChecker;
import dev.fdrepair.repair.check.RuleReport;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.repair.table.WorkingTable;
import dev.fdrepair.repair.verify.RuleViolations;
import dev.fdrepair.repair.verify.Verifier;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the distributed pass with the reference. {@code -Drepair.seeds=N} tries more tables. */
class RepairPropertyTest {
  static final int SEED_COUNT = Integer.getInteger("repair.seeds", 30);

  @AutoClose private final Scheduler scheduler = Environment.createReal().scheduler();

  @ParameterizedTest
  @EnumSource
  void passEqualsReferenceOnArbitraryRules(RepairPolicy policy) {
    checkSeeds(
        SEED_COUNT, seed -> compareWithReference(RandomTable.generateTable(seed), policy, seed));
  }

  @ParameterizedTest
  @CsvSource({"insurer, GUARDED", "insurer, MERGE", "random, GUARDED", "random, MERGE"})
  void passEqualsReferenceOnWorkloads(String name, RepairPolicy policy) {
    checkSeeds(
        Math.ceilDiv(SEED_COUNT, 100),
        seed -> {
          Workload workload =
              Workloads.createWorkload(name, 500, seed, Map.of("error-rate", "0.1"));
          compareWithReference(RandomTable.fromWorkload(workload), policy, seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void incrementalPassEqualsFullPass(RepairPolicy policy) {
    checkSeeds(
        SEED_COUNT,
        seed -> {
          RandomTable dirty = RandomTable.generateTable(seed).removeRules("protect|-> c0");
          var random = new SplittableRandom(seed);
          var options = new RepairOptions(policy, 1, seed);
          RandomTable baseline =
              applyLog(
                  dirty,
                  runPass(dirty, random, context -> RepairPass.runFullPass(context, options)));
          RandomTable edited = editCells(baseline, random);

          Set<LogLine> incremental =
              runPass(
                  edited,
                  random,
                  context ->
                      RepairPass.runIncrementalPass(
                          context, options, findTouchedCells(baseline, context.batches())));

          assertThat(incremental)
              .containsExactlyInAnyOrderElementsOf(
                  runPass(edited, random, context -> RepairPass.runFullPass(context, options)));
        });
  }

  @Test
  void verifyAndCheckCountTheViolatingGroups() {
    checkSeeds(
        SEED_COUNT,
        seed -> {
          RandomTable table = RandomTable.generateTable(seed);
          PlacedTable placed = PlacedTable.placeRows(table, new SplittableRandom(seed));

          List<RuleViolations> verified = placed.runJob(scheduler, Verifier::verifyTable).getLast();
          List<RuleReport> checked =
              placed.runJob(scheduler, context -> RuleChecker.checkTable(context, seed)).getLast();

          assertThat(verified)
              .map(RuleViolations::groupCount)
              .isEqualTo(countViolatingGroups(table));
          assertThat(checked)
              .map(report ->
                  new RuleViolations(
                      report.ruleIndex(), report.violatingGroupCount(), report.violatingRowCount()))
              .isEqualTo(verified);
        });
  }

  private static void checkSeeds(int seedCount, IntConsumer property) {
    for (int seed = 0; seed < seedCount; seed++) {
      try {
        property.accept(seed);
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed " + seed + " failed: " + failure.getMessage(), failure);
      }
    }
  }

  private void compareWithReference(RandomTable table, RepairPolicy policy, long seed) {
    var random = new SplittableRandom(seed);
    Function<WorkerContext, RepairResult> pass =
        context -> RepairPass.runFullPass(context, new RepairOptions(policy, 1, seed));
    Set<LogLine> expected;
    try {
      expected = table.computeExpectedLog(table.createBatch(table.rows()), policy, scheduler);
    } catch (FdRepairException abort) {
      assertThat(abort.getCode()).as(abort.getMessage()).isEqualTo(ErrorCode.ABORTED);
      assertThatThrownBy(() -> runPass(table, random, pass))
          .hasMessageContaining(abort.getMessage());
      return;
    }
    Set<LogLine> log = runPass(table, random, pass);
    assertThat(log).isEqualTo(expected);
    assertThat(countViolatingGroups(applyLog(table, log))).containsOnly(0L);
    List<Integer> protectedColumns = table.parseRules().protectedColumns();
    assertThat(log)
        .noneMatch(line -> line.column() == 0 || protectedColumns.contains(line.column()));
  }

  private Set<LogLine> runPass(
      RandomTable table, SplittableRandom random, Function<WorkerContext, RepairResult> pass) {
    List<List<LogLine>> logs =
        PlacedTable.placeRows(table, random)
            .runJob(
                scheduler,
                context ->
                    Streams.zip(
                            context.batches().stream(),
                            pass.apply(context).rewritesByBatch().stream(),
                            (batch, rewrites) ->
                                rewrites.stream().map(rewrite -> new LogLine(batch, rewrite)))
                        .flatMap(lines -> lines)
                        .toList());
    return logs.stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  private static List<Long> countViolatingGroups(RandomTable table) {
    var reference =
        new ReferenceTable(
            new WorkingTable(
                table.schema(), table.parseRules(), List.of(table.createBatch(table.rows()))));
    return reference.rules().stream().map(reference::countViolatingGroups).toList();
  }

  private static RandomTable applyLog(RandomTable table, Set<LogLine> log) {
    Map<Value, Value[]> rowsByKey = copyRowsByKey(table);
    log.forEach(line -> rowsByKey.get(line.key())[line.column()] = line.newValue());
    return new RandomTable(table.schema(), table.rulesText(), List.copyOf(rowsByKey.values()));
  }

  private static Map<Value, Value[]> copyRowsByKey(RandomTable table) {
    Map<Value, Value[]> rowsByKey = new LinkedHashMap<>();
    table.rows().forEach(row -> rowsByKey.put(row[0], row.clone()));
    return rowsByKey;
  }

  /** Copies some cells from other rows, and deletes some rows. */
  private static RandomTable editCells(RandomTable table, SplittableRandom random) {
    List<Value[]> rows = new ArrayList<>(copyRowsByKey(table).values());
    for (int i = rows.size() / 5; i > 0; i--) {
      int column = random.nextInt(1, table.schema().getColumnCount());
      rows.get(random.nextInt(rows.size()))[column] = rows.get(random.nextInt(rows.size()))[column];
    }
    rows.removeIf(_ -> random.nextInt(20) == 0);
    return new RandomTable(table.schema(), table.rulesText(), rows);
  }

  private static TouchedCells findTouchedCells(RandomTable baseline, List<RowBatch> batches) {
    Map<Value, Value[]> baselineRows = copyRowsByKey(baseline);
    return (batchIndex, column) -> {
      RowBatch batch = batches.get(batchIndex);
      var touchedRows = new BitSet();
      for (int row = 0; row < batch.getRowCount(); row++) {
        Value baselineValue = baselineRows.get(batch.getColumn(0).getValue(row))[column];
        touchedRows.set(row, !Objects.equals(baselineValue, batch.getColumn(column).getValue(row)));
      }
      return touchedRows;
    };
  }
}
