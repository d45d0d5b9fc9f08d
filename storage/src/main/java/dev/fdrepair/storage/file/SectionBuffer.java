package dev.fdrepair.storage.file;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A reusable, growing buffer in which one section is encoded. Confined to one thread. */
public final class SectionBuffer {
  private static final int INITIAL_CAPACITY = 64;

  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY).order(ByteOrder.LITTLE_ENDIAN);

  public void appendInt(int value) {
    reserveBytes(Integer.BYTES);
    buffer.putInt(value);
  }

  public void appendLong(long value) {
    reserveBytes(Long.BYTES);
    buffer.putLong(value);
  }

  public void appendBytes(byte[] bytes, int length) {
    reserveBytes(length);
    buffer.put(bytes, 0, length);
  }

  /** Returns a view of the appended bytes, which is valid until the next modification. */
  public MemorySegment getContent() {
    return MemorySegment.ofBuffer(buffer.slice(0, buffer.position()));
  }

  public void clear() {
    buffer.clear();
  }

  private void reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
  }
}
