package dev.fdrepair.storage.snapshot;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileCache;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.log.RestoredRowCheck;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.merge.CommittedPatch;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.LayerSweep;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.merge.TransientRowOrder;
import dev.fdrepair.storage.merge.UnmergedLookup;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowCells;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.TombstoneList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows of a table at one log position. Immutable and thread-safe.
 *
 * <p>It stays readable after its files are deleted, as long as its reader holds a lease or a {@link
 * #pinFiles pin}. What is derived from its batches is valid only at the end of an enclosing {@link
 * ReadScope}, or else after {@link #verifyReads}.
 */
public final class TableSnapshot {
  private static final String UNDO_DECISION = "restored by undo";

  private final TableFiles files;
  private final LayerStack layers;
  private final Supplier<SegmentList> rows;

  public TableSnapshot(TableFiles files, LayerStack layers) {
    this(files, layers, mergeOnFirstUse(layers, () -> layers.mergeLayers(files)));
  }

  private TableSnapshot(TableFiles files, LayerStack layers, Supplier<SegmentList> rows) {
    this.files = files;
    this.layers = layers;
    this.rows = rows;
  }

  private static Supplier<SegmentList> mergeOnFirstUse(
      LayerStack layers, Supplier<SegmentList> merge) {
    return Suppliers.memoize(() -> {
      SegmentList merged = merge.get();
      return merged.withSegments(
          merged.segments().stream()
              .map(segment -> segment.withRepairPosition(layers.getRepairPosition()))
              .toList());
    });
  }

  /** Returns the number of columns that the table had when the snapshot was opened. */
  public int getColumnCount() {
    return files.getSchema().getColumnCount();
  }

  TableFiles getFiles() {
    return files;
  }

  /** Keeps the snapshot readable beyond the caller's lease. It merges like {@link #getBatches}. */
  public FileCache.Pin pinFiles() {
    Set<String> names = new HashSet<>();
    layers.collectFileNames(names);
    rows.get().collectFileNames(names);
    return files.getCache().pinFiles(names);
  }

  /**
   * Returns the same rows without the overlays and their heap. It merges like {@link #getBatches}.
   */
  public TableSnapshot withoutOverlays() {
    SegmentList merged = rows.get();
    return new TableSnapshot(
        files, new LayerStack(merged, List.of(), layers.repairs()), Suppliers.ofInstance(merged));
  }

  /**
   * Verifies the blocks of this store that any thread has read outside a {@link ReadScope}, since
   * the previous call. Throws a {@code CorruptFileException} if one is damaged.
   */
  public void verifyReads() {
    files.getCache().verifySharedReads();
  }

  /** Returns {@link #verifyReads()} in steps. */
  public List<Runnable> listVerificationSteps() {
    return files.getCache().listVerificationSteps();
  }

  /** Like {@link #verifyReads()}, on all cores. */
  public void verifyReads(Scheduler scheduler) {
    files.getCache().verifySharedReads(scheduler);
  }

  /** Returns the row's cells in {@code columns}, or null if no row has {@code key}. */
  public @Nullable List<@Nullable Value> getRow(List<Value> key, List<Integer> columns) {
    return readRow(key, row -> row.getValues(columns));
  }

  /** Applies {@code reader} to the row, or returns null if no row has {@code key}. */
  public <T> @Nullable T readRow(List<Value> key, Function<RowCells, T> reader) {
    return ReadScope.<@Nullable T>readVerified(() -> {
      MergedRow row = layers.findRow(PrimaryKey.of(key));
      return row == null ? null : reader.apply(row::getValues);
    });
  }

  /**
   * Returns all rows. The first call merges the overlays that no other snapshot has merged, so it
   * belongs in a task. The order of the rows differs between replicas and between snapshots.
   */
  public List<RowBatch> getBatches() {
    return List.copyOf(getSegments());
  }

  /** Like {@link #getBatches()}, with only the exceptions in force under {@code determinants}. */
  public List<RowBatch> getBatches(Determinants determinants) {
    return getSegments().stream()
        .<RowBatch>map(segment -> segment.withDeterminants(determinants))
        .toList();
  }

  /**
   * Returns at least the rows that have one of {@code values} in {@code column}, if {@link
   * #getBatches} would have to merge a large overlay and the rows are few. They have only their
   * keys and {@code readColumns}.
   */
  public Optional<List<RowBatch>> findUnmergedRows(
      int column, Set<Value> values, BitSet readColumns) {
    return UnmergedLookup.findRows(files, layers, column, values, readColumns);
  }

  /**
   * Returns the rows of each segment of the base, by file name, without merging an overlay. On all
   * replicas, a row number of one file has the same key.
   */
  public SequencedMap<String, BitSet> listBaseRows() {
    SequencedMap<String, BitSet> rowsBySegment = new LinkedHashMap<>();
    for (TableSegment segment : layers.base().segments()) {
      if (segment.base().isDurable()) {
        rowsBySegment.put(segment.base().getFileName(), segment.getLiveRows());
      }
    }
    return rowsBySegment;
  }

  /**
   * Returns a snapshot that is right at least for the keys of {@code load}. If larger loads are
   * waiting for their sweep, it merges only those keys.
   */
  public TableSnapshot selectKeys(Load load) {
    LayerStack remainder = layers.skipMergedLayers();
    long pendingKeyCount = 0;
    for (Overlay overlay : remainder.overlays()) {
      if (overlay instanceof CommittedPatch) {
        return this;
      }
      pendingKeyCount += overlay instanceof Load ? overlay.estimateKeyCount() : 0;
    }
    if (pendingKeyCount == 0
        || load.estimateKeyCount() > Math.min(4 * pendingKeyCount, Segment.MAX_ROW_COUNT)) {
      return this;
    }
    long[] keyHashes =
        load.rows().segments().stream()
            .flatMapToLong(loaded ->
                LongStream.of(loaded.segment().hashKeys(loaded.getLiveRows().stream().toArray())))
            .sorted()
            .toArray();
    SegmentList merged =
        LayerSweep.mergeRows(files, remainder.base(), remainder.overlays(), keyHashes);
    return new TableSnapshot(files, layers, () -> merged);
  }

  /**
   * Returns segments that have every cell of the snapshot with its key, without merging the loads.
   * They can also have replaced cells and deleted rows.
   */
  public List<TableSegment> listCandidateSegments() {
    LayerStack remainder = layers.skipMergedLayers();
    List<Overlay> overlays = remainder.overlays();
    if (Iterables.any(overlays, CommittedPatch.class::isInstance)
        || !Iterables.any(overlays, Load.class::isInstance)) {
      return getSegments();
    }
    List<Overlay> memtables = overlays.stream().filter(Memtable.class::isInstance).toList();
    List<TableSegment> segments =
        new ArrayList<>(
            LayerSweep.mergeRows(files, remainder.base(), memtables, /* keyHashes= */ null)
                .segments());
    Iterables.filter(overlays, Load.class).forEach(load -> segments.addAll(load.rows().segments()));
    return segments;
  }

  /** Returns the same rows in an order that, with few exceptions, is equal on all replicas. */
  public TableSnapshot withCommonOrder() {
    return new TableSnapshot(
        files,
        layers,
        mergeOnFirstUse(
            layers,
            () -> rows.get().withSegments(TransientRowOrder.sortRows(files, getSegments()))));
  }

  public List<TableSegment> getSegments() {
    return rows.get().segments();
  }

  /** Returns the tombstones of all layers. It merges like {@link #getBatches}. */
  public TombstoneList getTombstones() {
    return rows.get().tombstones();
  }

  /** Returns an upper bound on {@link #getRowCount}, without merging an overlay. */
  public long estimateRowCount() {
    return estimateRows(Long.MAX_VALUE, TableSegment::getLiveRowCount);
  }

  /**
   * Like {@link #estimateRowCount}, for the rows of {@link #getRowsChangedAfter}. It may stop
   * counting above {@code maxCount}.
   */
  public long estimateRowsChangedAfter(long position, long maxCount) {
    return ReadScope.readVerified(
        () -> estimateRows(maxCount, segment -> segment.estimateRowsChangedAfter(position)));
  }

  /** Like {@link #estimateRowsChangedAfter}, but merges, and is equal on all replicas. */
  public long countRowsChangedAfter(long position, long maxCount) {
    List<TableSegment> segments = getSegments();
    long rowCount = 0;
    for (int index = 0; index < segments.size() && rowCount <= maxCount; index++) {
      rowCount +=
          segments
              .get(index)
              .findRowsAfter(HistoryColumn.Summary::changePosition, position)
              .cardinality();
    }
    return rowCount;
  }

  private long estimateRows(long maxCount, ToLongFunction<TableSegment> rowCounter) {
    LayerStack remainder = layers.skipRetainedMerges();
    long rowCount = remainder.overlays().stream().mapToLong(Overlay::estimateKeyCount).sum();
    List<TableSegment> segments = remainder.base().segments();
    for (int index = 0; index < segments.size() && rowCount <= maxCount; index++) {
      rowCount += rowCounter.applyAsLong(segments.get(index));
    }
    return rowCount;
  }

  /** Returns the number of live rows in {@link #getBatches}. */
  public long getRowCount() {
    return getSegments().stream().mapToLong(TableSegment::getLiveRowCount).sum();
  }

  /**
   * Returns, for each of {@link #getBatches}, the live rows that a write, a load or a patch changed
   * after {@code position}. A patch changes rows at the position of its marker. It includes the
   * rows of {@link #getCellsWrittenAfter}.
   */
  public List<BitSet> getRowsChangedAfter(long position) {
    return getSegments().stream()
        .map(segment -> segment.findRowsAfter(HistoryColumn.Summary::changePosition, position))
        .toList();
  }

  /**
   * Returns, for each of {@link #getBatches} and each column, the live rows whose cell a client or
   * a load changed after {@code position}. An insert changes every cell, and a patch none. Writing
   * the same value counts only if it supersedes a rewrite, and a cell also counts when its
   * exception lapses. Columns can share a set, so the caller must not modify any.
   */
  public List<List<BitSet>> getCellsWrittenAfter(long position) {
    return getSegments().stream().map(segment -> segment.findCellsChangedAfter(position)).toList();
  }

  /**
   * Writes the patch that reverts {@code log} in this snapshot. A cell stays if a client or a load
   * wrote it after the log's marker, even with the same value, if another patch has changed it, or
   * if it has an exception.
   */
  public UndoPatch writeUndoPatch(RewriteLog log) {
    try (var writer = new PatchWriter(files)) {
      var sizeCheck = new RestoredRowCheck(files);
      int entryCount = log.getEntryCount();
      long restoredCount = 0;
      long skippedCount = 0;
      for (int index = 0; index < entryCount; index++) {
        CellRewrite rewrite = log.getEntry(index).rewrite();
        MergedRow row = findRowWithHistory(rewrite.key());
        if (row != null && isInEffect(row, rewrite) && !isReplaced(row, rewrite, log)) {
          sizeCheck.recordRestoration(row, rewrite);
          writer.addRewrite(invertRewrite(rewrite));
          restoredCount++;
        } else if (rewrite.exception() == null) {
          skippedCount++;
        }
      }
      sizeCheck.finishRow();
      return new UndoPatch(writer.finish(), restoredCount, skippedCount);
    }
  }

  public @Nullable MergedRow findRowWithHistory(List<Value> key) {
    return layers.findRowWithHistory(PrimaryKey.of(key));
  }

  /** Whether the cell has the new value of {@code rewrite}, and no reviewer has confirmed that. */
  public static boolean isInEffect(MergedRow row, CellRewrite rewrite) {
    return rewrite.exception() == null
        && row.getCellHistory(rewrite.column()).exception() == null
        && Objects.equals(row.getValue(rewrite.column()), rewrite.newValue());
  }

  /**
   * Whether a write or the undo of a load has followed {@code rewrite}. That undo can have restored
   * the rewrite's new value, and then its old one is the undone load's.
   */
  public static boolean isReplaced(MergedRow row, CellRewrite rewrite, RewriteLog log) {
    long position = log.getMarkerPosition();
    return row.isWrittenAfter(rewrite.column(), position)
        || (!log.hasLegacyFormat() && row.getHistory().isRestoredAfter(rewrite.column(), position));
  }

  private static CellRewrite invertRewrite(CellRewrite rewrite) {
    Value currentValue = rewrite.newValue();
    Value restoredValue = rewrite.oldValue();
    return new CellRewrite(
        rewrite.key(),
        rewrite.column(),
        currentValue,
        restoredValue,
        rewrite.classId(),
        rewrite.ruleIndex(),
        RewriteReason.UNDO,
        new Explanation(UNDO_DECISION, rewrite.explanation().ruleIndexes(), 1, List.of()),
        rewrite.decisionId(),
        Float.NaN,
        0,
        null);
  }
}
