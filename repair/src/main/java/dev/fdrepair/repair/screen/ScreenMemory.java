package dev.fdrepair.repair.screen;

import com.google.common.math.IntMath;
import dev.fdrepair.core.env.ScratchSpace;
import java.nio.IntBuffer;
import java.util.Arrays;

/**
 * Divides one worker's memory between the temporary arrays of a wave and the indexes, which stay
 * for the rest of the pass. Index arrays beyond their allowance go to the scratch space. Together,
 * waves and indexes take at most 1.5 times the memory budget. Thread-safe.
 */
final class ScreenMemory implements ScratchSpace {
  /** The temporary arrays and messages of a record, at its holder and at its owner. */
  static final long BYTES_PER_RECORD = 32;

  /** A worker with more rows leaves more of its heap to the stages that follow the screen. */
  private static final long RESERVED_BYTES_PER_ROW = 72;

  private static final int MIN_RECORDS_PER_SLICE = 128;

  /** A smaller array is not worth a file and a mapping. */
  private static final int MIN_SPILLED_LENGTH = 1 << 12;

  private final long budgetBytes;
  private final long indexAllowanceBytes;
  private final ScratchSpace scratchSpace;
  private long indexBytes;

  ScreenMemory(long budgetBytes, int rowCount, ScratchSpace scratchSpace) {
    this.budgetBytes = budgetBytes;
    this.scratchSpace = scratchSpace;
    indexAllowanceBytes =
        budgetBytes - Math.clamp(RESERVED_BYTES_PER_ROW * rowCount - budgetBytes, 0, budgetBytes);
  }

  synchronized long getWaveBudgetBytes() {
    return budgetBytes - indexBytes / 2;
  }

  /** Returns a number of key slices of which any wave can take one. It is equal on all workers. */
  int chooseSliceCount(long recordCount) {
    long maxRecordCount = Math.max(MIN_RECORDS_PER_SLICE, budgetBytes / 2 / BYTES_PER_RECORD);
    return IntMath.ceilingPowerOfTwo(
        Math.clamp(Math.ceilDiv(recordCount, maxRecordCount), 1, 1 << KeySlice.MAX_BIT_COUNT));
  }

  /** Takes the first {@code count} of {@code values} as an array of an index. */
  @Override
  public IntBuffer storeInts(int[] values, int count) {
    if (count >= MIN_SPILLED_LENGTH && !reserveBytes((long) count * Integer.BYTES)) {
      return scratchSpace.storeInts(values, count);
    }
    boolean isNearlyFull = count >= values.length - values.length / 8;
    return IntBuffer.wrap(isNearlyFull ? values : Arrays.copyOf(values, count), 0, count);
  }

  IntBuffer storeInts(int[] values) {
    return storeInts(values, values.length);
  }

  synchronized void releaseBytes(long byteCount) {
    indexBytes -= byteCount;
  }

  /** Takes heap from the allowance of the indexes, or returns false if too little is left. */
  synchronized boolean reserveBytes(long byteCount) {
    boolean fits = indexBytes + byteCount <= indexAllowanceBytes;
    indexBytes += fits ? byteCount : 0;
    return fits;
  }
}
