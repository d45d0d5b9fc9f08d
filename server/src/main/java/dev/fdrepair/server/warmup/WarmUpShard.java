package dev.fdrepair.server.warmup;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.index.IndexFormat;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.VerifiedContent;
import dev.fdrepair.server.pass.DecisionRecords;
import dev.fdrepair.server.pass.PatchContent;
import dev.fdrepair.server.pass.PreparedRows;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.DuplicatePolicy;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.storage.load.LoadWriter;
import dev.fdrepair.storage.load.StagingBase;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generated rows in a store of their own, so that the compiler sees the same classes and branches
 * as in a pass over a shard. One task owns it.
 */
final class WarmUpShard implements AutoCloseable {
  private static final int PREPARATION_STEP_COUNT = 4;
  private static final int ROWS_PER_SEGMENT = 40_000;
  private static final int SAMPLE_SIZE = 512;
  private static final long MILLIS_PER_WRITE = 5000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Leads only while the owner waits for a compaction. Files are deleted with the directory. */
  private final class OnlyReplica implements StoreHost {
    @Override
    public void reportCorruptFile(String name) {}

    @Override
    public void releaseFiles(List<String> names) {}

    @Override
    public boolean isLeader() {
      return isCompacting;
    }

    @Override
    public CompletableFuture<?> proposeCompactionBegin() {
      store.beginCompaction(++position);
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> proposeCompactionFinish(
        long beginPosition, String baseFileName, List<String> fileNames) {
      store.finishCompaction(beginPosition, baseFileName);
      return CompletableFuture.completedFuture(true);
    }
  }

  private final Environment environment;
  private final MappingReclaimer mappings = new MappingReclaimer();
  private final Path directory;
  private final TableStore store;

  @SuppressWarnings("MustBeClosedChecker") // Closed by close().
  private final Arena indexArena = Arena.ofShared();

  /** The log position of the latest write, which is also the id and the version of an operation. */
  private long position;

  private volatile boolean isCompacting;
  private @Nullable String patchFileName;

  /** Creates an empty shard in the new {@code directory}. */
  WarmUpShard(Environment environment, Path directory, Schema schema) {
    this.environment = environment;
    this.directory = directory;
    environment.disk().createDirectories(directory);
    store =
        TableStore.create(
            new TableFiles(environment, directory, schema).withReclaimer(mappings),
            new OnlyReplica(),
            0);
  }

  /** Upserts the dirty rows that {@code workload} has for {@code ids}. */
  void loadRows(IntStream ids, Workload workload) {
    int columnCount = store.getFiles().getSchema().getColumnCount();
    var options =
        new LoadOptions(
            IntStream.range(0, columnCount).boxed().toList(),
            DuplicatePolicy.ERROR,
            OptionalInt.empty());
    var row = new RowBuffer();
    int[] offsets = new int[columnCount];
    int[] lengths = new int[columnCount];
    try (var writer = new LoadWriter(store.getFiles(), options, _ -> {})) {
      int rowCount = 0;
      for (int id : ids.toArray()) {
        workload.generateDirtyRow(id, row);
        for (int column = 0; column < columnCount; column++) {
          offsets[column] = row.getOffset(column);
          lengths[column] =
              row.getLength(column) == 0 ? LoadWriter.NULL_LENGTH : row.getLength(column);
        }
        writer.addRow(row.getBytes(), offsets, lengths, id);
        if (++rowCount % ROWS_PER_SEGMENT == 0) {
          writer.flushSegment();
        }
      }
      var _ = writer.computeEffect(new StagingBase(store), SAMPLE_SIZE, /* comparesCells= */ false);
      store.stageLoad(++position, writer.finish().fileName());
    }
    commitOperation();
  }

  /** Writes the wrong cells that {@code workload} has in row {@code id}, as a client does. */
  void editRow(Workload workload, int id) {
    var dirtyRow = workload.getDirtyRow(id);
    var cleanRow = workload.getCleanRow(id);
    List<Cell> cells =
        IntStream.range(0, dirtyRow.length)
            .filter(column -> !Objects.equals(dirtyRow[column], cleanRow[column]))
            .mapToObj(column -> new Cell(column, dirtyRow[column]))
            .toList();
    position++;
    store.putRow(
        List.of(Value.of(Integer.toString(id))), cells, position, MILLIS_PER_WRITE * position);
  }

  /** Commits the latest result of {@link #writePatch}, which no write may have followed. */
  void commitPatch() {
    position++;
    store.addMarker(position, position);
    store.stagePatch(position, requireNonNull(patchFileName));
    store.recordRepair(position);
    commitOperation();
  }

  /** Returns when the store has no background work left. */
  void compactRows() {
    isCompacting = true;
    store.requestCompaction();
    while (store.isCompacting()) {
      environment.scheduler().sleep(POLL_INTERVAL);
    }
    isCompacting = false;
  }

  List<RowBatch> listBatches() {
    return store.openLive().getBatches();
  }

  /** Builds an index in scratch files, and reads it from a mapped file, as a worker does. */
  RetainedIndex buildIndex(WorkerContext context) {
    Disk disk = environment.disk();
    Path file = directory.resolve("index");
    try (var space = new ScratchDirectory(disk, directory.resolve("scratch")).openSpace()) {
      RetainedIndex index =
          context.buildRetainedIndex(
              CountOptions.createDefault(0), MemoryAccount.createUnlimited(), space);
      disk.writeFileAtomically(
          file,
          output -> {
            var writer = new ArrayWriter(output::append);
            IndexFormat.writeIndex(index, writer);
            writer.finish();
          });
    }
    return context.readRetainedIndex(
        new VerifiedContent(disk.mapFile(file, indexArena)).openReader(),
        MemoryAccount.createUnlimited());
  }

  /** Writes the patch file of {@code result} as a worker does. */
  void writePatch(WorkerContext context, RepairResult result) {
    SlabPool pool = result.rewrites().getPool();
    var records = new DecisionRecords(pool);
    PassDecisions decisions =
        PassDecisions.combineDecisions(
            result.rewrites(),
            result.withheldDecisions(),
            context.exchange(),
            records::addDecision);
    records.sortDecisions();
    var content = new PatchContent(store.getFiles(), pool);
    // A real patch has both prepared and other rewrites.
    var preparedRows = new PreparedRows(store.getFiles(), result.rewrites().getChangeReader());
    for (int step = 0; step < PREPARATION_STEP_COUNT; step++) {
      var _ = preparedRows.tryPrepareRows();
    }
    content.addRewrites(context.batches(), PatchContent.createSource(decisions, 0, preparedRows));
    patchFileName = content.writeFile(records);
  }

  /** No batch may be read afterwards. */
  @Override
  public void close() {
    store.close();
    indexArena.close();
    // The second sweep after a file's last use unmaps it.
    mappings.unmapUnusedFiles();
    mappings.unmapUnusedFiles();
  }

  private void commitOperation() {
    store.commitOperation(position, position, position, MILLIS_PER_WRITE * position);
  }
}
