package dev.fdrepair.core.env;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Holds a job's immutable arrays that exceed its memory budget. Thread-safe. */
@FunctionalInterface
public interface ScratchSpace {
  /** Leaves every array on the heap, for a job that runs without a disk. */
  ScratchSpace HEAP = (bytes, length) -> ByteBuffer.wrap(Arrays.copyOf(bytes, length));

  /**
   * Returns a copy of the first {@code length} bytes. Its space is freed when the buffer is
   * unreachable.
   */
  ByteBuffer storeBytes(byte[] bytes, int length);
}
