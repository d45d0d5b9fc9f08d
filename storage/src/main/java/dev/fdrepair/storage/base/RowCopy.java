package dev.fdrepair.storage.base;

import com.google.protobuf.Empty;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.storage.column.ColumnCache;
import dev.fdrepair.storage.column.RowRecordReader;
import dev.fdrepair.storage.column.RowRecordWriter;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row-major copy of one segment, in which a row lies on one page instead of two per column. It is
 * local to a node and never needed: whatever it cannot read is read from the columns. Thread-safe.
 *
 * <pre>
 * file  = header padding pages* firstRows          one section each; the metadata is empty
 * pages = page*                                    each of 4 KiB, and aligned in the file
 * page  = (length:u16 checksum:u32 record)* zeros  length 0 for a row that exceeds a page
 * firstRows = pagesOffset:u32 pageCount:u32 firstRow:u32*
 * </pre>
 *
 * <p>{@link RowRecordReader} specifies the header and the records. A checksum is derived from the
 * segment's name, the row number, the key and the row's hash as the segment stores it. A read
 * computes it from the decoded cells, so it also covers the dictionaries and the encoder.
 */
public final class RowCopy implements AutoCloseable {
  private static final int PAGE_BYTES = 4 << 10;
  private static final int PREFIX_BYTES = Short.BYTES + Integer.BYTES;
  private static final int MIN_PAGES_PER_SECTION = 128;
  private static final ValueLayout.OfChar LENGTH =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt CHECKSUM =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final Arena arena;
  private final ColumnCache<Directory> directory;
  private volatile boolean isDamaged;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Directory(RowRecordReader records, MemorySegment pages, int[] firstRows) {
    long estimateHeapBytes() {
      return records.estimateHeapBytes() + (long) Integer.BYTES * firstRows.length;
    }
  }

  /** Maps {@code path} until {@link #close}. It throws if the file is incomplete. */
  @SuppressWarnings("MustBeClosedChecker") // Closed by close().
  public RowCopy(Disk disk, Path path) {
    arena = Arena.ofShared();
    try {
      FramedFile file = FramedFile.open(disk, path, FileKind.ROW_COPY, arena);
      directory = new ColumnCache<>(() -> readDirectory(file), Directory::estimateHeapBytes);
    } catch (RuntimeException failure) {
      arena.close();
      throw failure;
    }
  }

  /** Writes and fsyncs the copy of {@code segment}, which must have row hashes. */
  public static void writeCopy(Disk disk, Path path, BaseSegment segment) {
    try (var file = new FramedFile.Writer(disk, path, FileKind.ROW_COPY)) {
      ReadScope.runVerified(() -> writeSections(file, segment));
      file.finishDurably(Empty.getDefaultInstance());
    }
    disk.evictFile(path);
  }

  /** Whether a read has failed, after which no segment uses this copy. */
  public boolean isDamaged() {
    return isDamaged;
  }

  boolean isUsable() {
    return !isDamaged && arena.scope().isAlive();
  }

  /** Unmaps the file. Concurrent and later reads return null. */
  @Override
  public void close() {
    arena.close();
  }

  /** Returns the verified cells of a row of {@code segment}, or null. */
  @Nullable Value @Nullable [] readRow(BaseSegment segment, RowHasher hasher, int row) {
    try {
      try {
        return readRecord(segment, hasher, row);
      } finally {
        UnreadablePageException.checkPastReads();
      }
    } catch (RuntimeException | InternalError _) {
      isDamaged = true;
      return null;
    }
  }

  private @Nullable Value @Nullable [] readRecord(BaseSegment segment, RowHasher hasher, int row) {
    Directory open = directory.getColumns();
    int position = Arrays.binarySearch(open.firstRows(), row);
    int page = position >= 0 ? position : -position - 2;
    MemorySegment content = open.pages().asSlice((long) page * PAGE_BYTES, PAGE_BYTES);
    int offset = 0;
    for (int skipped = open.firstRows()[page]; skipped < row; skipped++) {
      offset += PREFIX_BYTES + content.get(LENGTH, offset);
    }
    int length = content.get(LENGTH, offset);
    if (length == 0) {
      return null;
    }
    byte[] record = new byte[length + Long.BYTES];
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset + PREFIX_BYTES, record, 0, length);
    @Nullable Value[] cells = open.records().decodeRecord(record);
    long keyHash = PrimaryKey.of(List.copyOf(segment.selectKey(cells))).hash();
    isDamaged |=
        cells.length != segment.getColumnCount()
            || content.get(CHECKSUM, offset + Short.BYTES)
                != computeChecksum(segment, row, keyHash, hasher.hashRow(cells));
    return isDamaged ? null : cells;
  }

  private static Directory readDirectory(FramedFile file) {
    SectionReader input = file.openSection(file.getDataSectionCount() - 1);
    int pagesOffset = input.readInt();
    int[] firstRows = new int[input.readCount((int) (file.getByteCount() / PAGE_BYTES))];
    Arrays.setAll(firstRows, _ -> input.readInt());
    return new Directory(
        new RowRecordReader(file.openSection(0)),
        file.sliceUnverified(pagesOffset, (long) firstRows.length * PAGE_BYTES),
        firstRows);
  }

  private static void writeSections(FramedFile.Writer file, BaseSegment segment) {
    var section = new SectionBuffer();
    var records =
        new RowRecordWriter(
            IntStream.range(0, segment.getColumnCount()).mapToObj(segment::getColumn).toList(),
            section);
    file.appendSection(section.getContent());
    int headerEnd = FramedFile.HEADER_BYTES + (int) section.getContent().byteSize();
    int pagesOffset = Math.ceilDiv(headerEnd, PAGE_BYTES) * PAGE_BYTES;
    file.appendSection(MemorySegment.ofArray(new byte[pagesOffset - headerEnd]));
    IntArrayList firstRows = writePages(file, segment, records);
    section.clear();
    section.appendInt(pagesOffset);
    section.appendInt(firstRows.size());
    firstRows.forEach(section::appendInt);
    file.appendSection(section.getContent());
  }

  /** Returns the first row of each page. */
  private static IntArrayList writePages(
      FramedFile.Writer file, BaseSegment segment, RowRecordWriter records) {
    RowHashes storedHashes = Objects.requireNonNull(segment.getRowHashes());
    int maxRowCount = RowRecordWriter.MAX_CHUNK_ROW_COUNT;
    ByteBuffer pages =
        ByteBuffer.allocate((MIN_PAGES_PER_SECTION + maxRowCount + 1) * PAGE_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    var firstRows = new IntArrayList();
    long[] rowHashes = new long[maxRowCount];
    int[] offsets = new int[maxRowCount];
    for (int first = 0; first < segment.getRowCount(); first += maxRowCount) {
      int[] rows =
          IntStream.range(first, Math.min(segment.getRowCount(), first + maxRowCount)).toArray();
      long[] lengths = records.readChunk(first, rows.length);
      long[] keyHashes = segment.getSegment().hashKeys(rows);
      storedHashes.gatherHashes(rows, 0, rows.length, rowHashes);
      for (int i = 0; i < rows.length; i++) {
        int length = lengths[i] <= PAGE_BYTES - PREFIX_BYTES ? (int) lengths[i] : 0;
        if (PREFIX_BYTES + length > Math.floorMod(-pages.position(), PAGE_BYTES)) {
          finishPage(pages);
          firstRows.add(rows[i]);
        }
        pages.putChar((char) length);
        pages.putInt(computeChecksum(segment, rows[i], keyHashes[i], rowHashes[i]));
        offsets[i] = length == 0 ? -1 : pages.position();
        pages.position(pages.position() + length);
      }
      records.writeChunk(pages.array(), offsets);
      if (pages.position() >= MIN_PAGES_PER_SECTION * PAGE_BYTES
          || first + maxRowCount >= segment.getRowCount()) {
        finishPage(pages);
        file.appendSection(MemorySegment.ofBuffer(pages.flip()));
        Arrays.fill(pages.array(), 0, pages.limit(), (byte) 0);
        pages.clear();
      }
    }
    return firstRows;
  }

  private static void finishPage(ByteBuffer pages) {
    pages.position(Math.ceilDiv(pages.position(), PAGE_BYTES) * PAGE_BYTES);
  }

  private static int computeChecksum(BaseSegment segment, int row, long keyHash, long rowHash) {
    long location = Hashes.combineHashes(segment.getFileName().hashCode(), row);
    return (int)
        Hashes.mixBits(Hashes.combineHashes(Hashes.combineHashes(location, keyHash), rowHash));
  }
}
