package dev.fdrepair.storage.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.column.ColumnCache;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.proto.DeltaReference;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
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

  /** The hash slots and array elements of one column in {@link Columns}. */
  private static final long DIRECTORY_BYTES_PER_COLUMN = 32;

  private final DeltaReference reference;
  private final int segmentRowCount;
  private final Supplier<SectionReader> section;
  private final Supplier<HistoryColumn> histories;
  private final ColumnCache<Columns> columnCache;

  /**
   * The directory of the section, and the columns that have been opened.
   *
   * @param indexesByColumn maps to indexes of {@code offsets} and {@code openCells}
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Columns(
      Int2IntMap indexesByColumn,
      int[] offsets,
      @Nullable ChangedCells[] openCells,
      long maxRowBytes) {}

  /**
   * Creates the delta that {@code reference} describes, of a segment with {@code segmentRowCount}
   * rows.
   */
  public SegmentDelta(
      DeltaReference reference, int segmentRowCount, Supplier<SectionReader> section) {
    this.reference = reference;
    this.segmentRowCount = segmentRowCount;
    this.section = section;
    columnCache =
        new ColumnCache<>(
            () -> readDirectory(section.get(), segmentRowCount),
            columns -> DIRECTORY_BYTES_PER_COLUMN * columns.offsets().length);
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

  /** Whether both are one object, or one section of a file that has been opened twice. */
  public boolean isSameAs(SegmentDelta other) {
    return isDurable() ? reference.equals(other.reference) : equals(other);
  }

  /** Returns about the heap that a builder needs for the cells. */
  public long getByteCount() {
    return reference.getCellByteCount();
  }

  /** Returns an upper bound on the length of one row's cells. */
  public long getMaxRowBytes() {
    return columnCache.getColumns().maxRowBytes();
  }

  public @Nullable ChangedCells findCells(int column) {
    Columns columns = columnCache.getColumns();
    int index = columns.indexesByColumn().getOrDefault(column, -1);
    if (index < 0) {
      return null;
    }
    ChangedCells cells = columns.openCells()[index];
    if (cells == null) {
      SectionReader input = section.get();
      var _ = input.readSlice(columns.offsets()[index]);
      cells = new ChangedCells(input, segmentRowCount);
      columns.openCells()[index] = cells;
      columnCache.addBytes(cells.estimateHeapBytes());
    }
    return cells;
  }

  public ChangedCells getHistoryCells() {
    return requireNonNull(findCells(HISTORY_COLUMN));
  }

  /** Returns the histories, whose rows are the indexes of {@link #getHistoryCells}. */
  public HistoryColumn getHistories() {
    return histories.get();
  }

  /** Returns indexes of {@link #getHistoryCells}, in a set that the caller must not modify. */
  public BitSet findCellsWithFeature(RowHistory.Feature feature) {
    boolean isAbsent =
        (reference.getAbsentFeatureBits() & HistoryColumn.getFeatureBit(feature)) != 0;
    return isAbsent ? new BitSet() : getHistories().findRows(feature);
  }

  IntStream streamColumns() {
    return columnCache.getColumns().indexesByColumn().keySet().intStream();
  }

  private static Columns readDirectory(SectionReader input, int segmentRowCount) {
    long sectionBytes = input.getRemainingBytes();
    int[] offsets = new int[input.readCount((int) (sectionBytes / Long.BYTES))];
    Int2IntMap indexesByColumn = new Int2IntOpenHashMap(offsets.length);
    long maxRowBytes = 0;
    for (int index = 0; index < offsets.length; index++) {
      indexesByColumn.put(input.readInt(), index);
      offsets[index] = (int) (sectionBytes - input.getRemainingBytes());
      maxRowBytes += new ChangedCells(input, segmentRowCount).getValues().getMaxCellBytes();
    }
    input.checkFormat(indexesByColumn.containsKey(HISTORY_COLUMN), "a delta has no histories");
    return new Columns(indexesByColumn, offsets, new ChangedCells[offsets.length], maxRowBytes);
  }
}
