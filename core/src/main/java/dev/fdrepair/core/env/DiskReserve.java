package dev.fdrepair.core.env;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.nio.file.Path;

/** The free space that large files leave for the Raft logs, whose failure stops a replica. */
public final class DiskReserve {
  private static final long RESERVED_BYTES = 64 << 20;

  /** The part of the reserve for elections, checkpoints and the commands that free space. */
  private static final long CONTROL_BYTES = 24 << 20;

  private DiskReserve() {}

  /** The IO_ERROR of a local write that would use the reserve. */
  public static final class DiskFullException extends FdRepairException {
    private DiskFullException(String message) {
      super(ErrorCode.IO_ERROR, message);
    }
  }

  /**
   * Throws unless {@code byteCount} more bytes fit. The message names the disk by {@code owner}.
   */
  public static void checkFreeSpace(Disk disk, Path directory, Object owner, long byteCount) {
    long usableBytes = disk.getUsableBytes(directory);
    if (usableBytes - RESERVED_BYTES < byteCount) {
      throw new DiskFullException(
          "the disk of %s is full: a file needs %d more bytes, %d are free, and %d are reserved for the Raft logs"
              .formatted(owner, byteCount, usableBytes, RESERVED_BYTES));
    }
  }

  /** Returns how much of {@code usableBytes} row writes may add to the logs. */
  public static long getRowWriteBytes(long usableBytes) {
    return usableBytes - CONTROL_BYTES;
  }

  /** Returns how much of {@code usableBytes} the flush of a backup's cut may use. */
  public static long getCutBytes(long usableBytes) {
    return Math.max(0, usableBytes - CONTROL_BYTES / 2);
  }

  /** Whether the free space is less than the reserve. */
  public static boolean isFull(Disk disk, Path directory) {
    return disk.getUsableBytes(directory) < RESERVED_BYTES;
  }

  /** Whether the free space is less than twice the reserve. */
  public static boolean isNearlyFull(Disk disk, Path directory) {
    return isNearlyFull(disk.getUsableBytes(directory));
  }

  public static boolean isNearlyFull(long usableBytes) {
    return usableBytes < 2 * RESERVED_BYTES;
  }
}
