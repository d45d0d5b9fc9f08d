package dev.fdrepair.cli.remote;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Writes a command's output in a temporary directory, and then uploads it. */
public final class UploadedOutput {
  private UploadedOutput() {}

  /**
   * Uploads the file or the directory that {@code writer} creates at its argument. An object
   * replaces an existing one, but a prefix must have no objects.
   */
  public static void writeOutput(Scheduler scheduler, S3Location location, Consumer<Path> writer) {
    try (var directory = new TemporaryDirectory();
        ObjectStore store = location.openBucket()) {
      if (!store.listKeys(location.key()).isEmpty()) {
        throw FileErrors.createError(location, "expected a prefix without objects");
      }
      Path output = directory.getPath().resolve(location.key());
      writer.accept(output);
      List<Path> files;
      try (Stream<Path> paths = Files.walk(output)) {
        files = paths.filter(Files::isRegularFile).toList();
      }
      scheduler.runInParallel(
          files.size(),
          index ->
              FileErrors.runUnchecked(() -> {
                try (InputStream content = Files.newInputStream(files.get(index))) {
                  store.putObject(
                      directory.getPath().relativize(files.get(index)).toString(), content);
                }
              }));
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }
}
