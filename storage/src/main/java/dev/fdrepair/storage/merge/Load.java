package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowEvent;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A staged or committed bulk load. Immutable.
 *
 * @param actions one for each segment of {@code rows}
 * @param columns the columns that it writes; the others are NULL in {@code rows}
 * @param isUpdateOnly whether it inserts no row
 */
public record Load(
    SegmentList rows,
    List<RowActions> actions,
    BitSet columns,
    Optional<IfNewerCondition> condition,
    boolean isUpdateOnly,
    int formatVersion)
    implements Overlay {
  public Load withCommit(WriteStamp commit) {
    return new Load(
        rows.withCommit(commit), actions, columns, condition, isUpdateOnly, formatVersion);
  }

  public Load withFormatVersion(int version) {
    return new Load(rows, actions, columns, condition, isUpdateOnly, version);
  }

  /** Returns the actions of one of the segments of {@link #rows}. */
  public RowActions getActions(TableSegment segment) {
    return actions.get(
        Iterables.indexOf(rows.segments(), other -> other.base().equals(segment.base())));
  }

  /** Returns the index of the input file of the row with {@code key}, which the load must have. */
  public int findFileNumber(PrimaryKey key) {
    RowLocation loaded = requireNonNull(rows.findRow(key));
    return getActions(loaded.segment()).getFile(loaded.row());
  }

  /** Whether every row whose key the table lacks is inserted, each from one file. */
  boolean insertsAllRows() {
    return !isUpdateOnly
        && actions.stream()
            .allMatch(segment -> segment.getDeletingRows().isEmpty() && !segment.hasCombinedRows());
  }

  @Override
  public String fileName() {
    return rows.fileName();
  }

  @Override
  public WriteStamp stamp() {
    return rows.stamp();
  }

  @Override
  public long estimateKeyCount() {
    return rows.segments().stream().mapToLong(TableSegment::getRowCount).sum();
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    for (TableSegment segment : rows.segments()) {
      segment.getLiveRows().stream().forEach(row -> action.accept(segment.segment().getKey(row)));
    }
  }

  @Override
  public void collectFileNames(Set<String> names) {
    rows.collectFileNames(names);
  }

  @Override
  public @Nullable MergedRow applyChanges(
      PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone) {
    RowLocation loaded = rows.findRow(key);
    return loaded == null
        ? row
        : new LoadedRow(this, key, loaded, getActions(loaded.segment()))
            .applyTo(row, tombstone, /* differences= */ null, /* changes= */ null);
  }

  /** Whether the release that staged this load has {@link ClusterVersion#recordsReplacedWrites}. */
  public boolean recordsReplacedWrites() {
    return FormatVersion.STORAGE_FILE.findClusterVersion(formatVersion).recordsReplacedWrites();
  }

  /**
   * Applies the {@linkplain RowActions#findFirstEvent events} of the live row {@code loaded} at the
   * logical {@code time}.
   *
   * @param storedCells null if the key has no row
   */
  public EventReplay replayEvents(
      RowActions loadedActions,
      RowLocation loaded,
      long time,
      @Nullable IntFunction<@Nullable Value> storedCells,
      @Nullable Tombstone tombstone) {
    TableSegment segment = loaded.segment();
    var replay =
        new EventReplay(
            segment.base().getColumnCount(), condition, isUpdateOnly, time, storedCells, tombstone);
    for (int row = loadedActions.findFirstEvent(loaded.row()); row <= loaded.row(); row++) {
      if (!loadedActions.isCandidate(row)) {
        replay.applyEvent(readEvent(loadedActions, new RowLocation(segment, row)));
      }
    }
    return replay;
  }

  /** Returns the {@linkplain RowActions#isCandidate candidates} of the live row {@code loaded}. */
  List<RowEvent> readCandidates(RowActions loadedActions, RowLocation loaded) {
    List<RowEvent> candidates = new ArrayList<>();
    for (int row = loadedActions.findFirstEvent(loaded.row());
        loadedActions.isCandidate(row);
        row++) {
      candidates.add(readEvent(loadedActions, new RowLocation(loaded.segment(), row)));
    }
    return candidates;
  }

  private RowEvent readEvent(RowActions loadedActions, RowLocation event) {
    return new RowEvent(
        loadedActions.getFile(event.row()),
        loadedActions.getDeletingRows().get(event.row()),
        loadedActions.removeKeptColumns(event.row(), columns).stream()
            .mapToObj(column -> new Cell(column, event.getValue(column)))
            .toList());
  }

  /** Returns the columns that a row writes. The caller must not modify the set. */
  public BitSet getWrittenColumns(RowActions loadedActions, RowLocation loaded) {
    if (!loadedActions.isReplacing(loaded.row())) {
      return loadedActions.removeKeptColumns(loaded.row(), columns);
    }
    var allColumns = new BitSet();
    allColumns.set(0, loaded.segment().base().getColumnCount());
    return allColumns;
  }
}
