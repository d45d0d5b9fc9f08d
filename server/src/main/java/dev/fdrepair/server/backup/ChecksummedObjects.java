package dev.fdrepair.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.objectstore.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends a checksum to each object of a store, and verifies it. It covers the key too, so an
 * object is valid only under its own name. Methods block, and are thread-safe.
 */
record ChecksummedObjects(ObjectStore store) {
  private static final int CHECKSUM_BYTES = 32;
  private static final int BUFFER_BYTES = 256 << 10;

  /**
   * Whether the object can be read, and has the size that {@code byteCount} bytes of content give.
   */
  boolean hasObject(String key, long byteCount) throws IOException {
    return store.findReadableSize(key).equals(OptionalLong.of(byteCount + CHECKSUM_BYTES));
  }

  /** Stores {@code content}, unless {@code finalCheck}, which runs after reading it, throws. */
  void writeObject(String key, InputStream content, Runnable finalCheck) throws IOException {
    Hasher hasher = createHasher(key);
    store.putObject(
        key,
        new InputStream() {
          private @Nullable InputStream checksum;

          @Override
          public int read() throws IOException {
            byte[] bytes = new byte[1];
            return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
          }

          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            if (checksum == null) {
              int readCount = content.read(buffer, offset, length);
              if (readCount >= 0) {
                hasher.putBytes(buffer, offset, readCount);
                return readCount;
              }
              finalCheck.run();
              checksum = new ByteArrayInputStream(hasher.hash().asBytes());
            }
            return checksum.read(buffer, offset, length);
          }
        });
  }

  /**
   * Passes the content to {@code consumer} in chunks, which are valid only once this method has
   * returned. Throws INVALID_INPUT if the object is missing or damaged.
   */
  void readObject(String key, Consumer<ByteBuffer> consumer) throws IOException {
    Hasher hasher = createHasher(key);
    byte[] buffer = new byte[BUFFER_BYTES + CHECKSUM_BYTES];
    try (InputStream input = store.openObject(key)) {
      int length = input.readNBytes(buffer, 0, buffer.length);
      while (length > CHECKSUM_BYTES) {
        int contentLength = length - CHECKSUM_BYTES;
        hasher.putBytes(buffer, 0, contentLength);
        consumer.accept(ByteBuffer.wrap(buffer, 0, contentLength));
        System.arraycopy(buffer, contentLength, buffer, 0, CHECKSUM_BYTES);
        length = CHECKSUM_BYTES + input.readNBytes(buffer, CHECKSUM_BYTES, BUFFER_BYTES);
      }
      if (!Arrays.equals(hasher.hash().asBytes(), Arrays.copyOf(buffer, length))) {
        throw createDamageError(key, "fails its checksum");
      }
    } catch (NoSuchFileException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT, store.describeKey(key) + " is missing", failure);
    }
  }

  FdRepairException createDamageError(String key, String problem) {
    return new FdRepairException(ErrorCode.INVALID_INPUT, store.describeKey(key) + " " + problem);
  }

  private static Hasher createHasher(String key) {
    return Hashing.sha256().newHasher().putString(key, UTF_8);
  }
}
