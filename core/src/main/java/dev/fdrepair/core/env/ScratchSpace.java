package dev.fdrepair.core.env;

import java.nio.ByteBuffer;

/** Holds, outside the heap, the arrays of a job that exceed its memory budget. Thread-safe. */
@FunctionalInterface
public interface ScratchSpace {
  /** Uses native memory, for a job that runs without a disk. */
  ScratchSpace HEAP = length -> new ScratchBuffer(ByteBuffer.allocateDirect(length));

  /** Returns a direct buffer of {@code length} zeros, which is valid as long as this space. */
  ScratchBuffer allocateBytes(int length);
}
