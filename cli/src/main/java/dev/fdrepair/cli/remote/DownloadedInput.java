package dev.fdrepair.cli.remote;

import dev.fdrepair.cli.remote.proto.ObjectList;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.DownloadedRows;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.ObjectStore;
import dev.fdrepair.server.backup.BackupRepository;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Local copies of the objects that a load names, because a load reads its files in parallel ranges,
 * and again after a node failure. Closing deletes them.
 */
public final class DownloadedInput implements AutoCloseable {
  /** The elements of a key between a Delta, Hudi or Iceberg table's directory and its files. */
  private static final Pattern PARTITION_SUFFIX = Pattern.compile("(/(data|[^/=]+=[^/]*))+$");

  private final Scheduler scheduler;
  private @Nullable TemporaryDirectory directory;

  public DownloadedInput(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Returns the copy of {@code argument} if it is an {@link S3Location}, and otherwise the path
   * itself.
   */
  public Path resolvePath(Path argument) {
    return S3Location.tryParse(argument).map(this::downloadObjects).orElse(argument);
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

  private Path downloadObjects(S3Location location) {
    return copyObjects(List.of(listObjects(location))).resolve(location.getRelativePath());
  }

  static ObjectList listObjects(S3Location location) {
    ObjectList.Builder objects = ObjectList.newBuilder().setBucket(location.getBucketMessage());
    try (ObjectStore store = location.openBucket()) {
      List<String> keys =
          store.findSize(location.key()).orElse(0) > 0
              ? List.of(location.key())
              : store.listKeys(PARTITION_SUFFIX.matcher(location.key()).replaceFirst(""));
      for (String key : keys) {
        var _ = isInput(location, key) ? objects.addInputKeys(key) : objects.addOtherKeys(key);
      }
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
    if (objects.getInputKeysCount() == 0) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, location + ": no object has this key or prefix");
    }
    return objects.build();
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
      try (ObjectStore store = BackupRepository.openStore(objects.getBucket())) {
        scheduler.runInParallel(
            keys.size(),
            index ->
                FileErrors.runUnchecked(() ->
                    copyObject(store, keys.get(index), index < objects.getInputKeysCount(), root)));
      }
    }
    return directory.getPath();
  }

  private static boolean isInput(S3Location location, String key) {
    return (key + "/").startsWith(location.key() + "/") && !key.contains("/.");
  }

  /** Another object becomes an empty file, whose name can show that the input is a Delta table. */
  private static void copyObject(ObjectStore store, String key, boolean isInput, Path root)
      throws IOException {
    Path file = root.resolve(key);
    if (!file.normalize().equals(file) || !file.startsWith(root)) {
      throw FileErrors.createError(store.describeKey(key), "the key has the element '.' or '..'");
    }
    Files.createDirectories(file.getParent());
    if (isInput) {
      try (InputStream content = store.openObject(key)) {
        Files.copy(content, file, StandardCopyOption.REPLACE_EXISTING);
      }
    } else if (!Files.exists(file)) {
      Files.createFile(file);
    }
  }
}
