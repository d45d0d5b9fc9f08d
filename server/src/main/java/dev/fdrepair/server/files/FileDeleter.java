package dev.fdrepair.server.files;

import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Unlinks a node's files one at a time in the background, because unlinking gigabytes is slow. */
final class FileDeleter {
  private final Disk disk;
  private final Executor executor;

  FileDeleter(Environment environment) {
    this.disk = environment.disk();
    this.executor = environment.scheduler().createSerialExecutor("delete-files");
  }

  void deleteFile(Path file) {
    Futures.logFailure(
        "The deletion of " + file,
        CompletableFuture.runAsync(() -> disk.deleteRecursively(file), executor));
  }
}
