package dev.fdrepair.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Mutual exclusion between the commands that use one cluster directory. */
final class FileLocks {
  private FileLocks() {}

  /** Is synchronized, because a file lock belongs to the whole JVM and excludes no thread. */
  static synchronized void runWithLock(Path lockFile, Runnable action) {
    try (var channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      action.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
