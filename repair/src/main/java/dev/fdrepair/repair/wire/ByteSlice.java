package dev.fdrepair.repair.wire;

import dev.fdrepair.core.Hashes;
import java.util.Arrays;
import java.util.Objects;

/** A view of the bytes {@code [start, end)} of an array. {@link #hasSameBytes} compares content. */
public record ByteSlice(byte[] array, int start, int end) {
  public static final ByteSlice EMPTY = of(new byte[0]);

  public static ByteSlice of(byte[] array) {
    return new ByteSlice(array, 0, array.length);
  }

  public int getLength() {
    return end - start;
  }

  public boolean hasSameBytes(ByteSlice other) {
    return Arrays.equals(array, start, end, other.array, other.start, other.end);
  }

  public int compareBytes(ByteSlice other) {
    return Arrays.compareUnsigned(array, start, end, other.array, other.start, other.end);
  }

  /** Returns a view of the bytes from the index {@code from} to before {@code to} of this slice. */
  public ByteSlice getRange(int from, int to) {
    Objects.checkFromToIndex(from, to, getLength());
    return new ByteSlice(array, start + from, start + to);
  }

  public int getCommonPrefixLength(ByteSlice other) {
    int mismatch = Arrays.mismatch(array, start, end, other.array, other.start, other.end);
    return mismatch < 0 ? getLength() : mismatch;
  }

  public int getCommonSuffixLength(ByteSlice other) {
    int maxLength = Math.min(getLength(), other.getLength());
    int length = 0;
    while (length < maxLength && array[end - length - 1] == other.array[other.end - length - 1]) {
      length++;
    }
    return length;
  }

  /** Returns a hash that is equal on all workers. */
  public long hashBytes() {
    return Hashes.hashStable(array, start, end - start);
  }

  public MessageReader openReader() {
    return new MessageReader(array, start, end);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, start, end);
  }
}
