package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** An append-only list of byte strings in one array. Not thread-safe. */
final class ByteStringList {
  private final MessageWriter bytes = new MessageWriter();
  private int[] offsets = new int[1];
  private int size;

  int getSize() {
    return size;
  }

  void addString(ByteSlice string) {
    bytes.writeRawBytes(string);
    offsets = IntArrays.grow(offsets, ++size + 1);
    offsets[size] = bytes.getSize();
  }

  /** Returns a view that is valid until the list is cleared. */
  ByteSlice getString(int index) {
    return bytes.getSlice(offsets[index], offsets[index + 1]);
  }

  void clear() {
    bytes.clear();
    size = 0;
  }
}
