package dev.fdrepair.storage.file;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import dev.fdrepair.core.env.Disk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * A memory-mapped file of checksummed sections, and its {@link Writer}.
 *
 * <p>Opening verifies only the frame. Each section is verified before its first use, so no
 * unverified byte reaches a caller and a pass reads only the columns that it needs. Thread-safe.
 */
public final class FramedFile {
  private static final int MAGIC = 0x53524446;

  /**
   * Version 2 adds fields to patches and row histories, whose readers also accept their absence.
   */
  private static final int FORMAT_VERSION = 2;

  private static final int KIND_OFFSET = 4;
  private static final int VERSION_OFFSET = 6;
  private static final int HEADER_BYTES = 8;
  private static final int ENTRY_BYTES = 8;
  private static final int TRAILER_BYTES = 8;

  /** Fits into the L1 cache. */
  private static final int CHECKSUM_CHUNK_BYTES = 1 << 14;

  private final Path path;
  private final MemorySegment content;
  private final long[] sectionOffsets;
  private final int[] sectionChecksums;

  /** Written without synchronization: a lost update only repeats a verification. */
  private final boolean[] verifiedSections;

  private FramedFile(Path path, MemorySegment content) {
    this.path = path;
    this.content = content;
    int sectionCount = readOrThrow(this::verifyFrame);
    sectionOffsets = new long[sectionCount + 1];
    sectionChecksums = new int[sectionCount];
    verifiedSections = new boolean[sectionCount];
    sectionOffsets[0] = HEADER_BYTES;
    var entries = new SectionReader(path, content.asSlice(getEntriesOffset(sectionCount)));
    for (int i = 0; i < sectionCount; i++) {
      sectionOffsets[i + 1] = sectionOffsets[i] + entries.readCount(Integer.MAX_VALUE);
      sectionChecksums[i] = entries.readInt();
    }
    checkFormat(
        sectionOffsets[sectionCount] == getEntriesOffset(sectionCount),
        "the section lengths do not add up to the file size");
  }

  /** Maps {@code path} and verifies its frame and its kind. */
  public static FramedFile open(Disk disk, Path path, FileKind kind) {
    var file = new FramedFile(path, disk.mapFile(path));
    file.checkFormat(
        file.content.get(LittleEndian.SHORT, KIND_OFFSET) == kind.getCode(),
        "its kind is not " + kind);
    return file;
  }

  /** Opens the result of {@link #copyContent}. Errors name {@code path}. */
  public static FramedFile wrap(Path path, byte[] content) {
    return new FramedFile(path, MemorySegment.ofArray(content));
  }

  /** Verifies every byte of {@code path}, whatever its kind. */
  public static void verifyChecksums(Disk disk, Path path) {
    new FramedFile(path, disk.mapFile(path)).verifyAllSections();
  }

  public String getName() {
    return path.getFileName().toString();
  }

  public long getByteCount() {
    return content.byteSize();
  }

  /** Returns a verified copy of the whole file. */
  public byte[] copyContent() {
    verifyAllSections();
    return content.toArray(ValueLayout.JAVA_BYTE);
  }

  /** Returns the number of sections before the metadata. */
  public int getDataSectionCount() {
    return sectionChecksums.length - 1;
  }

  public SectionReader openSection(int index) {
    verifySection(index);
    return new SectionReader(path, sliceSection(index));
  }

  public <T> T parseMetadata(Parser<T> parser) {
    verifySection(getDataSectionCount());
    try {
      return parser.parseFrom(sliceSection(getDataSectionCount()).toArray(ValueLayout.JAVA_BYTE));
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptFileException(path, "malformed message: " + failure.getMessage());
    }
  }

  /** Throws a {@link CorruptFileException} with {@code problem} unless {@code isValid}. */
  public void checkFormat(boolean isValid, String problem) {
    if (!isValid) {
      throw new CorruptFileException(path, problem);
    }
  }

  /** Returns the section count. */
  private int verifyFrame() {
    long size = content.byteSize();
    checkFormat(size >= HEADER_BYTES + TRAILER_BYTES, "it is shorter than a header and a trailer");
    checkFormat(content.get(LittleEndian.INT, 0) == MAGIC, "wrong magic number at offset 0");
    int version = content.get(LittleEndian.SHORT, VERSION_OFFSET);
    checkFormat(
        version >= 1 && version <= FORMAT_VERSION,
        "its format version is " + version + ", but this release reads 1 to " + FORMAT_VERSION);
    int sectionCount = content.get(LittleEndian.INT, size - TRAILER_BYTES);
    long entriesOffset = getEntriesOffset(sectionCount);
    checkFormat(sectionCount > 0 && entriesOffset >= HEADER_BYTES, "invalid section count");
    long checksumOffset = size - Integer.BYTES;
    int checksum =
        computeChecksum(
            content.asSlice(0, HEADER_BYTES),
            content.asSlice(entriesOffset, checksumOffset - entriesOffset));
    checkFormat(
        checksum == content.get(LittleEndian.INT, checksumOffset),
        "checksum mismatch in the frame at offset " + entriesOffset);
    return sectionCount;
  }

  private long getEntriesOffset(int sectionCount) {
    return content.byteSize() - TRAILER_BYTES - (long) sectionCount * ENTRY_BYTES;
  }

  private void verifyAllSections() {
    for (int i = 0; i < sectionChecksums.length; i++) {
      verifySection(i);
    }
  }

  private void verifySection(int index) {
    if (!verifiedSections[index]) {
      checkFormat(
          readOrThrow(() -> computeChecksum(sliceSection(index))) == sectionChecksums[index],
          "checksum mismatch in section " + index + " at offset " + sectionOffsets[index]);
      verifiedSections[index] = true;
    }
  }

  private MemorySegment sliceSection(int index) {
    return content.asSlice(
        sectionOffsets[index], sectionOffsets[index + 1] - sectionOffsets[index]);
  }

  /** Returns the result of {@code reader}, and names this file if a page of it is unreadable. */
  private int readOrThrow(IntSupplier reader) {
    try {
      try {
        return reader.getAsInt();
      } finally {
        UnreadablePageException.checkPastReads();
      }
    } catch (InternalError failure) {
      throw new CorruptFileException(path, FdRepairException.from(failure).getMessage());
    }
  }

  /** Copies the bytes, because an unreadable page inside the checksum intrinsic aborts the JVM. */
  private static int computeChecksum(MemorySegment... parts) {
    var checksum = new CRC32C();
    for (MemorySegment part : parts) {
      byte[] chunk = new byte[(int) Math.min(CHECKSUM_CHUNK_BYTES, part.byteSize())];
      for (long offset = 0; offset < part.byteSize(); offset += CHECKSUM_CHUNK_BYTES) {
        int length = (int) Math.min(CHECKSUM_CHUNK_BYTES, part.byteSize() - offset);
        MemorySegment.copy(part, ValueLayout.JAVA_BYTE, offset, chunk, 0, length);
        checksum.update(chunk, 0, length);
      }
    }
    return (int) checksum.getValue();
  }

  /**
   * Writes one new file, on one thread at a time. Closing the writer deletes the file unless {@link
   * #finishDurably} has succeeded.
   */
  public static final class Writer implements AutoCloseable {
    /** Bounds the dirty pages behind which an fsync of a Raft log can queue. */
    private static final long SYNC_INTERVAL_BYTES = 6 << 20;

    private final Disk disk;
    private final Path path;
    private final Disk.Directory directory;
    private final Disk.OutputFile output;
    private final SectionBuffer header = new SectionBuffer();
    private final SectionBuffer footer = new SectionBuffer();
    private int sectionCount;
    private long unsyncedByteCount;
    private boolean isDurable;

    public Writer(Disk disk, Path path, FileKind kind) {
      this.disk = disk;
      this.path = path;
      this.directory = disk.openDirectory(requireNonNull(path.getParent()));
      try {
        this.output = disk.createFile(path);
      } catch (RuntimeException failure) {
        directory.close();
        throw failure;
      }
      header.appendInt(MAGIC);
      header.appendInt(kind.getCode() | (FORMAT_VERSION << Short.SIZE));
    }

    public void appendSection(MemorySegment section) {
      if (sectionCount++ == 0) {
        output.append(header.getContent().asByteBuffer());
      }
      footer.appendInt(Math.toIntExact(section.byteSize()));
      footer.appendInt(computeChecksum(section));
      output.append(section.asByteBuffer());
      unsyncedByteCount += section.byteSize();
      if (unsyncedByteCount >= SYNC_INTERVAL_BYTES) {
        output.sync();
        unsyncedByteCount = 0;
      }
    }

    /** Completes the file, fsyncs it and its directory, and maps it. */
    public FramedFile finishDurably(MessageLite metadata) {
      FramedFile file = finishTemporarily(metadata);
      output.sync();
      directory.sync();
      isDurable = true;
      return file;
    }

    /** Completes and maps the file. The mapping outlives the deletion by {@link #close}. */
    public FramedFile finishTemporarily(MessageLite metadata) {
      appendSection(MemorySegment.ofArray(metadata.toByteArray()));
      footer.appendInt(sectionCount);
      footer.appendInt(computeChecksum(header.getContent(), footer.getContent()));
      output.append(footer.getContent().asByteBuffer());
      return new FramedFile(path, disk.mapFile(path));
    }

    @Override
    public void close() {
      directory.close();
      output.close();
      if (!isDurable) {
        disk.deleteRecursively(path);
      }
    }
  }
}
