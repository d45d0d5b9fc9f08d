package dev.fdrepair.objectstore;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Stores each object as a file that only its owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty pages that another writer's fsync on the same file system may wait for. */
  private static final long SYNC_INTERVAL_BYTES = 1 << 20;

  @Override
  public String describeKey(String key) {
    return root.resolve(key).toString();
  }

  @Override
  public void putObject(String key, InputStream content) throws IOException {
    Path file = resolveKey(key);
    Path directory = requireNonNull(file.getParent());
    createDirectory(directory);
    Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
    try {
      writeFile(temporaryFile, new YieldingStream(content));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncDirectory(directory);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return Files.newInputStream(resolveKey(key));
  }

  @Override
  public OptionalLong findSize(String key) throws IOException {
    try {
      return OptionalLong.of(Files.size(resolveKey(key)));
    } catch (NoSuchFileException _) {
      return OptionalLong.empty();
    }
  }

  @Override
  public List<String> listNames(String directory) throws IOException {
    try (Stream<Path> entries = Files.list(resolveKey(directory))) {
      return entries
          .filter(Files::isRegularFile)
          .map(entry -> entry.getFileName().toString())
          .filter(name -> !ObjectKeys.isHidden(name))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public List<String> listKeys(String directory) throws IOException {
    try (Stream<Path> entries = Files.walk(resolveKey(directory))) {
      return entries
          .filter(Files::isRegularFile)
          .map(entry -> root.relativize(entry).toString())
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(resolveKey(key));
  }

  @Override
  public void close() {}

  private Path resolveKey(String key) {
    return root.resolve(ObjectKeys.checkKey(key));
  }

  private static void writeFile(Path file, InputStream content) throws IOException {
    try (FileChannel output = FileChannel.open(file, StandardOpenOption.WRITE)) {
      byte[] buffer = new byte[BUFFER_BYTES];
      long unsyncedBytes = 0;
      for (int length = content.read(buffer); length >= 0; length = content.read(buffer)) {
        ByteBuffer bytes = ByteBuffer.wrap(buffer, 0, length);
        while (bytes.hasRemaining()) {
          unsyncedBytes += output.write(bytes);
        }
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
          output.force(false);
          unsyncedBytes = 0;
        }
      }
      output.force(true);
    }
  }

  /** Creates {@code directory} and its parents durably. Other processes may do the same. */
  private static void createDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    Path parent = requireNonNull(directory.getParent());
    createDirectory(parent);
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException failure) {
      if (!Files.isDirectory(directory)) {
        throw failure;
      }
    }
    syncDirectory(parent);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
