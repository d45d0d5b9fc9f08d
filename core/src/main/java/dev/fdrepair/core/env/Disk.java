package dev.fdrepair.core.env;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A file system. Written bytes are durable after {@link OutputFile#sync}, and a creation, rename or
 * deletion after {@link Directory#sync}. Methods block and throw UncheckedIOException.
 *
 * <p>Linux marks the pages of a failed fsync as clean. They stay readable, and a second fsync
 * succeeds without writing them. After a failure the caller must write the data again or delete it.
 */
public interface Disk {
  /** Durably creates {@code directory} and its missing parents. */
  void createDirectories(Path directory);

  /** Opens {@code file} for appending after truncating it to {@code size}; creates it if absent. */
  OutputFile openForAppend(Path file, long size);

  /**
   * Maps an immutable file for reading, until {@code arena} is closed. The mapping survives the
   * file's deletion.
   */
  MemorySegment mapFile(Path file, Arena arena);

  /**
   * Creates a file of {@code length} zeros that nobody else reads, and maps it like {@link
   * #mapFile}, but writable.
   */
  default ByteBuffer mapScratchFile(Path file, int length, Arena arena) {
    return ByteBuffer.allocateDirect(length);
  }

  /** Throws CORRUPT_DATA if the file opens, but the device cannot read it. */
  byte[] readFile(Path file);

  long getFileSize(Path file);

  /** Advises that the fsynced content of {@code file} should not stay in memory. */
  default void evictFile(Path file) {}

  boolean exists(Path path);

  /** Returns the sorted names of the entries of {@code directory}, or none if it is absent. */
  List<String> listDirectory(Path directory);

  /** Atomically renames a file, replacing {@code target}. */
  void renameFile(Path source, Path target);

  /** Creates a hard link. Returns false if the file is gone or the file system has no links. */
  default boolean tryLinkFile(Path file, Path link) {
    return false;
  }

  /** Deletes a file or a directory tree, if it exists. */
  void deleteRecursively(Path path);

  /** Opens {@code directory}. A writer does so before the changes that it will fsync. */
  Directory openDirectory(Path directory);

  /** Fsyncs a directory that has no concurrent writer. */
  default void syncDirectory(Path directory) {
    try (Directory handle = openDirectory(directory)) {
      handle.sync();
    }
  }

  /** Returns the free space of the file system that holds {@code directory}. */
  long getUsableBytes(Path directory);

  /** Returns a text that a renamed file keeps, but a copy of it lacks, if the disk has one. */
  default Optional<String> findFileId(Path file) {
    return Optional.empty();
  }

  /** Creates a file without a name, which disappears when it is closed or the process ends. */
  TemporaryFile createTemporaryFile();

  /** Opens {@code file} as an empty file. */
  default OutputFile createFile(Path file) {
    return openForAppend(file, 0);
  }

  /** Durably replaces {@code file}. A crash leaves either the old or the new content. */
  default void writeFileAtomically(Path file, byte[] content) {
    writeFileAtomically(file, output -> output.append(ByteBuffer.wrap(content)));
  }

  /** Durably and atomically replaces {@code file} with what {@code writer} appends. */
  default void writeFileAtomically(Path file, Consumer<OutputFile> writer) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (OutputFile output = createFile(temporaryFile)) {
      writer.accept(output);
      output.sync();
    } catch (UncheckedIOException failure) {
      deleteRecursively(temporaryFile);
      throw failure;
    }
    try (Directory parent =
        openDirectory(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
      renameFile(temporaryFile, file);
      parent.sync();
    }
  }

  /**
   * An open directory. A failed fsync discards the pending changes of all of its writers, and Linux
   * reports that failure through every descriptor that was open at the time.
   */
  interface Directory extends AutoCloseable {
    /** Makes the changes durable. Fails if any fsync of the directory has since it was opened. */
    void sync();

    @Override
    void close();
  }

  /** Scratch data of one thread at a time. */
  interface TemporaryFile extends Closeable {
    void append(byte[] bytes) throws IOException;

    /** Returns the content, which is valid until the next call. The caller must not close it. */
    InputStream readContent() throws IOException;
  }

  /** An append-only file. {@link #sync} may run concurrently with {@link #append}. */
  interface OutputFile extends AutoCloseable {
    /** Appends all remaining bytes of {@code buffer}. */
    void append(ByteBuffer buffer);

    /**
     * May write zeros after the appended bytes. Later appends overwrite them, so that their fsyncs
     * need not update the file's metadata.
     */
    default void preallocateBytes(int byteCount) {}

    /** Makes every append that has returned durable. */
    void sync();

    @Override
    void close();
  }
}
