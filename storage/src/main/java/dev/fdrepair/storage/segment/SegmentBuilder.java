package dev.fdrepair.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.column.CodedColumn;
import dev.fdrepair.storage.column.ColumnBuilder;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.proto.SegmentFileMetadata;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of one segment after another in bounded memory. The caller adds the same number
 * of cells to every column, in any interleaving. Confined to one thread.
 */
public final class SegmentBuilder {

  /**
   * Adding up the columns' sizes for every row would be a measurable share of a load. Long cells
   * count at once.
   */
  private static final int SIZE_CHECK_INTERVAL_ROWS = 16;

  /** A {@link CodedColumn}'s code, entry offset, signature and hash slots. */
  private static final int CODING_BYTES_PER_ROW = 36;

  /** An allocation takes 200 bytes of heap, so in-memory sections below this size share one. */
  private static final int MIN_UNPACKED_SECTION_BYTES = 1 << 10;

  private static final int SMALL_SEGMENT_DIVISOR = 16;
  private static final int NOT_CODED = -1;

  private final SegmentLayout layout;
  private final SegmentLimits limits;
  private final ColumnBuilder[] columns;

  /** The key columns, in key order, as of {@link #codedKeyRowCount} rows. */
  private List<CodedColumn> codedKeys;

  private CodedColumn codedColumn = new CodedColumn();
  private SectionBuffer buffer = new SectionBuffer();
  private final BitSet unindexedRows = new BitSet();
  private int codedKeyRowCount = NOT_CODED;
  private int measuredRowCount;
  private long measuredHeapBytes;
  private long encodedByteCount;

  public SegmentBuilder(SegmentLayout layout, SegmentLimits limits) {
    this.layout = layout;
    this.limits = limits;
    this.columns = new ColumnBuilder[layout.columnCount()];
    Arrays.setAll(
        columns,
        _ -> new ColumnBuilder(columns.length, length -> measuredHeapBytes += 2L * length));
    this.codedKeys = layout.keyColumns().stream().map(_ -> new CodedColumn()).toList();
  }

  public ColumnBuilder getColumn(int column) {
    return columns[column];
  }

  public int getRowCount() {
    return columns[0].getRowCount();
  }

  /** Whether the segment has reached a limit. The caller asks after each row or small group. */
  public boolean isFull() {
    int rowCount = getRowCount();
    if (rowCount >= measuredRowCount + SIZE_CHECK_INTERVAL_ROWS) {
      measuredRowCount = rowCount;
      measuredHeapBytes = estimateHeapBytes();
    }
    return rowCount >= limits.maxRowCount() || measuredHeapBytes >= limits.maxHeapBytes();
  }

  /** Whether {@code rowCount} more rows of the size of those added so far would fit. */
  public boolean hasCapacityFor(int rowCount) {
    long totalRowCount = (long) getRowCount() + rowCount;
    long bytesPerRow = estimateHeapBytes() / Math.max(1, getRowCount());
    return totalRowCount <= limits.maxRowCount()
        && totalRowCount * bytesPerRow <= limits.maxHeapBytes();
  }

  /**
   * A small segment is soon replaced, and training its symbol tables would take most of its build
   * time.
   */
  public Compression selectCompression() {
    boolean isSmall =
        getRowCount() < limits.maxRowCount() / SMALL_SEGMENT_DIVISOR
            && estimateHeapBytes() < limits.maxHeapBytes() / SMALL_SEGMENT_DIVISOR;
    return isSmall ? Compression.NONE : Compression.SYMBOL_TABLE;
  }

  /** Returns the {@link PrimaryKey#hash} of every row. */
  public long[] hashKeys() {
    long[] hashes = new long[getRowCount()];
    for (CodedColumn column : getCodedKeys()) {
      for (int row = 0; row < hashes.length; row++) {
        long cellHash = column.hashCell(row, Hashes.PRIMARY_KEY_HASHER);
        hashes[row] = Hashes.combineHashes(hashes[row], cellHash);
      }
    }
    return hashes;
  }

  public List<Value> getKeyValues(int row) {
    return getCodedKeys().stream().map(column -> requireNonNull(column.getValue(row))).toList();
  }

  /** Whether one key column alone tells all rows apart. */
  public boolean hasUniqueKeyColumn() {
    return getCodedKeys().stream().anyMatch(CodedColumn::isUnique);
  }

  public boolean haveSameKey(int firstRow, int secondRow) {
    for (CodedColumn column : getCodedKeys()) {
      if (column.getCode(firstRow) != column.getCode(secondRow)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Adds {@code rows} of {@code source}, which has the same layout. Only those in its key index are
   * indexed.
   */
  public void copyRows(Segment source, int[] rows) {
    long[] keyHashes = source.hashKeys(rows);
    for (int index = 0; index < rows.length; index++) {
      int row = rows[index];
      if (source.findCandidateRow(keyHashes[index], candidate -> candidate == row)
          == Segment.NO_ROW) {
        unindexedRows.set(getRowCount() + index);
      }
    }
    int[] codes = new int[rows.length];
    for (int column = 0; column < columns.length; column++) {
      ColumnBuilder target = columns[column];
      ColumnVector cells = source.getColumn(column);
      cells.gatherCodes(rows, rows.length, codes);
      cells.visitValues(
          codes,
          rows.length,
          (index, bytes, offset, length) -> {
            if (codes[index] == ColumnVector.NULL_CODE) {
              target.addNull();
            } else {
              target.addBytes(bytes, offset, length);
            }
          });
    }
  }

  /** Keeps {@code rows} out of the key index, so that no search finds them. */
  public void excludeFromIndex(BitSet rows) {
    unindexedRows.or(rows);
  }

  /**
   * Appends the segment to {@code file}, empties the builder and returns the segment's metadata.
   */
  public SegmentFileMetadata writeSegment(FramedFile.Writer file, Compression compression) {
    SegmentFileMetadata.Builder metadata =
        SegmentFileMetadata.newBuilder().addRowCounts(getRowCount());
    if (layout.rowHashes() != null) {
      for (CodedColumn key : getCodedKeys()) {
        var formats = new KeyFormats();
        key.visitDictionary((_, bytes, offset, length) -> formats.addCell(bytes, offset, length));
        metadata.addKeyFormats(formats.toMessage());
      }
    }
    encodeSections(compression, file::appendSection);
    return metadata.build();
  }

  /** Returns the segment in memory that the garbage collector frees, and empties the builder. */
  public Segment buildInMemory(Compression compression) {
    int rowCount = getRowCount();
    List<@Nullable InMemorySection> sections = new ArrayList<>();
    var smallSections = new SectionBuffer();
    var packedOffsets = IntArrayList.of(0);
    encodedByteCount = 0;
    encodeSections(
        compression,
        section -> {
          encodedByteCount += section.byteSize();
          boolean isSmall = section.byteSize() < MIN_UNPACKED_SECTION_BYTES;
          if (isSmall) {
            smallSections.appendBytes(
                section.toArray(ValueLayout.JAVA_BYTE), (int) section.byteSize());
          }
          sections.add(isSmall ? null : InMemorySection.copyOf(section));
          packedOffsets.add((int) smallSections.getContent().byteSize());
        });
    InMemorySection packedSections = InMemorySection.copyOf(smallSections.getContent());
    return new Segment(
        layout,
        rowCount,
        index -> {
          InMemorySection section = sections.get(index);
          int offset = packedOffsets.getInt(index);
          return section == null
              ? packedSections.openReader(offset, packedOffsets.getInt(index + 1) - offset)
              : section.openReader();
        });
  }

  /** Drops all rows, and frees the arrays. */
  public void releaseBuffers() {
    Arrays.stream(columns).forEach(ColumnBuilder::clear);
    codedKeyRowCount = NOT_CODED;
    codedKeys = layout.keyColumns().stream().map(_ -> new CodedColumn()).toList();
    codedColumn = new CodedColumn();
    buffer = new SectionBuffer();
  }

  /** Returns the size of the latest result of {@link #buildInMemory}. */
  public long getEncodedByteCount() {
    return encodedByteCount;
  }

  private List<CodedColumn> getCodedKeys() {
    if (codedKeyRowCount != getRowCount()) {
      codedKeyRowCount = getRowCount();
      for (int i = 0; i < codedKeys.size(); i++) {
        codedKeys.get(i).codeCells(columns[layout.keyColumns().get(i)]);
      }
    }
    return codedKeys;
  }

  /** Returns an object that is valid until the next call. */
  public CodedColumn codeColumn(int column) {
    int keyIndex = layout.keyColumns().indexOf(column);
    if (keyIndex >= 0) {
      return getCodedKeys().get(keyIndex);
    }
    codedColumn.codeCells(columns[column]);
    return codedColumn;
  }

  /** Includes the dictionary of the largest column, which is a copy of its distinct cells. */
  public long estimateHeapBytes() {
    long byteCount = (long) getRowCount() * CODING_BYTES_PER_ROW * (codedKeys.size() + 1);
    int maxColumnBytes = 0;
    for (ColumnBuilder column : columns) {
      byteCount += column.getByteCount();
      maxColumnBytes = Math.max(maxColumnBytes, column.getByteCount());
    }
    return byteCount + maxColumnBytes;
  }

  /** Empties the builder. Each section is valid only during its call of {@code output}. */
  public void encodeSections(Compression compression, Consumer<MemorySegment> output) {
    long[] keyHashes = hashKeys();
    StoredRowHashes.Writer rowHashes =
        layout.rowHashes() == null
            ? null
            : new StoredRowHashes.Writer(layout.rowHashes(), getRowCount());
    for (int column = 0; column < columns.length; column++) {
      CodedColumn cells = codeColumn(column);
      if (rowHashes != null) {
        rowHashes.addColumn(column, cells);
      }
      buffer.clear();
      // The last column of a table's rows has their histories.
      if (rowHashes != null && column == columns.length - 1 && compression != Compression.NONE) {
        cells.writePrefixedColumn(HistoryColumn::findSharedLength, compression, buffer);
      } else {
        cells.writeColumn(compression, buffer);
      }
      output.accept(buffer.getContent());
    }
    buffer.clear();
    KeyIndex.writeIndex(keyHashes, unindexedRows, buffer);
    output.accept(buffer.getContent());
    if (rowHashes != null) {
      buffer.clear();
      rowHashes.writeHashes(buffer);
      output.accept(buffer.getContent());
    }
    Arrays.stream(columns).forEach(ColumnBuilder::clear);
    codedKeyRowCount = NOT_CODED;
    unindexedRows.clear();
    measuredRowCount = 0;
    measuredHeapBytes = 0;
  }
}
