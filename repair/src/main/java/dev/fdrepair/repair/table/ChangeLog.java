package dev.fdrepair.repair.table;

import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableObjectList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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

  private static final int NO_CAUSE = -1;

  /** A change's elements of the growing int lists, and its row's entry in the map. */
  private static final long INDEX_BYTES_PER_CHANGE = 48;

  /** The indexes are reserved for so many changes at a time. */
  private static final int CHANGES_PER_RESERVATION = 256;

  /** A {@link Rewrite} and its new value, without the bytes of that. */
  private static final long BYTES_PER_REWRITE = 96;

  /** What staging needs for a rewrite besides its values: its log entry and decision, encoded. */
  private static final long STAGED_BYTES_PER_REWRITE = 128;

  /** A new value is in a rewrite, in the patch and in the record of its decision. */
  private static final long STAGED_VALUE_COPY_COUNT = 3;

  private final MemoryAccount memory;
  private final SlabPool pool;
  private final IntArrayList rows = new IntArrayList();
  private final IntArrayList columns = new IntArrayList();
  private final SpillableStringList values;
  private final MessageWriter valueWriter = new MessageWriter();
  private long valueBytes;

  /** Consecutive changes with the same cause share its index in {@link #causes}. */
  private final IntArrayList causeIndexes = new IntArrayList();

  private final SpillableObjectList<RewriteCause> causes;
  private @Nullable RewriteCause lastCause;

  /** For each change, the preceding change to the same row. */
  private final IntArrayList previousChanges = new IntArrayList();

  private final Int2IntOpenHashMap latestChangesByRow = new Int2IntOpenHashMap();
  private final BitSet changedRows = new BitSet();

  /**
   * The values and causes spill beyond {@code budgetBytes}. All else is reserved from {@code
   * memory}.
   */
  public ChangeLog(long budgetBytes, MemoryAccount memory, ScratchSpace scratchSpace) {
    this.memory = memory;
    pool = new SlabPool(budgetBytes, memory, scratchSpace);
    values = new SpillableStringList(pool);
    causes = new SpillableObjectList<>(pool, RewriteCodec.CAUSES, this::estimateHeapBytes);
    latestChangesByRow.defaultReturnValue(NO_CHANGE);
  }

  /** Returns the current version, which is the number of changes. */
  public int getVersion() {
    return rows.size();
  }

  /** Returns the latest change to {@code row}, or {@link #NO_CHANGE}. */
  public int findLatestChange(int row) {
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

  /** Like {@link #findCellChange}, for any of {@code columnSet}. */
  public int findColumnChange(int rowChange, BitSet columnSet) {
    int change = rowChange;
    while (change != NO_CHANGE && !columnSet.get(columns.getInt(change))) {
      change = previousChanges.getInt(change);
    }
    return change;
  }

  public int getRow(int change) {
    return rows.getInt(change);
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
    if (getVersion() % CHANGES_PER_RESERVATION == 0) {
      memory.reserveBytes(INDEX_BYTES_PER_CHANGE * CHANGES_PER_RESERVATION);
    }
    previousChanges.add(findLatestChange(row));
    latestChangesByRow.put(row, getVersion());
    changedRows.set(row);
    rows.add(row);
    columns.add(column);
    valueWriter.clear();
    valueWriter.writeValue(value);
    values.addString(valueWriter.asSlice());
    valueBytes += valueWriter.getSize();
    if (getStagedBytes() > memory.getLimitBytes()) {
      // The patch can never be staged, so this aborts the pass before it computes the rest.
      memory.reserveBytes(getStagedBytes());
    }
    if (cause != null && !cause.equals(lastCause)) {
      causes.add(cause);
      lastCause = cause;
    }
    causeIndexes.add(cause == null ? NO_CAUSE : causes.size() - 1);
  }

  /** Whether {@code change} gives its cell another value than the snapshot's. */
  boolean isRewrite(int change) {
    return change != NO_CHANGE && causeIndexes.getInt(change) != NO_CAUSE;
  }

  @Nullable RewriteCause getCause(int change) {
    return isRewrite(change) ? causes.get(causeIndexes.getInt(change)) : null;
  }

  /**
   * Reserves the memory to stage the changes, and returns whether all rewrites also fit on the heap
   * as objects.
   */
  boolean reserveStaging() {
    memory.reserveBytes(getStagedBytes());
    return !causes.hasEncodedElements() && pool.tryReserveBytes(BYTES_PER_REWRITE * getVersion());
  }

  /**
   * Returns the cells of {@code batch}, which starts at {@code firstRow}, that differ from the
   * snapshot, ordered by row and column. The list creates an element on each read.
   */
  List<Rewrite> listRewrites(RowBatch batch, int firstRow) {
    IntList changes = listFinalChanges(firstRow, firstRow + batch.getRowCount());
    BitSet editedRows =
        changes.isEmpty() ? new BitSet() : batch.findRowsWithHistory(RowHistory.Feature.EDIT);
    return Lists.transform(changes, change -> createRewrite(change, batch, firstRow, editedRows));
  }

  private long getStagedBytes() {
    return STAGED_BYTES_PER_REWRITE * getVersion() + STAGED_VALUE_COPY_COUNT * valueBytes;
  }

  private IntList listFinalChanges(int firstRow, int endRow) {
    var changes = new IntArrayList();
    var changedColumns = new BitSet();
    for (int row = changedRows.nextSetBit(firstRow);
        row >= 0 && row < endRow;
        row = changedRows.nextSetBit(row + 1)) {
      int rowChange = latestChangesByRow.get(row);
      changedColumns.clear();
      for (int change = rowChange; change != NO_CHANGE; change = previousChanges.getInt(change)) {
        changedColumns.set(columns.getInt(change));
      }
      for (int column = changedColumns.nextSetBit(0);
          column >= 0;
          column = changedColumns.nextSetBit(column + 1)) {
        int change = findCellChange(rowChange, column);
        if (isRewrite(change)) {
          changes.add(change);
        }
      }
    }
    return changes;
  }

  private Rewrite createRewrite(int change, RowBatch batch, int firstRow, BitSet editedRows) {
    RewriteCause cause = causes.get(causeIndexes.getInt(change));
    int row = rows.getInt(change) - firstRow;
    int column = columns.getInt(change);
    boolean overrulesEdit =
        editedRows.get(row) && batch.getHistory(row).getCell(column).getOrigin() == CellOrigin.EDIT;
    return new Rewrite(
        row,
        column,
        getValue(change),
        cause.classId(),
        cause.ruleIndex(),
        cause.reason(),
        cause.explanation(),
        cause.spreadEditTime(),
        cause.decision(),
        overrulesEdit);
  }

  /** An equal decision that was decoded separately takes its own heap. */
  @SuppressWarnings("ReferenceEquality")
  private long estimateHeapBytes(RewriteCause cause) {
    boolean sharesDecision = lastCause != null && lastCause.decision() == cause.decision();
    return RewriteCodec.estimateHeapBytes(cause)
        + (sharesDecision ? 0 : RewriteCodec.estimateHeapBytes(cause.decision()));
  }
}
