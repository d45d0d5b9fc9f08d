package dev.fdrepair.storage.segment;

import com.google.common.base.Suppliers;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.column.ColumnCache;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable run of rows. Thread-safe: a column or the index is verified and opened on first use,
 * and threads that race to do so create equivalent immutable objects.
 */
public final class Segment {
  /** The result of a search that finds no row. */
  public static final int NO_ROW = -1;

  /** One less than a power of two. */
  public static final int MAX_ROW_COUNT = KeyIndex.MAX_ROW_COUNT;

  /**
   * An open column takes 0.5 to 3 kB whatever its rows, so a smaller segment keeps it only while it
   * is used.
   */
  private static final int MIN_ROW_COUNT_TO_KEEP_COLUMNS = 1 << 12;

  /** Opening more columns for one row could cause the garbage collection that drops them again. */
  private static final int MAX_WEAK_COLUMN_COUNT = 512;

  private static final int WEAK_REFERENCE_BYTES = 32;

  private final SegmentLayout layout;
  private final int rowCount;
  private final IntFunction<SectionReader> sections;

  /** Each is null, a column or a weak reference to one. */
  private final ColumnCache<@Nullable Object[]> columnCache;

  private @Nullable KeyIndex keyIndex;

  Segment(SegmentLayout layout, int rowCount, IntFunction<SectionReader> sections) {
    this.layout = layout;
    this.rowCount = rowCount;
    this.sections = sections;
    this.columnCache =
        new ColumnCache<>(
            () -> new Object[layout.columnCount()],
            columns ->
                (long) columns.length
                    * (Integer.BYTES + (hasWeakColumns() ? WEAK_REFERENCE_BYTES : 0)));
  }

  /** Returns the segments of {@code file} without reading their rows. */
  public static List<Segment> readSegments(FramedFile file, SegmentLayout layout) {
    SegmentFileMetadata metadata = file.parseMetadata(SegmentFileMetadata.parser());
    List<Integer> rowCounts = metadata.getRowCountsList();
    if (layout.rowHashes() != null
        && rowCounts.size() == 1
        && file.getDataSectionCount() != layout.getSectionCount()) {
      return List.of(readOtherColumnCount(file, layout, rowCounts.getFirst()));
    }
    file.checkFormat(
        file.getDataSectionCount() - metadata.getTrailingSectionCount()
            == (long) rowCounts.size() * layout.getSectionCount(),
        "its section count does not match the table's column count");
    List<Segment> segments = new ArrayList<>();
    for (int rowCount : rowCounts) {
      file.checkFormat(rowCount > 0 && rowCount <= KeyIndex.MAX_ROW_COUNT, "invalid row count");
      int firstSection = segments.size() * layout.getSectionCount();
      segments.add(new Segment(layout, rowCount, index -> file.openSection(firstSection + index)));
    }
    return segments;
  }

  /**
   * Opens a table's segment that was written before a column was added, or before an aborted
   * addition was reverted. Such columns are NULL, which does not change the row hashes.
   */
  private static Segment readOtherColumnCount(FramedFile file, SegmentLayout layout, int rowCount) {
    int historyColumn = layout.columnCount() - 1;
    int missingCount = layout.getSectionCount() - file.getDataSectionCount();
    file.checkFormat(
        rowCount > 0
            && rowCount <= KeyIndex.MAX_ROW_COUNT
            && historyColumn - missingCount > Collections.max(layout.keyColumns()),
        "its row count or its section count is invalid");
    Supplier<InMemorySection> nullColumn = Suppliers.memoize(() -> encodeNullColumn(rowCount));
    return new Segment(
        layout,
        rowCount,
        index -> {
          if (index >= historyColumn) {
            return file.openSection(index - missingCount);
          }
          return index < historyColumn - missingCount
              ? file.openSection(index)
              : nullColumn.get().openReader();
        });
  }

  private static InMemorySection encodeNullColumn(int rowCount) {
    var cells = new ColumnBuilder();
    for (int row = 0; row < rowCount; row++) {
      cells.addNull();
    }
    var column = new CodedColumn();
    column.codeCells(cells);
    var section = new SectionBuffer();
    column.writeColumn(Compression.NONE, section);
    return InMemorySection.copyOf(section.getContent());
  }

  public SegmentLayout getLayout() {
    return layout;
  }

  public int getRowCount() {
    return rowCount;
  }

  public EncodedColumn getColumn(int column) {
    @Nullable Object[] columns = columnCache.getColumns();
    Object entry = columns[column];
    if ((entry instanceof WeakReference<?> reference ? reference.get() : entry)
        instanceof EncodedColumn openColumn) {
      return openColumn;
    }
    var vector = new EncodedColumn(sections.apply(column), rowCount);
    if (hasWeakColumns()) {
      columns[column] = new WeakReference<>(vector);
    } else {
      columns[column] = vector;
      columnCache.addBytes(vector.estimateHeapBytes());
    }
    return vector;
  }

  private boolean hasWeakColumns() {
    return rowCount < MIN_ROW_COUNT_TO_KEEP_COLUMNS
        && layout.columnCount() <= MAX_WEAK_COLUMN_COUNT;
  }

  /** Returns null if the layout has no row hashes. */
  public @Nullable RowHashes getRowHashes() {
    RowHashLayout hashLayout = layout.rowHashes();
    return hashLayout == null
        ? null
        : StoredRowHashes.readHashes(
            sections.apply(layout.columnCount() + 1), rowCount, hashLayout);
  }

  /** Returns a cell of a column that has no NULL. */
  public Value getRequiredValue(int row, int column) {
    Value value = getColumn(column).getValue(row);
    if (value == null) {
      throw sections.apply(column).createException("column " + column + " contains NULL");
    }
    return value;
  }

  /** Parses a cell of a column that holds messages. */
  public <T> T parseCell(int row, int column, Parser<T> parser) {
    try {
      return parser.parseFrom(getRequiredValue(row, column).getBytes());
    } catch (InvalidProtocolBufferException _) {
      throw sections.apply(column).createException("malformed message in column " + column);
    }
  }

  public PrimaryKey getKey(int row) {
    var values = new Value[layout.keyColumns().size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = getRequiredValue(row, layout.keyColumns().get(index));
    }
    return PrimaryKey.of(List.of(values));
  }

  /** Returns an upper bound on the length of a row's cells. */
  public long getMaxRowBytes() {
    return IntStream.range(0, layout.columnCount())
        .mapToLong(column -> getColumn(column).getMaxCellBytes())
        .sum();
  }

  public List<Integer> getKeyColumnIndexes() {
    return layout.keyColumns();
  }

  public List<ColumnVector> getKeyColumns() {
    return layout.keyColumns().stream().<ColumnVector>map(this::getColumn).toList();
  }

  /** Returns the {@link PrimaryKey#hash} of each of {@code rows}. */
  public long[] hashKeys(int[] rows) {
    long[] hashes = new long[rows.length];
    int[] codes = new int[rows.length];
    for (ColumnVector column : getKeyColumns()) {
      column.gatherCodes(rows, rows.length, codes);
      column.visitValues(
          codes,
          rows.length,
          (index, bytes, offset, length) ->
              hashes[index] =
                  Hashes.combineHashes(
                      hashes[index],
                      Hashes.PRIMARY_KEY_HASHER.hashBytesToLong(bytes, offset, length)));
    }
    return hashes;
  }

  /** Visits every indexed row that may have one of the first {@code count} key hashes. */
  public void visitCandidateRows(
      long[] keyHashes, int count, ColumnIndex.CandidateVisitor visitor) {
    getKeyIndex().visitCandidateRows(keyHashes, count, visitor);
  }

  public boolean hasKey(int row, PrimaryKey key) {
    for (int i = 0; i < layout.keyColumns().size(); i++) {
      if (!key.values().get(i).equals(getColumn(layout.keyColumns().get(i)).getValue(row))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the lowest indexed row that has {@code key}, or {@link #NO_ROW}. */
  public int findRow(PrimaryKey key) {
    return findCandidateRow(key.hash(), row -> hasKey(row, key));
  }

  /** Whether an indexed row may have {@code keyHash}. Damage can make it wrongly false. */
  public boolean mayContainUnverified(long keyHash) {
    return getKeyIndex().mayContainUnverified(keyHash);
  }

  /** Returns the lowest indexed row that may have {@code keyHash} and satisfies {@code isMatch}. */
  public int findCandidateRow(long keyHash, IntPredicate isMatch) {
    return getKeyIndex().findRow(keyHash, isMatch);
  }

  /**
   * Returns, ascending, a superset of the indexed rows with a key hash of at most {@code
   * maxKeyHash}.
   */
  public int[] findRowsByKeyHash(long maxKeyHash) {
    return getKeyIndex().findRowsUpTo(maxKeyHash);
  }

  private KeyIndex getKeyIndex() {
    KeyIndex index = keyIndex;
    if (index == null) {
      index = new KeyIndex(sections.apply(layout.columnCount()));
      keyIndex = index;
    }
    return index;
  }
}
