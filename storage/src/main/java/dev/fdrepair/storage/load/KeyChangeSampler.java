package dev.fdrepair.storage.load;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.base.LoadOptions;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.load.LoadEffect.HashedRow;
import dev.fdrepair.storage.merge.EventReplay;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.RowEvent;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts a load's inserted rows that have a placeholder, and hashes their cells and those of the
 * deleted rows. The two halves of a key change are on different shards, so the client pairs them.
 * Confined to one thread.
 */
final class KeyChangeSampler {
  private static final int NULL_HASH = 0;
  private static final int KEPT_HASH = 1;

  private final LoadOptions options;
  private final IdentityHashMap<TableSegment, TaggedSegment> taggedSegments =
      new IdentityHashMap<>();
  private final List<Integer> hashedColumns;
  private final int maxRowCount;
  private final List<HashedRow> deletedRows = new ArrayList<>();
  private final List<HashedRow> insertedRows = new ArrayList<>();
  private long incompleteInsertCount;

  KeyChangeSampler(List<TaggedSegment> segments, Schema schema, LoadOptions options) {
    this.options = options;
    segments.forEach(segment -> taggedSegments.put(segment.rows(), segment));
    int ifNewerColumn = options.ifNewerColumn().orElse(-1);
    hashedColumns =
        options.columns().stream()
            .filter(column -> !schema.isKeyColumn(column) && column != ifNewerColumn)
            .toList();
    maxRowCount = options.files().maxKeyChangeCellCount() / (hashedColumns.size() + 1);
  }

  long getIncompleteInsertCount() {
    return incompleteInsertCount;
  }

  List<HashedRow> getDeletedRows() {
    return deletedRows;
  }

  List<HashedRow> getInsertedRows() {
    return insertedRows;
  }

  boolean acceptsDeletedRows() {
    return deletedRows.size() < maxRowCount;
  }

  void addDeletedRow(RowLocation source, IntFunction<@Nullable Value> cells) {
    addRow(deletedRows, source, cells, _ -> false);
  }

  /** Adds the rows that the events of one key delete. */
  void addDeletedRows(RowLocation source, EventReplay replay, @Nullable RowLocation stored) {
    if (!acceptsDeletedRows()) {
      return;
    }
    Map<Integer, Cell> writtenCells = new HashMap<>();
    RowLocation remaining = stored;
    for (RowEvent event : replay.getAppliedEvents()) {
      if (!event.isDeletion()) {
        event.cells().forEach(cell -> writtenCells.put(cell.column(), cell));
        continue;
      }
      IntFunction<@Nullable Value> otherCells = remaining == null ? _ -> null : remaining::getValue;
      addDeletedRow(
          source,
          column -> {
            Cell cell = writtenCells.get(column);
            return cell != null ? cell.value() : otherCells.apply(column);
          });
      writtenCells.clear();
      remaining = null;
    }
  }

  /** Adds those of {@code rows}, which have one event each, that have a placeholder. */
  void addInsertedRows(TableSegment segment, RowActions actions, BitSet rows) {
    var incompleteRows = new BitSet();
    for (int column : options.columns()) {
      var keptRows = (BitSet) actions.getKeptRows(column).clone();
      keptRows.and(rows);
      keptRows.stream()
          .filter(row -> options.files().hasColumn(actions.getFile(row), column))
          .forEach(incompleteRows::set);
    }
    incompleteInsertCount += incompleteRows.cardinality();
    for (int row : incompleteRows.stream().limit(maxRowCount).toArray()) {
      var source = new RowLocation(segment, row);
      addRow(
          insertedRows, source, source::getValue, column -> actions.getKeptRows(column).get(row));
    }
  }

  /** Adds the new row with which {@code replay} has ended, if that has a placeholder. */
  void addInsertedRow(RowLocation source, EventReplay replay) {
    boolean isIncomplete =
        replay.getAppliedEvents().reversed().stream()
            .takeWhile(event -> !event.isDeletion())
            .anyMatch(event ->
                options.columns().stream()
                    .anyMatch(column ->
                        !replay.isSupplied(column)
                            && options.files().hasColumn(event.file(), column)));
    if (isIncomplete) {
      incompleteInsertCount++;
      addRow(insertedRows, source, replay::getValue, column -> !replay.isSupplied(column));
    }
  }

  private void addRow(
      List<HashedRow> rows,
      RowLocation source,
      IntFunction<@Nullable Value> cells,
      IntPredicate isKept) {
    if (rows.size() < maxRowCount) {
      rows.add(
          new HashedRow(
              requireNonNull(taggedSegments.get(source.segment())).getSourceTag(source.row()),
              IntArrayList.toList(
                  hashedColumns.stream()
                      .mapToInt(column ->
                          isKept.test(column) ? KEPT_HASH : hashCell(cells.apply(column))))));
    }
  }

  /** The hash of a value is negative. */
  private static int hashCell(@Nullable Value cell) {
    return cell == null || cell.getLength() == 0
        ? NULL_HASH
        : (int) NearDuplicateScan.hashCell(cell.getBytes(), 0, cell.getLength())
            | Integer.MIN_VALUE;
  }
}
