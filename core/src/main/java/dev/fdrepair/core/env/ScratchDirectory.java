package dev.fdrepair.core.env;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps each array in the mapping of a deleted file, which the kernel writes out only when it is
 * short of memory or after some time. No other process reads such a file, so it has no header.
 */
public final class ScratchDirectory implements ScratchSpace {

  private final Disk disk;
  private final Path directory;
  private final AtomicLong fileCount = new AtomicLong();

  /** Takes ownership of {@code directory}, and deletes what a crash has left in it. */
  public ScratchDirectory(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    disk.deleteRecursively(directory);
  }

  @Override
  public ByteBuffer allocateBytes(int length) {
    disk.createDirectories(directory);
    Path file = directory.resolve(Long.toString(fileCount.incrementAndGet()));
    try {
      return disk.mapScratchFile(file, length);
    } finally {
      disk.deleteRecursively(file);
    }
  }
}
