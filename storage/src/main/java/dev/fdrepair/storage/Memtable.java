package dev.fdrepair.storage;

import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.MemtableMetadata;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row writes of a range of the log, on the heap. A write never reads the layers below, so a
 * follower applies it without touching its segments.
 *
 * <p>The store's lock guards the newest memtable. Once sealed into a layer stack a memtable never
 * changes, and any thread may read it.
 */
final class Memtable implements Overlay {
  private static final int ROW_OVERHEAD_BYTES = 192;

  private final Schema schema;
  private final String fileName;
  private final Map<PrimaryKey, RowWrites> writesByKey = new LinkedHashMap<>();
  private long heapBytes;

  /** Written by the store's flush executor. */
  private volatile boolean isFlushed;

  Memtable(Schema schema, String fileName) {
    this.schema = schema;
    this.fileName = fileName;
  }

  static Memtable readFile(TableFiles files, String fileName) {
    Schema schema = files.getSchema();
    FramedFile file = files.openFile(fileName, FileKind.MEMTABLE);
    var memtable = new Memtable(schema, fileName);
    for (StoredRowDelta row : file.parseMetadata(MemtableMetadata.parser()).getRowsList()) {
      file.checkFormat(row.getKeyCount() == schema.keyColumns().size(), "invalid key length");
      for (StoredCellWrite cell : row.getCellsList()) {
        int column = cell.getColumn();
        file.checkFormat(column >= 0 && column < schema.getColumnCount(), "invalid column index");
      }
      PrimaryKey key = PrimaryKey.of(row.getKeyList().stream().map(Messages::decodeValue).toList());
      memtable.setWrites(key, RowWrites.decodeWrites(row));
    }
    memtable.isFlushed = true;
    return memtable;
  }

  /** Writes and fsyncs the file of this sealed memtable, unless that has been done. */
  void flushToFile(TableFiles files) {
    if (isFlushed) {
      return;
    }
    MemtableMetadata.Builder metadata = MemtableMetadata.newBuilder();
    writesByKey.forEach((key, writes) -> metadata.addRows(writes.encodeWrites(key)));
    try (FramedFile.Writer writer = files.createFile(fileName, FileKind.MEMTABLE)) {
      writer.finishDurably(metadata.build());
    }
    isFlushed = true;
  }

  boolean isFlushed() {
    return isFlushed;
  }

  void putRow(PrimaryKey key, List<Cell> cells, WriteStamp stamp) {
    setWrites(key, writesByKey.getOrDefault(key, RowWrites.UNCHANGED).withPut(cells, stamp));
  }

  void deleteRow(PrimaryKey key) {
    setWrites(key, RowWrites.DELETED);
  }

  /** Returns a copy for readers, which later writes do not affect and which is never flushed. */
  Memtable createCopy() {
    var copy = new Memtable(schema, fileName);
    copy.writesByKey.putAll(writesByKey);
    return copy;
  }

  boolean isEmpty() {
    return writesByKey.isEmpty();
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public String fileName() {
    return fileName;
  }

  @Override
  public WriteStamp stamp() {
    return WriteStamp.NONE;
  }

  @Override
  public long estimateKeyCount() {
    return writesByKey.size();
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    writesByKey.keySet().forEach(action);
  }

  @Override
  public @Nullable MergedRow applyChanges(PrimaryKey key, @Nullable MergedRow row) {
    RowWrites writes = writesByKey.get(key);
    return writes == null ? row : writes.applyWrites(schema, key, row);
  }

  @Override
  public void mergeInto(LayerMerger merger) {
    SegmentList below = merger.getSegments();
    record StoredKey(PrimaryKey key, RowLocation location) {}
    Map<BaseSegment, List<StoredKey>> keysBySegment = new LinkedHashMap<>();
    for (PrimaryKey key : writesByKey.keySet()) {
      RowLocation location = below.findRow(key);
      if (location == null) {
        mergeRow(merger, key, null);
      } else {
        keysBySegment
            .computeIfAbsent(location.segment().base(), _ -> new ArrayList<>())
            .add(new StoredKey(key, location));
      }
    }
    for (List<StoredKey> keys : keysBySegment.values()) {
      keys.sort(Comparator.comparingInt(stored -> stored.location().row()));
      keys.forEach(stored -> mergeRow(merger, stored.key(), stored.location()));
    }
  }

  /** Returns the greatest time of a cell's first write. */
  long findLatestFirstWriteTime() {
    return writesByKey.values().stream()
        .flatMap(row -> row.cells().stream())
        .mapToLong(cell -> cell.firstStamp().time())
        .max()
        .orElse(0);
  }

  private void mergeRow(LayerMerger merger, PrimaryKey key, @Nullable RowLocation location) {
    MergedRow row = applyChanges(key, location == null ? null : MergedRow.forMerge(location));
    if (location != null && (row == null || row.getSource() == null)) {
      merger.deleteRow(location);
    }
    if (row != null) {
      merger.addRow(row);
    }
  }

  private void setWrites(PrimaryKey key, RowWrites writes) {
    RowWrites previous = writesByKey.put(key, writes);
    heapBytes += writes.estimateHeapBytes();
    if (previous == null) {
      heapBytes += ROW_OVERHEAD_BYTES;
      key.values().forEach(value -> heapBytes += value.getLength());
    } else {
      heapBytes -= previous.estimateHeapBytes();
    }
  }
}
