package dev.fdrepair.repair.spill;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The output of an {@link ArrayWriter} that has passed its checksum. That check also computes a
 * checksum for each range, so that all cores can share a later one. Immutable.
 */
public final class VerifiedContent {
  /** Fits into the first-level cache. */
  private static final int CHUNK_BYTES = 1 << 14;

  private static final long RANGE_BYTES = 4 << 20;

  private final MemorySegment content;
  private final long[] rangeChecksums;

  /** Throws CORRUPT_DATA unless {@code content} is the whole and undamaged output of a writer. */
  public VerifiedContent(MemorySegment content) {
    this.content = content;
    long endOffset = content.byteSize() - Long.BYTES;
    checkMatch(endOffset >= 0);
    rangeChecksums = new long[(int) Math.ceilDiv(endOffset, RANGE_BYTES)];
    var checksum = new CRC32C();
    Arrays.setAll(rangeChecksums, range -> computeChecksum(range, checksum));
    checkMatch(content.get(JAVA_LONG_UNALIGNED, endOffset) == checksum.getValue());
  }

  public ArrayReader openReader() {
    return new ArrayReader(content);
  }

  /** Throws CORRUPT_DATA if the content has changed since the construction. */
  public void verifyAgain(Scheduler scheduler) {
    scheduler.runInParallel(
        rangeChecksums.length,
        range -> checkMatch(computeChecksum(range) == rangeChecksums[range]));
  }

  /** Also adds the range to each of {@code otherChecksums}, from the same copy. */
  private long computeChecksum(int range, CRC32C... otherChecksums) {
    long endOffset = Math.min((range + 1) * RANGE_BYTES, content.byteSize() - Long.BYTES);
    var checksum = new CRC32C();
    // An unreadable page inside the checksum intrinsic would abort the JVM.
    byte[] chunk = new byte[CHUNK_BYTES];
    for (long offset = range * RANGE_BYTES; offset < endOffset; offset += chunk.length) {
      int length = (int) Math.min(chunk.length, endOffset - offset);
      MemorySegment.copy(content, JAVA_BYTE, offset, chunk, 0, length);
      checksum.update(chunk, 0, length);
      for (CRC32C other : otherChecksums) {
        other.update(chunk, 0, length);
      }
    }
    return checksum.getValue();
  }

  private void checkMatch(boolean isMatch) {
    if (!isMatch) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA,
          "an array file of %d bytes has a checksum mismatch".formatted(content.byteSize()));
    }
  }
}
