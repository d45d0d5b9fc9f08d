package dev.fdrepair.core.env;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps each array in the mapping of a deleted file, which the kernel writes out only when it is
 * short of memory or after some time. No other process reads such a file, so it has no header.
 */
public final class ScratchDirectory {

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
    return new Space();
  }

  /** Arrays that are freed together. An access after {@link #close} throws. */
  public final class Space implements ScratchSpace, AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private volatile boolean hasArrays;

    private Space() {}

    @Override
    public ByteBuffer allocateBytes(int length) {
      hasArrays = true;
      disk.createDirectories(directory);
      Path file = directory.resolve(Long.toString(fileCount.incrementAndGet()));
      try {
        return disk.mapScratchFile(file, length, arena);
      } finally {
        disk.deleteRecursively(file);
      }
    }

    /** Closing an arena interrupts every thread briefly, and most jobs need no scratch file. */
    @Override
    public void close() {
      if (hasArrays) {
        arena.close();
      }
    }
  }
}
