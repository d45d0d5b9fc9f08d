package dev.fdrepair.repair.table;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableIntMap;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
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
  public static final int NO_CHANGE = SpillableIntMap.ABSENT;
  public static final int SNAPSHOT_VERSION = 0;

  /** The cause of a change that restores the snapshot value. */
  static final int NO_CAUSE = -1;

  private static final int SETS_NULL_FLAG = 1;
  private static final int SNAPSHOT_NULL_FLAG = 2;
  private static final int FLAG_BITS = 2;

  private final SlabPool pool;

  /**
   * Two elements per change: its row above its column and flags, and the preceding change to the
   * same row above its index in {@link #causes}.
   */
  private final SpillableLongList changes;

  /** For each change to a column, in order, its row above its number. */
  private final List<SpillableLongList> changesByColumn = new ArrayList<>();

  private final SpillableStringList values;
  private final CauseStore causes;
  private final SpillableIntMap latestChangesByRow;
  private final BitSet changedRows = new BitSet();
  private final BitSet rowsWithoutClientWrite = new BitSet();

  /** Reserves from {@code memory}. All but two bits per row spills beyond {@code budgetBytes}. */
  public ChangeLog(long budgetBytes, MemoryAccount memory, ScratchSpace scratchSpace) {
    pool = new SlabPool(budgetBytes, memory, scratchSpace);
    changes = new SpillableLongList(pool);
    values = new SpillableStringList(pool);
    causes = new CauseStore(pool);
    latestChangesByRow = new SpillableIntMap(pool);
  }

  /** Returns the current version, which is the number of changes. */
  public int getVersion() {
    return values.getSize();
  }

  /** Returns the latest change to {@code row}, or {@link #NO_CHANGE}. */
  public int findLatestChange(int row) {
    return changedRows.get(row) ? latestChangesByRow.get(row) : NO_CHANGE;
  }

  /**
   * Like {@link #findLatestChange} for each of {@code selectedRows}, with overlapping cache misses.
   */
  public int[] findLatestChanges(int[] selectedRows) {
    int[] rowChanges = new int[selectedRows.length];
    for (int i = 0; i < rowChanges.length; i++) {
      rowChanges[i] = latestChangesByRow.get(selectedRows[i]);
    }
    return rowChanges;
  }

  /**
   * Returns the latest change in {@code version} to the row of {@code rowChange}, or {@link
   * #NO_CHANGE}.
   */
  public int findChangeInVersion(int rowChange, int version) {
    int change = rowChange;
    while (change >= version) {
      change = getPreviousChange(change);
    }
    return change;
  }

  /**
   * Returns the latest change to {@code column} among {@code rowChange} and the earlier changes to
   * its row, or {@link #NO_CHANGE}.
   */
  public int findCellChange(int rowChange, int column) {
    int change = rowChange;
    while (change != NO_CHANGE && getColumn(change) != column) {
      change = getPreviousChange(change);
    }
    return change;
  }

  /** Like {@link #findCellChange}, for any of {@code columnSet}. */
  public int findColumnChange(int rowChange, BitSet columnSet) {
    int change = rowChange;
    while (change != NO_CHANGE && !columnSet.get(getColumn(change))) {
      change = getPreviousChange(change);
    }
    return change;
  }

  /**
   * Loads {@code rowChanges} and their values into the CPU cache. The caller must store the result,
   * or the compiler removes the loads.
   */
  public int prefetchChanges(int[] rowChanges) {
    int sum = 0;
    for (int change : rowChanges) {
      ByteSlice value = values.getString(change);
      sum += getColumn(change) + value.array()[value.start()];
    }
    return sum;
  }

  public int getRow(int change) {
    return changes.getHighInt(2 * change);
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
    for (int column = columnSet.nextSetBit(0);
        column >= 0 && column < changesByColumn.size();
        column = columnSet.nextSetBit(column + 1)) {
      SpillableLongList columnChanges = changesByColumn.get(column);
      for (int i = columnChanges.getSize() - 1;
          i >= 0 && columnChanges.getLowInt(i) >= version;
          i--) {
        matches.add(columnChanges.getHighInt(i));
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

  /**
   * Appends a change.
   *
   * @param value the encoded new value
   * @param causeIndex an index of {@link #getCauses}, or {@link #NO_CAUSE}
   */
  void addChange(int row, int column, ByteSlice value, boolean isSnapshotNull, int causeIndex) {
    int previousChange = latestChangesByRow.put(row, getVersion());
    changedRows.set(row);
    int flags =
        (value.openReader().isNextValueNull() ? SETS_NULL_FLAG : 0)
            | (isSnapshotNull ? SNAPSHOT_NULL_FLAG : 0);
    changes.addInts(row, (column << FLAG_BITS) | flags);
    changes.addInts(previousChange, causeIndex);
    while (changesByColumn.size() <= column) {
      changesByColumn.add(new SpillableLongList(pool));
    }
    changesByColumn.get(column).addInts(row, getVersion());
    values.addString(value);
  }

  /** Returns some of the rows in which no cell has a value from an edit or an insert. */
  BitSet getRowsWithoutClientWrite() {
    return rowsWithoutClientWrite;
  }

  SlabPool getPool() {
    return pool;
  }

  CauseStore getCauses() {
    return causes;
  }

  int getColumn(int change) {
    return changes.getLowInt(2 * change) >>> FLAG_BITS;
  }

  int getCauseIndex(int change) {
    return changes.getLowInt(2 * change + 1);
  }

  boolean setsNull(int change) {
    return (changes.get(2 * change) & SETS_NULL_FLAG) != 0;
  }

  /** Whether the cell of {@code change} is NULL in the snapshot. */
  boolean isSnapshotNull(int change) {
    return (changes.get(2 * change) & SNAPSHOT_NULL_FLAG) != 0;
  }

  /** Whether {@code change} gives its cell another value than the snapshot's. */
  boolean isRewrite(int change) {
    return change != NO_CHANGE && getCauseIndex(change) != NO_CAUSE;
  }

  /** Returns the first changed row from {@code row} on, or {@link Integer#MAX_VALUE}. */
  int findNextChangedRow(int row) {
    int nextRow = changedRows.nextSetBit(row);
    return nextRow < 0 ? Integer.MAX_VALUE : nextRow;
  }

  /** Adds the columns of {@code rowChange} and of the earlier changes to its row. */
  void collectColumns(int rowChange, BitSet columns) {
    for (int change = rowChange; change != NO_CHANGE; change = getPreviousChange(change)) {
      columns.set(getColumn(change));
    }
  }

  private int getPreviousChange(int change) {
    return changes.getHighInt(2 * change + 1);
  }
}
