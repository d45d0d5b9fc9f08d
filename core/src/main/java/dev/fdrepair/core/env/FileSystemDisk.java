package dev.fdrepair.core.env;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@link Disk} of a real process. */
public final class FileSystemDisk implements Disk {
  private static final byte[] ZEROS = new byte[1 << 16];

  /** The JDK copies a heap buffer into a cached direct buffer of the same size on every write. */
  private static final int MAX_WRITE_BYTES = 1 << 20;

  @Override
  public void createDirectories(Path directory) {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      runUnchecked(() -> Files.createDirectories(directory));
      try {
        syncDirectory(parent);
      } catch (UncheckedIOException failure) {
        // The next call would take the existing directory for a durable one.
        runUnchecked(() -> Files.delete(directory));
        throw failure;
      }
    } else if (parent != null && Files.isWritable(parent) && Files.isReadable(parent)) {
      // The process that created the directory may have been killed before its fsync.
      syncDirectory(parent);
    }
  }

  @Override
  public OutputFile openForAppend(Path file, long size) {
    return callUnchecked(() -> {
      FileChannel channel =
          FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      return new ChannelOutputFile(channel.truncate(size).position(size));
    });
  }

  @Override
  public MemorySegment mapFile(Path file, Arena arena) {
    return callUnchecked(() -> {
      try (FileChannel channel = FileChannel.open(file)) {
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      }
    });
  }

  /** Writes the zeros, so that a full disk fails here and not at a later access to the mapping. */
  @Override
  public ByteBuffer mapScratchFile(Path file, int length, Arena arena) {
    try (OutputFile output = createFile(file)) {
      for (int remaining = length; remaining > 0; remaining -= ZEROS.length) {
        output.append(ByteBuffer.wrap(ZEROS, 0, Math.min(remaining, ZEROS.length)));
      }
    }
    return callUnchecked(() -> {
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        return channel.map(FileChannel.MapMode.READ_WRITE, 0, length, arena).asByteBuffer();
      }
    });
  }

  @Override
  public byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (FileSystemException | ClosedChannelException failure) {
      throw new UncheckedIOException(failure);
    } catch (IOException failure) {
      throw new FdRepairException(
          ErrorCode.CORRUPT_DATA, "cannot read " + file + ": " + failure.getMessage(), failure);
    }
  }

  @Override
  public long getFileSize(Path file) {
    return callUnchecked(() -> Files.size(file));
  }

  @Override
  public void evictFile(Path file) {
    PageCache.evictFile(file);
  }

  @Override
  public boolean exists(Path path) {
    return callUnchecked(() -> {
      try {
        path.getFileSystem().provider().checkAccess(path);
        return true;
      } catch (NoSuchFileException _) {
        return false;
      }
    });
  }

  @Override
  public List<String> listDirectory(Path directory) {
    return callUnchecked(() -> {
      try (Stream<Path> entries = Files.list(directory)) {
        return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
      } catch (NoSuchFileException _) {
        return List.of();
      }
    });
  }

  @Override
  public void renameFile(Path source, Path target) {
    runUnchecked(() -> Files.move(source, target, StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public boolean tryLinkFile(Path file, Path link) {
    try {
      Files.createLink(link, file);
      return true;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  @Override
  public void deleteRecursively(Path path) {
    if (Files.isDirectory(path)) {
      runUnchecked(() -> MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE));
    } else {
      runUnchecked(() -> Files.deleteIfExists(path));
    }
  }

  @Override
  public TemporaryFile createTemporaryFile() {
    return callUnchecked(() ->
        new UnlinkedFile(
            FileChannel.open(
                Files.createTempFile("fdrepair", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)));
  }

  @Override
  public Directory openDirectory(Path directory) {
    return new ChannelDirectory(callUnchecked(() -> FileChannel.open(directory)));
  }

  /** The creation time tells a new file from a deleted one whose inode it has got. */
  @Override
  public Optional<String> findFileId(Path file) {
    try {
      Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
      return Optional.of(
          attributes.get("ino")
              + "-"
              + ((FileTime) requireNonNull(attributes.get("creationTime"))).toMillis());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public long getUsableBytes(Path directory) {
    return directory.toFile().getUsableSpace();
  }

  private static <T> T callUnchecked(IoSupplier<T> supplier) {
    try {
      return supplier.get();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void runUnchecked(IoAction action) {
    try {
      action.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private interface IoSupplier<T> {
    T get() throws IOException;
  }

  private interface IoAction {
    void run() throws IOException;
  }

  private record ChannelOutputFile(FileChannel channel) implements OutputFile {
    @Override
    public void append(ByteBuffer buffer) {
      while (buffer.hasRemaining()) {
        ByteBuffer slice =
            buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_WRITE_BYTES));
        buffer.position(buffer.position() + callUnchecked(() -> channel.write(slice)));
      }
    }

    @Override
    public void preallocateBytes(int byteCount) {
      runUnchecked(() -> channel.write(ByteBuffer.allocate(byteCount), channel.position()));
    }

    @Override
    public void sync() {
      runUnchecked(() -> channel.force(false));
    }

    @Override
    public void close() {
      runUnchecked(channel::close);
    }
  }

  private record ChannelDirectory(FileChannel channel) implements Directory {
    @Override
    public void sync() {
      runUnchecked(() -> channel.force(true));
    }

    @Override
    public void close() {
      runUnchecked(channel::close);
    }
  }

  private record UnlinkedFile(FileChannel channel) implements TemporaryFile {
    @Override
    public void append(byte[] bytes) throws IOException {
      Channels.newOutputStream(channel.position(channel.size())).write(bytes);
    }

    @Override
    public InputStream readContent() throws IOException {
      return new BufferedInputStream(Channels.newInputStream(channel.position(0)));
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
