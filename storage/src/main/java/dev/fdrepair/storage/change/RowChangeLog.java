package dev.fdrepair.storage.change;

import com.google.common.collect.Streams;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangeLog;
import dev.fdrepair.storage.change.proto.StoredCommit;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.proto.RepairMarker;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * The changes of one shard's rows up to one log position. Immutable. Its methods read files, so
 * they belong in a task that holds a lease and verifies its reads, such as {@code
 * TableStore.readRows}. They throw VERSION_EXPIRED for changes that are no longer retained.
 */
public final class RowChangeLog {
  private final TableFiles files;
  private final LayerStack layers;
  private final ChangeArchive compacted;
  private final BlockArchive blocks;
  private final PendingChanges pending;
  private final List<StoredCommit> loads;

  public RowChangeLog(TableFiles files, LayerStack layers, StoredChangeLog stored) {
    this.files = files;
    this.layers = layers;
    this.loads = stored.getLoadsList();
    this.compacted = stored.getCompacted();
    this.blocks = new BlockArchive(files, _ -> {});
    this.pending = new PendingChanges(files, layers, stored.getPendingCommitsList());
  }

  /** Returns the rows after the last of these changes. */
  public TableSnapshot openSnapshot() {
    return new TableSnapshot(files, layers);
  }

  /**
   * Passes on the key of each row that was inserted, changed or deleted after {@code position}, at
   * least once. It also passes on those that a client wrote or a patch named without changing them.
   */
  public void forEachChangedKey(long position, Consumer<List<Value>> action) {
    checkRetained(position >= compacted.getExpiredPosition(), "the changes since the cursor");
    Consumer<ChangeBlock> reader =
        block -> {
          forEachInitialRow(block, action);
          for (StoredRowChange row : block.getRowsList()) {
            if (row.getType() != StoredRowChange.Type.NONE
                && block.getPosition() - row.getPositionOffset() > position) {
              action.accept(ChangeCodec.decodeKey(row));
            }
          }
        };
    forEachBlockAfter(position, source -> source != ChangeBlock.Source.DELETED_ROWS, reader);
  }

  /**
   * Passes on all that the committed load {@code operationId} has recorded. Of a large load into an
   * empty shard, it omits the rows that have since been deleted.
   */
  public void forEachStoredChange(long operationId, Consumer<StoredRowChange> action) {
    readLoad(
        operationId,
        block -> {
          forEachInitialRow(
              block,
              key ->
                  action.accept(
                      ChangeCodec.encodeKey(key)
                          .setType(StoredRowChange.Type.INSERT)
                          .setFileNumber(RowChange.UNKNOWN_FILE)
                          .build()));
          block.getRowsList().forEach(action);
        });
  }

  /**
   * Passes on each row that the committed load {@code operationId} has changed, unless that was a
   * large load into an empty shard, which takes a scan.
   */
  public void forEachRecordedLoadChange(long operationId, Consumer<RowChange> action) {
    readLoad(
        operationId,
        block -> {
          for (StoredRowChange row : block.getRowsList()) {
            if (row.getType() != StoredRowChange.Type.NONE) {
              action.accept(ChangeCodec.decodeChange(block.getPosition(), row));
            }
          }
        });
  }

  /** Counts the rows that the load {@code operationId} wrote, and that purges have removed. */
  public long countPurgedRows(long operationId) {
    return getStoredCommit(operationId).getPurgedRowCount()
        + Streams.stream(blocks.readLoadBlocks(compacted.getArchive(), operationId))
            .mapToLong(ChangeBlock::getPurgedRowCount)
            .sum();
  }

  /** Returns the markers of the latest repairs, in log order. */
  public List<RepairMarker> listRepairs() {
    return layers.repairs();
  }

  private void readLoad(long operationId, Consumer<ChangeBlock> reader) {
    checkRetained(
        operationId > compacted.getExpiredOperationId(), "the changes of operation " + operationId);
    blocks.readLoadBlocks(compacted.getArchive(), operationId).forEachRemaining(reader);
    pending.forEachBlock(
        header ->
            header.getSource() == ChangeBlock.Source.LOAD && header.getOperationId() == operationId,
        reader);
  }

  /** Returns the commit of the load {@code operationId}. */
  public WriteStamp getLoadCommit(long operationId) {
    StoredCommit commit = getStoredCommit(operationId);
    return new WriteStamp(commit.getPosition(), commit.getTime());
  }

  /** See {@link Load#recordsReplacedWrites}. */
  public boolean recordsReplacedWrites(long loadOperationId) {
    return getStoredCommit(loadOperationId).getRecordsReplacedWrites();
  }

  private StoredCommit getStoredCommit(long operationId) {
    Optional<StoredCommit> commit =
        loads.stream().filter(load -> load.getOperationId() == operationId).findAny();
    checkRetained(
        commit.isPresent() && operationId > compacted.getExpiredOperationId(),
        "the changes of the load");
    return commit.orElseThrow();
  }

  /**
   * Returns the logical times of the patches that have committed after {@code position}, by
   * operation id and in order.
   */
  public Map<Long, Long> listPatchesAfter(long position) {
    Map<Long, Long> timesByOperation = new LinkedHashMap<>();
    forEachBlockAfter(
        position,
        ChangeBlock.Source.PATCH::equals,
        block -> timesByOperation.put(block.getOperationId(), block.getTime()));
    return timesByOperation;
  }

  /** Passes on the key of each row that a client wrote after {@code position}, at least once. */
  public void forEachWrittenKey(long position, Consumer<List<Value>> action) {
    forEachBlockAfter(
        position,
        ChangeBlock.Source.CLIENT::equals,
        block -> block.getRowsList().forEach(row -> action.accept(ChangeCodec.decodeKey(row))));
  }

  /**
   * Passes on the recorded deletions of rows that a repair after {@code position} can have seen,
   * each with a position that does not precede it.
   */
  public void forEachDeletionAfterRepair(long position, ObjLongConsumer<StoredRowChange> action) {
    forEachBlockAfter(
        position,
        source -> source == ChangeBlock.Source.LOAD || source == ChangeBlock.Source.DELETED_ROWS,
        block ->
            block.getRowsList().stream()
                .filter(row ->
                    block.getRepairPosition() > position
                        && row.getType() == StoredRowChange.Type.DELETE)
                .forEach(row -> action.accept(row, block.getPosition())));
  }

  private void forEachBlockAfter(
      long position, Predicate<ChangeBlock.Source> sources, Consumer<ChangeBlock> action) {
    blocks
        .readBlocksAfter(compacted.getArchive(), position)
        .forEachRemaining(block -> {
          if (sources.test(block.getSource())) {
            action.accept(block);
          }
        });
    pending.forEachBlock(
        header -> sources.test(header.getSource()) && header.getPosition() > position, action);
  }

  private void forEachInitialRow(ChangeBlock block, Consumer<List<Value>> action) {
    if (!block.getIsInitialLoad()) {
      return;
    }
    for (TableSegment segment : layers.mergeLayers(files).segments()) {
      segment.getLiveRows().stream()
          .filter(row -> segment.readHistory(row).getInsertPosition() == block.getPosition())
          .forEach(row -> action.accept(segment.segment().getKey(row).values()));
    }
  }

  private static void checkRetained(boolean isRetained, String subject) {
    if (!isRetained) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "%s have expired; changes are kept for %d days"
              .formatted(subject, ChangeRecorder.RETENTION.toDays()));
    }
  }
}
