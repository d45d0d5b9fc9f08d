package dev.fdrepair.storage.column;

import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.ValueDecoder;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/** Concatenates the two parts of {@link SplitEntries}. Confined to one thread. */
final class PrefixedDecoder implements ValueDecoder {
  private static final int MAX_CHUNK_ENTRY_COUNT = 128;

  private final ColumnVector prefixes;
  private final ValueDecoder prefixDecoder;
  private final ValueDecoder suffixDecoder;
  private final int[] prefixRows = new int[MAX_CHUNK_ENTRY_COUNT];
  private final int[] prefixCodes = new int[MAX_CHUNK_ENTRY_COUNT];
  private final int[] offsets = new int[MAX_CHUNK_ENTRY_COUNT + 1];
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;

  /** Row i of {@code prefixes} belongs to code i + 1. */
  PrefixedDecoder(ColumnVector prefixes, ValueDecoder suffixDecoder) {
    this.prefixes = prefixes;
    this.prefixDecoder = prefixes.createDecoder();
    this.suffixDecoder = suffixDecoder;
  }

  @Override
  public int decodeChunk(int[] codes, int start, int end) {
    int suffixCount =
        suffixDecoder.decodeChunk(codes, start, Math.min(end, start + MAX_CHUNK_ENTRY_COUNT));
    for (int i = 0; i < suffixCount; i++) {
      prefixRows[i] = Math.max(0, codes[start + i] - 1);
    }
    prefixes.gatherCodes(prefixRows, suffixCount, prefixCodes);
    for (int i = 0; i < suffixCount; i++) {
      if (codes[start + i] == ColumnVector.NULL_CODE) {
        prefixCodes[i] = ColumnVector.NULL_CODE;
      }
    }
    int count = prefixDecoder.decodeChunk(prefixCodes, 0, suffixCount);
    bytes =
        ByteArrays.grow(
            bytes,
            countBytes(prefixDecoder, count)
                + countBytes(suffixDecoder, count)
                + ColumnBuilder.SHORT_VALUE_BYTES,
            0);
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = copyEntry(suffixDecoder, i, copyEntry(prefixDecoder, i, offsets[i]));
    }
    return count;
  }

  @Override
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int[] getOffsets() {
    return offsets;
  }

  private static int countBytes(ValueDecoder source, int entryCount) {
    return source.getOffsets()[entryCount] - source.getOffsets()[0];
  }

  /** Returns the offset after the copy. */
  private int copyEntry(ValueDecoder source, int index, int targetOffset) {
    int offset = source.getOffsets()[index];
    int length = source.getOffsets()[index + 1] - offset;
    System.arraycopy(source.getBytes(), offset, bytes, targetOffset, length);
    return targetOffset + length;
  }
}
