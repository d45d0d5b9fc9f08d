package dev.fdrepair.repair.decision.statistics;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RewriteStates;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of {@link MinorityCells} with their groups, histories and minority cells, several at a
 * time so that the cache misses overlap. It must precede all rewrites. Not thread-safe.
 */
public final class MinorityRowReader {
  private static final int MAX_CHUNK_ROW_COUNT = 32;

  /** The first chunk has one row, and a later one grows by this factor while its rows are short. */
  private static final int GROWTH_FACTOR = 6;

  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final RewriteStates NO_REWRITES = new RewriteStates();

  private final RuleIndex rules;
  private final MinorityCells cells;
  private final int[] positions;
  private final int[] furtherColumns;
  private ViolatingRow[] chunk = {};
  private int chunkStart;
  private long chunkBytes;
  private int nextIndex;

  /** Prepares to read the ascending {@code positions}, each also in {@code furtherColumns}. */
  public MinorityRowReader(
      RuleIndex rules, MinorityCells cells, int[] positions, int[] furtherColumns) {
    this.rules = rules;
    this.cells = cells;
    this.positions = positions;
    this.furtherColumns = furtherColumns;
  }

  /** Returns the row at the next position. */
  public ViolatingRow readRow() {
    if (nextIndex == chunkStart + chunk.length) {
      long rowCount =
          chunk.length * Math.min(GROWTH_FACTOR, MAX_CHUNK_BYTES / Math.max(1, chunkBytes));
      chunkStart = nextIndex;
      chunkBytes = 0;
      readChunk(
          Math.clamp(rowCount, 1, Math.min(MAX_CHUNK_ROW_COUNT, positions.length - nextIndex)));
    }
    return chunk[nextIndex++ - chunkStart];
  }

  /** Like {@link #readRow}, and adds the groups in which the row has a minority cell. */
  public ViolatingRow readRowWithGroups() {
    ViolatingRow row = readRow();
    if (nextIndex == chunkStart + 1) {
      addGroups();
    }
    return row;
  }

  /** Each loop is short, so that the processor overlaps its iterations. */
  private void addGroups() {
    var entries = new IntArrayList(2 * chunk.length);
    int[] ends = new int[chunk.length];
    for (int i = 0; i < chunk.length; i++) {
      cells.addFirstEntriesOfGroups(positions[chunkStart + i], entries);
      ends[i] = entries.size();
    }
    var groups = new GroupRows[entries.size()];
    for (int i = 0; i < groups.length; i++) {
      groups[i] = cells.getGroup(entries.getInt(i));
    }
    var summaries = new GroupSummary[groups.length];
    for (int i = 0; i < groups.length; i++) {
      summaries[i] = groups[i].summary();
    }
    var keys = new GroupKey[groups.length];
    for (int i = 0; i < groups.length; i++) {
      keys[i] = groups[i].key();
    }
    for (int i = 0, row = 0; i < groups.length; i++) {
      row += i == ends[row] ? 1 : 0;
      chunk[row].addGroup(new Group(groups[i].determinant().index(), keys[i], summaries[i]));
    }
  }

  private void readChunk(int rowCount) {
    int[] rows = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      rows[i] = cells.getRow(positions[chunkStart + i]);
    }
    RowHistory[] histories = rules.getTable().getSnapshot().getHistories(rows);
    chunk = new ViolatingRow[rowCount];
    var cellRows = new IntArrayList(rowCount * (furtherColumns.length + 1));
    var cellColumns = new IntArrayList(rowCount * (furtherColumns.length + 1));
    for (int i = 0; i < rowCount; i++) {
      chunk[i] = new ViolatingRow(rules, NO_REWRITES, rows[i], histories[i]);
      cacheChangedCells(chunk[i], histories[i]);
      addUnreadColumns(chunk[i], positions[chunkStart + i], cellColumns);
      while (cellRows.size() < cellColumns.size()) {
        cellRows.add(rows[i]);
      }
    }

    @Nullable Value[] values =
        rules.getTable().getValues(cellRows.toIntArray(), cellColumns.toIntArray());
    for (int cell = 0, i = 0; cell < values.length; cell++) {
      while (rows[i] != cellRows.getInt(cell)) {
        i++;
      }
      cacheValue(chunk[i], cellColumns.getInt(cell), values[cell]);
    }
  }

  /** A history has the current value of each changed cell. */
  private void cacheChangedCells(ViolatingRow row, RowHistory history) {
    history
        .cellsByColumn()
        .forEach((column, cell) -> {
          List<CellChange> changes = cell.changes();
          if (!changes.isEmpty()) {
            cacheValue(row, column, changes.getFirst().newValue());
            chunkBytes += RowTimeline.estimateHeapBytes(cell);
          }
        });
  }

  private void addUnreadColumns(ViolatingRow row, int position, IntArrayList columns) {
    int start = columns.size();
    columns.addElements(start, furtherColumns);
    for (int entry = cells.getFirstEntry(position);
        entry < cells.getFirstEntry(position + 1);
        entry++) {
      int column = cells.getColumn(entry);
      if (row.getTimeline().getHistory(column).changes().isEmpty()
          && !columns.subList(start, columns.size()).contains(column)) {
        columns.add(column);
      }
    }
  }

  private void cacheValue(ViolatingRow row, int column, @Nullable Value value) {
    row.cacheValue(column, value);
    chunkBytes += value == null ? 0 : value.getLength();
  }
}
