package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredEvents;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.change.proto.StoredWrite;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes what loads do to rows, for the record of changes. Confined to one thread. */
final class ChangeWriter {
  /** The changes of a load expire a day after the time for which its undo is promised. */
  static final Duration MAX_UNDO_AGE = Duration.ofDays(9);

  private static final int CHUNK_BYTES = 32 << 10;

  private final TableFiles files;
  private final LayerMerger merger;
  private final Long2ObjectMap<MessageBuffer> openChunks = new Long2ObjectLinkedOpenHashMap<>();
  private final List<FullChunk> fullChunks = new ArrayList<>();

  /** The encoded cells of the next {@link StoredRowChange}. */
  private final MessageBuffer row = new MessageBuffer();

  private final MessageBuffer cell = new MessageBuffer();
  private boolean hasCells;
  private long fullChunkBytes;

  private record FullChunk(long position, MemorySegment content) {}

  ChangeWriter(TableFiles files, LayerMerger merger) {
    this.files = files;
    this.merger = merger;
  }

  /** Adds a cell to the next row. {@code fileNumber} is that of the new value. */
  void addCell(
      int column,
      @Nullable Value oldValue,
      @Nullable Value newValue,
      int fileNumber,
      int rowFileNumber) {
    cell.clear();
    cell.addNumber(StoredChangedCell.COLUMN_FIELD_NUMBER, column);
    if (oldValue != null) {
      cell.addBytes(StoredChangedCell.OLD_VALUE_FIELD_NUMBER, oldValue);
    }
    if (newValue != null) {
      cell.addBytes(StoredChangedCell.NEW_VALUE_FIELD_NUMBER, newValue);
    }
    if (fileNumber != rowFileNumber) {
      cell.addNumber(StoredChangedCell.FILE_NUMBER_FIELD_NUMBER, fileNumber);
    }
    row.addMessage(StoredRowChange.CELLS_FIELD_NUMBER, cell);
    hasCells = true;
  }

  /**
   * Adds to the next row who had last written its cells, which an undo must know once this load has
   * been undone.
   *
   * @param history that of the stored row
   * @param writtenColumns null for all
   */
  void addReplacedWrites(HistoryRecord history, @Nullable BitSet writtenColumns) {
    row.addNumber(StoredRowChange.INSERT_POSITION_FIELD_NUMBER, history.getInsertPosition());
    history.forEachWrite((columns, position) -> {
      if (writtenColumns == null || writtenColumns.intersects(columns)) {
        cell.clear();
        cell.addNumber(StoredWrite.POSITION_FIELD_NUMBER, position);
        cell.addBytes(StoredWrite.COLUMNS_FIELD_NUMBER, columns.toByteArray());
        row.addMessage(StoredRowChange.REPLACED_WRITES_FIELD_NUMBER, cell);
      }
    });
  }

  /** Notes that the next row's key has a new tombstone, in place of {@code replaced}. */
  void addDeletion(@Nullable Tombstone replaced) {
    row.addNumber(StoredRowChange.HAS_DELETION_FIELD_NUMBER, 1);
    addStoredTombstone(replaced);
  }

  /** Adds the tombstone that the next row's key had before the load. */
  void addStoredTombstone(@Nullable Tombstone replaced) {
    if (replaced != null) {
      row.addBytes(
          StoredRowChange.REPLACED_TOMBSTONE_FIELD_NUMBER, replaced.stored().toByteArray());
    }
  }

  /** Adds the next row's events, from which the undo of one of their files computes the row. */
  void addEvents(Load load, List<RowEvent> events, boolean keepsFirst) {
    StoredEvents.Builder stored =
        StoredEvents.newBuilder().setUpdateOnly(load.isUpdateOnly()).setKeepsFirst(keepsFirst);
    load.condition().ifPresent(condition -> stored.setIfNewerColumn(condition.column()));
    for (RowEvent event : events) {
      StoredEvents.Event.Builder message =
          stored.addEventsBuilder().setFileNumber(event.file()).setIsDeletion(event.isDeletion());
      for (Cell written : event.cells()) {
        StoredChangedCell.Builder storedCell =
            message.addCellsBuilder().setColumn(written.column());
        if (written.value() != null) {
          storedCell.setNewValue(Messages.encodeValue(written.value()));
        }
      }
    }
    row.addBytes(StoredRowChange.EVENTS_FIELD_NUMBER, stored.build().toByteArray());
  }

  /** Notes that the undo of one file cannot compute the next row. */
  void addMergedFiles(boolean isFromOneFile) {
    row.addNumber(StoredRowChange.IS_FROM_ONE_FILE_FIELD_NUMBER, isFromOneFile ? 1 : 0);
    row.addNumber(StoredRowChange.HAS_MERGED_FILES_FIELD_NUMBER, 1);
  }

  /**
   * Adds a row that a client has deleted, if the undo of a load may need to know which values that
   * row has spread. It omits long values, because the merge of memtables stays in memory.
   *
   * @param stamp the last one of the client's memtable
   */
  void addDeletedRow(WriteStamp stamp, PrimaryKey key, MergedRow deleted) {
    HistoryRecord history = deleted.getHistory();
    if (!history.isLoadedSince(stamp.time() - MAX_UNDO_AGE.toMillis())) {
      return;
    }
    List<@Nullable Value> values = deleted.getAllValues();
    for (int column = 0; column < values.size(); column++) {
      Value value = values.get(column);
      if (history.hasChanges(column)) {
        for (CellChange change : deleted.getCellHistory(column).changes()) {
          if (change.origin() == CellOrigin.LOAD) {
            value = change.newValue();
            break;
          }
          value = change.oldValue();
        }
      }
      if (value != null && !CellHistory.isTooLong(value)) {
        addCell(column, value, null, 0, 0);
      }
    }
    addRow(stamp.position(), key, StoredRowChange.Type.DELETE, 0);
  }

  /** Ends a row of the load that committed at {@code position}. It omits an empty update. */
  void addRow(long position, PrimaryKey key, StoredRowChange.Type type, int fileNumber) {
    if (type == StoredRowChange.Type.UPDATE && row.getSize() == 0) {
      return;
    }
    for (Value value : key.values()) {
      row.addBytes(StoredRowChange.KEY_FIELD_NUMBER, value);
    }
    if (type != StoredRowChange.Type.UPDATE) {
      row.addNumber(StoredRowChange.TYPE_FIELD_NUMBER, type.getNumber());
    } else if (!hasCells) {
      row.addNumber(StoredRowChange.TYPE_FIELD_NUMBER, StoredRowChange.Type.NONE_VALUE);
    }
    if (fileNumber != 0) {
      row.addNumber(StoredRowChange.FILE_NUMBER_FIELD_NUMBER, fileNumber);
    }
    MessageBuffer chunk = openChunks.computeIfAbsent(position, _ -> new MessageBuffer());
    chunk.addMessage(ChangeBlock.ROWS_FIELD_NUMBER, row);
    row.clear();
    hasCells = false;
    if (chunk.getSize() >= CHUNK_BYTES) {
      closeChunk(position, openChunks.remove(position));
    }
  }

  /** Passes all rows to the merger. */
  void finish() {
    openChunks.forEach(this::closeChunk);
    openChunks.clear();
    storeChunks();
  }

  private void closeChunk(long position, MessageBuffer chunk) {
    fullChunks.add(new FullChunk(position, MemorySegment.ofArray(chunk.toByteArray())));
    fullChunkBytes += chunk.getSize();
    if (fullChunkBytes >= files.getLimits().otherSegments().maxHeapBytes() / 16) {
      storeChunks();
    }
  }

  private void storeChunks() {
    if (fullChunks.isEmpty()) {
      return;
    }
    List<Supplier<SectionReader>> sections =
        merger.storeSections(FileKind.ARCHIVE, Lists.transform(fullChunks, FullChunk::content));
    for (int index = 0; index < sections.size(); index++) {
      merger.addChangeChunk(new ChangeChunk(fullChunks.get(index).position(), sections.get(index)));
    }
    fullChunks.clear();
    fullChunkBytes = 0;
  }
}
