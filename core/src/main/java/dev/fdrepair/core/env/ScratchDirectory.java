package dev.fdrepair.core.env;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps each array in the mapping of a deleted file, which the kernel writes out only when it is
 * short of memory or after some time. No other process reads such a file, so it has no header.
 */
public final class ScratchDirectory {

  private static final int FREE_BYTES_PER_OPTIONAL_BYTE = 4;

  private final Disk disk;
  private final Path directory;
  private final AtomicLong fileCount = new AtomicLong();

  /** Takes ownership of {@code directory}, and deletes what a crash has left in it. */
  public ScratchDirectory(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    disk.deleteRecursively(directory);
  }

  /** Returns an empty space, which any thread may use and close. */
  public Space openSpace() {
    return new Space(0);
  }

  /** Returns a space for data that a job can do without, which leaves most of the disk free. */
  public Space openOptionalSpace() {
    return new Space(FREE_BYTES_PER_OPTIONAL_BYTE);
  }

  /** Arrays that are freed together. An access after {@link #close} throws. */
  public final class Space implements ScratchSpace, AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private final Queue<ScratchBuffer> buffers = new ConcurrentLinkedQueue<>();

    private final AtomicLong byteCount = new AtomicLong();
    private final int freeBytesPerByte;

    private Space(int freeBytesPerByte) {
      this.freeBytesPerByte = freeBytesPerByte;
    }

    @Override
    public ScratchBuffer allocateBytes(int length) {
      disk.createDirectories(directory);
      DiskReserve.checkFreeSpace(
          disk, directory, directory, length + freeBytesPerByte * byteCount.addAndGet(length));
      Path file = directory.resolve(Long.toString(fileCount.incrementAndGet()));
      try {
        var buffer = new ScratchBuffer(disk.mapScratchFile(file, length, arena));
        buffers.add(buffer);
        return buffer;
      } finally {
        disk.deleteRecursively(file);
      }
    }

    /** Throws CORRUPT_DATA if an array is or was damaged. No thread may write meanwhile. */
    public void verifyChecksum() {
      buffers.forEach(ScratchBuffer::verifyChecksum);
    }

    /** Closing an arena interrupts every thread briefly, and most jobs need no scratch file. */
    @Override
    public void close() {
      if (!buffers.isEmpty()) {
        arena.close();
      }
    }
  }
}
