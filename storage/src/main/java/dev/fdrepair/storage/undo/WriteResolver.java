package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.change.proto.StoredWrite;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last write of each cell that has not been undone. A row's history has only the very
 * last one, so the writes of the later loads that have been undone are replaced by those that these
 * loads have recorded. A write whose predecessor is unknown stays, and so protects its cell.
 * Confined to one thread.
 */
final class WriteResolver implements AutoCloseable {
  private final UndoneLoad load;

  /** The latest first. */
  private final List<LaterLoad> undoneLoads = new ArrayList<>();

  private final LongSet ownPositions;
  private final Map<Long, ChangeIndex> indexesByLoad = new HashMap<>();
  private @Nullable HashCounts writtenKeyHashes;

  /**
   * A later load that has been undone as a whole or in part.
   *
   * @param positions see {@link #listPositions}
   * @param followsOnlyUndoneLoads whether it and all loads back to this undo's are wholly undone
   */
  private record LaterLoad(
      LoadStatus status, long commitPosition, LongSet positions, boolean followsOnlyUndoneLoads) {}

  WriteResolver(UndoneLoad load) {
    this.load = load;
    ownPositions = listPositions(load.getStatus());
    boolean areAllUndone = true;
    for (LoadStatus later : load.getLaterLoads()) {
      areAllUndone &= later.isUndone();
      if (!later.undoIds().isEmpty()) {
        undoneLoads.addFirst(
            new LaterLoad(
                later,
                load.getChanges().getLoadCommit(later.operationId()).position(),
                listPositions(later),
                areAllUndone));
      }
    }
  }

  /**
   * The last writes of a row.
   *
   * @param positions by column. One is greater than that of the load's commit if a client or a load
   *     that is not undone has written the cell since.
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record RowWrites(long[] positions, List<UndoneChange> undoneChanges) {}

  /** A later load's change of a cell, which lasted from {@code position} to {@code undoId}. */
  record UndoneChange(int column, long position, long undoId) {}

  RowWrites findWrites(List<Value> key, MergedRow row) {
    List<UndoneChange> undoneChanges = new ArrayList<>();

    long[] positions = new long[load.getFiles().getSchema().getColumnCount()];
    Arrays.setAll(positions, row.getHistory()::findWritePosition);
    for (LaterLoad later : undoneLoads) {
      // The undo of a file can have applied a discarded row of another, and that left no position.
      if (!later.status().isUndone()
          || Arrays.stream(positions).anyMatch(later.positions()::contains)) {
        Arrays.setAll(
            positions,
            column ->
                later.positions().contains(positions[column])
                    ? later.commitPosition()
                    : positions[column]);
        revertWrites(PrimaryKey.of(key), later, positions, undoneChanges);
      }
    }
    Arrays.setAll(
        positions,
        column ->
            ownPositions.contains(positions[column])
                ? load.getCommit().position()
                : positions[column]);
    return new RowWrites(positions, undoneChanges);
  }

  @Override
  public void close() {
    indexesByLoad.values().forEach(ChangeIndex::close);
    if (writtenKeyHashes != null) {
      writtenKeyHashes.close();
    }
  }

  /** Returns the load's commit, and the markers at which its undos have inserted rows again. */
  private LongSet listPositions(LoadStatus status) {
    var positions = new LongOpenHashSet();
    positions.add(load.getChanges().getLoadCommit(status.operationId()).position());
    for (long undoId : status.undoIds()) {
      load.findLog(undoId)
          .filter(log -> log.getEntryCount() > 0)
          .ifPresent(log -> positions.add(log.getMarkerPosition()));
    }
    return positions;
  }

  private void revertWrites(
      PrimaryKey key, LaterLoad later, long[] positions, List<UndoneChange> undoneChanges) {
    if (!load.getChanges().recordsReplacedWrites(later.status().operationId())) {
      // Without the record, the predecessor is known only if nobody else can have written the row.
      if (later.followsOnlyUndoneLoads() && getWrittenKeyHashes().getCount(key.hash()) == 0) {
        Arrays.setAll(
            positions,
            column ->
                positions[column] == later.commitPosition()
                    ? load.getCommit().position()
                    : positions[column]);
      }
      return;
    }
    StoredRowChange change = getIndex(later.status()).findChange(key);
    if (change == null || (change.getHasDeletion() && !hasRestoredRow(later.status(), key))) {
      return;
    }
    long[] replaced = new long[positions.length];
    Arrays.fill(replaced, change.getInsertPosition());
    for (StoredWrite write : change.getReplacedWritesList()) {
      Messages.decodeBitmap(write.getColumns()).stream()
          .forEach(column -> replaced[column] = write.getPosition());
    }
    for (StoredChangedCell cell : change.getCellsList()) {
      int column = cell.getColumn();
      if (positions[column] == later.commitPosition()
          && replaced[column] != later.commitPosition()) {
        undoneChanges.add(
            new UndoneChange(column, later.commitPosition(), later.status().undoIds().getLast()));
      }
    }
    Arrays.setAll(
        positions,
        column ->
            positions[column] == later.commitPosition()
                    || (replaced[column] == later.commitPosition()
                        && positions[column] < later.commitPosition())
                ? replaced[column]
                : positions[column]);
  }

  /** A row that replaced a deleted one stays the load's if a later write made the undo keep it. */
  private boolean hasRestoredRow(LoadStatus status, PrimaryKey key) {
    return status.undoIds().stream()
        .flatMap(undoId -> load.findLog(undoId).stream())
        .flatMap(log -> log.findEntries(key.values()).stream())
        .filter(entry -> !entry.superseded())
        .map(entry -> entry.rewrite().reason())
        .anyMatch(reason ->
            reason == RewriteReason.UNDO_UPDATE
                || reason == RewriteReason.UNDO_DELETE
                || reason == RewriteReason.UNDO_REPLACEMENT);
  }

  private ChangeIndex getIndex(LoadStatus status) {
    ChangeIndex existing = indexesByLoad.get(status.operationId());
    if (existing != null) {
      return existing;
    }
    var index = new ChangeIndex(load.getFiles());
    indexesByLoad.put(status.operationId(), index);
    WriteStamp commit = load.getChanges().getLoadCommit(status.operationId());
    load.getChanges()
        .forEachStoredChange(
            status.operationId(),
            change ->
                selectRemainingWrites(change, status, commit)
                    .ifPresent(writes -> index.addChange(ChangeCodec.decodeKey(change), writes)));
    index.finish();
    return index;
  }

  /**
   * Returns the last writes of the row without the load's undone files, or nothing if the load
   * still has all of them. The result has a deletion if the load replaced the row with another.
   */
  private Optional<StoredRowChange> selectRemainingWrites(
      StoredRowChange change, LoadStatus status, WriteStamp commit) {
    if (change.getInsertPosition() == 0
        || (change.getHasMergedFiles() && !status.isUndone())
        || (!change.hasEvents() && !status.isFileUndone(change.getFileNumber()))) {
      return Optional.empty();
    }
    Schema schema = load.getFiles().getSchema();
    var remainingColumns = new BitSet();
    if (change.hasEvents()) {
      EventReplay replay =
          KeyChange.decodeChange(change)
              .replayEvents(
                  change.getEvents(), schema, commit.time(), file -> !status.isFileUndone(file));
      for (RowEvent event : replay.getAppliedEvents()) {
        remainingColumns.or(event.listColumns());
        if (event.isDeletion()) {
          remainingColumns.set(0, schema.getColumnCount());
        }
      }
    }
    List<StoredChangedCell> changedCells =
        ChangeCodec.decodeCells(change).stream()
            .filter(cell ->
                change.getType() == StoredRowChange.Type.UPDATE
                    && !Objects.equals(cell.oldValue(), cell.newValue()))
            .map(cell -> StoredChangedCell.newBuilder().setColumn(cell.column()).build())
            .toList();
    return Optional.of(
        StoredRowChange.newBuilder()
            .addAllCells(changedCells)
            .setInsertPosition(change.getInsertPosition())
            .addAllReplacedWrites(change.getReplacedWritesList())
            .addReplacedWrites(
                StoredWrite.newBuilder()
                    .setPosition(commit.position())
                    .setColumns(Messages.encodeBitmap(remainingColumns)))
            .setHasDeletion(change.getHasDeletion() && !changedCells.isEmpty())
            .build());
  }

  private HashCounts getWrittenKeyHashes() {
    if (writtenKeyHashes == null) {
      var hashes = new HashCounts(load.getFiles());
      writtenKeyHashes = hashes;
      load.getChanges()
          .forEachWrittenKey(
              load.getCommit().position(), key -> hashes.add(PrimaryKey.of(key).hash(), 1));
      hashes.finish();
    }
    return writtenKeyHashes;
  }
}
