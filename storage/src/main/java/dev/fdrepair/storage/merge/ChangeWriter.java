package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes what loads do to rows, for the record of changes. Confined to one thread. */
final class ChangeWriter {
  private static final int CHUNK_BYTES = 32 << 10;

  private final TableFiles files;
  private final LayerMerger merger;
  private final Long2ObjectMap<MessageBuffer> openChunks = new Long2ObjectLinkedOpenHashMap<>();
  private final List<FullChunk> fullChunks = new ArrayList<>();

  /** The encoded cells of the next {@link StoredRowChange}. */
  private final MessageBuffer row = new MessageBuffer();

  private final MessageBuffer cell = new MessageBuffer();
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
  }

  /** Ends a row of the load that committed at {@code position}. It omits an update of no cell. */
  void addRow(long position, PrimaryKey key, StoredRowChange.Type type, int fileNumber) {
    if (type == StoredRowChange.Type.UPDATE && row.getSize() == 0) {
      return;
    }
    for (Value value : key.values()) {
      row.addBytes(StoredRowChange.KEY_FIELD_NUMBER, value);
    }
    if (type != StoredRowChange.Type.UPDATE) {
      row.addNumber(StoredRowChange.TYPE_FIELD_NUMBER, type.getNumber());
    }
    if (fileNumber != 0) {
      row.addNumber(StoredRowChange.FILE_NUMBER_FIELD_NUMBER, fileNumber);
    }
    MessageBuffer chunk = openChunks.computeIfAbsent(position, _ -> new MessageBuffer());
    chunk.addMessage(ChangeBlock.ROWS_FIELD_NUMBER, row);
    row.clear();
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
