package dev.fdrepair.storage.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.proto.DeltaReference;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.ref.SoftReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cells that replace those of one segment, with the new history of each of their rows. The section
 * is verified and opened on first use. Immutable and thread-safe.
 */
public final class SegmentDelta {
  /** The column number of the histories, which does not depend on the table's column count. */
  public static final int HISTORY_COLUMN = -1;

  /** An open column takes 0.6 kB whatever its cells, so those of a wider delta are collectable. */
  private static final int MAX_RETAINED_COLUMN_COUNT = 128;

  private final DeltaReference reference;
  private final Supplier<Int2ObjectMap<ChangedCells>> columnReader;
  private final Supplier<HistoryColumn> histories;
  private volatile Supplier<@Nullable Int2ObjectMap<ChangedCells>> cachedColumns = () -> null;

  /**
   * Creates the delta that {@code reference} describes, of a segment with {@code segmentRowCount}
   * rows.
   */
  public SegmentDelta(
      DeltaReference reference, int segmentRowCount, Supplier<SectionReader> section) {
    this.reference = reference;
    columnReader = () -> readColumns(section.get(), segmentRowCount);
    histories =
        Suppliers.memoize(
            () -> new HistoryColumn(getHistoryCells().getValues(), getHistoryCells().getCount()));
  }

  public DeltaReference getReference() {
    return reference;
  }

  /** Whether the delta is in a file that a checkpoint can name. */
  public boolean isDurable() {
    return !reference.getFileName().isEmpty();
  }

  /** Returns about the heap that a builder needs for the cells. */
  public long getByteCount() {
    return reference.getCellByteCount();
  }

  /** Returns an upper bound on the length of one row's cells. */
  public long getMaxRowBytes() {
    return getColumns().values().stream()
        .mapToLong(cells -> cells.getValues().getMaxCellBytes())
        .sum();
  }

  public @Nullable ChangedCells findCells(int column) {
    return getColumns().get(column);
  }

  public ChangedCells getHistoryCells() {
    return requireNonNull(findCells(HISTORY_COLUMN));
  }

  /** Returns the histories, whose rows are the indexes of {@link #getHistoryCells}. */
  public HistoryColumn getHistories() {
    return histories.get();
  }

  IntStream streamColumns() {
    return getColumns().keySet().intStream();
  }

  private Int2ObjectMap<ChangedCells> getColumns() {
    Int2ObjectMap<ChangedCells> columns = cachedColumns.get();
    return columns == null ? openColumns() : columns;
  }

  private synchronized Int2ObjectMap<ChangedCells> openColumns() {
    Int2ObjectMap<ChangedCells> cached = cachedColumns.get();
    if (cached != null) {
      return cached;
    }
    Int2ObjectMap<ChangedCells> columns = columnReader.get();
    if (columns.size() > MAX_RETAINED_COLUMN_COUNT) {
      cachedColumns = new SoftReference<>(columns)::get;
    } else {
      cachedColumns = () -> columns;
    }
    return columns;
  }

  private static Int2ObjectMap<ChangedCells> readColumns(SectionReader input, int segmentRowCount) {
    Int2ObjectMap<ChangedCells> columns = new Int2ObjectOpenHashMap<>();
    for (int count = input.readCount(Integer.MAX_VALUE); count > 0; count--) {
      columns.put(input.readInt(), new ChangedCells(input, segmentRowCount));
    }
    input.checkFormat(columns.containsKey(HISTORY_COLUMN), "a delta has no histories");
    return columns;
  }
}
