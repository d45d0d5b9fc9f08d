package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.IOException;
import java.io.UncheckedIOException;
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
  private final Long2ObjectMap<ByteArrayList> openChunks = new Long2ObjectLinkedOpenHashMap<>();
  private final List<FullChunk> fullChunks = new ArrayList<>();
  private final StoredRowChange.Builder row = StoredRowChange.newBuilder();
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
    StoredChangedCell.Builder cell = StoredChangedCell.newBuilder().setColumn(column);
    if (oldValue != null) {
      cell.setOldValue(UnsafeByteOperations.unsafeWrap(oldValue.getBytes()));
    }
    if (newValue != null) {
      cell.setNewValue(UnsafeByteOperations.unsafeWrap(newValue.getBytes()));
    }
    if (fileNumber != rowFileNumber) {
      cell.setFileNumber(fileNumber);
    }
    row.addCells(cell);
  }

  /** Ends a row of the load that committed at {@code position}. It omits an update of no cell. */
  void addRow(long position, PrimaryKey key, StoredRowChange.Type type, int fileNumber) {
    if (type == StoredRowChange.Type.UPDATE && row.getCellsCount() == 0) {
      return;
    }
    for (Value value : key.values()) {
      row.addKey(UnsafeByteOperations.unsafeWrap(value.getBytes()));
    }
    StoredRowChange message = row.setType(type).setFileNumber(fileNumber).build();
    row.clear();
    ByteArrayList chunk = openChunks.computeIfAbsent(position, _ -> new ByteArrayList());
    int offset = chunk.size();
    int length = CodedOutputStream.computeMessageSize(ChangeBlock.ROWS_FIELD_NUMBER, message);
    chunk.ensureCapacity(Integer.highestOneBit(2 * (offset + length) - 1));
    chunk.size(offset + length);
    try {
      CodedOutputStream.newInstance(chunk.elements(), offset, length)
          .writeMessage(ChangeBlock.ROWS_FIELD_NUMBER, message);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    if (chunk.size() >= CHUNK_BYTES) {
      closeChunk(position, openChunks.remove(position));
    }
  }

  /** Passes all rows to the merger. */
  void finish() {
    openChunks.forEach(this::closeChunk);
    openChunks.clear();
    storeChunks();
  }

  private void closeChunk(long position, ByteArrayList chunk) {
    fullChunks.add(new FullChunk(position, MemorySegment.ofArray(chunk.toByteArray())));
    fullChunkBytes += chunk.size();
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
