package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.wire.ByteStringList;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every change that a pass has made to a {@link WorkingTable}, numbered in order. <em>Version</em>
 * v of the table is the snapshot with the first v changes. Threads share it like its table.
 */
public final class ChangeLog {
  public static final int NO_CHANGE = -1;
  public static final int SNAPSHOT_VERSION = 0;

  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList columns = new IntArrayList();
  private final ByteStringList values = new ByteStringList();
  private final List<@Nullable RewriteCause> causes = new ArrayList<>();

  /** For each change, the preceding change to the same row. */
  private final IntArrayList previousChanges = new IntArrayList();

  private final Int2IntOpenHashMap latestChangesByRow = new Int2IntOpenHashMap();
  private final BitSet changedRows = new BitSet();

  ChangeLog() {
    latestChangesByRow.defaultReturnValue(NO_CHANGE);
  }

  /** Returns the current version, which is the number of changes. */
  public int getVersion() {
    return rows.size();
  }

  /** Returns the latest change to {@code row}, or {@link #NO_CHANGE}. */
  int findLatestChange(int row) {
    return changedRows.get(row) ? latestChangesByRow.get(row) : NO_CHANGE;
  }

  /**
   * Like {@link #findLatestChange} for each of {@code selectedRows}, with overlapping cache misses.
   */
  public int[] findLatestChanges(int[] selectedRows) {
    int[] changes = new int[selectedRows.length];
    for (int i = 0; i < changes.length; i++) {
      changes[i] = latestChangesByRow.get(selectedRows[i]);
    }
    return changes;
  }

  /**
   * Returns the latest change in {@code version} to the row of {@code rowChange}, or {@link
   * #NO_CHANGE}.
   */
  public int findChangeInVersion(int rowChange, int version) {
    int change = rowChange;
    while (change >= version) {
      change = previousChanges.getInt(change);
    }
    return change;
  }

  /**
   * Returns the latest change to {@code column} among {@code rowChange} and the earlier changes to
   * its row, or {@link #NO_CHANGE}.
   */
  public int findCellChange(int rowChange, int column) {
    int change = rowChange;
    while (change != NO_CHANGE && columns.getInt(change) != column) {
      change = previousChanges.getInt(change);
    }
    return change;
  }

  public @Nullable Value getValue(int change) {
    return values.getString(change).openReader().readValue();
  }

  /** Appends the new value of {@code change} to {@code writer}. */
  public void writeValue(int change, MessageWriter writer) {
    writer.writeRawBytes(values.getString(change));
  }

  /**
   * Returns the rows with a change to one of {@code columnSet} since {@code version}, ascending.
   */
  public int[] findChangedRows(BitSet columnSet, int version) {
    var matches = new IntArrayList();
    for (int change = version; change < rows.size(); change++) {
      if (columnSet.get(columns.getInt(change))) {
        matches.add(rows.getInt(change));
      }
    }
    int[] sortedRows = matches.toIntArray();
    Arrays.sort(sortedRows);
    matches.clear();
    for (int row : sortedRows) {
      if (matches.isEmpty() || matches.topInt() != row) {
        matches.add(row);
      }
    }
    return matches.toIntArray();
  }

  /** Appends a change, whose {@code cause} is null if it restores the snapshot value. */
  void addChange(int row, int column, @Nullable Value value, @Nullable RewriteCause cause) {
    previousChanges.add(findLatestChange(row));
    latestChangesByRow.put(row, getVersion());
    changedRows.set(row);
    rows.add(row);
    columns.add(column);
    values.addEncodedValue(value);
    causes.add(cause);
  }

  @Nullable RewriteCause getCause(int change) {
    return causes.get(change);
  }

  /**
   * Returns the cells of {@code batch}, which starts at {@code firstRow}, that differ from the
   * snapshot, ordered by row and column. Their rows are relative to {@code firstRow}.
   */
  List<Rewrite> listRewrites(RowBatch batch, int firstRow) {
    int endRow = firstRow + batch.getRowCount();
    List<Rewrite> rewrites = new ArrayList<>();
    for (int row = changedRows.nextSetBit(firstRow);
        row >= 0 && row < endRow;
        row = changedRows.nextSetBit(row + 1)) {
      addRewrites(
          latestChangesByRow.get(row), row - firstRow, batch.getHistory(row - firstRow), rewrites);
    }
    return rewrites;
  }

  private void addRewrites(
      int rowChange, int relativeRow, RowHistory history, List<Rewrite> rewrites) {
    var changedColumns = new BitSet();
    for (int change = rowChange; change != NO_CHANGE; change = previousChanges.getInt(change)) {
      changedColumns.set(columns.getInt(change));
    }
    for (int column = changedColumns.nextSetBit(0);
        column >= 0;
        column = changedColumns.nextSetBit(column + 1)) {
      int change = findCellChange(rowChange, column);
      RewriteCause cause = causes.get(change);
      if (cause != null) {
        rewrites.add(
            new Rewrite(
                relativeRow,
                column,
                getValue(change),
                cause.classId(),
                cause.ruleIndex(),
                cause.reason(),
                cause.explanation(),
                cause.spreadEditTime(),
                cause.decision(),
                history.getCell(column).getOrigin() == CellOrigin.EDIT));
      }
    }
  }
}
