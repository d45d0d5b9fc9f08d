package dev.fdrepair.server.pass;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.core.env.ScratchSpace;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The arrays of a retained index. They stay on the disk for hours, so they have a checksum.
 * Thread-safe.
 */
final class IndexScratchSpace implements ScratchSpace, AutoCloseable {
  private static final int CHUNK_BYTES = 64 << 10;

  private final ScratchDirectory.Space space;

  @GuardedBy("this")
  private final List<ByteBuffer> buffers = new ArrayList<>();

  @GuardedBy("this")
  private long expectedChecksum;

  IndexScratchSpace(ScratchDirectory.Space space) {
    this.space = space;
  }

  @Override
  public synchronized ByteBuffer allocateBytes(int length) {
    ByteBuffer buffer = space.allocateBytes(length);
    buffers.add(buffer.duplicate());
    return buffer;
  }

  /** Ends the writes. */
  synchronized void recordChecksum() {
    expectedChecksum = computeChecksum();
  }

  /** Throws CORRUPT_DATA if a byte has changed since {@link #recordChecksum}. */
  synchronized void verifyChecksum() {
    if (computeChecksum() != expectedChecksum) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "a scratch file of the retained index has a checksum mismatch");
    }
  }

  @Override
  public void close() {
    space.close();
  }

  /** It copies the bytes, because an unreadable page in the checksum intrinsic aborts the JVM. */
  private synchronized long computeChecksum() {
    var checksum = new CRC32C();
    byte[] chunk = new byte[CHUNK_BYTES];
    for (ByteBuffer buffer : buffers) {
      for (int offset = 0; offset < buffer.capacity(); offset += CHUNK_BYTES) {
        int length = Math.min(CHUNK_BYTES, buffer.capacity() - offset);
        buffer.get(offset, chunk, 0, length);
        checksum.update(chunk, 0, length);
      }
    }
    return checksum.getValue();
  }
}
