package dev.fdrepair.server.pass;

import com.google.common.primitives.ImmutableDoubleArray;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fdrepair.client.controller.Schemas;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.repair.count.index.IndexFormat;
import dev.fdrepair.repair.count.index.RetainedIndex;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.server.balance.FixedShare;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.IndexManifest;
import dev.fdrepair.server.pass.proto.IndexedRows;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.snapshot.SavedRows;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of one table's retained index. Its directory has the {@linkplain SavedRows
 * indexed rows} and, once the index has been saved, the file {@code index}: an {@link
 * IndexManifest} followed by the {@link IndexFormat}. Until then the arrays are in scratch files.
 * One task at a time uses an instance.
 */
final class IndexEntry {
  private static final String FILE_NAME = "index";

  /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
  private static final int BUFFERS_PER_SYNC = 6;

  private final Environment environment;
  private final Path directory;
  private final IndexManifest manifest;
  private final TableFiles files;
  private final FixedShare share;
  private MemoryAccount memory;

  // Exactly one of them has the arrays of an index that has been built.
  private ScratchDirectory.@Nullable Space scratchSpace;
  private @Nullable MappedFile file;

  /** Null until a job needs the index of {@link #file}. */
  private @Nullable RetainedIndex index;

  private record MappedFile(Arena arena, MemorySegment content) {
    @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
    static MappedFile mapFile(Disk disk, Path path) {
      Arena arena = Arena.ofShared();
      try {
        return new MappedFile(arena, disk.mapFile(path, arena));
      } catch (RuntimeException failure) {
        arena.close();
        throw failure;
      }
    }
  }

  private IndexEntry(Environment environment, Path directory, IndexManifest manifest) {
    this.environment = environment;
    this.directory = directory;
    this.manifest = manifest;
    files = new TableFiles(environment, directory, Schemas.fromMessage(manifest.getSchema()));
    try {
      share = openShare(manifest, files, environment.scheduler().getNanoTime());
    } catch (RuntimeException failure) {
      files.getCache().unmapAllFiles();
      throw failure;
    }
    memory = environment.memory().openAccount(MemoryPool.JOBS);
  }

  /** Saves the rows of {@code share} in the new {@code directory}, for {@link #buildIndex}. */
  static IndexEntry saveRows(
      Environment environment, Path directory, TableInput input, WorkerShare share) {
    WorkerShare.Layout layout = share.layout();
    IndexManifest.Builder manifest =
        IndexManifest.newBuilder()
            .setFormatVersion(IndexFormat.VERSION)
            .setSchema(input.getSchema())
            .setRulesText(input.getRulesText())
            .setJobId(input.getSeed())
            .setWorkerCount(share.exchange().getWorkerCount())
            .addAllKeyWeights(layout.keyWeights().asList())
            .setHasSecondaries(layout.hasSecondaries())
            .setLoad(layout.load())
            .setIsIncreased(layout.isIncreased());
    try {
      environment.disk().createDirectories(directory);
      for (WorkerShare.Part part : share.parts()) {
        manifest.addParts(
            IndexedRows.newBuilder()
                .setShard(part.shardNumber())
                .setPrimaryWorker(part.primaryWorker())
                .setListFileName(SavedRows.saveRows(part.snapshot(), directory)));
      }
      return new IndexEntry(environment, directory, manifest.build());
    } catch (RuntimeException | Error failure) {
      environment.disk().deleteRecursively(directory);
      throw failure;
    }
  }

  /** Whether an index has been saved in {@code directory}. */
  static boolean hasIndexFile(Disk disk, Path directory) {
    return disk.exists(directory.resolve(FILE_NAME));
  }

  /** Opens a saved index. Throws if it is damaged or has another format. */
  static IndexEntry openEntry(Environment environment, Path directory) {
    var file = MappedFile.mapFile(environment.disk(), directory.resolve(FILE_NAME));
    try {
      ArrayReader.verifyChecksum(file.content);
      var entry =
          new IndexEntry(environment, directory, readManifest(new ArrayReader(file.content)));
      entry.file = file;
      return entry;
    } catch (RuntimeException | Error failure) {
      file.arena.close();
      throw failure;
    }
  }

  /** Whether the index has the columns and rules of {@code input}. */
  boolean matchesInput(TableInput input) {
    return manifest.getRulesText().equals(input.getRulesText())
        && manifest.getSchema().equals(input.getSchema());
  }

  FixedShare getShare() {
    return share;
  }

  /** Indexes the saved rows. The entry then owns {@code space}. Collective. */
  void buildIndex(WorkerContext context, ScratchDirectory.Space space) {
    scratchSpace = space;
    index =
        withSavedRows(context)
            .buildRetainedIndex(CountOptions.createDefault(manifest.getJobId()), memory, space);
    verifyReads();
  }

  /** Returns the index, for a job in which this worker has its {@link #getShare share}. */
  RetainedIndex getIndex(WorkerContext context) {
    if (index == null) {
      var reader = new ArrayReader(Objects.requireNonNull(file).content);
      var _ = readManifest(reader);
      index = withSavedRows(context).readRetainedIndex(reader, memory);
    }
    return index;
  }

  /** Moves the arrays from the scratch files to the index file, unless they are there already. */
  void saveIndex(Cancellation cancellation) {
    if (scratchSpace == null) {
      return;
    }
    ScratchDirectory.Space space = scratchSpace;
    Path path = directory.resolve(FILE_NAME);
    environment
        .disk()
        .writeFileAtomically(
            path,
            output -> {
              writeFile(output, cancellation);
              space.verifyChecksum();
            });
    file = MappedFile.mapFile(environment.disk(), path);
    ArrayReader.verifyChecksum(file.content);
    index = null;
    scratchSpace = null;
    space.close();
    memory.close();
    memory = environment.memory().openAccount(MemoryPool.JOBS);
  }

  /** Throws CORRUPT_DATA if the arrays, or the saved rows that have been read, are damaged. */
  void verifyReads() {
    files.getCache().verifySharedReads();
    if (scratchSpace != null) {
      scratchSpace.verifyChecksum();
    } else {
      ArrayReader.verifyChecksum(Objects.requireNonNull(file).content);
    }
  }

  /** Releases the memory and deletes the directory. */
  void deleteIndex() {
    memory.close();
    files.getCache().unmapAllFiles();
    if (scratchSpace != null) {
      scratchSpace.close();
    }
    if (file != null) {
      file.arena.close();
    }
    environment.disk().deleteRecursively(directory);
  }

  private void writeFile(Disk.OutputFile output, Cancellation cancellation) {
    int[] bufferCount = {0};
    var writer =
        new ArrayWriter(buffer -> {
          cancellation.throwIfCancelled();
          DiskReserve.checkFreeSpace(environment.disk(), directory, directory, buffer.remaining());
          output.append(buffer);
          if (++bufferCount[0] % BUFFERS_PER_SYNC == 0) {
            output.sync();
          }
        });
    writer.writeBytes(manifest.toByteArray());
    IndexFormat.writeIndex(Objects.requireNonNull(index), writer);
    writer.finish();
  }

  private WorkerContext withSavedRows(WorkerContext context) {
    Determinants determinants = RuleSet.listDeterminants(context.rules().rules());
    List<RowBatch> batches =
        share.parts().stream()
            .flatMap(part -> part.snapshot().getBatches(determinants).stream())
            .toList();
    return context.withTable(context.rules(), batches);
  }

  private static IndexManifest readManifest(ArrayReader reader) {
    try {
      IndexManifest manifest = IndexManifest.parseFrom(reader.readBytes());
      if (manifest.getFormatVersion() != IndexFormat.VERSION) {
        throw new FdRepairException(
            ErrorCode.UNSUPPORTED, "the index has format version " + manifest.getFormatVersion());
      }
      return manifest;
    } catch (InvalidProtocolBufferException failure) {
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, "the manifest is malformed", failure);
    }
  }

  private static FixedShare openShare(IndexManifest manifest, TableFiles files, long nowNanos) {
    return new FixedShare(
        manifest.getJobId(),
        manifest.getWorkerCount(),
        manifest.getPartsList().stream()
            .map(part ->
                new FixedShare.Part(
                    part.getShard(),
                    part.getPrimaryWorker(),
                    SavedRows.openRows(files, part.getListFileName())))
            .toList(),
        new WorkerShare.Layout(
            ImmutableDoubleArray.copyOf(manifest.getKeyWeightsList()),
            manifest.getHasSecondaries(),
            manifest.getLoad(),
            manifest.getIsIncreased()),
        nowNanos);
  }
}
