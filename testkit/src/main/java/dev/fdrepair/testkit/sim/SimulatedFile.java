package dev.fdrepair.testkit.sim;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** The content of one simulated file. Only {@link #flipBit} changes the bytes of a mapping. */
final class SimulatedFile {
  private byte[] bytes;
  private int length;
  private byte[] syncedBytes;
  private int syncedLength;

  /** The length of the prefix that the current and the synced content share. */
  private int stableLength;

  /** The offsets of the bytes whose fsync failed. They are readable until the power is lost. */
  private final BitSet unwrittenOffsets = new BitSet();

  SimulatedFile(byte[] content) {
    bytes = content;
    syncedBytes = content;
    length = content.length;
    syncedLength = length;
    stableLength = length;
  }

  int getLength() {
    return length;
  }

  MemorySegment getContent() {
    return MemorySegment.ofArray(bytes).asSlice(0, length).asReadOnly();
  }

  byte[] copyContent() {
    return Arrays.copyOf(bytes, length);
  }

  void append(ByteBuffer buffer, int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
    buffer.get(bytes, length, byteCount);
    length += byteCount;
  }

  void truncate(int newLength) {
    bytes = Arrays.copyOf(copyContent(), newLength);
    length = newLength;
    stableLength = Math.min(stableLength, newLength);
    unwrittenOffsets.clear(newLength, Integer.MAX_VALUE);
  }

  /** Damages the content in place, so that existing mappings see it. */
  void flipBit(long bitIndex) {
    bytes[Math.toIntExact(bitIndex / Byte.SIZE)] ^= (byte) (1 << (bitIndex % Byte.SIZE));
  }

  /** Like Linux, marks the unsynced bytes as clean, so that no later fsync writes them. */
  void failSync() {
    unwrittenOffsets.set(stableLength, length);
  }

  void sync() {
    syncedBytes = bytes;
    syncedLength = length;
    stableLength = length;
  }

  /** Reverts to the synced content, or keeps a random prefix of the unsynced bytes. */
  void losePower(RandomGenerator random) {
    if (random.nextBoolean()) {
      bytes = syncedBytes;
      length = syncedLength;
    } else {
      length = random.nextInt(stableLength, length + 1);
    }
    truncate(length);
    unwrittenOffsets.stream().forEach(offset -> bytes[offset] = 0);
    unwrittenOffsets.clear();
    sync();
  }
}
