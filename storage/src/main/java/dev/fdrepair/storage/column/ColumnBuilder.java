package dev.fdrepair.storage.column;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.file.SectionBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Dictionary-codes the cells of one column. It allocates only when an array grows, and {@link
 * #clear} keeps the arrays for the next segment. Confined to one thread.
 */
public final class ColumnBuilder {
  /** An entry's offset, and its hash slots at the table's mean load. */
  private static final int ENTRY_OVERHEAD_BYTES = 20;

  private static final int INITIAL_CAPACITY = 16;
  private static final long HASH_MASK = -1L << Integer.SIZE;

  private final ByteStrings entries = new ByteStrings();

  /** Linear probing; a slot is the high half of a value's hash above its code, or 0 if empty. */
  private long[] slots = new long[INITIAL_CAPACITY];

  private int[] codes = new int[INITIAL_CAPACITY];
  private int rowCount;

  public ColumnBuilder() {
    entries.endString(0);
  }

  public void addNull() {
    addCode(ColumnVector.NULL_CODE);
  }

  public void addBytes(byte[] bytes, int offset, int length) {
    addCode(findOrAddEntry(bytes, offset, length));
  }

  public void addValue(@Nullable Value value) {
    if (value == null) {
      addNull();
    } else {
      addBytes(value.getBytes(), 0, value.getLength());
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getCode(int row) {
    return codes[row];
  }

  /** Returns a copy of a cell that is not NULL. */
  public Value getValue(int row) {
    int code = codes[row];
    return Value.wrap(
        Arrays.copyOfRange(
            entries.getBytes(), entries.getOffset(code), entries.getOffset(code + 1)));
  }

  public long hashCell(int row, Hasher64 hasher) {
    int start = entries.getOffset(codes[row]);
    return hasher.hashBytesToLong(
        entries.getBytes(), start, entries.getOffset(codes[row] + 1) - start);
  }

  /** Returns the heap bytes that the cells occupy, without the arrays' spare capacity. */
  public long estimateHeapBytes() {
    return entries.getByteCount()
        + (long) entries.getCount() * ENTRY_OVERHEAD_BYTES
        + (long) rowCount * Integer.BYTES;
  }

  public void writeColumn(Compression compression, SectionBuffer output) {
    ValueDictionary.writeEntries(entries, compression, output);
    int distinctCount = entries.getCount() - 1;
    if (2 * distinctCount >= rowCount) {
      output.appendInt(EncodedColumn.FIRST_OCCURRENCE_ENCODING);
      FirstOccurrenceCodes.writeCodes(codes, rowCount, output);
    } else {
      output.appendInt(EncodedColumn.PACKED_ENCODING);
      PackedInts.writeValues(codes, rowCount, output);
    }
  }

  public void clear() {
    entries.clear();
    entries.endString(0);
    Arrays.fill(slots, 0);
    rowCount = 0;
  }

  private void addCode(int code) {
    if (rowCount == codes.length) {
      codes = Arrays.copyOf(codes, 2 * rowCount);
    }
    codes[rowCount++] = code;
  }

  private int findOrAddEntry(byte[] bytes, int offset, int length) {
    long hashBits = Hashes.hashStable(bytes, offset, length) << Integer.SIZE;
    int index = getHomeIndex(hashBits);
    for (long slot = slots[index]; slot != 0; slot = slots[index]) {
      if ((slot & HASH_MASK) == hashBits
          && entries.matchesString((int) slot, bytes, offset, length)) {
        return (int) slot;
      }
      index = (index + 1) & (slots.length - 1);
    }
    int code = entries.getCount();
    entries.addString(bytes, offset, length);
    slots[index] = hashBits | code;
    if (2 * code > slots.length) {
      growSlots();
    }
    return code;
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        int index = getHomeIndex(slot);
        while (slots[index] != 0) {
          index = (index + 1) & (slots.length - 1);
        }
        slots[index] = slot;
      }
    }
  }

  private int getHomeIndex(long slot) {
    return (int) (slot >>> Integer.SIZE) & (slots.length - 1);
  }
}
