package dev.fdrepair.storage.file;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.UnreadablePageException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A mapped section, or a {@linkplain SectionTable group} of them, that has passed its stored
 * checksums once. That check also computes a checksum for each block, so that later reads can be
 * verified in proportion to their size. Thread-safe.
 */
final class Section {
  private static final Logger LOGGER = LoggerFactory.getLogger(Section.class);

  static final int BLOCK_SHIFT = 10;
  static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  /** Blocks overlap, so that a word lies entirely in the block in which it starts. */
  static final int BLOCK_BUFFER_BYTES = BLOCK_BYTES + Long.BYTES;

  /** The index of the entries of the frame, if they are read like a section. */
  static final int FRAME_INDEX = -1;

  private final Path path;
  private final int index;
  private final MemorySegment content;
  private final MemorySegment.Scope mappingScope;
  private final int[] blockChecksums;
  private final ReadBlocks sharedReads;

  /** Spares the scope's hash lookup. Threads race for it, and each checks that it is its own. */
  private ReadScope.@Nullable SectionReads latestScopeReads;

  private Section(Path path, int index, MemorySegment content, MemorySegment.Scope scope) {
    this.path = path;
    this.index = index;
    this.content = content;
    this.mappingScope = scope;
    this.blockChecksums = new int[(int) Math.ceilDiv(content.byteSize(), BLOCK_BYTES)];
    this.sharedReads = new ReadBlocks(content);
  }

  /**
   * Verifies {@code content}, which has sections of {@code lengths}, from number {@code index} on.
   */
  static Section open(
      Path path,
      int index,
      MemorySegment content,
      MemorySegment.Scope mappingScope,
      int[] lengths,
      int[] expectedChecksums) {
    var section = new Section(path, index, content, mappingScope);
    int mismatch =
        Arrays.mismatch(
            checkPages(path, () -> section.computeChecksums(lengths)), expectedChecksums);
    if (mismatch >= 0) {
      throw new CorruptFileException(
          path, "checksum mismatch in " + describeSection(index + mismatch));
    }
    return section;
  }

  /** Returns the result of {@code reader}, and names {@code path} if a page is unreadable. */
  @CanIgnoreReturnValue
  static <T> T checkPages(Path path, Supplier<T> reader) {
    try {
      try {
        return reader.get();
      } finally {
        UnreadablePageException.checkPastReads();
      }
    } catch (InternalError failure) {
      throw new CorruptFileException(path, FdRepairException.from(failure).getMessage());
    }
  }

  Path getPath() {
    return path;
  }

  MemorySegment getContent() {
    return content;
  }

  /** Returns the set in which the calling thread records its reads. */
  ReadBlocks getReads() {
    ReadBlocks reads = selectReads();
    reads.expectAccesses(1);
    return reads;
  }

  private ReadBlocks selectReads() {
    if (!mappingScope.isAlive()) {
      throw createUnmappedException();
    }
    ReadScope scope = ReadScope.findCurrent();
    if (scope == null) {
      return sharedReads;
    }
    ReadScope.SectionReads reads = latestScopeReads;
    if (reads == null || !scope.equals(reads.scope())) {
      reads = scope.getReads(this);
      latestScopeReads = reads;
    }
    return reads.blocks();
  }

  /** Verifies the blocks that any thread has read outside a {@link ReadScope}. */
  synchronized void verifySharedReads() {
    if (!sharedReads.isEmpty()) {
      verifyBlocks(sharedReads, new byte[BLOCK_BUFFER_BYTES]);
    }
  }

  /** Empties {@code reads}, except for a corrupt block, which fails every later call too. */
  void verifyBlocks(ReadBlocks reads, byte[] buffer) {
    reads.drainBlocks(block -> copyVerifiedBlock(block, buffer));
  }

  void copyVerifiedBlock(int block, byte[] buffer) {
    if (computeChecksum(buffer, copyBlock(block, buffer)) != blockChecksums[block]) {
      // The copy of an unreadable page is arbitrary, and its error may still be pending.
      checkPages(path, () -> copyBlock(block, buffer));
      throw new CorruptFileException(
          path,
          "checksum mismatch in block " + block + " from the start of " + describeSection(index));
    }
  }

  private FdRepairException createUnmappedException() {
    var failure = new FdRepairException(ErrorCode.UNAVAILABLE, path + " has been unmapped");
    LOGGER.error("A reader has neither a lease nor a pin", failure);
    return failure;
  }

  private static String describeSection(int index) {
    return index == FRAME_INDEX ? "the frame's entries" : "section " + index;
  }

  /**
   * Returns each section's checksum. They validate those of the blocks, which use the same copy.
   */
  private int[] computeChecksums(int[] lengths) {
    int[] checksums = new int[lengths.length];
    var sectionChecksum = new CRC32C();
    byte[] buffer = new byte[BLOCK_BUFFER_BYTES];
    int nextBlock = 0;
    int bufferOffset = BLOCK_BYTES;
    for (int i = 0; i < lengths.length; i++) {
      sectionChecksum.reset();
      int remainingBytes = lengths[i];
      while (remainingBytes > 0) {
        if (bufferOffset == BLOCK_BYTES) {
          blockChecksums[nextBlock] = computeChecksum(buffer, copyBlock(nextBlock, buffer));
          nextBlock++;
          bufferOffset = 0;
        }
        int length = Math.min(remainingBytes, BLOCK_BYTES - bufferOffset);
        sectionChecksum.update(buffer, bufferOffset, length);
        bufferOffset += length;
        remainingBytes -= length;
      }
      checksums[i] = (int) sectionChecksum.getValue();
    }
    return checksums;
  }

  /** An unreadable page inside the checksum intrinsic would abort the JVM. */
  private int copyBlock(int block, byte[] buffer) {
    long offset = (long) block << BLOCK_SHIFT;
    int length = (int) Math.min(BLOCK_BUFFER_BYTES, content.byteSize() - offset);
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, buffer, 0, length);
    return length;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
