package dev.fdrepair.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagedLoad;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.segment.SegmentLimits;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.split.TableSplitter;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A store on a fake disk, driven as a shard would drive it. Its limits are tiny, so that a few
 * dozen rows exercise segment boundaries and compaction. Rows are lists of strings in column order.
 */
public final class StoreFixture implements StoreHost {
  public static final Explanation EXPLANATION =
      new Explanation("most votes", List.of(0), 3, List.of());

  public static final Schema SCHEMA =
      Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of());

  final MappingReclaimer reclaimer = new MappingReclaimer();
  public final FakeDisk disk = new FakeDisk();
  public final FakeScheduler scheduler = new FakeScheduler();
  public final List<String> corruptFiles = new ArrayList<>();
  final List<Consumer<TableStore>> compactionLog = new ArrayList<>();
  Runnable compactionListener = () -> {};
  final Schema schema;
  public final TableFiles files;
  public final List<Integer> allColumns;
  public TableStore store;
  public long position;

  /** Creates the table (id, zip, city). */
  public StoreFixture() {
    this(SCHEMA, 1 << 20);
  }

  public StoreFixture(Schema schema, int maxBuilderBytes) {
    this(
        schema,
        new StorageLimits(
            new SegmentLimits(16, 1 << 20), new SegmentLimits(24, maxBuilderBytes), 12, 1 << 14));
  }

  public StoreFixture(Schema schema, StorageLimits limits) {
    this.schema = schema;
    var environment = new Environment(scheduler, disk, new SplittableRandom(1));
    files = new TableFiles(environment, Path.of("/shard"), schema, limits).withReclaimer(reclaimer);
    allColumns = IntStream.range(0, schema.getColumnCount()).boxed().toList();
    store = TableStore.create(files, this, 0);
  }

  public static List<Value> createKey(String... cells) {
    return Stream.of(cells).map(Value::of).toList();
  }

  public static List<String> createRow(String... cells) {
    return Arrays.asList(cells);
  }

  static List<String> toStrings(List<Value> values) {
    return values == null
        ? null
        : values.stream().map(value -> Objects.toString(value, null)).toList();
  }

  /** Writes {@code rows} with their indexes as source tags. */
  public StagedLoad writeLoad(LoadOptions options, List<List<String>> rows) {
    try (var writer = new LoadWriter(files, options, _ -> {})) {
      for (int i = 0; i < rows.size(); i++) {
        addRow(writer, rows.get(i), i);
      }
      return writer.finish();
    }
  }

  public static void addRow(LoadWriter writer, List<String> row, long sourceTag) {
    var buffer = new ByteArrayOutputStream();
    int[] offsets = new int[row.size()];
    int[] lengths = new int[row.size()];
    for (int i = 0; i < row.size(); i++) {
      offsets[i] = buffer.size();
      buffer.writeBytes(Value.of(Objects.toString(row.get(i), "")).getBytes());
      lengths[i] = row.get(i) == null ? LoadWriter.NULL_LENGTH : buffer.size() - offsets[i];
    }
    writer.addRow(buffer.toByteArray(), offsets, lengths, sourceTag);
  }

  public LoadOptions createOptions(DuplicatePolicy policy) {
    return new LoadOptions(allColumns, policy, OptionalInt.empty());
  }

  public void loadRows(List<List<String>> rows) {
    commitLoad(writeLoad(createOptions(DuplicatePolicy.ERROR), rows));
  }

  public void commitLoad(StagedLoad load) {
    long operationId = ++position;
    store.stageLoad(operationId, load.fileName());
    commitOperation(operationId);
  }

  public void commitOperation(long operationId) {
    store.commitOperation(operationId, store.getVersion() + 1, ++position, position);
  }

  /** Writes one cell, with its position as the edit time. */
  public void putCell(String key, int column, String value) {
    position++;
    store.putRow(
        createKey(key), List.of(new Cell(column, Value.ofNullable(value))), position, position);
  }

  /** Returns the id of a new operation, which is also the position of its marker. */
  public long addMarker() {
    position++;
    store.addMarker(position, position);
    return position;
  }

  /**
   * Stages a patch that sets {@code column} to {@code value} in every row of the snapshot, as a dry
   * run does.
   */
  public void stagePatch(long operationId, int column, String value) {
    try (var writer = new PatchWriter(files)) {
      for (RowBatch batch : store.openBeforePatch(operationId).getBatches()) {
        writer.addRewrites(
            batch,
            streamLiveRows(batch)
                .mapToObj(row ->
                    new Rewrite(
                        row, column, Value.of(value), 7, 0, RewriteReason.VOTE, EXPLANATION))
                .toList());
      }
      store.stagePatch(operationId, writer.finish());
    }
    store.resumeMaintenance();
  }

  public long runPass(int column, String value) {
    long operationId = addMarker();
    stagePatch(operationId, column, value);
    commitOperation(operationId);
    return operationId;
  }

  public UndoPatch runUndo(long passId) {
    long operationId = addMarker();
    UndoPatch patch =
        store
            .openBeforePatch(operationId)
            .writeUndoPatch(store.findRewriteLog(passId).orElseThrow());
    store.stagePatch(operationId, patch.fileName());
    commitOperation(operationId);
    return patch;
  }

  public List<LogEntry> readLog(long operationId) {
    RewriteLog log = store.findRewriteLog(operationId).orElseThrow();
    return IntStream.range(0, log.getEntryCount()).mapToObj(log::getEntry).toList();
  }

  public static IntStream streamLiveRows(RowBatch batch) {
    return IntStream.range(0, batch.getRowCount()).filter(row -> !batch.getDeletedRows().get(row));
  }

  List<Value> readKey(RowBatch batch, int row) {
    return schema.keyColumns().stream()
        .map(column -> batch.getColumn(column).getValue(row))
        .toList();
  }

  /**
   * Returns the cells of the ascending {@code rows}, as {@link ColumnVector#visitCells} reads them.
   */
  static List<@Nullable Value> visitCells(ColumnVector column, int[] rows) {
    var cells = new @Nullable Value[rows.length];
    var _ =
        column.visitCells(
            rows.clone(),
            IntStream.range(0, rows.length).toArray(),
            rows.length,
            (index, bytes, offset, length) -> {
              if (length != ColumnVector.CellVisitor.NULL_LENGTH) {
                cells[index] = Value.wrap(Arrays.copyOfRange(bytes, offset, offset + length));
              }
              return true;
            });
    return Arrays.asList(cells);
  }

  List<String> readRow(RowBatch batch, int row) {
    return toStrings(
        allColumns.stream().map(column -> batch.getColumn(column).getValue(row)).toList());
  }

  List<List<String>> scanRows(TableSnapshot snapshot) {
    return scanRows(snapshot.getBatches());
  }

  public List<List<String>> scanRows(List<RowBatch> batches) {
    return batches.stream()
        .flatMap(batch -> streamLiveRows(batch).mapToObj(row -> readRow(batch, row)))
        .toList();
  }

  public List<List<String>> scanLiveRows() {
    return scanRows(store.openLive());
  }

  /** Takes a checkpoint and deletes every file that it does not name. */
  public ByteString takeCheckpoint() {
    TableCheckpoint checkpoint = store.startCheckpoint();
    store.close();
    scheduler.await(checkpoint.durable());
    disk.contents.keySet().removeAll(disk.unsyncedNames);
    disk.contents.keySet().retainAll(checkpoint.files());
    assertThat(disk.contents.keySet()).containsExactlyElementsOf(checkpoint.files());
    return checkpoint.manifest();
  }

  public List<TableCheckpoint> splitStore(TableSplitter splitter) {
    TableCheckpoint checkpoint = store.startCheckpoint();
    scheduler.await(checkpoint.durable());
    return splitter.splitCheckpoint(checkpoint.manifest());
  }

  /** Makes {@code manifest} the next version, as the commit of a split does. */
  public void replaceStore(ByteString manifest) {
    TableStore parent = store;
    store = parent.reopenWithCheckpoint(manifest, parent.getVersion() + 1);
    parent.close();
  }

  /** Splits off the rows that {@code isKept} rejects. */
  public void retainKeys(Predicate<String> isKept) {
    var splitter =
        new TableSplitter(
            files, 2, key -> isKept.test(key.getFirst().toString()) ? 1 : 0, _ -> {}, _ -> {});
    replaceStore(splitStore(splitter).get(1).manifest());
  }

  public void restoreStore(ByteString manifest) {
    store.close();
    store = TableStore.restore(files, this, manifest);
  }

  /** The first sweep only ends the accesses. */
  public void unmapUnusedFiles() {
    reclaimer.unmapUnusedFiles();
    reclaimer.unmapUnusedFiles();
  }

  void deleteUnreferencedFiles() {
    disk.contents.keySet().retainAll(store.getLiveFiles());
  }

  @Override
  public void reportCorruptFile(String name) {
    corruptFiles.add(name);
  }

  @Override
  public void releaseFiles(List<String> names) {}

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public CompletableFuture<?> proposeCompactionBegin() {
    long beginPosition = ++position;
    store.beginCompaction(beginPosition);
    compactionLog.add(replica -> replica.beginCompaction(beginPosition));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<?> proposeCompactionFinish(
      long beginPosition, String baseFileName, List<String> fileNames) {
    store.finishCompaction(beginPosition, baseFileName);
    compactionLog.add(replica -> replica.finishCompaction(beginPosition, baseFileName));
    compactionListener.run();
    return CompletableFuture.completedFuture(null);
  }
}
