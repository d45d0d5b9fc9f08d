package dev.fdrepair.storage;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.proto.StoredRowHistory;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A segment of table rows as one layer stack sees it. Immutable.
 *
 * @param fileName empty for a segment in memory
 * @param columnCount the table's column count, which is also the index of the history column
 * @param changePosition no row changed after this position, and rows without a history were loaded
 *     at it
 */
record TableSegment(
    String fileName, Segment segment, int columnCount, long changePosition, BitSet deletedRows)
    implements RowBatch {

  static TableSegment open(TableFiles files, FramedFile file, long changePosition) {
    List<Segment> segments = Segment.readSegments(file, files.getRowLayout());
    file.checkFormat(segments.size() == 1, "it does not have exactly one segment");
    int columnCount = files.getSchema().getColumnCount();
    return new TableSegment(
        file.getName(), segments.getFirst(), columnCount, changePosition, new BitSet());
  }

  /** Moves the rows of {@code builder} into a new, fsynced file. */
  static TableSegment writeDurably(TableFiles files, SegmentBuilder builder, long changePosition) {
    try (FramedFile.Writer writer = files.createFile(FileKind.SEGMENT)) {
      return open(
          files,
          writer.finishDurably(builder.writeSegment(writer, Compression.SYMBOL_TABLE)),
          changePosition);
    }
  }

  /** Moves the rows of {@code builder} into the mapping of a deleted file. */
  static TableSegment writeTemporarily(
      TableFiles files, SegmentBuilder builder, long changePosition) {
    try (FramedFile.Writer writer = files.createFile(FileKind.SEGMENT)) {
      return open(
          files,
          writer.finishTemporarily(builder.writeSegment(writer, Compression.SYMBOL_TABLE)),
          changePosition);
    }
  }

  /** Moves the rows of {@code builder} into memory, which works on a full disk. */
  static TableSegment buildInMemory(TableFiles files, SegmentBuilder builder, long changePosition) {
    int columnCount = files.getSchema().getColumnCount();
    return new TableSegment(
        "", builder.buildInMemory(Compression.NONE), columnCount, changePosition, new BitSet());
  }

  @Override
  public int getRowCount() {
    return segment.getRowCount();
  }

  @Override
  public BitSet getDeletedRows() {
    return deletedRows;
  }

  @Override
  public ColumnVector getColumn(int column) {
    return segment.getColumn(column);
  }

  @Override
  public @Nullable RowHashes getRowHashes() {
    return segment.getRowHashes();
  }

  @Override
  public int[] findRowsByKeyHash(long maxKeyHash) {
    return segment.findRowsByKeyHash(maxKeyHash);
  }

  @Override
  public long getEditTimeMillis(int row, int column) {
    return hasHistory(row) ? readHistory(row).getStamp(column).getVisibleEditTimeMillis() : 0;
  }

  int getLiveRowCount() {
    return getRowCount() - deletedRows.cardinality();
  }

  void forEachLiveRow(IntConsumer action) {
    for (int row = deletedRows.nextClearBit(0);
        row < getRowCount();
        row = deletedRows.nextClearBit(row + 1)) {
      action.accept(row);
    }
  }

  RowHistory readHistory(int row) {
    return hasHistory(row)
        ? RowHistory.decodeHistory(parseHistory(row), columnCount)
        : new RowHistory(columnCount, changePosition);
  }

  BitSet findRowsChangedAfter(long position) {
    var changedRows = new BitSet();
    if (changePosition > position) {
      forEachLiveRow(row ->
          changedRows.set(
              row, !hasHistory(row) || parseHistory(row).getChangePosition() > position));
    }
    return changedRows;
  }

  /** Returns for each column the live rows whose cell was written after {@code position}. */
  List<BitSet> findCellsWrittenAfter(long position) {
    List<BitSet> rowsByColumn = Stream.generate(BitSet::new).limit(columnCount).toList();
    findRowsChangedAfter(position).stream()
        .forEach(row -> {
          RowHistory history = readHistory(row);
          for (int column = 0; column < columnCount; column++) {
            if (history.getStamp(column).writePosition() > position) {
              rowsByColumn.get(column).set(row);
            }
          }
        });
    return rowsByColumn;
  }

  TableSegment withDeletedRows(BitSet rows) {
    return new TableSegment(fileName, segment, columnCount, changePosition, rows);
  }

  TableSegment withChangePosition(long position) {
    return new TableSegment(fileName, segment, columnCount, position, deletedRows);
  }

  private boolean hasHistory(int row) {
    return segment.getColumn(columnCount).getCode(row) != ColumnVector.NULL_CODE;
  }

  private StoredRowHistory parseHistory(int row) {
    return segment.parseCell(row, columnCount, StoredRowHistory.parser());
  }
}
