package dev.fdrepair.bench.ageing;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.BulkLoader;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.history.ListRowSource;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A table under a schedule and writes. Its first pass repairs one row in each of the first groups.
 * The writes go to the other groups, so that pass stays fully undoable.
 */
final class AgeingTable {
  private static final String NAME = "ageing";

  private static final int GROUP_SIZE = 20;
  private static final int INITIALLY_DIRTY_GROUP_COUNT = 20;
  private static final int FIRST_WRITTEN_ROW = INITIALLY_DIRTY_GROUP_COUNT * GROUP_SIZE;
  private static final double VIOLATING_WRITE_SHARE = 0.25;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);
  private static final int WRITES_PER_PROGRESS_CHECK = 25;

  private final int rowCount;
  private final BulkLoader loader;
  private final Scheduler scheduler;
  private final PassClient passes;
  private final Table table;
  private final SplittableRandom random = new SplittableRandom(1);
  private int lastPassNumber;

  AgeingTable(FdRepairClient client, int groupCount) {
    rowCount = groupCount * GROUP_SIZE;
    loader = client.getLoader();
    scheduler = client.getEnvironment().scheduler();
    passes = client.getPassClient();
    var rows =
        new ListRowSource(
            List.of("id", "zip", "city", "note"),
            IntStream.range(0, rowCount).mapToObj(AgeingTable::createRow).toList());
    loader.loadRows(LoadRequest.of(NAME, List.of("id"), List.of()), rows, _ -> {});
    client.getAdminClient().setRules(NAME, "zip -> city\nprotect zip\n");
    table = client.openTable(NAME);
    lastPassNumber = passes.repairTable(NAME, PassOptions.getDefaultInstance()).getNumber();
  }

  int getLastPassNumber() {
    return lastPassNumber;
  }

  /** Writes under a schedule until the table has had {@code passCount} passes. */
  void runSchedule(Duration interval, int passCount) {
    setSchedule(interval);
    writeWhile(() -> lastPassNumber < passCount);
    setSchedule(Duration.ZERO);
  }

  void setSchedule(Duration interval) {
    passes.setSchedule(NAME, interval);
  }

  /** Loads new notes into up to {@code count} random rows. */
  void loadNotes(int count) {
    List<List<String>> rows =
        random.ints(count, 0, rowCount).distinct().boxed().toList().stream()
            .map(row -> List.of(row.toString(), Integer.toString(random.nextInt())))
            .toList();
    loader.loadRows(
        LoadRequest.of(NAME, List.of("id"), List.of()),
        new ListRowSource(List.of("id", "note"), rows),
        _ -> {});
  }

  void scanRows() {
    int scannedCount = table.scan(Scan.ALL).toList().size();
    checkState(scannedCount == rowCount, "expected %s rows, but got %s", rowCount, scannedCount);
  }

  void writeWhile(BooleanSupplier condition) {
    long nextWriteNanos = scheduler.getNanoTime();
    while (condition.getAsBoolean()) {
      for (int i = 0; i < WRITES_PER_PROGRESS_CHECK; i++) {
        writeRandomRow();
        nextWriteNanos += WRITE_INTERVAL.toNanos();
        scheduler.sleep(Duration.ofNanos(nextWriteNanos - scheduler.getNanoTime()));
      }
      lastPassNumber =
          passes.listPasses(NAME, lastPassNumber).getPassesList().getLast().getNumber();
    }
  }

  /** Summarizes the rewrite counts of the passes that have any. */
  LongSummaryStatistics summarizeRewrites() {
    return Streams.stream(passes.readAllPasses(NAME))
        .filter(pass -> pass.getState() == Pass.State.COMMITTED)
        .mapToLong(pass -> pass.getStatistics().getRewrites())
        .filter(count -> count > 0)
        .summaryStatistics();
  }

  /** Returns the number of rewrites of one of the written rows. */
  int readRowHistory() {
    return table.getRewriteLog().findRewrites(createKey(FIRST_WRITTEN_ROW)).size();
  }

  /** Undoes the first pass, and checks that its rows are as they were loaded. */
  void undoFirstPass() {
    Pass undo = passes.awaitPass(NAME, passes.startUndo(NAME, 1), _ -> {});
    checkState(
        undo.getStatistics().getRewrites() == INITIALLY_DIRTY_GROUP_COUNT,
        "expected %s restored cells, but the undo is %s",
        INITIALLY_DIRTY_GROUP_COUNT,
        undo);
    for (int row = 0; row < FIRST_WRITTEN_ROW; row += GROUP_SIZE) {
      String city = table.get(createKey(row)).orElseThrow().getText("city");
      checkState(getMisspelledCity(row).equals(city), "row %s has the city %s", row, city);
    }
  }

  private void writeRandomRow() {
    int row = random.nextInt(FIRST_WRITTEN_ROW, rowCount);
    table.put(
        createKey(row),
        random.nextDouble() < VIOLATING_WRITE_SHARE
            ? Map.of("city", createRandomTypo(row))
            : Map.of("note", Integer.toString(random.nextInt())));
  }

  /** Equal typos in many rows would be evidence of a real change, and would stop being repaired. */
  private String createRandomTypo(int row) {
    var city = new StringBuilder(getCorrectCity(row));
    return city.insert(random.nextInt(city.length()), (char) random.nextInt('a', 'z' + 1))
        .toString();
  }

  private static String getCorrectCity(int row) {
    return "Springfield " + row / GROUP_SIZE;
  }

  private static List<String> createRow(int row) {
    boolean isDirty = row < FIRST_WRITTEN_ROW && row % GROUP_SIZE == 0;
    String city = isDirty ? getMisspelledCity(row) : getCorrectCity(row);
    return List.of(Integer.toString(row), Integer.toString(10_000 + row / GROUP_SIZE), city, "0");
  }

  private static String getMisspelledCity(int row) {
    return "Sprnigfield " + row / GROUP_SIZE;
  }

  private static Key createKey(int row) {
    return Key.of(Integer.toString(row));
  }
}
