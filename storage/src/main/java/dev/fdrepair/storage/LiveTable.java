package dev.fdrepair.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of a table: a layer stack below the memtable that takes the writes. Guarded by
 * the store's lock.
 */
final class LiveTable {
  /** Each overlay adds one hash lookup to every point read. */
  private static final int COMPACTION_OVERLAY_COUNT = 16;

  /**
   * How many times the memtables may exceed their compaction threshold before writes are refused.
   */
  private static final int BACKLOG_FACTOR = 10;

  private final TableFiles files;
  private LayerStack layers;
  private Memtable memtable;
  private long overlayKeyCount;
  private long sealedHeapBytes;

  /** Shared by all scans until the next change, so that they merge the overlays only once. */
  private @Nullable TableSnapshot cachedSnapshot;

  LiveTable(TableFiles files, LayerStack layers) {
    this.files = files;
    this.memtable = createMemtable();
    setLayers(layers);
  }

  @Nullable MergedRow findRow(PrimaryKey key) {
    return memtable.applyChanges(key, layers.findRow(key));
  }

  void putRow(PrimaryKey key, List<Cell> cells, CellStamp stamp) {
    memtable.putRow(key, cells, stamp);
    cachedSnapshot = null;
  }

  void deleteRow(PrimaryKey key) {
    memtable.deleteRow(key);
    cachedSnapshot = null;
  }

  /** Copies the memtable, because sealing it for every scan would pile up overlays. */
  TableSnapshot openSnapshot() {
    if (cachedSnapshot == null) {
      cachedSnapshot = new TableSnapshot(files, layers.withOverlay(memtable.createCopy()));
    }
    return cachedSnapshot;
  }

  /** Returns the stack below the memtable. */
  LayerStack getSealedLayers() {
    return layers;
  }

  /** Moves the memtable onto the stack, and returns the stack, which then has every write. */
  @CanIgnoreReturnValue
  LayerStack sealMemtable() {
    if (!memtable.isEmpty()) {
      setLayers(layers.withOverlay(memtable));
      memtable = createMemtable();
    }
    return layers;
  }

  void addOverlay(Overlay overlay) {
    setLayers(sealMemtable().withOverlay(overlay));
  }

  /**
   * Replaces {@code compacted}, which is a prefix of the stack, with the equivalent {@code base}.
   */
  void installBase(LayerStack compacted, SegmentList base) {
    setLayers(layers.withMergedBase(base, compacted.overlays().size()));
  }

  boolean needsCompaction() {
    StorageLimits limits = files.getLimits();
    return overlayKeyCount + memtable.estimateKeyCount() >= limits.compactionRowCount()
        || estimateHeapBytes() >= limits.compactionHeapBytes()
        || layers.overlays().size() >= COMPACTION_OVERLAY_COUNT;
  }

  boolean isWriteBacklogFull() {
    return estimateHeapBytes() >= BACKLOG_FACTOR * files.getLimits().compactionHeapBytes();
  }

  private long estimateHeapBytes() {
    return sealedHeapBytes + memtable.estimateHeapBytes();
  }

  private void setLayers(LayerStack newLayers) {
    layers = newLayers;
    overlayKeyCount = layers.overlays().stream().mapToLong(Overlay::estimateKeyCount).sum();
    sealedHeapBytes = layers.streamMemtables().mapToLong(Memtable::estimateHeapBytes).sum();
    cachedSnapshot = null;
  }

  private Memtable createMemtable() {
    return new Memtable(files.getSchema(), files.createName(FileKind.MEMTABLE));
  }
}
