package dev.fdrepair.storage.merge;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.proto.MemtableMetadata;
import dev.fdrepair.storage.proto.StoredCellWrite;
import dev.fdrepair.storage.proto.StoredRowDelta;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The row writes of a range of the log, on the heap. A write never reads the layers below, so a
 * follower applies it without touching its segments.
 *
 * <p>The store's lock guards the newest memtable. Once sealed into a layer stack a memtable never
 * changes, and any thread may read it. One that only snapshots retain is unloaded, and read from
 * its file on demand.
 */
public final class Memtable implements Overlay {
  private static final int ROW_OVERHEAD_BYTES = 192;

  private final Schema schema;
  private final String fileName;

  /** Null once the memtable is unloaded. */
  private volatile @Nullable Map<PrimaryKey, MemtableRow> loadedWrites = new LinkedHashMap<>();

  private Supplier<@Nullable Map<PrimaryKey, MemtableRow>> reloadedWrites = () -> null;
  private int formatVersion = FormatVersion.STORAGE_FILE.getCurrent();
  private int keyCount;
  private long heapBytes;

  /** Written by the store's flush executor. */
  private volatile @Nullable FramedFile flushedFile;

  public Memtable(Schema schema, String fileName) {
    this.schema = schema;
    this.fileName = fileName;
  }

  public static Memtable readFile(TableFiles files, String fileName) {
    return decodeFile(files.getSchema(), files.openFile(fileName, FileKind.MEMTABLE));
  }

  private static Memtable decodeFile(Schema schema, FramedFile file) {
    var memtable = new Memtable(schema, file.getName());
    memtable.formatVersion = file.getFormatVersion();
    file.visitMetadataElements(
        MemtableMetadata.ROWS_FIELD_NUMBER,
        StoredRowDelta.parser(),
        row -> {
          file.checkFormat(row.getKeyCount() == schema.keyColumns().size(), "invalid key length");
          for (StoredCellWrite cell : row.getCellsList()) {
            int column = cell.getColumn();
            file.checkFormat(
                column >= 0 && column < schema.getColumnCount(), "invalid column index");
          }
          PrimaryKey key =
              PrimaryKey.of(row.getKeyList().stream().map(Messages::decodeValue).toList());
          memtable.setWrites(
              key,
              RowWrites.decodeWrites(row),
              memtable.heapBytes >= StorageLimits.DEFAULT.getBacklogBytes());
        });
    memtable.flushedFile = file;
    return memtable;
  }

  /** Writes and fsyncs the file of this sealed memtable, unless that has been done. */
  public void flushToFile(TableFiles files) {
    if (isFlushed()) {
      return;
    }
    // Concatenated messages parse as one, so only one row is encoded at a time.
    Iterable<MemtableMetadata> rows =
        Iterables.transform(
            getWrites().entrySet(),
            row ->
                MemtableMetadata.newBuilder()
                    .addRows(row.getValue().getWrites().encodeWrites(row.getKey()))
                    .build());
    try (FramedFile.Writer writer = files.createFile(fileName, FileKind.MEMTABLE)) {
      flushedFile = files.openFile(writer.finishDurably(rows), FileKind.MEMTABLE);
    }
  }

  public boolean isFlushed() {
    return flushedFile != null;
  }

  /** Frees the heap of this flushed memtable. */
  public void unloadWrites() {
    checkState(isFlushed(), "memtable %s has no file", fileName);
    loadedWrites = null;
  }

  boolean isLoaded() {
    return loadedWrites != null;
  }

  public void putRow(PrimaryKey key, List<Cell> cells, WriteStamp stamp, boolean isPacked) {
    setWrites(
        key,
        getWrites().getOrDefault(key, RowWrites.UNCHANGED).getWrites().withPut(cells, stamp),
        isPacked);
  }

  /** A delete whose time is 0 leaves no tombstone. */
  public void deleteRow(PrimaryKey key, WriteStamp stamp) {
    setWrites(
        key,
        getWrites().getOrDefault(key, RowWrites.UNCHANGED).getWrites().withDelete(stamp),
        /* isPacked= */ false);
  }

  /** Returns a copy for readers, which later writes do not affect and which is never flushed. */
  public Memtable createCopy() {
    var copy = new Memtable(schema, fileName);
    copy.getWrites().putAll(getWrites());
    copy.keyCount = keyCount;
    copy.formatVersion = formatVersion;
    return copy;
  }

  /** Returns a copy with the schema of {@code files}, and a file of its own. */
  public Memtable copyTo(TableFiles files) {
    var copy = new Memtable(files.getSchema(), files.createName(FileKind.MEMTABLE));
    copy.getWrites().putAll(getWrites());
    copy.keyCount = keyCount;
    copy.heapBytes = heapBytes;
    copy.formatVersion = formatVersion;
    return copy;
  }

  public boolean isEmpty() {
    return keyCount == 0;
  }

  public long estimateHeapBytes() {
    return isLoaded() ? heapBytes : 0;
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
  public int formatVersion() {
    return formatVersion;
  }

  /** Whether the record of changes has the cells of some rows that this memtable deletes. */
  public boolean recordsDeletedRows() {
    return FormatVersion.STORAGE_FILE.findClusterVersion(formatVersion).recordsReplacedWrites();
  }

  /** Must precede the first write and the first read. */
  public void setFormatVersion(int version) {
    formatVersion = version;
  }

  @Override
  public long estimateKeyCount() {
    return keyCount;
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    getWrites().keySet().forEach(action);
  }

  @Override
  public @Nullable MergedRow applyChanges(
      PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone) {
    MemtableRow writes = getWrites().get(key);
    if (writes != null && row != null) {
      row.setFormatVersion(formatVersion);
    }
    return writes == null ? row : writes.getWrites().applyWrites(schema, key, row, tombstone);
  }

  /**
   * Calls {@code action} for the keys whose last write of {@code column} has one of {@code values}.
   */
  void forEachKeyWithValue(int column, Set<Value> values, Consumer<PrimaryKey> action) {
    int keyIndex = schema.keyColumns().indexOf(column);
    getWrites()
        .forEach((key, writes) -> {
          Value value =
              keyIndex >= 0 ? key.values().get(keyIndex) : writes.getWrites().findLastValue(column);
          if (value != null && values.contains(value)) {
            action.accept(key);
          }
        });
  }

  /** Calls {@code action} with each key and the position of its last write, or 0 if unknown. */
  public void forEachLastPosition(ObjLongConsumer<PrimaryKey> action) {
    getWrites()
        .forEach((key, row) -> action.accept(key, row.getWrites().findLastStamp().position()));
  }

  /** Returns the position of the last write, and about its time. */
  public WriteStamp findLastStamp() {
    long position = 0;
    long time = 0;
    for (MemtableRow row : getWrites().values()) {
      WriteStamp stamp = row.getWrites().findLastStamp();
      position = Math.max(position, stamp.position());
      time = Math.max(time, stamp.time());
    }
    return new WriteStamp(position, time);
  }

  /** Returns the greatest time of a cell's first write. */
  public long findLatestFirstWriteTime() {
    return getWrites().values().stream()
        .flatMap(row -> row.getWrites().cells().stream())
        .mapToLong(cell -> cell.firstStamp().time())
        .max()
        .orElse(0);
  }

  private Map<PrimaryKey, MemtableRow> getWrites() {
    Map<PrimaryKey, MemtableRow> writes = loadedWrites;
    return writes == null ? reloadWrites() : writes;
  }

  private synchronized Map<PrimaryKey, MemtableRow> reloadWrites() {
    Map<PrimaryKey, MemtableRow> writes = reloadedWrites.get();
    if (writes == null) {
      writes = decodeFile(schema, Objects.requireNonNull(flushedFile)).getWrites();
      reloadedWrites = new SoftReference<>(writes)::get;
    }
    return writes;
  }

  private void setWrites(PrimaryKey key, RowWrites writes, boolean isPacked) {
    MemtableRow row = isPacked ? MemtableRow.Packed.packWrites(writes, key) : writes;
    MemtableRow previous = getWrites().put(key, row);
    heapBytes += row.estimateHeapBytes();
    if (previous == null) {
      keyCount++;
      heapBytes += ROW_OVERHEAD_BYTES;
      key.values().forEach(value -> heapBytes += value.getLength());
    } else {
      heapBytes -= previous.estimateHeapBytes();
    }
  }
}
