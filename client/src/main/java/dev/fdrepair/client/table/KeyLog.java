package dev.fdrepair.client.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.core.FdRepairException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The key columns of the rows that a scan has returned. Beyond its buffer, they go to a temporary
 * file, which is unlinked when it is opened. Not thread-safe.
 */
final class KeyLog implements AutoCloseable {
  private final int maxBufferBytes;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private @Nullable FileChannel file;
  private long cellCount;
  private long byteCount;

  KeyLog(int maxBufferBytes) {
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
    } catch (IOException failure) {
      throw FdRepairException.from(failure);
    }
  }

  void forEachChunk(Consumer<RowChunk> action) {
    try {
      if (file != null) {
        readChunks(new BufferedInputStream(Channels.newInputStream(file.position(0))), action);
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
      file =
          FileChannel.open(
              Files.createTempFile("fdrepair-scan", ".keys"), READ, WRITE, DELETE_ON_CLOSE);
    }
    buffer.writeTo(Channels.newOutputStream(file.position(file.size())));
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
