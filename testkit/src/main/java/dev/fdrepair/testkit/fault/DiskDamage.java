package dev.fdrepair.testkit.fault;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.storage.file.FileKind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the files of a node that is not running. */
final class DiskDamage {
  private static final int MAX_TORN_BYTES = 200;

  private DiskDamage() {}

  static void copyDirectory(Path source, Path target) throws IOException {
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

  /** Replaces the last bytes of each replica's newest log file by fewer random bytes. */
  static void tearLogTails(Path dataDirectory, RandomGenerator random) throws IOException {
    Map<Path, Path> newestLogByDirectory = new TreeMap<>();
    findFiles(dataDirectory, ".raftlog")
        .forEach(log -> newestLogByDirectory.put(requireNonNull(log.getParent()), log));
    for (Path log : newestLogByDirectory.values()) {
      try (var file = new RandomAccessFile(log.toFile(), "rw")) {
        int removedByteCount = 1 + random.nextInt(MAX_TORN_BYTES);
        byte[] garbage = new byte[random.nextInt(removedByteCount)];
        random.nextBytes(garbage);
        file.setLength(Math.max(0, file.length() - removedByteCount));
        file.seek(file.length());
        file.write(garbage);
      }
    }
  }

  /** Inverts one byte in every segment file. */
  static void corruptSegments(Path dataDirectory, RandomGenerator random) throws IOException {
    for (Path segment : findFiles(dataDirectory, FileKind.SEGMENT.getSuffix())) {
      byte[] bytes = Files.readAllBytes(segment);
      if (bytes.length > 0) {
        int offset = random.nextInt(bytes.length);
        bytes[offset] = (byte) ~bytes[offset];
        Files.write(segment, bytes);
      }
    }
  }

  /** Returns the files from the oldest to the newest, and throws if there is none. */
  private static List<Path> findFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files =
          paths
              .filter(path -> path.toString().endsWith(suffix))
              .sorted(Comparator.comparingLong(path -> path.toFile().lastModified()))
              .toList();
      checkState(!files.isEmpty(), "%s has no %s file", directory, suffix);
      return files;
    }
  }
}
