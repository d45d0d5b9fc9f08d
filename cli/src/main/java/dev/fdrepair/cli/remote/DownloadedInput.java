package dev.fdrepair.cli.remote;

import dev.fdrepair.client.load.BadRowListener;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.SourceFile;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.formats.ForwardingRows;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.TemporaryDirectory;
import dev.fdrepair.objectstore.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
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
    return directory == null ? text : text.replace(directory.getPath() + "/", "s3://");
  }

  /** Returns {@code source} with the objects' locations as the names of its files. */
  public RowSource restoreNames(RowSource source) {
    return new ForwardingRows(source) {
      @Override
      public void readSplit(int split, RowSink sink, BadRowListener badRows) {
        this.source.readSplit(split, sink, badRows);
      }

      @Override
      public List<SourceFile> listFiles() {
        return this.source.listFiles().stream()
            .map(file -> file.toBuilder().setName(restoreNames(file.getName())).build())
            .toList();
      }

      @Override
      public String describePosition(int split, long position) {
        return restoreNames(super.describePosition(split, position));
      }
    };
  }

  @Override
  public void close() {
    if (directory != null) {
      directory.close();
    }
  }

  private Path downloadObjects(S3Location location) {
    if (directory == null) {
      directory = new TemporaryDirectory();
    }
    Path root = directory.getPath().resolve(location.bucket());
    try (ObjectStore store = location.openBucket()) {
      List<String> keys =
          store.findSize(location.key()).orElse(0) > 0
              ? List.of(location.key())
              : store.listKeys(PARTITION_SUFFIX.matcher(location.key()).replaceFirst(""));
      if (keys.stream().noneMatch(key -> isInput(location, key))) {
        throw new FdRepairException(
            ErrorCode.INVALID_INPUT, location + ": no object has this key or prefix");
      }
      scheduler.runInParallel(
          keys.size(),
          index ->
              FileErrors.runUnchecked(() ->
                  copyObject(store, keys.get(index), isInput(location, keys.get(index)), root)));
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
    return root.resolve(location.key());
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
