package dev.fdrepair.cli.file;

import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private, hidden directory that is deleted on {@link #close} and on SIGINT or SIGTERM. */
public final class TemporaryDirectory implements AutoCloseable {
  private final Path path;
  private Runnable beforeDeletion = () -> {};
  private boolean isDeleted;

  public TemporaryDirectory(Path parent) {
    try {
      path = Files.createTempDirectory(parent, ".fdrepair-");
    } catch (IOException failure) {
      throw FileErrors.createAccessError(parent, failure);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Path getPath() {
    return path;
  }

  /** Sets the action that stops whatever writes to the directory. */
  public synchronized void setBeforeDeletion(Runnable action) {
    beforeDeletion = action;
  }

  @Override
  public synchronized void close() {
    if (!isDeleted) {
      isDeleted = true;
      beforeDeletion.run();
      new FileSystemDisk().deleteRecursively(path);
    }
  }
}
