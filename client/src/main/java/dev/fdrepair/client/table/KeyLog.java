package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.DiskReserve;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The key columns of the rows that a scan has returned. Beyond its buffer, they go to a temporary
 * file, which is unlinked when it is opened. If that file cannot be written, only a later read of
 * the log fails, because most logs are never read. Not thread-safe.
 */
final class KeyLog implements AutoCloseable {
  private final Disk disk;
  private final int maxBufferBytes;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private Disk.@Nullable TemporaryFile file;
  private @Nullable FdRepairException writeFailure;
  private long cellCount;
  private long byteCount;

  KeyLog(Disk disk, int maxBufferBytes) {
    this.disk = disk;
    this.maxBufferBytes = maxBufferBytes;
  }

  long getCellCount() {
    return cellCount;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Whether every appended key can be read. */
  boolean isComplete() {
    return writeFailure == null;
  }

  void appendChunk(RowChunk keys) {
    if (writeFailure != null) {
      return;
    }
    cellCount += (long) keys.getRowCount() * keys.getColumnsCount();
    byteCount += keys.getSerializedSize();
    try {
      keys.writeDelimitedTo(buffer);
      if (buffer.size() > maxBufferBytes) {
        spillBuffer();
      }
    } catch (IOException | UncheckedIOException | DiskReserve.DiskFullException failure) {
      writeFailure = FdRepairException.from(failure);
      buffer.reset();
      close();
    }
  }

  void forEachChunk(Consumer<RowChunk> action) {
    if (writeFailure != null) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the scan must be repeated, because it could not save its keys in the temporary directory: "
              + writeFailure.getMessage(),
          writeFailure);
    }
    try {
      if (file != null) {
        readChunks(file.readContent(), action);
      }
      readChunks(new ByteArrayInputStream(buffer.toByteArray()), action);
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  @Override
  public void close() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  private void spillBuffer() throws IOException {
    // A node's temporary directory is often on the disk of its Raft logs.
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    DiskReserve.checkFreeSpace(disk, directory, directory, buffer.size());
    if (file == null) {
      file = disk.createTemporaryFile();
    }
    file.append(buffer.toByteArray());
    buffer.reset();
  }

  private static void readChunks(InputStream input, Consumer<RowChunk> action) throws IOException {
    for (RowChunk keys = RowChunk.parseDelimitedFrom(input);
        keys != null;
        keys = RowChunk.parseDelimitedFrom(input)) {
      action.accept(keys);
    }
  }
}
