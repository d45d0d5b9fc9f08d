package dev.fdrepair.storage.copy;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.MappedPages;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.column.RowRecordReader;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads the row-major copy of one segment. Every result has been verified. Thread-safe. */
public final class RowCopy implements AutoCloseable {
  static final int PAGE_BYTES = 4 << 10;
  static final int PREFIX_BYTES = Short.BYTES + Integer.BYTES;

  /**
   * Reading one in this many rows of a few columns takes as long as reading the pages of those rows
   * here.
   */
  private static final int MIN_ROWS_PER_UNCACHED_ROW = 256;

  private static final int MAX_UNCONDITIONAL_ROW_COUNT = 16;
  private static final ValueLayout.OfChar LENGTH =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final Arena arena;
  private final String segmentName;
  private final RecordCache cache;
  private final long firstKey;
  private final Supplier<Directory> directory;
  private volatile boolean isDamaged;

  /** Has verified copies of the header and the first rows. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Directory(RowRecordReader records, MemorySegment pages, int[] firstRows) {
    int findPage(int row) {
      int position = Arrays.binarySearch(firstRows, row);
      return position >= 0 ? position : -position - 2;
    }

    MemorySegment slicePage(int page) {
      return pages.asSlice((long) page * PAGE_BYTES, PAGE_BYTES);
    }
  }

  /** The cells of one row. Immutable. */
  public static final class Row {
    private final RowRecordReader records;
    private final byte[] entry;

    private Row(RowRecordReader records, byte[] entry) {
      this.records = records;
      this.entry = entry;
    }

    /** A column that was added after the copy was written is NULL. */
    public byte @Nullable [] decodeCell(int column) {
      return records.decodeCell(entry, PREFIX_BYTES, column);
    }

    public @Nullable Value getValue(int column) {
      byte[] cell = decodeCell(column);
      return cell == null ? null : Value.wrap(cell);
    }

    public @Nullable Value[] getValues(int columnCount) {
      return records.decodeRecord(entry, PREFIX_BYTES, columnCount);
    }
  }

  /** Maps {@code path} until {@link #close}. It throws if the file is incomplete. */
  @SuppressWarnings("MustBeClosedChecker") // Closed by close().
  public RowCopy(Disk disk, Path path, String segmentName, RecordCache cache) {
    this.segmentName = segmentName;
    this.cache = cache;
    firstKey = cache.createKeyRange();
    arena = Arena.ofShared();
    try {
      FramedFile file = FramedFile.open(disk, path, FileKind.ROW_COPY, arena);
      directory = Suppliers.memoize(() -> readDirectory(file));
    } catch (RuntimeException failure) {
      arena.close();
      throw failure;
    }
  }

  /** Whether a read has failed, after which no segment uses this copy. */
  public boolean isDamaged() {
    return isDamaged;
  }

  public boolean isUsable() {
    return !isDamaged && arena.scope().isAlive();
  }

  /** Unmaps the file. Concurrent reads may return null. */
  @Override
  public void close() {
    arena.close();
  }

  /** Returns null if the row is too large, or the copy is damaged or closed. */
  public @Nullable Row readRow(int row) {
    Row cached = findCachedRow(row);
    return cached != null ? cached : tryRead(() -> readUncachedRow(row));
  }

  /** Like {@link #readRow}, but returns null instead of reading a page. */
  public @Nullable Row findCachedRow(int row) {
    byte[] entry = cache.findEntry(firstKey + row);
    return entry != null && isIntact(entry, row) ? new Row(directory.get().records(), entry) : null;
  }

  /**
   * Returns those of {@code rows} that are cached. It also reads the others, in parallel, unless
   * they are so close to each other that their columns are cheaper.
   */
  public @Nullable Row[] readSparseRows(int[] rows) {
    int count = rows.length;
    @Nullable Row[] results = new Row[count];
    int[] missingIndexes = new int[count];
    int missingCount = 0;
    int minRow = Integer.MAX_VALUE;
    int maxRow = 0;
    for (int i = 0; i < count; i++) {
      if (i == 0 || rows[i] != rows[i - 1]) {
        results[i] = findCachedRow(rows[i]);
        missingIndexes[missingCount] = i;
        missingCount += results[i] == null ? 1 : 0;
        minRow = Math.min(minRow, rows[i]);
        maxRow = Math.max(maxRow, rows[i]);
      }
    }
    if (missingCount
        <= Math.max(MAX_UNCONDITIONAL_ROW_COUNT, (maxRow - minRow) / MIN_ROWS_PER_UNCACHED_ROW)) {
      for (int i = 0; missingCount > 1 && i < missingCount; i++) {
        prefetchRow(rows[missingIndexes[i]]);
      }
      for (int i = 0; i < missingCount; i++) {
        results[missingIndexes[i]] = readRow(rows[missingIndexes[i]]);
      }
    }
    for (int i = 1; i < count; i++) {
      results[i] = rows[i] == rows[i - 1] ? results[i - 1] : results[i];
    }
    return results;
  }

  static int computeChecksum(String segmentName, int row, byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int)
        (checksum.getValue() + Hashes.mixBits(Hashes.combineHashes(segmentName.hashCode(), row)));
  }

  private void prefetchRow(int row) {
    var _ =
        tryRead(() -> {
          Directory open = directory.get();
          MappedPages.prefetchPages(open.slicePage(open.findPage(row)));
          return null;
        });
  }

  private @Nullable Row tryRead(Supplier<@Nullable Row> reader) {
    try {
      try {
        return reader.get();
      } finally {
        UnreadablePageException.checkPastReads();
      }
    } catch (RuntimeException | InternalError _) {
      isDamaged = true;
      return null;
    }
  }

  private @Nullable Row readUncachedRow(int row) {
    Directory open = directory.get();
    int page = open.findPage(row);
    MemorySegment content = open.slicePage(page);
    int offset = 0;
    for (int skipped = open.firstRows()[page]; skipped < row; skipped++) {
      offset += PREFIX_BYTES + content.get(LENGTH, offset);
    }
    int length = PREFIX_BYTES + content.get(LENGTH, offset);
    byte[] entry = new byte[length + Long.BYTES];
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, entry, 0, length);
    if (!isIntact(entry, row)) {
      isDamaged = true;
      return null;
    }
    if (length == PREFIX_BYTES) {
      return null;
    }
    cache.addEntry(firstKey + row, entry);
    return new Row(open.records(), entry);
  }

  /** {@code entry} ends with a word of padding. */
  private boolean isIntact(byte[] entry, int row) {
    int length = entry.length - PREFIX_BYTES - Long.BYTES;
    return length >= 0
        && ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN).getInt(Short.BYTES)
            == computeChecksum(segmentName, row, entry, PREFIX_BYTES, length);
  }

  private static Directory readDirectory(FramedFile file) {
    SectionReader input = file.openSection(file.getDataSectionCount() - 1);
    int pagesOffset = input.readInt();
    int[] firstRows = new int[input.readCount((int) (file.getByteCount() / PAGE_BYTES))];
    Arrays.setAll(firstRows, _ -> input.readInt());
    var header =
        InMemorySection.copyOf(MemorySegment.ofArray(file.openSection(0).readRemainingBytes()));
    return new Directory(
        new RowRecordReader(header.openReader()),
        file.sliceUnverified(pagesOffset, (long) firstRows.length * PAGE_BYTES),
        firstRows);
  }
}
