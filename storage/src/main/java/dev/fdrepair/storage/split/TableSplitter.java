package dev.fdrepair.storage.split;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.TableCheckpoint;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.archive.proto.StoredArchiveFile;
import dev.fdrepair.storage.change.BlockArchive;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredCommit;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.patch.RowPurge;
import dev.fdrepair.storage.proto.MemtableMetadata;
import dev.fdrepair.storage.proto.StoredLayer;
import dev.fdrepair.storage.proto.StoredLayerStack;
import dev.fdrepair.storage.proto.StoredManifest;
import dev.fdrepair.storage.proto.StoredOperation;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.state.ManifestReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns checkpoints of one store into those of its children, in the store's directory. It remembers
 * the parts of each file, so a later checkpoint costs only the files that are new. One task uses it
 * at a time, and none after a failure.
 */
public final class TableSplitter {
  public static final int MAX_CHILD_COUNT = Byte.MAX_VALUE;

  private final SplitContext context;
  private final TableFiles files;
  private final ListSplitter lists;
  private final PatchMapper patches;

  /** Whether the only child has all rows, and so keeps the files that are not patches. */
  private final boolean keepsRows;

  private final @Nullable List<Value> purgedKey;

  private final Map<String, List<String>> partsByMemtable = new HashMap<>();
  private final Map<String, List<StoredArchive>> partsByArchiveFile = new HashMap<>();

  /** Returns one child's part of an archive's record. */
  private interface RecordSelector {
    Optional<ArchiveRecord> selectRecord(ArchiveRecord record, int child);
  }

  /**
   * Creates a splitter.
   *
   * @param childFunction returns the index of the child that gets a primary key, on any thread
   * @param newFileListener receives the name of each file written, on any thread
   * @param byteCountListener receives the size of each batch of segments before it is read, and may
   *     block
   */
  public TableSplitter(
      TableFiles storeFiles,
      int childCount,
      ToIntFunction<List<Value>> childFunction,
      Consumer<String> newFileListener,
      LongConsumer byteCountListener) {
    this(storeFiles, childCount, childFunction, newFileListener, byteCountListener, null);
  }

  private TableSplitter(
      TableFiles storeFiles,
      int childCount,
      ToIntFunction<List<Value>> childFunction,
      Consumer<String> newFileListener,
      LongConsumer byteCountListener,
      @Nullable RowPurge purge) {
    checkArgument(childCount <= MAX_CHILD_COUNT, "childCount %s is too large", childCount);
    files = storeFiles.withEmptyCache();
    files.getCache().setReferences(Set::of);
    context = new SplitContext(files, childCount, childFunction, newFileListener);
    lists = new ListSplitter(context, byteCountListener);
    patches = purge == null ? new PatchSplitter(context) : new PatchPurger(context, purge);
    purgedKey = purge == null ? null : purge.key();
    keepsRows = purge != null && purge.key() == null;
  }

  /**
   * Returns a splitter with one child, which gets everything that {@code purge} does not remove.
   * {@code matchListener} runs on any thread whenever a file has the purged key.
   */
  public static TableSplitter createForPurge(
      TableFiles storeFiles,
      RowPurge purge,
      Consumer<String> newFileListener,
      Runnable matchListener) {
    return new TableSplitter(
        storeFiles,
        1,
        key -> {
          if (!key.equals(purge.key())) {
            return 0;
          }
          matchListener.run();
          return SplitContext.NO_CHILD;
        },
        newFileListener,
        _ -> {},
        purge);
  }

  /**
   * Returns each child's durable checkpoint, which has no earlier table version. The caller keeps
   * the files of {@code manifest} from deletion.
   */
  public List<TableCheckpoint> splitCheckpoint(ByteString manifest) {
    StoredManifest source = ManifestReader.parseManifest(manifest);
    patches.setManifest(manifest);
    try (var _ = files.openLease()) {
      return ReadScope.readVerified(() ->
          context.mapChildren(child -> {
            ByteString part = selectManifest(source, child).toByteString();
            return new TableCheckpoint(
                part,
                ManifestReader.readState(files, part).getFileNames(),
                CompletableFuture.allOf());
          }));
    }
  }

  private StoredManifest selectManifest(StoredManifest source, int child) {
    StoredManifest.Builder part =
        source.toBuilder()
            .clearRetainedVersions()
            .clearCompaction()
            .clearOperations()
            .setLive(selectLayers(source.getLive(), child));
    source
        .getOperationsList()
        .forEach(operation -> part.addOperations(selectOperation(operation, child)));
    var logs = new LogArchive(files, source.getFinalLogs().getArchive());
    part.getFinalLogsBuilder()
        .setArchive(
            selectArchive(
                new Archive(logs, logs.stored()),
                child,
                (record, owner) -> patches.selectArchivedLog(logs, record, owner)));
    if (keepsRows) {
      return part.build();
    }
    Set<Long> loadPositions = findPendingLoadsOfPurgedRow(source);
    for (StoredCommit.Builder load : part.getChangesBuilder().getLoadsBuilderList()) {
      int addedCount = loadPositions.contains(load.getOverlayPosition()) ? 1 : 0;
      load.setPurgedRowCount(child == 0 ? load.getPurgedRowCount() + addedCount : 0);
    }
    part.getChangesBuilder()
        .getCompactedBuilder()
        .setArchive(
            selectArchive(
                new Archive(
                    new BlockArchive(files, _ -> {}),
                    source.getChanges().getCompacted().getArchive()),
                child,
                this::selectChanges));
    return part.build();
  }

  /** Returns the positions of the loads that have the purged key, and no change blocks yet. */
  private Set<Long> findPendingLoadsOfPurgedRow(StoredManifest source) {
    if (purgedKey == null) {
      return Set.of();
    }
    PrimaryKey key = PrimaryKey.of(purgedKey);
    LayerStack layers =
        ManifestReader.readState(files, source.toByteString()).live.getSealedLayers();
    Set<Long> pendingPositions =
        source.getChanges().getPendingCommitsList().stream()
            .map(StoredCommit::getOverlayPosition)
            .collect(Collectors.toSet());
    return Stream.concat(
            Stream.of(layers.base()),
            layers.overlays().stream()
                .flatMap(overlay ->
                    overlay instanceof Load load ? Stream.of(load.rows()) : Stream.empty()))
        .filter(
            rows -> pendingPositions.contains(rows.stamp().position()) && rows.findRow(key) != null)
        .map(rows -> rows.stamp().position())
        .collect(Collectors.toSet());
  }

  private StoredOperation.Builder selectOperation(StoredOperation operation, int child) {
    checkArgument(
        !operation.hasLoadFileName(), "operation %s has a staged load", operation.getOperationId());
    StoredOperation.Builder part = operation.toBuilder();
    String patch = operation.getPatchFileName();
    if (!patch.equals(PatchWriter.NO_FILE)) {
      part.setPatchFileName(patches.splitLog(operation.getOperationId(), patch).get(child));
    }
    if (operation.hasSnapshot()) {
      part.setSnapshot(selectLayers(operation.getSnapshot(), child));
    }
    return switch (operation.getSupersededCase()) {
      case LAYERS_AT_COMMIT ->
          part.setLayersAtCommit(selectLayers(operation.getLayersAtCommit(), child));
      case SUPERSEDED_FILE_NAME ->
          part.setSupersededFileName(
              patches.splitFlagFile(patch, operation.getSupersededFileName()).get(child));
      case SUPERSEDED_REWRITES ->
          part.setSupersededRewrites(
              patches.selectFlags(patch, operation.getSupersededRewrites(), child));
      case SUPERSEDED_NOT_SET -> part;
    };
  }

  private StoredLayerStack.Builder selectLayers(StoredLayerStack layers, int child) {
    StoredLayerStack.Builder part = layers.toBuilder().clearBase().clearOverlays();
    if (layers.hasBase()) {
      selectLayer(layers.getBase(), child).ifPresent(part::setBase);
    }
    layers
        .getOverlaysList()
        .forEach(overlay -> selectLayer(overlay, child).ifPresent(part::addOverlays));
    return part;
  }

  /** Returns nothing if the layer has no row of {@code child}. */
  private Optional<StoredLayer> selectLayer(StoredLayer layer, int child) {
    String name = layer.getFileName();
    String part;
    if (keepsRows && !FileKind.PATCH.matchesName(name)) {
      part = name;
    } else if (FileKind.MEMTABLE.matchesName(name)) {
      part = partsByMemtable.computeIfAbsent(name, this::splitMemtable).get(child);
    } else if (FileKind.PATCH.matchesName(name)) {
      part =
          patches.hasEntries(name, child)
              ? patches.splitPatch(name).get(child)
              : ListSplitter.NO_FILE;
    } else {
      part = lists.splitList(name).get(child);
    }
    return part.equals(ListSplitter.NO_FILE)
        ? Optional.empty()
        : Optional.of(layer.toBuilder().setFileName(part).build());
  }

  private List<String> splitMemtable(String name) {
    FramedFile source = files.openFile(name, FileKind.MEMTABLE);
    List<MemtableMetadata.Builder> parts = context.mapChildren(_ -> MemtableMetadata.newBuilder());
    source.visitMetadataElements(
        MemtableMetadata.ROWS_FIELD_NUMBER,
        StoredRowDelta.parser(),
        row -> {
          int child = context.getChild(row.getKeyList());
          if (child != SplitContext.NO_CHILD) {
            parts.get(child).addRows(row);
          }
        });
    return context.mapChildren(child -> {
      if (parts.get(child).getRowsCount() == 0) {
        return ListSplitter.NO_FILE;
      }
      try (FramedFile.Writer file =
          context.createFile(FileKind.MEMTABLE, source.getFormatVersion())) {
        return file.finishDurably(parts.get(child).build());
      }
    });
  }

  private StoredArchive.Builder selectArchive(Archive archive, int child, RecordSelector selector) {
    StoredArchive.Builder part = StoredArchive.newBuilder();
    for (StoredArchiveFile file : archive.stored().getFilesList()) {
      part.mergeFrom(
          partsByArchiveFile
              .computeIfAbsent(file.getName(), _ -> splitArchiveFile(archive, file, selector))
              .get(child));
    }
    return part;
  }

  private List<StoredArchive> splitArchiveFile(
      Archive archive, StoredArchiveFile file, RecordSelector selector) {
    StoredArchive whole = StoredArchive.newBuilder().addFiles(file).build();
    if (context.childCount() == 1
        && Iterators.all(
            new Archive(archive.owner(), whole).readRecords(0),
            record -> selector.selectRecord(record, 0).equals(Optional.of(record)))) {
      return List.of(whole);
    }
    return context.mapChildren(child -> {
      StoredArchive part =
          archive.transformFile(file, record -> selector.selectRecord(record, child));
      Archive.listFileNames(part).forEach(context.newFileListener());
      return part;
    });
  }

  /** A block without rows stays, because its header can stand for an initial load. */
  private Optional<ArchiveRecord> selectChanges(ArchiveRecord record, int child) {
    ChangeBlock block = ChangeCodec.decodeBlock(record);
    ChangeBlock part =
        block.toBuilder()
            .clearRows()
            .addAllRows(
                Iterables.filter(
                    block.getRowsList(), row -> context.getChild(row.getKeyList()) == child))
            .setPurgedRowCount(
                child == 0 ? block.getPurgedRowCount() + countPurgedVoters(block) : 0)
            .build();
    return Optional.of(
        part.getRowsCount() == block.getRowsCount()
                && part.getPurgedRowCount() == block.getPurgedRowCount()
            ? record
            : record.toBuilder().setContent(part.toByteString()).build());
  }

  /** The undo of the load must know that some of its rows' votes can no longer be counted. */
  private int countPurgedVoters(ChangeBlock block) {
    return block.getSource() != ChangeBlock.Source.LOAD
        ? 0
        : (int)
            block.getRowsList().stream()
                .filter(row ->
                    (row.getType() == StoredRowChange.Type.INSERT
                            || row.getType() == StoredRowChange.Type.UPDATE)
                        && context.getChild(row.getKeyList()) == SplitContext.NO_CHILD)
                .count();
  }
}
