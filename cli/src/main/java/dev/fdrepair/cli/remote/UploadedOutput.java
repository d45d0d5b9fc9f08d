package dev.fdrepair.cli.remote;

import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.server.backup.BackupRepository;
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
    checkEmptyPrefix(location);
    writeObjects(
        scheduler,
        location.getBucketMessage(),
        directory -> writer.accept(directory.resolve(location.key())));
  }

  public static void checkEmptyPrefix(S3Location location) {
    try (ObjectStore store = location.openBucket()) {
      if (!store.listKeys(location.key()).isEmpty()) {
        throw FileErrors.createError(location, "expected a prefix without objects");
      }
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  /** Uploads each file that {@code writer} creates in its argument, below {@code prefix}. */
  public static void writeObjects(
      Scheduler scheduler, BackupLocation prefix, Consumer<Path> writer) {
    try (var directory = new TemporaryDirectory();
        ObjectStore store = BackupRepository.openStore(prefix)) {
      writer.accept(directory.getPath());
      List<Path> files;
      try (Stream<Path> paths = Files.walk(directory.getPath())) {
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
