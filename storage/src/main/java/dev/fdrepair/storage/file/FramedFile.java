package dev.fdrepair.storage.file;

import static dev.fdrepair.storage.file.SectionTable.ENTRY_BYTES;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.core.env.MappedPages;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A memory-mapped file of checksummed sections, and its {@link Writer}.
 *
 * <p>Opening verifies only the frame. A section is verified before its first use, so a pass reads
 * only the columns that it needs. Damage after that is found when the blocks that were read are
 * verified again, by a {@link ReadScope} or by {@link #verifySharedReads}. Thread-safe.
 */
public final class FramedFile {
  private static final int MAGIC = 0x53524446;

  private static final int KIND_OFFSET = 4;
  private static final int VERSION_OFFSET = 6;
  public static final int HEADER_BYTES = 8;
  private static final int TRAILER_BYTES = 8;

  /** Covers the entries and the trailer of a file with up to 2,047 sections. */
  private static final int LOADED_TAIL_BYTES = 1 << 14;

  /** Fits into the L1 cache. */
  private static final int CHECKSUM_CHUNK_BYTES = 1 << 14;

  private final Path path;
  private final MemorySegment content;
  private final SectionTable sections;
  private final int kindCode;
  private final int formatVersion;

  /** Verified copies of the fields around the sections. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Frame(int formatVersion, int kindCode, byte[] entries) {}

  private FramedFile(Path path, MemorySegment content, MemorySegment.Scope mappingScope) {
    this.path = path;
    this.content = content;
    Frame frame = Section.checkPages(path, this::readFrame);
    kindCode = frame.kindCode();
    formatVersion = frame.formatVersion();
    MemorySegment body =
        content.asSlice(HEADER_BYTES, content.byteSize() - HEADER_BYTES - TRAILER_BYTES);
    sections = new SectionTable(path, body, mappingScope, frame.entries());
  }

  /** Maps {@code path} until {@code arena} is closed, and verifies its frame and its kind. */
  public static FramedFile open(Disk disk, Path path, FileKind kind, Arena arena) {
    MemorySegment content = disk.mapFile(path, arena);
    MappedPages.disableReadAhead(content);
    var file = new FramedFile(path, content, arena.scope());
    file.checkKind(kind);
    return file;
  }

  /** Opens the result of {@link #copyContent}. Errors name {@code path}. */
  public static FramedFile wrap(Path path, byte[] content) {
    return new FramedFile(path, MemorySegment.ofArray(content), Arena.global().scope());
  }

  /** Verifies every byte of {@code path}, whatever its kind. */
  public static void verifyChecksums(Disk disk, Path path) {
    try (Arena arena = Arena.ofConfined()) {
      new FramedFile(path, disk.mapFile(path, arena), arena.scope()).sections.verifyAllSections();
    }
  }

  public String getName() {
    return path.getFileName().toString();
  }

  public long getByteCount() {
    return content.byteSize();
  }

  /** Returns a verified copy of the whole file. */
  public byte[] copyContent() {
    MappedPages.prefetchPages(content);
    byte[] copy = Section.checkPages(path, () -> content.toArray(ValueLayout.JAVA_BYTE));
    wrap(path, copy).sections.verifyAllSections();
    return copy;
  }

  /** Gives the file the further name {@code target}, or else writes and fsyncs a copy there. */
  public void linkOrCopy(Disk disk, Path target) {
    if (disk.tryLinkFile(path, target)) {
      return;
    }
    DiskReserve.checkFreeSpace(disk, requireNonNull(target.getParent()), target, getByteCount());
    try (Disk.OutputFile output = disk.createFile(target)) {
      for (long offset = 0; offset < getByteCount(); offset += Writer.SYNC_INTERVAL_BYTES) {
        long length = Math.min(Writer.SYNC_INTERVAL_BYTES, getByteCount() - offset);
        output.append(content.asSlice(offset, length).asByteBuffer());
        output.sync();
      }
    }
  }

  /** Returns the number of sections before the metadata. */
  public int getDataSectionCount() {
    return sections.getSectionCount() - 1;
  }

  public SectionReader openSection(int index) {
    return sections.openSection(index);
  }

  /** Returns a range of the file for a caller that has checksums of its own. */
  public MemorySegment sliceUnverified(long offset, long byteCount) {
    return content.asSlice(offset, byteCount);
  }

  public <T> T parseMetadata(Parser<T> parser) {
    try {
      return parser.parseFrom(openSection(getDataSectionCount()).readRemainingBytes());
    } catch (InvalidProtocolBufferException failure) {
      throw new CorruptFileException(path, "malformed message: " + failure.getMessage());
    }
  }

  /**
   * Parses one element at a time of metadata that has only the repeated field {@code fieldNumber}.
   */
  public <T extends MessageLite> void visitMetadataElements(
      int fieldNumber, Parser<T> parser, Consumer<T> visitor) {
    CodedInputStream input =
        CodedInputStream.newInstance(openSection(getDataSectionCount()).openStream());
    try {
      while (!input.isAtEnd()) {
        checkFormat(
            WireFormat.getTagFieldNumber(input.readTag()) == fieldNumber, "unknown metadata field");
        visitor.accept(input.readMessage(parser, ExtensionRegistryLite.getEmptyRegistry()));
      }
    } catch (IOException failure) {
      throw new CorruptFileException(path, "malformed message: " + failure.getMessage());
    }
  }

  /** Throws a {@link CorruptFileException} with {@code problem} unless {@code isValid}. */
  public void checkFormat(boolean isValid, String problem) {
    if (!isValid) {
      throw new CorruptFileException(path, problem);
    }
  }

  void checkKind(FileKind kind) {
    checkFormat(kindCode == kind.getCode(), "its kind is not " + kind);
  }

  /** Verifies the blocks that any thread has read outside a {@link ReadScope}. */
  void verifySharedReads() {
    sections.verifySharedReads();
  }

  public int getFormatVersion() {
    return formatVersion;
  }

  private Frame readFrame() {
    long size = content.byteSize();
    checkFormat(size >= HEADER_BYTES + TRAILER_BYTES, "it is shorter than a header and a trailer");
    MappedPages.prefetchPages(content.asSlice(0, HEADER_BYTES));
    MappedPages.prefetchPages(content.asSlice(Math.max(0, size - LOADED_TAIL_BYTES)));
    checkFormat(content.get(LittleEndian.INT, 0) == MAGIC, "wrong magic number at offset 0");
    int version = content.get(LittleEndian.SHORT, VERSION_OFFSET);
    checkFormat(
        FormatVersion.STORAGE_FILE.isReadable(version),
        "its format version is "
            + version
            + ", but this release reads 1 to "
            + FormatVersion.STORAGE_FILE.getLatest());
    int sectionCount = content.get(LittleEndian.INT, size - TRAILER_BYTES);
    long entriesOffset = getEntriesOffset(sectionCount);
    checkFormat(sectionCount > 0 && entriesOffset >= HEADER_BYTES, "invalid section count");
    // A field that is copied before the checksum is computed is verified by it.
    var frame =
        new Frame(
            version,
            content.get(LittleEndian.SHORT, KIND_OFFSET),
            content
                .asSlice(entriesOffset, (long) sectionCount * ENTRY_BYTES)
                .toArray(ValueLayout.JAVA_BYTE));
    long checksumOffset = size - Integer.BYTES;
    int checksum =
        computeChecksum(
            content.asSlice(0, HEADER_BYTES),
            content.asSlice(entriesOffset, checksumOffset - entriesOffset));
    checkFormat(
        checksum == content.get(LittleEndian.INT, checksumOffset),
        "checksum mismatch in the frame at offset " + entriesOffset);
    return frame;
  }

  private long getEntriesOffset(int sectionCount) {
    return content.byteSize() - TRAILER_BYTES - (long) sectionCount * ENTRY_BYTES;
  }

  /** Copies the bytes, because an unreadable page inside the checksum intrinsic aborts the JVM. */
  static int computeChecksum(MemorySegment... parts) {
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

    private static final int METADATA_BATCH_BYTES = 256 << 10;
    private static final long SPACE_CHECK_INTERVAL_BYTES = 1 << 20;

    private final Disk disk;
    private final Path path;
    private final Disk.Directory directory;
    private final Disk.OutputFile output;
    private final SectionBuffer header = new SectionBuffer();
    private final SectionBuffer footer = new SectionBuffer();
    private final FileKind kind;
    private int formatVersion = FormatVersion.STORAGE_FILE.getCurrent();
    private int sectionCount;
    private long unsyncedByteCount;
    private long uncheckedByteCount = SPACE_CHECK_INTERVAL_BYTES;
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
      this.kind = kind;
    }

    /**
     * Declares the version of content that is copied from an older file. It precedes the first
     * section.
     */
    @CanIgnoreReturnValue
    public Writer setFormatVersion(int version) {
      formatVersion = version;
      return this;
    }

    public void appendSection(MemorySegment section) {
      beginSection();
      footer.appendInt(Math.toIntExact(section.byteSize()));
      footer.appendInt(computeChecksum(section));
      appendBytes(section);
    }

    private void beginSection() {
      if (sectionCount++ == 0) {
        header.appendInt(MAGIC);
        header.appendInt(kind.getCode() | (formatVersion << Short.SIZE));
        output.append(header.getContent().asByteBuffer());
      }
    }

    private void appendBytes(MemorySegment section) {
      uncheckedByteCount += section.byteSize();
      if (uncheckedByteCount >= SPACE_CHECK_INTERVAL_BYTES
          && FileKind.keepsDiskReserve(path.toString())) {
        uncheckedByteCount = 0;
        DiskReserve.checkFreeSpace(
            disk, requireNonNull(path.getParent()), path, section.byteSize());
      }
      output.append(section.asByteBuffer());
      unsyncedByteCount += section.byteSize();
      if (unsyncedByteCount >= SYNC_INTERVAL_BYTES) {
        output.sync();
        unsyncedByteCount = 0;
      }
    }

    /** Completes the file, fsyncs it and its directory, and returns its name. */
    @CanIgnoreReturnValue
    public String finishDurably(MessageLite metadata) {
      return finishDurably(List.of(metadata));
    }

    /**
     * Like {@link #finishDurably(MessageLite)}, for the concatenation of messages, which are
     * written one batch at a time.
     */
    public String finishDurably(Iterable<? extends MessageLite> metadata) {
      String name = appendFooter(metadata);
      output.sync();
      directory.sync();
      isDurable = true;
      return name;
    }

    /**
     * Completes the file and returns its name. A mapping outlives the deletion by {@link #close}.
     */
    @CanIgnoreReturnValue
    public String finishTemporarily(MessageLite metadata) {
      return appendFooter(List.of(metadata));
    }

    /** Completes the file, which {@link #close} deletes, and returns its content. */
    public byte[] finishAsBytes(MessageLite metadata) {
      finishTemporarily(metadata);
      return disk.readFile(path);
    }

    private String appendFooter(Iterable<? extends MessageLite> metadata) {
      beginSection();
      var checksum = new CRC32C();
      var batch = new SectionBuffer();
      int length = 0;
      for (MessageLite message : metadata) {
        if (batch.getContent().byteSize() >= METADATA_BATCH_BYTES) {
          appendBytes(batch.getContent());
          batch.clear();
        }
        byte[] bytes = message.toByteArray();
        batch.appendBytes(bytes, bytes.length);
        checksum.update(bytes);
        length = Math.addExact(length, bytes.length);
      }
      appendBytes(batch.getContent());
      footer.appendInt(length);
      footer.appendInt((int) checksum.getValue());
      footer.appendInt(sectionCount);
      footer.appendInt(computeChecksum(header.getContent(), footer.getContent()));
      output.append(footer.getContent().asByteBuffer());
      return path.getFileName().toString();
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
