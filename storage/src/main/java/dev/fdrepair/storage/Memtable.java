package dev.fdrepair.storage;

import dev.fdrepair.core.Schema;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.MemtableMetadata;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.segment.PrimaryKey;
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
  private final Map<PrimaryKey, RowDelta> deltas = new LinkedHashMap<>();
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
      memtable.setDelta(key, RowDelta.decodeDelta(row));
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
    deltas.forEach((key, delta) -> metadata.addRows(delta.encodeDelta(key)));
    try (FramedFile.Writer writer = files.createFile(fileName, FileKind.MEMTABLE)) {
      writer.finishDurably(metadata.build());
    }
    isFlushed = true;
  }

  boolean isFlushed() {
    return isFlushed;
  }

  void putRow(PrimaryKey key, List<Cell> cells, CellStamp stamp) {
    setDelta(key, deltas.getOrDefault(key, RowDelta.UNCHANGED).withPut(cells, stamp));
  }

  void deleteRow(PrimaryKey key) {
    setDelta(key, RowDelta.DELETED);
  }

  /** Returns a copy for readers, which later writes do not affect and which is never flushed. */
  Memtable createCopy() {
    var copy = new Memtable(schema, fileName);
    copy.deltas.putAll(deltas);
    return copy;
  }

  boolean isEmpty() {
    return deltas.isEmpty();
  }

  long estimateHeapBytes() {
    return heapBytes;
  }

  @Override
  public String fileName() {
    return fileName;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public long estimateKeyCount() {
    return deltas.size();
  }

  @Override
  public boolean containsKey(PrimaryKey key) {
    return deltas.containsKey(key);
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    deltas.keySet().forEach(action);
  }

  @Override
  public @Nullable MergedRow applyChanges(PrimaryKey key, @Nullable MergedRow row) {
    RowDelta delta = deltas.get(key);
    if (delta == null) {
      return row;
    }
    if (delta.firstPutPosition() == 0) {
      return null;
    }
    MergedRow result =
        row == null || delta.deletesOlderRow()
            ? new MergedRow(schema, key, delta.firstPutPosition())
            : row;
    delta.writes().forEach(write -> result.writeCell(write.cell(), write.stamp()));
    return result;
  }

  private void setDelta(PrimaryKey key, RowDelta delta) {
    RowDelta previous = deltas.put(key, delta);
    heapBytes += delta.estimateHeapBytes();
    if (previous == null) {
      heapBytes += ROW_OVERHEAD_BYTES;
      key.values().forEach(value -> heapBytes += value.getLength());
    } else {
      heapBytes -= previous.estimateHeapBytes();
    }
  }
}
