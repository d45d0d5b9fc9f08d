package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.testkit.local.HeapRowBatch;
import dev.fdrepair.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A small table with few distinct values and arbitrary rules, so that ties, bridge rows, cycles and
 * every directive occur together far more often than in real data.
 */
record RandomTable(Schema schema, String rulesText, List<Value[]> rows) {
  private static final int MAX_ROW_COUNT = 80;

  static RandomTable generateTable(long seed) {
    var random = new SplittableRandom(seed);
    int columnCount = random.nextInt(4, 10);
    List<String> names = IntStream.range(0, columnCount).mapToObj(column -> "c" + column).toList();
    return new RandomTable(
        Schema.of(names, List.of("c0"), List.of()),
        generateRules(random, names),
        generateRows(random, columnCount));
  }

  static RandomTable fromWorkload(Workload workload) {
    return new RandomTable(
        workload.getSchema(),
        workload.getRulesText(),
        LongStream.range(0, workload.getRowCount()).mapToObj(workload::getDirtyRow).toList());
  }

  /** Returns this table without the lines of its rules file in which {@code pattern} occurs. */
  RandomTable removeRules(String pattern) {
    return new RandomTable(schema, rulesText.replaceAll(".*(" + pattern + ").*", ""), rows);
  }

  RuleSet parseRules() {
    return RulesParser.parseRules("rules", rulesText, schema);
  }

  /** Returns a batch in which a cell's edit time is a function of its primary key and column. */
  HeapRowBatch createBatch(List<Value[]> batchRows) {
    return HeapRowBatch.of(schema.getColumnCount(), batchRows)
        .withEditTimes((row, column) ->
            Math.max(
                0,
                Hashes.getBucket(
                        Hashes.mixBits((long) batchRows.get(row)[0].hashCode() + column), 50)
                    - 45));
  }

  private static String generateRules(SplittableRandom random, List<String> names) {
    List<String> columns = new ArrayList<>(names);
    Set<String> lines = new LinkedHashSet<>(List.of("c1 -> c2"));
    for (int i = random.nextInt(1, 2 * names.size()); i > 0; i--) {
      Collections.shuffle(columns, random);
      String determinant =
          String.join(", ", new TreeSet<>(columns.subList(0, random.nextInt(4) == 0 ? 2 : 1)));
      String condition = random.nextInt(8) == 0 ? " where " + columns.get(3) + " = '0'" : "";
      lines.add(determinant + " -> " + columns.get(2) + condition);
    }
    columns.remove(names.getFirst());
    Collections.shuffle(columns, random);
    for (String directive :
        List.of(
            "ignore C = '1'",
            "protect C",
            "protect A",
            "trust C = '0' weight 3",
            "prefer latest A for B",
            "prefer edits for A")) {
      if (random.nextInt(4) == 0) {
        String anyColumn = columns.get(random.nextInt(columns.size()));
        lines.add(
            directive
                .replace("A", columns.get(0))
                .replace("B", columns.get(1))
                .replace("C", anyColumn));
      }
    }
    return String.join("\n", lines);
  }

  /** A clean cell is a function of the row's entity, so that many rules almost hold. */
  private static List<Value[]> generateRows(SplittableRandom random, int columnCount) {
    int entityCount = random.nextInt(2, 30);
    int[] divisors = random.ints(columnCount, 1, random.nextInt(2, 6)).toArray();
    double errorRate = random.nextDouble(0.3);
    List<Value[]> rows = new ArrayList<>();
    for (int id = random.nextInt(MAX_ROW_COUNT); id > 0; id--) {
      int entity = random.nextInt(entityCount);
      var row = new Value[columnCount];
      row[0] = Value.of(Integer.toString(id));
      for (int column = 1; column < columnCount; column++) {
        int source =
            random.nextDouble() < errorRate
                ? random.nextInt(-entityCount / 2, entityCount)
                : entity;
        row[column] = source < 0 ? null : Value.of(Integer.toString(source / divisors[column]));
      }
      rows.add(row);
    }
    return rows;
  }

  /**
   * Returns the log of the reference under {@code merge}, and else that of a pass on one worker.
   */
  Set<LogLine> computeExpectedLog(RowBatch batch, RepairPolicy policy, Scheduler scheduler) {
    List<Rewrite> rewrites =
        policy == RepairPolicy.MERGE
            ? ReferenceRepair.mergeClasses(schema, parseRules(), batch)
            : new PlacedTable(this, List.of(List.of(batch)), 1L << 30)
                .runJob(
                    scheduler,
                    context -> RepairPass.runFullPass(context, new RepairOptions(policy, 1, 0)))
                .getFirst()
                .rewritesByBatch()
                .getFirst();
    return rewrites.stream()
        .map(rewrite -> new LogLine(batch, rewrite))
        .collect(Collectors.toSet());
  }
}
