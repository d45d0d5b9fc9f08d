package dev.fdrepair.server.pass;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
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
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.VerifiedContent;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.pass.proto.IndexManifest;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.snapshot.SavedRows;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of one logical worker's part of a retained index. Its directory has the
 * {@linkplain SavedRows indexed rows} and, once the part has been saved, the files {@code index} in
 * the {@link IndexFormat} and {@code manifest}, which is written last. Until then the arrays are in
 * scratch files. Only the manifest is read until a job runs the part. One task at a time uses an
 * instance.
 */
final class IndexPart {
  static final String MANIFEST_FILE_NAME = "manifest";
  private static final String INDEX_FILE_NAME = "index";

  private final Environment environment;
  private final Path directory;
  private final IndexManifest manifest;
  private final TableFiles files;
  private MemoryAccount memory;

  // At most one of them has the arrays.
  private ScratchDirectory.@Nullable Space scratchSpace;
  private @Nullable MappedFile file;

  /** Null until a job needs the index of the file. */
  private @Nullable RetainedIndex index;

  private record MappedFile(Arena arena, VerifiedContent content) {
    /** Throws CORRUPT_DATA unless the file is the whole output of an {@link ArrayWriter}. */
    @SuppressWarnings("MustBeClosedChecker") // The result owns the arena.
    static MappedFile mapFile(Disk disk, Path path) {
      if (!disk.exists(path)) {
        throw new FdRepairException(ErrorCode.CORRUPT_DATA, path + " does not exist");
      }
      Arena arena = Arena.ofShared();
      try {
        return new MappedFile(arena, new VerifiedContent(disk.mapFile(path, arena)));
      } catch (RuntimeException | Error failure) {
        arena.close();
        throw failure;
      }
    }
  }

  private IndexPart(Environment environment, Path directory, IndexManifest manifest) {
    this.environment = environment;
    this.directory = directory;
    this.manifest = manifest;
    files = new TableFiles(environment, directory, Schemas.fromMessage(manifest.getSchema()));
    memory = environment.memory().openAccount(MemoryPool.JOBS);
  }

  /** Saves the rows of {@code share} in the new {@code directory}, for {@link #buildIndex}. */
  static IndexPart saveRows(
      Environment environment,
      Path directory,
      TableInput input,
      PartDescriptor descriptor,
      WorkerShare share) {
    IndexManifest.Builder manifest =
        IndexManifest.newBuilder()
            .setFormatVersion(IndexFormat.VERSION)
            .setSchema(input.getSchema())
            .setRulesText(input.getRulesText())
            .setPurgeOperationId(input.getPurgeOperationId())
            .setPart(descriptor);
    try {
      environment.disk().createDirectories(directory);
      for (WorkerShare.Part part : share.parts()) {
        manifest.addListFileNames(SavedRows.saveRows(part.snapshot(), directory));
      }
      return new IndexPart(environment, directory, manifest.build());
    } catch (RuntimeException | Error failure) {
      environment.disk().deleteRecursively(directory);
      throw failure;
    }
  }

  /** Opens a saved part. Throws if its manifest is absent or damaged, or has another format. */
  static IndexPart openPart(Environment environment, Path directory) {
    var content =
        MemorySegment.ofArray(environment.disk().readFile(directory.resolve(MANIFEST_FILE_NAME)));

    IndexManifest manifest =
        Messages.parseMessage(
            IndexManifest.parser(),
            ByteString.copyFrom(new VerifiedContent(content).openReader().readBytes()));
    if (manifest.getFormatVersion() != IndexFormat.VERSION) {
      throw new FdRepairException(
          ErrorCode.UNSUPPORTED, "the index has format version " + manifest.getFormatVersion());
    }
    return new IndexPart(environment, directory, manifest);
  }

  /** Reads any file of a saved part, and throws CORRUPT_DATA if it is damaged. */
  static void verifyFile(Disk disk, Path path) {
    if (isStorageFile(String.valueOf(path.getFileName()))) {
      TableFiles.verifyFile(disk, path);
    } else {
      MappedFile.mapFile(disk, path).arena.close();
    }
  }

  /** Whether a file of a saved part belongs to its rows. */
  static boolean isStorageFile(String name) {
    return !name.equals(INDEX_FILE_NAME) && !name.equals(MANIFEST_FILE_NAME);
  }

  /** Whether the index has the columns and rules of {@code input}, and no purged row. */
  boolean matchesInput(TableInput input) {
    return manifest.getRulesText().equals(input.getRulesText())
        && manifest.getSchema().equals(input.getSchema())
        && !precedesPurge(input.getPurgeOperationId());
  }

  boolean precedesPurge(long purgeOperationId) {
    return manifest.getPurgeOperationId() < purgeOperationId;
  }

  PartDescriptor getDescriptor() {
    return manifest.getPart();
  }

  Path getDirectory() {
    return directory;
  }

  boolean isSaved() {
    return scratchSpace == null;
  }

  /** Indexes the saved rows. The part then owns {@code space}. Collective. */
  void buildIndex(WorkerContext context, ScratchDirectory.Space space) {
    scratchSpace = space;
    CountOptions options = CountOptions.createDefault(getDescriptor().getBuildId());
    index = withSavedRows(context).buildRetainedIndex(options, memory, space);
    verifyReads();
  }

  /** Returns the index, for the logical worker of this part. */
  RetainedIndex getIndex(WorkerContext context) {
    if (index == null) {
      index = withSavedRows(context).readRetainedIndex(mapIndexFile().content.openReader(), memory);
    }
    return index;
  }

  /** Verifies a saved part's file once, so that a pass that takes the part over need not. */
  void prepareTakeover() {
    if (isSaved()) {
      var _ = mapIndexFile();
    }
  }

  private MappedFile mapIndexFile() {
    if (file == null) {
      file = MappedFile.mapFile(environment.disk(), directory.resolve(INDEX_FILE_NAME));
    }
    return file;
  }

  /** Moves the arrays from the scratch files to the index file, unless they are there already. */
  void saveIndex(Cancellation cancellation) {
    if (scratchSpace == null) {
      return;
    }
    ScratchDirectory.Space space = scratchSpace;
    writeFile(
        INDEX_FILE_NAME,
        cancellation,
        writer -> {
          IndexFormat.writeIndex(requireNonNull(index), writer);
          space.verifyChecksum();
        });
    writeFile(
        MANIFEST_FILE_NAME, cancellation, writer -> writer.writeBytes(manifest.toByteArray()));
    index = null;
    scratchSpace = null;
    space.close();
    memory.close();
    memory = environment.memory().openAccount(MemoryPool.JOBS);
  }

  /** Throws CORRUPT_DATA if the arrays, or the saved rows that have been read, are damaged. */
  void verifyReads() {
    files.getCache().verifySharedReads(environment.scheduler());
    if (scratchSpace != null) {
      scratchSpace.verifyChecksum();
    } else if (file != null) {
      file.content.verifyAgain(environment.scheduler());
    }
  }

  /** Releases the memory and deletes the directory. */
  void deletePart() {
    memory.close();
    files.getCache().unmapAllFiles();
    if (scratchSpace != null) {
      scratchSpace.close();
    }
    if (file != null) {
      file.arena.close();
    }
    environment.disk().deleteRecursively(directory.resolve(MANIFEST_FILE_NAME));
    environment.disk().deleteRecursively(directory);
  }

  private void writeFile(String name, Cancellation cancellation, Consumer<ArrayWriter> content) {
    Disk disk = environment.disk();
    disk.writeFileAtomically(
        directory.resolve(name),
        output -> {
          var pacedOutput = new PacedOutput(environment.scheduler(), output, cancellation::sleep);
          var writer =
              new ArrayWriter(buffer -> {
                cancellation.throwIfCancelled();
                DiskReserve.checkFreeSpace(disk, directory, directory, buffer.remaining());
                pacedOutput.append(buffer);
              });
          content.accept(writer);
          writer.finish();
        });
  }

  private WorkerContext withSavedRows(WorkerContext context) {
    Determinants determinants = RuleSet.listDeterminants(context.rules().rules());
    List<RowBatch> batches =
        manifest.getListFileNamesList().stream()
            .flatMap(name -> SavedRows.openRows(files, name).getBatches(determinants).stream())
            .toList();
    return context.withTable(context.rules(), batches);
  }
}
