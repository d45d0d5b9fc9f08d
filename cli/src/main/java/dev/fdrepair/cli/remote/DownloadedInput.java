package dev.fdrepair.cli.remote;

import dev.fdrepair.cli.remote.proto.ObjectList;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.DownloadedRows;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.S3Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Local copies of the objects that a load names, because a load reads its files in parallel ranges,
 * and again after a node failure. Closing deletes them.
 */
public final class DownloadedInput implements AutoCloseable {
  private final Scheduler scheduler;
  private @Nullable TemporaryDirectory directory;

  public DownloadedInput(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns {@code arguments}, with the path of its copy in place of each {@link S3Location}. */
  public List<Path> resolvePaths(List<Path> arguments) {
    List<InputObjects> inputs =
        InputObjects.listLocations(
            arguments.stream().flatMap(path -> S3Location.tryParse(path).stream()).toList());
    if (inputs.isEmpty()) {
      return arguments;
    }
    Path root =
        copyObjects(inputs.stream().map(input -> input.toMessage(input.versions())).toList());
    inputs.forEach(InputObjects::checkUnmodified);
    return arguments.stream()
        .map(path ->
            S3Location.tryParse(path)
                .map(location -> root.resolve(location.getRelativePath()))
                .orElse(path))
        .toList();
  }

  /** Replaces the paths of the copies in {@code text} with the objects' locations. */
  public String restoreNames(String text) {
    return directory == null
        ? text
        : DownloadedRows.restoreNames(text, directory.getPath().toString());
  }

  /** Returns {@code source} with the objects' locations as the names of its files. */
  public RowSource restoreNames(RowSource source) {
    return directory == null ? source : new DownloadedRows(source, directory.getPath().toString());
  }

  @Override
  public void close() {
    if (directory != null) {
      directory.close();
    }
  }

  /** Returns the directory that then has each object as {@code BUCKET/KEY}. */
  Path copyObjects(List<ObjectList> lists) {
    if (directory == null) {
      directory = new TemporaryDirectory();
    }
    for (ObjectList objects : lists) {
      Path root = directory.getPath().resolve(Path.of(objects.getBucket().getUri()).getFileName());
      List<String> keys =
          Stream.concat(objects.getInputKeysList().stream(), objects.getOtherKeysList().stream())
              .toList();
      try (S3Reader reader = S3Location.openReader(objects.getBucket())) {
        scheduler.runInParallel(
            keys.size(),
            index ->
                FileErrors.runUnchecked(() -> {
                  String key = keys.get(index);
                  Path file = createParentDirectories(reader, key, root);
                  if (index < objects.getInputKeysCount()) {
                    reader.downloadObject(key, objects.getEntityTagsByKeyOrDefault(key, ""), file);
                  } else if (!Files.exists(file)) {
                    // The name of this empty file can show that the input is a Delta table.
                    Files.createFile(file);
                  }
                }));
      }
    }
    return directory.getPath();
  }

  /** Returns the path of the object's copy. */
  private static Path createParentDirectories(S3Reader reader, String key, Path root)
      throws IOException {
    Path file = root.resolve(key);
    if (!file.normalize().equals(file) || !file.startsWith(root)) {
      throw FileErrors.createError(reader.describeKey(key), "the key has the element '.' or '..'");
    }
    Files.createDirectories(file.getParent());
    return file;
  }
}
