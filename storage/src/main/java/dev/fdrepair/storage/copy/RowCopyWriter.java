package dev.fdrepair.storage.copy;

import static dev.fdrepair.storage.copy.RowCopy.PAGE_BYTES;
import static dev.fdrepair.storage.copy.RowCopy.PREFIX_BYTES;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.storage.column.EncodedColumn;
import dev.fdrepair.storage.column.RowRecordWriter;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.file.SectionBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Writes the file of a {@link RowCopy}. Confined to one thread. */
public final class RowCopyWriter {
  private static final int MIN_PAGES_PER_SECTION = 128;
  private static final int CHUNK_ROW_COUNT = RowRecordWriter.MAX_CHUNK_ROW_COUNT;

  private final FramedFile.Writer file;
  private final String segmentName;
  private final IntArrayList firstRows = new IntArrayList();
  private final ByteBuffer pages =
      ByteBuffer.allocate((MIN_PAGES_PER_SECTION + CHUNK_ROW_COUNT + 1) * PAGE_BYTES)
          .order(ByteOrder.LITTLE_ENDIAN);

  private RowCopyWriter(FramedFile.Writer file, String segmentName) {
    this.file = file;
    this.segmentName = segmentName;
  }

  /**
   * Writes and fsyncs the copy of {@code columns}. The file is complete only after their blocks
   * have been verified.
   */
  public static void writeCopy(
      Disk disk, Path path, String segmentName, List<EncodedColumn> columns, int rowCount) {
    try (var file = new FramedFile.Writer(disk, path, FileKind.ROW_COPY)) {
      ReadScope.runVerified(
          () -> new RowCopyWriter(file, segmentName).writeSections(columns, rowCount));
      file.finishDurably(Empty.getDefaultInstance());
    }
    disk.evictFile(path);
  }

  private void writeSections(List<EncodedColumn> columns, int rowCount) {
    var section = new SectionBuffer();
    var records = new RowRecordWriter(columns, section);
    file.appendSection(section.getContent());
    int headerEnd = FramedFile.HEADER_BYTES + (int) section.getContent().byteSize();
    int pagesOffset = Math.ceilDiv(headerEnd, PAGE_BYTES) * PAGE_BYTES;
    file.appendSection(MemorySegment.ofArray(new byte[pagesOffset - headerEnd]));
    for (int first = 0; first < rowCount; first += CHUNK_ROW_COUNT) {
      if (pages.position() >= MIN_PAGES_PER_SECTION * PAGE_BYTES) {
        flushPages();
      }
      addChunk(records, first, Math.min(CHUNK_ROW_COUNT, rowCount - first));
    }
    flushPages();
    section.clear();
    section.appendInt(pagesOffset);
    section.appendInt(firstRows.size());
    firstRows.forEach(section::appendInt);
    file.appendSection(section.getContent());
  }

  private void addChunk(RowRecordWriter records, int firstRow, int rowCount) {
    long[] lengths = records.readChunk(firstRow, rowCount);
    int[] offsets = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      int length = lengths[i] <= PAGE_BYTES - PREFIX_BYTES ? (int) lengths[i] : 0;
      if (PREFIX_BYTES + length > Math.floorMod(-pages.position(), PAGE_BYTES)) {
        finishPage();
        firstRows.add(firstRow + i);
      }
      pages.putChar((char) length);
      offsets[i] = pages.position() + Integer.BYTES;
      pages.position(offsets[i] + length);
    }
    int[] recordOffsets = new int[rowCount];
    Arrays.setAll(recordOffsets, i -> getLength(offsets[i]) == 0 ? -1 : offsets[i]);
    records.writeChunk(pages.array(), recordOffsets);
    for (int i = 0; i < rowCount; i++) {
      pages.putInt(
          offsets[i] - Integer.BYTES,
          RowCopy.computeChecksum(
              segmentName, firstRow + i, pages.array(), offsets[i], getLength(offsets[i])));
    }
  }

  private int getLength(int recordOffset) {
    return pages.getChar(recordOffset - PREFIX_BYTES);
  }

  private void finishPage() {
    pages.position(Math.ceilDiv(pages.position(), PAGE_BYTES) * PAGE_BYTES);
  }

  private void flushPages() {
    finishPage();
    file.appendSection(MemorySegment.ofBuffer(pages.flip()));
    Arrays.fill(pages.array(), 0, pages.limit(), (byte) 0);
    pages.clear();
  }
}
