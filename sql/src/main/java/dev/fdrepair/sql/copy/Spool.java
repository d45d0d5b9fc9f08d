package dev.fdrepair.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.sql.type.SqlException;
import dev.fdrepair.sql.type.SqlState;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * The data of a COPY FROM in an unlinked file. A load reads it again after a node failure, and a
 * slow client does not hold the table's lock. One thread at a time uses it.
 */
public final class Spool implements AutoCloseable {
  private static final int SPACE_CHECK_BYTES = 1 << 20;

  /** The JDK caches a direct buffer of the largest transfer until the connection's thread ends. */
  private static final int MAX_TRANSFER_BYTES = 1 << 16;

  private final FileChannel file;
  private final FileStore fileStore;
  private long size;

  public Spool(Path directory) {
    try {
      this.fileStore = Files.getFileStore(directory);
      this.file =
          FileChannel.open(
              Files.createTempFile(directory, "copy", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public long getSize() {
    return size;
  }

  /**
   * Appends {@code chunk}, unless the file is larger than the space that it leaves to the shards.
   */
  public void appendChunk(ByteBuffer chunk) {
    try {
      long oldSize = size;
      while (chunk.hasRemaining()) {
        int byteCount =
            file.write(
                chunk.slice(chunk.position(), Math.min(chunk.remaining(), MAX_TRANSFER_BYTES)));
        chunk.position(chunk.position() + byteCount);
        size += byteCount;
      }
      if (oldSize / SPACE_CHECK_BYTES != size / SPACE_CHECK_BYTES
          && size > fileStore.getUsableSpace()) {
        throw new SqlException(
            SqlState.DISK_FULL,
            "the COPY data of %d bytes exceeds half of the node's free disk space",
            size);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the text from its beginning. The caller must not close the reader. */
  Reader openReader() {
    try {
      return Channels.newReader(file.position(0), UTF_8.newDecoder(), MAX_TRANSFER_BYTES);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
