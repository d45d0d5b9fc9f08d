package dev.fdrepair.sql.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Chooses where the driver extracts its native library, which is deleted once it is loaded. */
final class LibraryDirectories {
  /** The library has 70 MB, and a Raft log on the same disk must be able to grow meanwhile. */
  private static final long MIN_FREE_BYTES = 96 << 20;

  private LibraryDirectories() {}

  /** The last candidate lets queries run on a machine whose only disk is full. */
  static List<Path> listCandidates(Path scratchDirectory) {
    return List.of(
        Path.of(System.getProperty("java.io.tmpdir")), scratchDirectory, Path.of("/dev/shm"));
  }

  /** Returns a new directory in the first of {@code candidates} that can hold the library. */
  static Path createDirectory(List<Path> candidates) throws IOException {
    for (Path candidate : candidates) {
      if (candidate.toFile().getUsableSpace() >= MIN_FREE_BYTES && allowsExecutables(candidate)) {
        return Files.createTempDirectory(candidate, "fdrepair-engine-");
      }
    }
    throw new IOException(
        "none of the directories %s has %d MiB of free space and allows executable files"
            .formatted(candidates, MIN_FREE_BYTES >> 20));
  }

  private static boolean allowsExecutables(Path directory) {
    try {
      Path probe = Files.createTempFile(directory, "fdrepair-engine-", null);
      boolean isExecutable = probe.toFile().setExecutable(true) && Files.isExecutable(probe);
      Files.delete(probe);
      return isExecutable;
    } catch (IOException _) {
      return false;
    }
  }
}
