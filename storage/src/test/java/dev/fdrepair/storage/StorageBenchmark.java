package dev.fdrepair.storage;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.ValueCount;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import dev.fdrepair.workload.registry.Workloads;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures one shard of the insurer table on one thread.
 *
 * <p>Arguments: an empty directory, the shard's row count, the whole table's row count, and the
 * number of passes over which to track disk and heap use.
 */
final class StorageBenchmark implements StoreHost {
  private static final int REPEAT_COUNT = 3;
  private static final int RANGE_ROW_COUNT = 2048;
  private static final int GET_COUNT = 100_000;
  private static final int RETAINED_PASS_COUNT = 3;
  private static final int REPORT_INTERVAL_PASSES = 10;
  private static final int PUT_COUNT = 4_000;
  private static final int ROWS_PER_REWRITE = 60;
  private static final int FEED_COUNT = 30;
  private static final int ROWS_PER_UPSERT = 20;
  private static final int UPSERTS_PER_CONFLICT = 5;
  private static final int PARTIAL_COLUMN_COUNT = 28;
  private static final int PUTS_PER_SNAPSHOT = 25;

  private final SplittableRandom random = new SplittableRandom(1);
  private final FakeScheduler scheduler = new FakeScheduler();
  private final Environment environment =
      new Environment(scheduler, new FileSystemDisk(), new SplittableRandom(2));
  private final Path directory;
  private final int rowCount;
  private final Workload workload;
  private final TableFiles files;
  private final TableStore store;
  private final List<Integer> allColumns;
  private long position;

  private StorageBenchmark(String[] arguments) {
    directory = Path.of(arguments[0]);
    rowCount = Integer.parseInt(arguments[1]);
    workload = Workloads.createWorkload("insurer", Long.parseLong(arguments[2]), 1, Map.of());
    files = new TableFiles(environment, directory, workload.getSchema());
    store = TableStore.create(files, this, 0);
    allColumns = IntStream.range(0, workload.getSchema().getColumnCount()).boxed().toList();
  }

  static void main(String[] arguments) {
    var benchmark = new StorageBenchmark(arguments);
    benchmark.measureLoad();
    benchmark.measureIndexes();
    for (int i = 0; i < REPEAT_COUNT; i++) {
      benchmark.measureReads();
      benchmark.measureWrites();
      benchmark.measureFeeds();
      benchmark.measureCompactedFeeds();
      benchmark.measurePatch();
    }
    benchmark.measureRetention(Integer.parseInt(arguments[3]));
  }

  private void measureLoad() {
    environment.disk().createDirectories(directory);
    var row = new RowBuffer();
    measureTime(
        "generate only, per row",
        rowCount,
        () ->
            IntStream.range(0, rowCount).forEach(i -> workload.generateDirtyRow(getRowId(i), row)));
    measureTime(
        "generate and load, per row",
        rowCount,
        () ->
            store.stageLoad(
                0,
                writeLoad(allColumns, IntStream.range(0, rowCount).toArray(), false).fileName()));
    store.commitOperation(0, 1, ++position, position);
    printSize("table, per row", store.getLiveFiles(), rowCount);
  }

  private void measureIndexes() {
    List<Integer> columns =
        workload.parseRules().rules().stream()
            .flatMap(rule -> rule.determinant().stream())
            .distinct()
            .toList();
    store.setIndexedColumns(columns);
    measureTime("index the determinants, per row", rowCount, scheduler::runTasks);
    printSize(
        "indexes, per row",
        store.getLiveFiles().stream().filter(FileKind.INDEX::matchesName).toList(),
        rowCount);
    int phone = workload.getSchema().getColumnIndex("phone");
    int[] hashes = random.ints(GET_COUNT).toArray();
    var rows = new BitSet();
    for (int i = 0; i < REPEAT_COUNT; i++) {
      measureTime(
          "probe the index of all segments, per key",
          GET_COUNT,
          () ->
              store
                  .openLive()
                  .getBatches()
                  .forEach(batch ->
                      requireNonNull(batch.findIndex(phone))
                          .visitCandidateRows(hashes, GET_COUNT, (_, row) -> rows.set(row))));
    }
  }

  /** Half of the feeds have only some columns. */
  private void measureFeeds() {
    int upsertCount = rowCount / ROWS_PER_UPSERT;
    measureTime(
        "generate and load the feeds, per upsert",
        upsertCount,
        () -> {
          for (int feed = 0; feed < FEED_COUNT; feed++) {
            commitFeed(feed);
          }
        });
    measureTime("open a snapshot, per upsert", upsertCount, () -> store.openLive().getBatches());
    measureTime("compact, per upsert", upsertCount, scheduler::runTasks);
  }

  /** A node compacts after each feed, so that the feeds share no verification and no delta. */
  private void measureCompactedFeeds() {
    measureTime(
        "load and compact each feed, per upsert",
        rowCount / ROWS_PER_UPSERT,
        () -> {
          for (int feed = 0; feed < FEED_COUNT; feed++) {
            commitFeed(feed);
            store.requestCompaction();
            scheduler.runTasks();
          }
        });
  }

  private void commitFeed(int feed) {
    int[] rows =
        random.ints(rowCount / ROWS_PER_UPSERT / FEED_COUNT, 0, rowCount).distinct().toArray();
    List<Integer> columns =
        feed % 2 == 0 ? allColumns : allColumns.subList(0, PARTIAL_COLUMN_COUNT);
    store.stageLoad(0, writeLoad(columns, rows, true).fileName());
    store.commitOperation(0, store.getVersion() + 1, ++position, position);
  }

  /** A feed shortens the timestamp of every row, and one more cell of some rows. */
  private StagedLoad writeLoad(List<Integer> columns, int[] rows, boolean isFeed) {
    int timestampColumn = workload.getSchema().getColumnIndex("updated_at");
    var writer =
        new LoadWriter(
            files, new LoadOptions(columns, DuplicatePolicy.ERROR, OptionalInt.empty()), _ -> {});
    var row = new RowBuffer();
    int[] offsets = new int[allColumns.size()];
    int[] lengths = new int[allColumns.size()];
    for (int i : rows) {
      workload.generateDirtyRow(getRowId(i), row);
      for (int column = 0; column < offsets.length; column++) {
        offsets[column] = row.getOffset(column);
        lengths[column] =
            row.getLength(column) == 0 ? LoadWriter.NULL_LENGTH : row.getLength(column);
      }
      if (isFeed) {
        lengths[timestampColumn] = Math.min(lengths[timestampColumn], 9);
        if (random.nextInt(UPSERTS_PER_CONFLICT) == 0) {
          lengths[random.nextInt(1, columns.size())] /= 2;
        }
      }
      writer.addRow(row.getBytes(), offsets, lengths, i);
    }
    return writer.finish();
  }

  private void measureReads() {
    List<RowBatch> batches = store.openLive().getBatches();
    measureTime(
        "readCodes, per cell",
        (long) rowCount * allColumns.size(),
        () -> batches.forEach(this::readAllCodes));
    for (String name : List.of("policy_no", "email")) {
      int column = workload.getSchema().getColumnIndex(name);
      List<ColumnVector> vectors = batches.stream().map(batch -> batch.getColumn(column)).toList();
      int[] codes = IntStream.range(0, rowCount / 2).map(i -> 4 * i + random.nextInt(4)).toArray();
      int[] lengths = new int[codes.length];
      measureTime(
          "visitValues of every 4th " + name + ", per value",
          vectors.stream().mapToLong(vector -> vector.getDictionarySize() / 4).sum(),
          () ->
              vectors.forEach(vector ->
                  vector.visitValues(
                      codes,
                      vector.getDictionarySize() / 4,
                      (index, _, _, length) -> lengths[index] = length)));
    }
    for (List<Integer> columns : List.of(allColumns.subList(26, 28), allColumns)) {
      measureTime(
          "get of " + columns.size() + " columns",
          GET_COUNT,
          () ->
              random
                  .ints(GET_COUNT, 0, rowCount)
                  .forEach(i -> requireNonNull(store.getRow(getKey(i), columns))));
    }
  }

  private void readAllCodes(RowBatch batch) {
    int[] codes = new int[RANGE_ROW_COUNT];
    for (int column : allColumns) {
      for (int row = 0; row < batch.getRowCount(); row += RANGE_ROW_COUNT) {
        batch
            .getColumn(column)
            .readCodes(row, Math.min(RANGE_ROW_COUNT, batch.getRowCount() - row), codes);
      }
    }
  }

  private void measureWrites() {
    List<Cell> cells = List.of(new Cell(1, Value.of("12.50")));
    IntStream sameRows = new SplittableRandom(2).ints(PUT_COUNT, 0, rowCount);
    measureTime(
        "put",
        PUT_COUNT,
        () -> sameRows.forEach(i -> store.putRow(getKey(i), cells, ++position, 1)));
    measureTime("open a snapshot, per written row", PUT_COUNT, () -> store.openLive().getBatches());
    int snapshotCount = PUT_COUNT / PUTS_PER_SNAPSHOT;
    measureTime(
        "open a snapshot after " + PUTS_PER_SNAPSHOT + " more puts",
        snapshotCount,
        () -> {
          for (int snapshot = 0; snapshot < snapshotCount; snapshot++) {
            random
                .ints(PUTS_PER_SNAPSHOT, 0, rowCount)
                .forEach(i -> store.putRow(getKey(i), cells, ++position, 1));
            store.openLive().getBatches();
          }
        });
  }

  private void measurePatch() {
    long passId = ++position;
    store.addMarker(passId, position);
    int rewriteCount = rowCount / ROWS_PER_REWRITE;
    List<RowBatch> batches = store.openBeforePatch(passId).getBatches();
    List<List<Rewrite>> rewrites = batches.stream().map(this::drawRewrites).toList();
    measureTime(
        "write a patch, per rewrite",
        rewriteCount,
        () -> {
          try (var writer = new PatchWriter(files)) {
            IntStream.range(0, batches.size())
                .forEach(i -> writer.addRewrites(batches.get(i), rewrites.get(i)));
            store.stagePatch(passId, writer.finish());
          }
        });
    printSize(
        "patch, per rewrite",
        store.getLiveFiles().stream().filter(FileKind.PATCH::matchesName).toList(),
        rewriteCount);
    measureTime(
        "open the repaired snapshot, per rewrite",
        rewriteCount,
        () -> store.openAfterPatch(passId).getBatches());
    store.commitOperation(passId, store.getVersion() + 1, ++position, position);
    measureTime("compact, per rewrite", rewriteCount, scheduler::runTasks);
    store.discardOperation(passId);
    store.releaseVersionsBefore(store.getVersion());
    printSize("table, per row", store.getLiveFiles(), rowCount);
  }

  private void measureRetention(int passCount) {
    for (int pass = 1; pass <= passCount; pass++) {
      store.addMarker(pass, ++position);
      for (int i : random.ints(PUT_COUNT, 0, rowCount).toArray()) {
        store.putRow(getKey(i), List.of(new Cell(1, Value.of(i + ".00"))), ++position, position);
      }
      try (var writer = new PatchWriter(files)) {
        store
            .openBeforePatch(pass)
            .getBatches()
            .forEach(batch -> writer.addRewrites(batch, drawRewrites(batch)));
        store.stagePatch(pass, writer.finish());
      }
      long startNanos = System.nanoTime();
      store.commitOperation(pass, store.getVersion() + 1, ++position, position);
      long commitMicros = (System.nanoTime() - startNanos) / 1000;
      store.releaseSnapshot(pass - RETAINED_PASS_COUNT);
      store.releaseVersionsBefore(store.getVersion());
      TableCheckpoint checkpoint = store.startCheckpoint();
      environment.scheduler().await(checkpoint.durable());
      if (pass % REPORT_INTERVAL_PASSES == 0) {
        printRetention("pass %d, commit %d us".formatted(pass, commitMicros), checkpoint);
      }
    }
    store.close();
  }

  private void printRetention(String label, TableCheckpoint checkpoint) {
    ManagementFactory.getMemoryMXBean().gc();
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    printSize(
        "%s, heap %d MiB, manifest %d bytes, per row"
            .formatted(label, heapBytes >> 20, checkpoint.manifest().size()),
        checkpoint.files().stream().filter(name -> !FileKind.PATCH.matchesName(name)).toList(),
        rowCount);
  }

  private List<Rewrite> drawRewrites(RowBatch batch) {
    List<Rewrite> rewrites = new ArrayList<>();
    for (int row :
        StoreFixture.streamLiveRows(batch)
            .filter(_ -> random.nextInt(ROWS_PER_REWRITE) == 0)
            .toArray()) {
      int column = random.nextInt(1, allColumns.size());
      ColumnVector vector = batch.getColumn(column);
      Value newValue = vector.getValue(random.nextInt(batch.getRowCount()));
      int voteCount = random.nextInt(2, 1000);
      List<ValueCount> votes =
          List.of(new ValueCount(newValue, voteCount), new ValueCount(vector.getValue(row), 1));
      var explanation = new Explanation("most votes", List.of(column), voteCount + 1L, votes);
      rewrites.add(
          new Rewrite(
              row, column, newValue, random.nextLong(), column, RewriteReason.VOTE, explanation));
    }
    return rewrites;
  }

  /** Spreads the shard's rows over the table's ids, as hash partitioning does. */
  private long getRowId(int index) {
    long stride = workload.getRowCount() / rowCount;
    return index * stride + Math.floorMod(Hashes.mixBits(index), stride);
  }

  private List<Value> getKey(int index) {
    return List.of(Value.of(Long.toString(getRowId(index))));
  }

  private void printSize(String label, List<String> names, long count) {
    long byteCount =
        names.stream().map(directory::resolve).mapToLong(environment.disk()::getFileSize).sum();
    System.out.printf(
        "%-48s %10.1f bytes in %d files%n", label, (double) byteCount / count, names.size());
  }

  private static void measureTime(String label, long count, Runnable action) {
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    action.run();
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    double cpuNanos =
        (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos);
    System.out.printf(
        "%-48s %10.2f ns CPU %10.2f ns elapsed%n", label, cpuNanos / count, elapsedNanos / count);
  }

  @Override
  public void reportCorruptFile(String name) {
    throw new AssertionError("corrupt file " + name);
  }

  @Override
  public void releaseFiles(List<String> names) {}

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public CompletableFuture<?> proposeCompactionBegin() {
    store.beginCompaction(++position);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<?> proposeCompactionFinish(
      long beginPosition, String baseFileName, List<String> fileNames) {
    store.finishCompaction(beginPosition, baseFileName);
    return CompletableFuture.completedFuture(null);
  }
}
