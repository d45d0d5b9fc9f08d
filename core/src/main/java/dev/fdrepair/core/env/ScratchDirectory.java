package dev.fdrepair.core.env;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps each array in the mapping of a deleted file, which the kernel writes out only when it is
 * short of memory or after some time. No other process reads such a file, so it has no header.
 */
public final class ScratchDirectory implements ScratchSpace {
  private static final int INTS_PER_WRITE = 1 << 15;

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
  public IntBuffer storeInts(int[] values, int count) {
    disk.createDirectories(directory);
    Path file = directory.resolve(Long.toString(fileCount.incrementAndGet()));
    try (Disk.OutputFile output = disk.createFile(file)) {
      var bytes =
          ByteBuffer.allocate(INTS_PER_WRITE * Integer.BYTES).order(ByteOrder.nativeOrder());
      for (int start = 0; start < count; start += INTS_PER_WRITE) {
        int length = Math.min(INTS_PER_WRITE, count - start);
        bytes.clear().asIntBuffer().put(values, start, length);
        output.append(bytes.limit(length * Integer.BYTES));
      }
      return disk.mapFile(file).asByteBuffer().order(ByteOrder.nativeOrder()).asIntBuffer();
    } finally {
      disk.deleteRecursively(file);
    }
  }
}
