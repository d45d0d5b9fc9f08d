package dev.fdrepair.testkit.fault;

import static com.google.common.base.Preconditions.checkState;

import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the files of a node that is not running. */
public final class DiskDamage {
  private static final int MAX_TORN_BYTES = 200;

  private DiskDamage() {}

  public static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  static void deleteDirectory(Path directory) {
    new FileSystemDisk().deleteRecursively(directory);
  }

  /** Replaces the last bytes of each replica's active log file by fewer random bytes. */
  static void tearLogTails(Path dataDirectory, RandomGenerator random) throws IOException {
    for (Path log : findFiles(dataDirectory, ".activelog")) {
      int contentLength = getContentLength(log);
      try (var file = new RandomAccessFile(log.toFile(), "rw")) {
        int removedByteCount = 1 + random.nextInt(MAX_TORN_BYTES);
        byte[] garbage = new byte[random.nextInt(removedByteCount)];
        random.nextBytes(garbage);
        file.setLength(Math.max(0, contentLength - removedByteCount));
        file.seek(file.length());
        file.write(garbage);
      }
    }
  }

  /** Inverts one byte in every file whose name ends with {@code suffix}. */
  static void corruptFiles(Path directory, String suffix, RandomGenerator random)
      throws IOException {
    for (Path file : findFiles(directory, suffix)) {
      byte[] bytes = Files.readAllBytes(file);
      int contentLength = getContentLength(file);
      if (contentLength > 0) {
        int offset = random.nextInt(contentLength);
        bytes[offset] = (byte) ~bytes[offset];
        Files.write(file, bytes);
      }
    }
  }

  /** Excludes the preallocated zeros of an active log, in which damage would be harmless. */
  private static int getContentLength(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length;
    boolean isActiveLog = file.toString().endsWith(".activelog");
    while (isActiveLog && length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  /** Returns the matching files, and throws if there is none. */
  private static List<Path> findFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toString().endsWith(suffix))
              .sorted()
              .toList();
      checkState(!files.isEmpty(), "%s has no %s file", directory, suffix);
      return files;
    }
  }
}
