package dev.fdrepair.server.files;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Transport;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * What the parts of one {@link FileStore} share.
 *
 * @param acceptsCompression whether its downloads accept compressed chunks
 */
record FileContext(
    Environment environment,
    Transport transport,
    int localNode,
    int group,
    Path directory,
    boolean acceptsCompression) {
  private static final Pattern VALID_NAME = Pattern.compile("[\\w-][\\w.-]{0,199}");

  static boolean isValidName(String name) {
    return VALID_NAME.matcher(name).matches();
  }

  Scheduler scheduler() {
    return environment.scheduler();
  }

  Disk disk() {
    return environment.disk();
  }

  /** Starts a step of the transfer of {@code fileName}, at that file's priority. */
  <T> CompletableFuture<T> startTransferTask(String taskName, String fileName, Callable<T> task) {
    return FileMethods.isUrgent(fileName)
        ? scheduler().startTask(taskName, task)
        : scheduler().startBackgroundTask(taskName, task);
  }

  /** Returns the path of a complete file. Rejects a name that could leave the directory. */
  Path resolveName(String name) {
    if (!isValidName(name)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "expected a file name that matches %s, but got \"%s\"".formatted(VALID_NAME, name));
    }
    return directory.resolve(name);
  }
}
