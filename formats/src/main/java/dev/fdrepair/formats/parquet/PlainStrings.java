package dev.fdrepair.formats.parquet;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.io.api.Binary;

/**
 * Strings in Parquet's plain encoding, in which each follows its length. A string is addressed by
 * the offset of that length. Not thread-safe.
 */
final class PlainStrings {
  private static final VarHandle LENGTHS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int byteCount;
  private int count;

  PlainStrings(int capacityBytes) {
    bytes = new byte[capacityBytes];
  }

  void addString(byte[] source, int offset, int length) {
    int endOffset = byteCount + Integer.BYTES + length;
    if (endOffset > bytes.length) {
      bytes = ByteArrays.grow(bytes, endOffset, byteCount);
    }
    LENGTHS.set(bytes, byteCount, length);
    System.arraycopy(source, offset, bytes, byteCount + Integer.BYTES, length);
    byteCount = endOffset;
    count++;
  }

  void copyString(int offset, PlainStrings target) {
    target.addString(bytes, offset + Integer.BYTES, getLength(offset));
  }

  int getCount() {
    return count;
  }

  int getByteCount() {
    return byteCount;
  }

  int getEndOffset(int offset) {
    return offset + Integer.BYTES + getLength(offset);
  }

  boolean equalsString(int offset, byte[] other, int otherOffset, int length) {
    return Arrays.equals(
        bytes,
        offset + Integer.BYTES,
        getEndOffset(offset),
        other,
        otherOffset,
        otherOffset + length);
  }

  /** Returns copies of the least and the greatest string, or nothing if there is none. */
  List<Binary> findExtremes() {
    int minOffset = 0;
    int maxOffset = 0;
    for (int offset = 0; offset < byteCount; offset = getEndOffset(offset)) {
      if (compareStrings(offset, minOffset) < 0) {
        minOffset = offset;
      } else if (compareStrings(offset, maxOffset) > 0) {
        maxOffset = offset;
      }
    }
    return count == 0 ? List.of() : List.of(toBinary(minOffset), toBinary(maxOffset));
  }

  /** Returns a view that is valid until the next change. */
  BytesInput getRange(int startOffset, int endOffset) {
    return BytesInput.from(bytes, startOffset, endOffset - startOffset);
  }

  private int compareStrings(int offset, int otherOffset) {
    return Arrays.compareUnsigned(
        bytes,
        offset + Integer.BYTES,
        getEndOffset(offset),
        bytes,
        otherOffset + Integer.BYTES,
        getEndOffset(otherOffset));
  }

  int getLength(int offset) {
    return (int) LENGTHS.get(bytes, offset);
  }

  private Binary toBinary(int offset) {
    return Binary.fromConstantByteArray(
        Arrays.copyOfRange(bytes, offset + Integer.BYTES, getEndOffset(offset)));
  }
}
