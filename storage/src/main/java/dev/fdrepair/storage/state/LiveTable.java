package dev.fdrepair.storage.state;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.base.IndexUpdater;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.StorageLimits;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.LazyMerge;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.proto.OpenCompaction;
import dev.fdrepair.storage.proto.RepairMarker;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest state of a table: a layer stack below the memtable that takes the writes. Guarded by
 * the store's lock.
 */
public final class LiveTable {
  /** Each overlay adds one hash lookup to every point read. */
  private static final int COMPACTION_OVERLAY_COUNT = 16;

  /** While more loads are about to commit. Each adds itself and a memtable. */
  private static final int MAX_DEFERRED_OVERLAY_COUNT = 128;

  /** Loads that wait for their sweep take the disk space of up to this share of the rows. */
  private static final double MAX_DEFERRED_ROW_SHARE = 0.25;

  /** A sweep costs in proportion to the table too, so smaller loads wait briefly for others. */
  private static final double MIN_SWEPT_ROW_SHARE = 0.02;

  /** More writes than this between two scans are merged together with the earlier ones. */
  private static final int MAX_UNSCANNED_KEY_COUNT = 2_048;

  /** Packing a write of fewer cells saves too little. */
  private static final int MIN_PACKED_CELL_COUNT = 4;

  /** The rows of the last scan, which are probably merged, and the writes since then. */
  private record ScannedLayers(LayerStack layers, Memtable laterWrites) {}

  /** A compaction for the memtables would sweep the loads so far, and so read the whole table. */
  private static final int DEFERRED_MEMTABLE_FACTOR = 3;

  private final TableFiles files;
  private LayerStack layers;
  private OpenCompaction compaction;
  private Memtable memtable;
  private long overlayKeyCount;
  private long sealedHeapBytes;
  private long baseRowCount;
  private boolean hasLoadOverlay;

  /** Shared by all scans until the next change, so that they merge the overlays only once. */
  private @Nullable TableSnapshot cachedSnapshot;

  private @Nullable ScannedLayers scanned;
  private List<Integer> indexedColumns = List.of();
  private boolean needsIndexUpdate;
  private boolean isPassComputing;

  /**
   * The snapshot of the computing pass. A compaction keeps its merges, or the pass would repeat
   * them.
   */
  private LayerStack markerLayers = LayerStack.EMPTY;

  private int runningLoadCount;
  private int possibleLoadCount;
  private boolean isCompactionRequested;

  public LiveTable(TableFiles files, LayerStack layers, OpenCompaction compaction) {
    this.files = files;
    this.compaction = compaction;
    this.memtable = createMemtable();
    setLayers(layers);
  }

  public @Nullable MergedRow findRow(PrimaryKey key) {
    return memtable.applyChanges(
        key, layers.findRow(key), new TombstoneSlot(TombstoneList.EMPTY, key));
  }

  public void putRow(PrimaryKey key, List<Cell> cells, WriteStamp stamp, int formatVersion) {
    if (memtable.formatVersion() != formatVersion) {
      sealMemtable();
      memtable.setFormatVersion(formatVersion);
    }
    if (scanned != null && scanned.laterWrites().formatVersion() != formatVersion) {
      scanned = null;
    }
    boolean isPacked =
        (isWriteBacklogFull() || files.getMemory().getAvailableBytes(MemoryPool.REPLICATION) < 0)
            && cells.size() >= MIN_PACKED_CELL_COUNT;
    applyWrite(target -> target.putRow(key, cells, stamp, isPacked));
  }

  public void deleteRow(PrimaryKey key, WriteStamp stamp) {
    applyWrite(target -> target.deleteRow(key, stamp));
  }

  /** Leaves the memtable open, because sealing it for every scan would pile up overlays. */
  public TableSnapshot openSnapshot() {
    if (cachedSnapshot == null) {
      LayerStack current =
          scanned == null || scanned.layers().merges().size() > 2 * COMPACTION_OVERLAY_COUNT
              ? copyLayers()
              : scanned.layers().skipMergedLayers().withOverlay(scanned.laterWrites());
      scanned = new ScannedLayers(current, new Memtable(files.getSchema(), memtable.fileName()));
      cachedSnapshot = new TableSnapshot(files, current);
    }
    return cachedSnapshot;
  }

  /** Adds the files that later scans will read, including the temporary ones of merges. */
  void collectMergedFileNames(Set<String> names) {
    layers.skipMergedLayers().collectFileNames(names);
    markerLayers.skipMergedLayers().collectFileNames(names);
    if (scanned != null) {
      scanned.layers().collectFileNames(names);
      scanned.layers().skipMergedLayers().collectFileNames(names);
    }
  }

  /** Returns the stack with a copy of the memtable. */
  public LayerStack copyLayers() {
    return layers.withOverlay(memtable.createCopy());
  }

  /** Returns the stack below the memtable. */
  public LayerStack getSealedLayers() {
    return layers;
  }

  /** Moves the memtable onto the stack, and returns the stack, which then has every write. */
  @CanIgnoreReturnValue
  public LayerStack sealMemtable() {
    if (!memtable.isEmpty()) {
      setLayers(layers.withOverlay(memtable));
      memtable = createMemtable();
    }
    return layers;
  }

  public void addOverlay(Overlay overlay) {
    setLayers(sealMemtable().withOverlay(overlay));
    if (overlay instanceof Load
        && layers.merges().isEmpty()) { // A load may have become the base, which must then stay.
      compaction = OpenCompaction.getDefaultInstance();
    }
  }

  public void beginCompaction(long position) {
    compaction =
        OpenCompaction.newBuilder()
            .setPosition(position)
            .setOverlayCount(sealMemtable().merges().size())
            .build();
  }

  public OpenCompaction getCompaction() {
    return compaction;
  }

  public LayerStack getCompactionInput() {
    return new LayerStack(
        layers.base(), layers.merges().subList(0, compaction.getOverlayCount()), layers.repairs());
  }

  /** Replaces the compaction's input with the equivalent {@code base}. */
  public void finishCompaction(SegmentList base) {
    isCompactionRequested = false;
    releaseMerges(layers, markerLayers);
    setLayers(layers.withMergedBase(base, compaction.getOverlayCount()));
    compaction = OpenCompaction.getDefaultInstance();
  }

  public void addRepair(RepairMarker repair) {
    setLayers(layers.withRepair(repair));
  }

  public void removeRepair(long operationId) {
    setLayers(layers.withoutRepair(operationId));
  }

  public List<Integer> getIndexedColumns() {
    return indexedColumns;
  }

  public void setIndexedColumns(List<Integer> columns) {
    indexedColumns = List.copyOf(columns);
    needsIndexUpdate = IndexUpdater.needsUpdate(layers.base(), indexedColumns);
  }

  /**
   * While a pass computes its patch, only work that bounds memory or point reads takes cores from
   * it.
   */
  public void setPassComputing(boolean isComputing) {
    isPassComputing = isComputing;
    releaseMerges(markerLayers, layers);
    markerLayers = isComputing ? layers : LayerStack.EMPTY;
  }

  private static void releaseMerges(LayerStack released, LayerStack kept) {
    released.merges().stream()
        .filter(merge -> !kept.merges().contains(merge))
        .forEach(LazyMerge::releaseResult);
  }

  /**
   * While loads are about to commit, one later sweep merges them all. A load that may follow defers
   * only a {@linkplain #hasSmallLoadBacklog small} sweep.
   */
  public void addExpectedLoads(int runningCount, int possibleCount) {
    runningLoadCount += runningCount;
    possibleLoadCount += possibleCount;
  }

  public boolean needsIndexUpdate() {
    return needsIndexUpdate && !isPassComputing && !isAwaitingLoads();
  }

  public void requestCompaction() {
    isCompactionRequested = true;
  }

  public boolean needsCompaction() {
    StorageLimits limits = files.getLimits();
    long factor = isAwaitingLoads() ? DEFERRED_MEMTABLE_FACTOR : 1;
    if (isCompactionRequested || estimateHeapBytes() >= factor * limits.compactionHeapBytes()) {
      return true;
    }
    return !isAwaitingLoads()
        && ((!isPassComputing
                && overlayKeyCount + memtable.estimateKeyCount() >= limits.compactionRowCount())
            || layers.overlays().size() >= COMPACTION_OVERLAY_COUNT);
  }

  private boolean isAwaitingLoads() {
    return hasExpectedLoads()
        && hasLoadOverlay
        && layers.overlays().size() < MAX_DEFERRED_OVERLAY_COUNT
        && overlayKeyCount < MAX_DEFERRED_ROW_SHARE * baseRowCount;
  }

  public boolean hasSmallLoadBacklog() {
    return hasLoadOverlay && overlayKeyCount < MIN_SWEPT_ROW_SHARE * baseRowCount;
  }

  public boolean hasRunningLoads() {
    return runningLoadCount > 0;
  }

  public boolean hasExpectedLoads() {
    return runningLoadCount > 0 || (possibleLoadCount > 0 && hasSmallLoadBacklog());
  }

  public boolean isWriteBacklogFull() {
    return estimateHeapBytes() >= files.getLimits().getBacklogBytes();
  }

  public long estimateOpenMemtableBytes() {
    return memtable.estimateHeapBytes();
  }

  public long estimateHeapBytes() {
    return sealedHeapBytes + memtable.estimateHeapBytes();
  }

  private void applyWrite(Consumer<Memtable> write) {
    write.accept(memtable);
    if (scanned != null && scanned.laterWrites().estimateKeyCount() < MAX_UNSCANNED_KEY_COUNT) {
      write.accept(scanned.laterWrites());
    } else {
      scanned = null;
    }
    cachedSnapshot = null;
  }

  void setLayers(LayerStack newLayers) {
    layers = newLayers;
    needsIndexUpdate = IndexUpdater.needsUpdate(layers.base(), indexedColumns);
    scanned = null;
    overlayKeyCount = layers.overlays().stream().mapToLong(Overlay::estimateKeyCount).sum();
    baseRowCount = layers.base().segments().stream().mapToLong(TableSegment::getRowCount).sum();
    hasLoadOverlay = Iterables.any(layers.overlays(), Load.class::isInstance);
    sealedHeapBytes = layers.streamMemtables().mapToLong(Memtable::estimateHeapBytes).sum();
    cachedSnapshot = null;
  }

  private Memtable createMemtable() {
    return new Memtable(files.getSchema(), files.createName(FileKind.MEMTABLE));
  }
}
