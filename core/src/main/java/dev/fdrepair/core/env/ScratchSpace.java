package dev.fdrepair.core.env;

import java.nio.IntBuffer;

/** Holds a job's immutable arrays that exceed its memory budget. Thread-safe. */
@FunctionalInterface
public interface ScratchSpace {
  /** Leaves every array on the heap, for a job that runs without a disk. */
  ScratchSpace HEAP = (values, count) -> IntBuffer.wrap(values, 0, count);

  /**
   * Returns the first {@code count} values. Their space is freed when the buffer is unreachable.
   */
  IntBuffer storeInts(int[] values, int count);
}
