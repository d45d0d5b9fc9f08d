package dev.fdrepair.formats.io;

import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A private, hidden directory that does not outlive this process. {@link #close} deletes it, as
 * does a shutdown hook after SIGINT or SIGTERM, and a watchdog process after SIGKILL or a crash.
 * Thread-safe.
 */
public final class TemporaryDirectory implements AutoCloseable {
  /** The watchdog's stdin ends with this process. The delay lets this process's children halt. */
  private static final String WATCHDOG_SCRIPT = "read -r line; sleep 1; rm -rf -- \"$1\"";

  private static final Set<TemporaryDirectory> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  static {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> OPEN_DIRECTORIES.forEach(TemporaryDirectory::close)));
  }

  private final Path path;
  private final Process watchdog;
  private Runnable beforeDeletion = () -> {};

  /** Creates a directory in the system's directory for temporary files. */
  public TemporaryDirectory() {
    this(Path.of(System.getProperty("java.io.tmpdir")));
  }

  public TemporaryDirectory(Path parent) {
    try {
      path = Files.createTempDirectory(parent, ".fdrepair-");
      List<String> command = List.of("/bin/sh", "-c", WATCHDOG_SCRIPT, "watchdog", path.toString());
      watchdog = new ProcessBuilder(ProcessSessions.detachCommand(command)).start();
    } catch (IOException failure) {
      throw FileErrors.createAccessError(parent, failure);
    }
    OPEN_DIRECTORIES.add(this);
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
    if (OPEN_DIRECTORIES.contains(this)) {
      beforeDeletion.run();
      new FileSystemDisk().deleteRecursively(path);
      watchdog.destroyForcibly();
      OPEN_DIRECTORIES.remove(this);
    }
  }
}
