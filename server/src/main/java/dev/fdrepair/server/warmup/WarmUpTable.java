package dev.fdrepair.server.warmup;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.server.pass.DecisionRecords;
import dev.fdrepair.server.pass.PatchContent;
import dev.fdrepair.storage.Cell;
import dev.fdrepair.storage.DuplicatePolicy;
import dev.fdrepair.storage.LoadOptions;
import dev.fdrepair.storage.LoadWriter;
import dev.fdrepair.storage.StoreHost;
import dev.fdrepair.storage.TableFiles;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.file.MappingReclaimer;
import dev.fdrepair.workload.RowBuffer;
import dev.fdrepair.workload.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * A table of generated rows in a store of its own, so that the compiler sees the same classes and
 * branches as in a pass over a shard. One task owns it.
 */
final class WarmUpTable implements AutoCloseable {
  private static final int ROWS_PER_SEGMENT = 50_000;
  private static final long MILLIS_PER_WRITE = 5000;

  /** A follower never starts a compaction. All files are deleted with the directory. */
  private static final class Follower implements StoreHost {
    @Override
    public void reportCorruptFile(String name) {}

    @Override
    public void releaseFiles(List<String> names) {}

    @Override
    public boolean isLeader() {
      return false;
    }

    @Override
    public CompletableFuture<?> proposeCompactionBegin() {
      throw new IllegalStateException("a follower proposed a compaction");
    }

    @Override
    public CompletableFuture<?> proposeCompactionFinish(
        long beginPosition, String baseFileName, List<String> fileNames) {
      throw new IllegalStateException("a follower proposed a compaction");
    }
  }

  private final Environment environment;
  private final Path directory;
  private final MappingReclaimer mappings = new MappingReclaimer();
  private final TableStore store;

  /** The log position of the latest write, which is also the id and the version of an operation. */
  private long position;

  /** Replaces the content of {@code directory} with an empty table. */
  WarmUpTable(Environment environment, Path directory, Schema schema) {
    this.environment = environment;
    this.directory = directory;
    environment.disk().deleteRecursively(directory);
    environment.disk().createDirectories(directory);
    store =
        TableStore.create(
            new TableFiles(environment, directory, schema).withReclaimer(mappings),
            new Follower(),
            0);
  }

  /** Upserts the rows that {@code generator} writes for {@code ids}. */
  void loadRows(IntStream ids, BiConsumer<Integer, RowBuffer> generator) {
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
        generator.accept(id, row);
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

  /** Makes the present cells those that the last pass has accepted. */
  void acceptRows() {
    position++;
    store.addMarker(position, position);
    store.recordRepair(position);
    commitOperation();
  }

  List<RowBatch> listBatches() {
    return store.openLive().getBatches();
  }

  /** Encodes the patch of {@code result} as a worker does, and discards it. */
  void encodePatch(WorkerContext context, RepairResult result) {
    SlabPool pool = result.rewrites().getPool();
    var records = new DecisionRecords(pool);
    PassDecisions decisions =
        PassDecisions.combineDecisions(
            result.rewrites(),
            result.withheldDecisions(),
            context.exchange(),
            records::addDecision);
    records.sortDecisions();
    new PatchContent(store.getFiles(), pool)
        .addRewrites(context.batches(), decisions::listPatchRewrites);
  }

  /** No batch may be read afterwards. */
  @Override
  public void close() {
    store.close();
    // The second sweep after a file's last use unmaps it.
    mappings.unmapUnusedFiles();
    mappings.unmapUnusedFiles();
    environment.disk().deleteRecursively(directory);
  }

  private void commitOperation() {
    store.commitOperation(position, position, position, MILLIS_PER_WRITE * position);
  }
}
