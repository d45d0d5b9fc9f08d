package dev.fdrepair.storage.file;

import dev.fdrepair.core.env.MappedPages;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields of one section in order, with bounds checks. It returns values from verified
 * copies of the blocks, so they can be cached. Not thread-safe.
 */
public final class SectionReader {
  private static final int MAX_UNPREFETCHED_BYTES = 2 * Section.BLOCK_BYTES;

  private final Path path;
  private final MemorySegment content;
  private final @Nullable Section section;
  private final ByteBuffer blockCopy;
  private final long endOffset;
  private int copiedBlock = -1;
  private long offset;

  /** Creates a reader of bytes that are in no file. Its errors name {@code path}. */
  public SectionReader(Path path, MemorySegment content) {
    this(path, content, null, content.byteSize());
  }

  /** Creates a reader of the range from {@code offset} to {@code endOffset}. */
  SectionReader(Section section, long offset, long endOffset) {
    this(section.getPath(), section.getContent(), section, endOffset);
    this.offset = offset;
  }

  private SectionReader(
      Path path, MemorySegment content, @Nullable Section section, long endOffset) {
    this.endOffset = endOffset;
    this.path = path;
    this.content = content;
    this.section = section;
    this.blockCopy =
        ByteBuffer.allocate((int) Math.min(Section.BLOCK_BUFFER_BYTES, content.byteSize()))
            .order(ByteOrder.LITTLE_ENDIAN);
  }

  public boolean hasRemaining() {
    return offset < endOffset;
  }

  public long getRemainingBytes() {
    return endOffset - offset;
  }

  public int readInt() {
    return blockCopy.getInt(copyBlockAt(skipBytes(Integer.BYTES)));
  }

  public long readLong() {
    return blockCopy.getLong(copyBlockAt(skipBytes(Long.BYTES)));
  }

  /** Reads an integer that must lie in {@code [0, maxCount]}. */
  public int readCount(int maxCount) {
    int count = readInt();
    checkFormat(count >= 0 && count <= maxCount, "a count is out of range");
    return count;
  }

  /** Returns a view of the next {@code byteCount} bytes. */
  public SectionSlice readSlice(long byteCount) {
    long start = skipBytes(byteCount);
    return new SectionSlice(section, start, content.asSlice(start, byteCount));
  }

  /** Returns the remaining bytes as a stream. */
  InputStream openStream() {
    return new InputStream() {
      @Override
      public int read() {
        return hasRemaining() ? Byte.toUnsignedInt(readBytes(1)[0]) : -1;
      }

      @Override
      public int read(byte[] target, int targetOffset, int maxLength) {
        if (maxLength > 0 && !hasRemaining()) {
          return -1;
        }
        byte[] bytes = readBytes(Math.min(maxLength, getRemainingBytes()));
        System.arraycopy(bytes, 0, target, targetOffset, bytes.length);
        return bytes.length;
      }
    };
  }

  public byte[] readRemainingBytes() {
    return readBytes(getRemainingBytes());
  }

  private byte[] readBytes(long byteCount) {
    byte[] bytes = new byte[Math.toIntExact(byteCount)];
    if (byteCount > MAX_UNPREFETCHED_BYTES
        && MappedPages.getFaultEpoch() != MappedPages.NO_FAULTS) {
      MappedPages.prefetchPages(content.asSlice(offset, byteCount));
    }
    int copiedCount = 0;
    while (copiedCount < bytes.length) {
      int start = copyBlockAt(offset);
      int length = Math.min(Section.BLOCK_BYTES - start, bytes.length - copiedCount);
      blockCopy.get(start, bytes, copiedCount, length);
      copiedCount += length;
      offset += length;
    }
    return bytes;
  }

  /** Throws a {@link CorruptFileException} with {@code problem} unless {@code isValid}. */
  public void checkFormat(boolean isValid, String problem) {
    if (!isValid) {
      throw createException(problem);
    }
  }

  public CorruptFileException createException(String problem) {
    return new CorruptFileException(path, problem);
  }

  /** Returns the offset of the skipped bytes. */
  private long skipBytes(long byteCount) {
    checkFormat(byteCount <= getRemainingBytes(), "a field extends beyond its section");
    offset += byteCount;
    return offset - byteCount;
  }

  /** Copies the block in which {@code start} lies, and returns its offset in the copy. */
  private int copyBlockAt(long start) {
    int block = (int) (start >>> Section.BLOCK_SHIFT);
    long blockOffset = (long) block << Section.BLOCK_SHIFT;
    if (block != copiedBlock) {
      if (section == null) {
        int length = (int) Math.min(blockCopy.capacity(), content.byteSize() - blockOffset);
        MemorySegment.copy(
            content, ValueLayout.JAVA_BYTE, blockOffset, blockCopy.array(), 0, length);
      } else {
        section.copyVerifiedBlock(block, blockCopy.array());
      }
      copiedBlock = block;
    }
    return (int) (start - blockOffset);
  }
}
