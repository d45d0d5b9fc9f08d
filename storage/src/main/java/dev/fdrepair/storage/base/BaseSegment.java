package dev.fdrepair.storage.base;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.ColumnCache;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.copy.CopiedColumn;
import dev.fdrepair.storage.copy.RowCopy;
import dev.fdrepair.storage.copy.RowCopyWriter;
import dev.fdrepair.storage.delta.SegmentDelta;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.index.HashIndex;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import dev.fdrepair.storage.proto.StoredKeyFormats;
import dev.fdrepair.storage.segment.KeyFormats;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A segment of table rows as it was encoded. All layer stacks that have the segment share one
 * instance, and thereby what has been verified and derived from it. Immutable and thread-safe.
 */
public final class BaseSegment implements RowBatch {
  private static final BitSet NO_ROWS = new BitSet();

  /** The objects of an in-memory index, whose entries are in native memory. */
  private static final int INDEX_HEAP_BYTES = 400;

  private final String fileName;
  private final Segment segment;
  private final int columnCount;
  private final boolean isSmall;
  private final Supplier<HistoryColumn> histories;
  private final Supplier<List<KeyFormats>> keyFormats;
  private final WholeRowReader wholeRows;
  private final long fileBytes;
  private volatile @Nullable RowCopy rowCopy;

  private final ColumnCache<Map<Integer, ColumnIndex>> inMemoryIndexes =
      new ColumnCache<>(ConcurrentHashMap::new, _ -> 0);

  /** Wraps {@code segment}, whose {@code fileName} is empty unless it is durable. */
  public BaseSegment(TableFiles files, String fileName, Segment segment) {
    this(files, fileName, 0, segment, List.of());
  }

  private BaseSegment(
      TableFiles files,
      String fileName,
      long fileBytes,
      Segment segment,
      List<StoredKeyFormats> storedFormats) {
    this.fileBytes = fileBytes;
    keyFormats = Suppliers.memoize(() -> readKeyFormats(storedFormats));
    this.fileName = fileName;
    this.segment = segment;
    columnCount = files.getSchema().getColumnCount();
    isSmall = segment.getRowCount() < files.getLimits().compactionRowCount();
    wholeRows = new WholeRowReader(segment, columnCount);
    histories =
        Suppliers.memoize(
            () -> new HistoryColumn(getColumn(SegmentDelta.HISTORY_COLUMN), getRowCount()));
  }

  public static BaseSegment open(TableFiles files, String fileName) {
    FramedFile file = files.openFile(fileName, FileKind.SEGMENT);
    return new BaseSegment(
        files,
        fileName,
        file.getByteCount(),
        readSegment(files, file),
        file.parseMetadata(SegmentFileMetadata.parser()).getKeyFormatsList());
  }

  /** Moves the rows of {@code builder} into a new, fsynced file. */
  public static BaseSegment writeDurably(TableFiles files, SegmentBuilder builder) {
    return writeDurably(files, builder, /* embeddedList= */ null);
  }

  /** See {@link SegmentList#encodeEmbeddedList}. */
  public static BaseSegment writeDurably(
      TableFiles files, SegmentBuilder builder, @Nullable SegmentListMetadata embeddedList) {
    try (FramedFile.Writer writer = files.createFile(FileKind.SEGMENT)) {
      SegmentFileMetadata.Builder metadata =
          builder.writeSegment(writer, builder.selectCompression()).toBuilder();
      if (embeddedList != null) {
        metadata.setLoad(embeddedList);
      }
      return open(files, writer.finishDurably(metadata.build()));
    }
  }

  /** Moves the rows of {@code builder} into the mapping of a deleted file, named {@code name}. */
  public static BaseSegment writeTemporarily(
      TableFiles files, String name, SegmentBuilder builder) {
    try (FramedFile.Writer writer = files.createFile(name, FileKind.SEGMENT)) {
      writer.finishTemporarily(builder.writeSegment(writer, builder.selectCompression()));
      return new BaseSegment(files, "", readSegment(files, files.openFile(name, FileKind.SEGMENT)));
    }
  }

  private static Segment readSegment(TableFiles files, FramedFile file) {
    List<Segment> segments = Segment.readSegments(file, files.getRowLayout());
    file.checkFormat(segments.size() == 1, "it does not have exactly one segment");
    return segments.getFirst();
  }

  @Override
  public int getRowCount() {
    return segment.getRowCount();
  }

  @Override
  public BitSet getDeletedRows() {
    return NO_ROWS;
  }

  /** Also accepts {@link SegmentDelta#HISTORY_COLUMN}. */
  @Override
  public EncodedColumn getColumn(int column) {
    return segment.getColumn(column == SegmentDelta.HISTORY_COLUMN ? columnCount : column);
  }

  @Override
  public @Nullable RowHashes getRowHashes() {
    return segment.getRowHashes();
  }

  /** A small segment is soon replaced, so it is indexed on demand and has no index file. */
  @Override
  public @Nullable ColumnIndex findIndex(int column) {
    return isSmall ? inMemoryIndexes.getColumns().computeIfAbsent(column, this::buildIndex) : null;
  }

  private ColumnIndex buildIndex(int column) {
    inMemoryIndexes.addBytes(INDEX_HEAP_BYTES + (long) Integer.BYTES * getRowCount());
    return HashIndex.buildInMemory(getColumn(column), getRowCount());
  }

  /** Returns the verified cells of {@code row}, or null if they must be read one by one. */
  public @Nullable Value @Nullable [] readWholeRow(int row) {
    RowCopy.Row copied = readCopiedRow(row);
    return copied == null ? wholeRows.readRow(row) : copied.getValues(columnCount);
  }

  /** Whether a read of {@code cellCount} cells of a row is faster through {@link #readWholeRow}. */
  public boolean prefersWholeRow(int cellCount) {
    return findRowCopy() != null || wholeRows.isFasterFor(cellCount);
  }

  /**
   * Brings the cells of a row that {@link #findRowForRead} has found into memory, unless they may
   * be large.
   */
  void prefetchRow(int row, List<Integer> columns) {
    if (findRowCopy() == null) {
      wholeRows.prefetchCells(row, columns);
    }
  }

  /** Like {@link Segment#findRow}, for a caller that will read the row's cells. */
  public int findRowForRead(PrimaryKey key) {
    return segment.findCandidateRow(
        key.hash(),
        row -> {
          RowCopy.Row copied = readCopiedRow(row);
          return copied == null ? segment.hasKey(row, key) : hasKey(copied, key);
        });
  }

  private boolean hasKey(RowCopy.Row row, PrimaryKey key) {
    List<Integer> columns = segment.getKeyColumnIndexes();
    for (int i = 0; i < columns.size(); i++) {
      if (!key.values().get(i).equals(row.getValue(columns.get(i)))) {
        return false;
      }
    }
    return true;
  }

  /** Like {@link #getColumn}, but reads scattered cells from the row copy if there is one. */
  ColumnVector getCopiedColumn(int column) {
    RowCopy copy = column == SegmentDelta.HISTORY_COLUMN ? null : findRowCopy();
    return copy == null ? getColumn(column) : new CopiedColumn(getColumn(column), copy, column);
  }

  @Override
  public @Nullable Value getValue(int row, int column) {
    RowCopy.Row copied = column == SegmentDelta.HISTORY_COLUMN ? null : readCopiedRow(row);
    return copied == null ? getColumn(column).getValue(row) : copied.getValue(column);
  }

  /** Like {@link #getValue}, for a caller that has read the column unless it has read the row. */
  @Nullable Value getRecentValue(int row, int column) {
    RowCopy copy = column == SegmentDelta.HISTORY_COLUMN ? null : findRowCopy();
    RowCopy.Row cached = copy == null ? null : copy.findCachedRow(row);
    return cached == null ? getColumn(column).getValue(row) : cached.getValue(column);
  }

  public boolean supportsRowCopy() {
    return isDurable() && !isSmall && columnCount <= WholeRowReader.MAX_COLUMN_COUNT;
  }

  public void writeRowCopy(Disk disk, Path path) {
    RowCopyWriter.writeCopy(
        disk,
        path,
        fileName,
        IntStream.range(0, columnCount).mapToObj(this::getColumn).toList(),
        getRowCount());
  }

  /** Makes reads of scattered rows use {@code copy} until it is closed. */
  public void setRowCopy(RowCopy copy) {
    if (!copy.equals(rowCopy)) {
      rowCopy = copy;
      wholeRows.evictCachedRows();
    }
  }

  /** Returns 0 unless the segment is durable. */
  public long getFileBytes() {
    return fileBytes;
  }

  @Nullable RowCopy findRowCopy() {
    RowCopy copy = rowCopy;
    return copy != null && copy.isUsable() ? copy : null;
  }

  private RowCopy.@Nullable Row readCopiedRow(int row) {
    RowCopy copy = findRowCopy();
    return copy == null ? null : copy.readRow(row);
  }

  public String getFileName() {
    return fileName;
  }

  public boolean isDurable() {
    return !fileName.isEmpty();
  }

  public boolean isSmall() {
    return isSmall;
  }

  public Segment getSegment() {
    return segment;
  }

  public int getColumnCount() {
    return columnCount;
  }

  /** Returns shared objects, one for each key column, which the caller must not modify. */
  public List<KeyFormats> getKeyFormats() {
    return keyFormats.get();
  }

  private List<KeyFormats> readKeyFormats(List<StoredKeyFormats> stored) {
    return stored.isEmpty()
        ? ReadScope.readVerified(
            () -> segment.getKeyColumns().stream().map(KeyFormats::readColumn).toList())
        : stored.stream().map(KeyFormats::fromMessage).toList();
  }

  public HistoryColumn getHistories() {
    return histories.get();
  }
}
