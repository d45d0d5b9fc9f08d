package dev.fdrepair.storage;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.Explanation;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.segment.PrimaryKey;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows of a table at one log position. Immutable and thread-safe. It stays readable
 * after its files are deleted, because it keeps their mappings, and needs no closing.
 */
public final class TableSnapshot {
  private static final String UNDO_DECISION = "restored by undo";

  private final TableFiles files;
  private final LayerStack layers;
  private final Supplier<List<TableSegment>> segments;

  TableSnapshot(TableFiles files, LayerStack layers) {
    this.files = files;
    this.layers = layers;
    this.segments =
        Suppliers.memoize(() ->
            layers.mergeLayers(files).segments().stream()
                .map(segment -> segment.withRepairPosition(layers.getRepairPosition()))
                .toList());
  }

  /** Returns the row's cells in {@code columns}, or null if no row has {@code key}. */
  public @Nullable List<@Nullable Value> getRow(List<Value> key, List<Integer> columns) {
    MergedRow row = layers.findRow(PrimaryKey.of(key));
    return row == null ? null : row.getValues(columns);
  }

  /**
   * Returns all rows. The first call merges the overlays that no other snapshot has merged, so it
   * belongs in a task. The order of the rows differs between replicas and between snapshots.
   */
  public List<RowBatch> getBatches() {
    return List.copyOf(segments.get());
  }

  /** Returns the number of live rows in {@link #getBatches}. */
  public long getRowCount() {
    return segments.get().stream().mapToLong(TableSegment::getLiveRowCount).sum();
  }

  /**
   * Returns, for each of {@link #getBatches}, the live rows that a write, a load or a patch changed
   * after {@code position}. A patch changes rows at the position of its marker. It includes the
   * rows of {@link #getCellsWrittenAfter}.
   */
  public List<BitSet> getRowsChangedAfter(long position) {
    return segments.get().stream()
        .map(segment -> segment.findRowsAfter(HistoryColumn.Summary::changePosition, position))
        .toList();
  }

  /**
   * Returns, for each of {@link #getBatches} and each column, the live rows whose cell a client or
   * a load changed after {@code position}. An insert changes every cell, and a patch none. Writing
   * the same value counts only if it supersedes a rewrite, and a cell also counts when its
   * exception lapses.
   */
  public List<List<BitSet>> getCellsWrittenAfter(long position) {
    return segments.get().stream().map(segment -> segment.findCellsChangedAfter(position)).toList();
  }

  /**
   * Writes the patch that reverts {@code log} in this snapshot. A cell stays if a client or a load
   * wrote it after the log's marker, even with the same value, or if another patch has changed it.
   */
  public UndoPatch writeUndoPatch(RewriteLog log) {
    try (var writer = new PatchWriter(files)) {
      int entryCount = log.getEntryCount();
      long restoredCount = 0;
      long skippedCount = 0;
      for (int index = 0; index < entryCount; index++) {
        CellRewrite rewrite = log.getEntry(index).rewrite();
        if (isInEffect(rewrite, log.getMarkerPosition())) {
          writer.addRewrite(invertRewrite(rewrite));
          restoredCount++;
        } else if (rewrite.exception() == null) {
          skippedCount++;
        }
      }
      return new UndoPatch(writer.finish(), restoredCount, skippedCount);
    }
  }

  boolean isInEffect(CellRewrite rewrite, long markerPosition) {
    MergedRow row = layers.findRow(PrimaryKey.of(rewrite.key()));
    return row != null
        && rewrite.exception() == null
        && !row.isWrittenAfter(rewrite.column(), markerPosition)
        && Objects.equals(row.getValue(rewrite.column()), rewrite.newValue());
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
