package dev.fdrepair.repair.wire;

import dev.fdrepair.core.Value;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/** An append-only list of byte strings in one array. Not thread-safe. */
public final class ByteStringList {
  private final MessageWriter bytes = new MessageWriter();
  private int[] offsets = new int[1];
  private int size;

  public int getSize() {
    return size;
  }

  public void addString(ByteSlice string) {
    bytes.writeRawBytes(string);
    endString();
  }

  /** Adds the wire encoding of {@code value}. */
  public void addEncodedValue(@Nullable Value value) {
    bytes.writeValue(value);
    endString();
  }

  /** Returns a view that is valid until the list is cleared. */
  public ByteSlice getString(int index) {
    return bytes.getSlice(offsets[index], offsets[index + 1]);
  }

  public void clear() {
    bytes.clear();
    size = 0;
  }

  private void endString() {
    offsets = IntArrays.grow(offsets, ++size + 1);
    offsets[size] = bytes.getSize();
  }
}
