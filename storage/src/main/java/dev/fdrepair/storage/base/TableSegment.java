package dev.fdrepair.storage.base;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellHasher;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.Determinants;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.copy.RowCopy;
import dev.fdrepair.storage.delta.ChangedCells;
import dev.fdrepair.storage.delta.DecodedOverlay;
import dev.fdrepair.storage.delta.OverlayHash;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.history.HistoryDecoder;
import dev.fdrepair.storage.history.HistoryRecord;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A segment of table rows as one layer stack sees it: through its deltas, and without its deleted
 * rows. Immutable.
 *
 * @param stamp no row of {@code base} was written after it, and those without a history were loaded
 *     at it
 * @param deltas the oldest first
 * @param repairPosition cells that changed after this position are {@linkplain CellHistory#isNew
 *     new}
 * @param determinants those of the reader's rules, which decide the exceptions that are in force
 */
public record TableSegment(
    BaseSegment base,
    WriteStamp stamp,
    BitSet deletedRows,
    List<SegmentDelta> deltas,
    List<IndexFile> indexFiles,
    long repairPosition,
    Determinants determinants)
    implements RowBatch {
  public TableSegment(BaseSegment base, WriteStamp stamp) {
    this(base, stamp, new BitSet(), List.of(), List.of(), 0, Determinants.NONE);
  }

  public Segment segment() {
    return base.getSegment();
  }

  @Override
  public int getRowCount() {
    return base.getRowCount();
  }

  @Override
  public BitSet getDeletedRows() {
    return deletedRows;
  }

  @Override
  public RowBatch getBase() {
    return base;
  }

  @Override
  public Object getBaseId() {
    return base.isDurable() ? base.getFileName() : base;
  }

  @Override
  public RowBatch withMappingsOf(RowBatch other) {
    var otherSegment = (TableSegment) other;
    int sharedCount = countSharedDeltas(otherSegment);
    List<SegmentDelta> newDeltas =
        Stream.concat(
                otherSegment.deltas.stream().limit(sharedCount), deltas.stream().skip(sharedCount))
            .toList();
    return new TableSegment(
        otherSegment.base, stamp, deletedRows, newDeltas, indexFiles, repairPosition, determinants);
  }

  @Override
  public ColumnVector getColumn(int column) {
    return applyDeltas(deltas.size(), column);
  }

  /** Returns {@code column} as it is after the oldest {@code deltaCount} deltas. */
  private ColumnVector applyDeltas(int deltaCount, int column) {
    ColumnVector vector = base.getCopiedColumn(column);
    for (int i = 0; i < deltaCount; i++) {
      ChangedCells cells = deltas.get(i).findCells(column);
      vector = cells == null ? vector : cells.applyTo(vector);
    }
    return vector;
  }

  @Override
  public @Nullable Value getValue(int row, int column) {
    return readCell(row, column, /* isRecent= */ false);
  }

  /** {@code isRecent} selects {@link BaseSegment#getRecentValue}. */
  @Nullable Value readCell(int row, int column, boolean isRecent) {
    for (int i = deltas.size() - 1; i >= 0; i--) {
      ChangedCells cells = deltas.get(i).findCells(column);
      int cell = cells == null ? -1 : cells.findCell(row);
      if (cells != null && cell >= 0) {
        return cells.getValues().getValue(cell);
      }
    }
    return isRecent ? base.getRecentValue(row, column) : base.getValue(row, column);
  }

  @Override
  public @Nullable Value[] getValues(int[] rows, int[] columns) {
    int[] positions = rows.clone();
    EncodedColumn[] sources = findDeltaCells(rows, columns, positions);
    RowCopy copy = base.findRowCopy();
    if (copy != null) {
      return readWithCopy(copy, columns, sources, positions);
    }
    for (int i = 0; i < rows.length; i++) {
      if (sources[i] == null) {
        sources[i] = base.getColumn(columns[i]);
      }
    }
    return EncodedColumn.readCells(sources, positions);
  }

  /** Takes the cells that have no source from {@code copy} if possible. */
  private @Nullable Value[] readWithCopy(
      RowCopy copy, int[] columns, EncodedColumn[] sources, int[] positions) {
    int[] baseCells =
        IntStream.range(0, columns.length)
            .filter(cell -> sources[cell] == null && columns[cell] != SegmentDelta.HISTORY_COLUMN)
            .toArray();
    RowCopy.@Nullable Row[] copiedRows =
        copy.readSparseRows(Arrays.stream(baseCells).map(cell -> positions[cell]).toArray());
    @Nullable Value[] values = new Value[columns.length];
    var unreadCells = new BitSet();
    unreadCells.set(0, columns.length);
    for (int i = 0; i < baseCells.length; i++) {
      RowCopy.Row row = copiedRows[i];
      if (row != null) {
        values[baseCells[i]] = row.getValue(columns[baseCells[i]]);
        unreadCells.clear(baseCells[i]);
      }
    }
    int[] cells = unreadCells.stream().toArray();
    var cellSources = new EncodedColumn[cells.length];
    Arrays.setAll(
        cellSources,
        i -> sources[cells[i]] == null ? base.getColumn(columns[cells[i]]) : sources[cells[i]]);
    @Nullable Value[] otherValues =
        EncodedColumn.readCells(
            cellSources, Arrays.stream(cells).map(cell -> positions[cell]).toArray());
    for (int i = 0; i < cells.length; i++) {
      values[cells[i]] = otherValues[i];
    }
    return values;
  }

  /** Returns the verified cells of {@code row}, or null if they must be read one by one. */
  public @Nullable Value @Nullable [] readWholeRow(int row) {
    @Nullable Value[] cells = base.readWholeRow(row);
    if (cells != null && !deltas.isEmpty()) {
      int[] rows = new int[cells.length];
      Arrays.fill(rows, row);
      int[] positions = new int[cells.length];
      EncodedColumn[] sources =
          findDeltaCells(rows, IntStream.range(0, cells.length).toArray(), positions);
      for (int column = 0; column < cells.length; column++) {
        if (sources[column] != null) {
          cells[column] = sources[column].getValue(positions[column]);
        }
      }
    }
    return cells;
  }

  /** Brings the cells of {@code row} into memory, unless they may be large. */
  public void prefetchRow(int row, List<Integer> columns) {
    base.prefetchRow(row, columns);
    int[] rows = new int[columns.size()];
    Arrays.fill(rows, row);
    int[] positions = new int[rows.length];
    EncodedColumn[] sources = findDeltaCells(rows, Ints.toArray(columns), positions);
    for (int i = 0; i < sources.length; i++) {
      if (sources[i] != null && sources[i].getMaxCellBytes() <= WholeRowReader.MAX_ROW_BYTES) {
        var _ = sources[i].getValue(positions[i]);
      }
    }
  }

  /**
   * For each cell that a delta replaces, returns its values and sets its index in {@code
   * positions}.
   */
  private EncodedColumn[] findDeltaCells(int[] rows, int[] columns, int[] positions) {
    var sources = new EncodedColumn[rows.length];
    for (int deltaIndex = deltas.size() - 1; deltaIndex >= 0; deltaIndex--) {
      SegmentDelta delta = deltas.get(deltaIndex);
      boolean hasRow = false;
      for (int i = 0; i < rows.length; i++) {
        if (i == 0 || rows[i] != rows[i - 1]) {
          hasRow = delta.getHistoryCells().findCell(rows[i]) >= 0;
        }
        ChangedCells cells = hasRow && sources[i] == null ? delta.findCells(columns[i]) : null;
        int cell = cells == null ? -1 : cells.findCell(rows[i]);
        if (cells != null && cell >= 0) {
          sources[i] = cells.getValues();
          positions[i] = cell;
        }
      }
    }
    return sources;
  }

  @Override
  public BitSet getOverlaidRows(int column) {
    var rows = new BitSet();
    listChangedCells(column).forEach(cells -> cells.assignRows(rows, _ -> true));
    return rows;
  }

  @Override
  public int[] findDifferingRows(RowBatch other, int column) {
    var otherSegment = (TableSegment) other;
    int sharedCount = countSharedDeltas(otherSegment);
    return DecodedOverlay.findDifferingRows(
        listChangedCells(sharedCount, column), otherSegment.listChangedCells(sharedCount, column));
  }

  @Override
  public long computeHashDifference(RowBatch other, int column, CellHasher hasher) {
    var otherSegment = (TableSegment) other;
    int sharedCount = countSharedDeltas(otherSegment);
    ColumnVector sharedColumn = applyDeltas(sharedCount, column);
    OverlayHash own =
        OverlayHash.hashDeltas(sharedColumn, listChangedCells(sharedCount, column), hasher);
    OverlayHash others =
        OverlayHash.hashDeltas(
            sharedColumn, otherSegment.listChangedCells(sharedCount, column), hasher);
    return own.computeDifference(others, sharedColumn, hasher);
  }

  @Override
  public @Nullable RowHashes getRowHashes() {
    return deltas.isEmpty() ? base.getRowHashes() : null;
  }

  @Override
  public int[] findRowsByKeyHash(long maxKeyHash) {
    return segment().findRowsByKeyHash(maxKeyHash);
  }

  @Override
  public @Nullable ColumnIndex findIndex(int column) {
    ColumnIndex index = base.findIndex(column);
    for (int i = 0; index == null && i < indexFiles.size(); i++) {
      index = indexFiles.get(i).findIndex(column);
    }
    if (index != null) {
      for (ChangedCells cells : listChangedCells(column)) {
        index = cells.applyTo(index);
      }
    }
    return index;
  }

  @Override
  public RowHistory getHistory(int row) {
    return getHistories(new int[] {row})[0];
  }

  @Override
  public RowHistory[] getHistories(int[] rows) {
    int[] historyColumns = new int[rows.length];
    Arrays.fill(historyColumns, SegmentDelta.HISTORY_COLUMN);
    @Nullable Value[] cells = getValues(rows, historyColumns);
    var storedHistories = new @Nullable HistoryDecoder[rows.length];
    // A history omits the current values of its cells.
    var cellRows = new IntArrayList();
    var cellColumns = new IntArrayList();
    for (int i = 0; i < rows.length; i++) {
      Value cell = cells[i];
      if (cell != null) {
        var stored = HistoryDecoder.decodeHistory(cell.getBytes());
        storedHistories[i] = stored;
        for (int index = 0; index < stored.getCellCount(); index++) {
          cellRows.add(rows[i]);
          cellColumns.add(stored.getColumn(index));
        }
      }
    }
    Iterator<@Nullable Value> values =
        Arrays.<@Nullable Value>asList(getValues(cellRows.toIntArray(), cellColumns.toIntArray()))
            .iterator();
    var loadedRow =
        new RowHistory(
            CellHistory.ofInsert(CellOrigin.LOAD, stamp.time())
                .withNew(stamp.position() > repairPosition),
            ImmutableSortedMap.of());
    var histories = new RowHistory[rows.length];
    for (int i = 0; i < rows.length; i++) {
      HistoryDecoder stored = storedHistories[i];
      histories[i] = stored == null ? loadedRow : stored.toRowHistory(values, repairPosition);
      if (stored != null && stored.hasException()) {
        histories[i] = determinants.removeEndedExceptions(histories[i]);
      }
    }
    return histories;
  }

  @Override
  public BitSet findRowsWithHistory(RowHistory.Feature feature) {
    BitSet rows = findRowsWithStoredFeature(feature);
    return feature == RowHistory.Feature.EXCEPTION
        ? rows.stream()
            .filter(row -> getHistory(row).hasFeature(feature))
            .collect(BitSet::new, BitSet::set, BitSet::or)
        : rows;
  }

  /**
   * Returns a test that accepts at least the rows with an edit. Unlike {@link
   * #findRowsWithHistory}, it takes no time for the rows that it does not test.
   */
  public IntPredicate createEditFilter() {
    IntPredicate filter = base.getHistories().findRows(RowHistory.Feature.EDIT)::get;
    for (SegmentDelta delta : deltas) {
      BitSet editedCells = delta.findCellsWithFeature(RowHistory.Feature.EDIT);
      if (!editedCells.isEmpty()) {
        ChangedCells cells = delta.getHistoryCells();
        filter =
            filter.or(row -> {
              int cell = cells.findCell(row);
              return cell >= 0 && editedCells.get(cell);
            });
      }
    }
    return filter;
  }

  private BitSet findRowsWithStoredFeature(RowHistory.Feature feature) {
    BitSet baseRows = base.getHistories().findRows(feature);
    BitSet rows = deltas.isEmpty() ? baseRows : (BitSet) baseRows.clone();
    for (SegmentDelta delta : deltas) {
      BitSet matchingCells = delta.findCellsWithFeature(feature);
      if (!rows.isEmpty() || !matchingCells.isEmpty()) {
        delta.getHistoryCells().assignSparseRows(rows, matchingCells);
      }
    }
    return rows;
  }

  public @Nullable Value[] readRow(int row, int[] columns) {
    int[] rows = new int[columns.length];
    Arrays.fill(rows, row);
    return getValues(rows, columns);
  }

  public int getLiveRowCount() {
    return getRowCount() - deletedRows.cardinality();
  }

  /** Returns a new set. */
  public BitSet getLiveRows() {
    var rows = (BitSet) deletedRows.clone();
    rows.flip(0, getRowCount());
    return rows;
  }

  public long getDeltaByteCount() {
    return deltas.stream().mapToLong(SegmentDelta::getByteCount).sum();
  }

  /** Returns the size of the deltas that the next compaction must combine. */
  public long getTransientDeltaByteCount() {
    return deltas.stream().mapToLong(delta -> delta.isDurable() ? 0 : delta.getByteCount()).sum();
  }

  /** Returns a position after which no row was written. */
  public long getWritePosition() {
    return deltas.stream()
        .mapToLong(delta -> delta.getReference().getWritePosition())
        .reduce(stamp.position(), Math::max);
  }

  public HistoryRecord readHistory(int row) {
    Value cell = getValue(row, SegmentDelta.HISTORY_COLUMN);
    return cell == null
        ? new HistoryRecord(CellOrigin.LOAD, stamp)
        : HistoryRecord.parseHistory(cell);
  }

  /** Returns the live rows in whose summary {@code field} is greater than {@code position}. */
  public BitSet findRowsAfter(ToLongFunction<HistoryColumn.Summary> field, long position) {
    Predicate<HistoryColumn.Summary> isLater = summary -> field.applyAsLong(summary) > position;
    BitSet rows =
        stamp.position() > position
            ? base.getHistories().findRows(isLater, stamp.position())
            : new BitSet();
    for (SegmentDelta delta : deltas) {
      if (delta.getReference().getWritePosition() > position) {
        delta.getHistoryCells().assignRows(rows, delta.getHistories().findRows(isLater, 0)::get);
      }
    }
    rows.andNot(deletedRows);
    return rows;
  }

  /** Returns about how many rows changed after {@code position}, each once per delta. */
  public long estimateRowsChangedAfter(long position) {
    Predicate<HistoryColumn.Summary> isLater = summary -> summary.changePosition() > position;
    long rowCount =
        stamp.position() > position
            ? base.getHistories().estimateRowCount(isLater, stamp.position())
            : 0;
    for (SegmentDelta delta : deltas) {
      if (delta.getReference().getWritePosition() > position) {
        rowCount += delta.getHistories().estimateRowCount(isLater, 0);
      }
    }
    return Math.min(rowCount, getLiveRowCount());
  }

  /** See {@link TableSnapshot#getCellsWrittenAfter}. */
  public List<BitSet> findCellsChangedAfter(long position) {
    int columnCount = base.getColumnCount();
    BitSet rows = findRowsAfter(HistoryColumn.Summary::changePosition, position);
    if (rows.isEmpty()) {
      return Collections.nCopies(columnCount, new BitSet());
    }
    List<BitSet> rowsByColumn = Stream.generate(BitSet::new).limit(columnCount).toList();
    // In descending order, so that no set grows twice.
    for (int row = rows.length() - 1; row >= 0; row = rows.previousSetBit(row - 1)) {
      BitSet columns = readHistory(row).findColumnsChangedAfter(position, columnCount);
      for (int column = columns.nextSetBit(0);
          column >= 0;
          column = columns.nextSetBit(column + 1)) {
        rowsByColumn.get(column).set(row);
      }
    }
    // A pass retains the sets of all segments, and most columns of a wide table have equal ones.
    return rowsByColumn.stream().map(Interners.<BitSet>newStrongInterner()::intern).toList();
  }

  /** Returns those of {@code columns} that still need a section in an index file. */
  List<Integer> findUnindexedColumns(List<Integer> columns) {
    return columns.stream()
        .filter(column ->
            !base.isSmall()
                && indexFiles.stream().noneMatch(file -> file.columns().contains(column)))
        .toList();
  }

  void collectFileNames(Set<String> names) {
    names.add(base.getFileName());
    deltas.forEach(delta -> names.add(delta.getReference().getFileName()));
    indexFiles.forEach(index -> names.add(index.file().getName()));
  }

  TableSegment withStamp(WriteStamp newStamp) {
    return new TableSegment(
        base, newStamp, deletedRows, deltas, indexFiles, repairPosition, determinants);
  }

  public TableSegment withDeletedRows(BitSet rows) {
    return new TableSegment(base, stamp, rows, deltas, indexFiles, repairPosition, determinants);
  }

  /** Returns the segment with its {@code keptCount} oldest deltas, followed by {@code delta}. */
  public TableSegment withDelta(int keptCount, SegmentDelta delta) {
    List<SegmentDelta> newDeltas =
        Stream.concat(deltas.stream().limit(keptCount), Stream.of(delta)).toList();
    return new TableSegment(
        base, stamp, deletedRows, newDeltas, indexFiles, repairPosition, determinants);
  }

  public TableSegment withIndexFiles(List<IndexFile> files) {
    return new TableSegment(base, stamp, deletedRows, deltas, files, repairPosition, determinants);
  }

  public TableSegment withRepairPosition(long position) {
    return new TableSegment(base, stamp, deletedRows, deltas, indexFiles, position, determinants);
  }

  public TableSegment withDeterminants(Determinants newDeterminants) {
    return new TableSegment(
        base, stamp, deletedRows, deltas, indexFiles, repairPosition, newDeterminants);
  }

  /** Returns the number of the oldest deltas that {@code other} has too. */
  private int countSharedDeltas(TableSegment other) {
    int count = 0;
    while (count < Math.min(deltas.size(), other.deltas.size())
        && deltas.get(count).isSameAs(other.deltas.get(count))) {
      count++;
    }
    return count;
  }

  private List<ChangedCells> listChangedCells(int column) {
    return listChangedCells(0, column);
  }

  private List<ChangedCells> listChangedCells(int firstDelta, int column) {
    List<ChangedCells> cellLists = new ArrayList<>();
    for (int i = firstDelta; i < deltas.size(); i++) {
      ChangedCells cells = deltas.get(i).findCells(column);
      if (cells != null) {
        cellLists.add(cells);
      }
    }
    return cellLists;
  }
}
