package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The key columns of the rows that a scan has returned. Beyond its buffer, they go to a temporary
 * file, which is unlinked when it is opened. Not thread-safe.
 */
final class KeyLog implements AutoCloseable {
  private final Disk disk;
  private final int maxBufferBytes;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private Disk.@Nullable TemporaryFile file;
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

  void appendChunk(RowChunk keys) {
    cellCount += (long) keys.getRowCount() * keys.getColumnsCount();
    byteCount += keys.getSerializedSize();
    try {
      keys.writeDelimitedTo(buffer);
      if (buffer.size() > maxBufferBytes) {
        spillBuffer();
      }
    } catch (IOException | UncheckedIOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  void forEachChunk(Consumer<RowChunk> action) {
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
