package dev.fdrepair.sql.type;

import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.client.table.wire.ShortCopies;
import java.util.BitSet;

/** The bytes for which a cell may need an escape, quotes or an error. Immutable. */
public final class SpecialBytes {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final long controlPattern;
  private final long firstPattern;
  private final long secondPattern;
  private final long thirdPattern;

  /** The bytes below {@code controlLimit}, and three ASCII characters, which may be equal. */
  public SpecialBytes(int controlLimit, char first, char second, char third) {
    controlPattern = controlLimit * LOW_BITS;
    firstPattern = first * LOW_BITS;
    secondPattern = second * LOW_BITS;
    thirdPattern = third * LOW_BITS;
  }

  /** Returns false if none is below {@code length}. It reads up to a word beyond that. */
  public boolean mayOccurIn(byte[] bytes, int length) {
    long flags = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      flags |= flagBytes(ShortCopies.loadWord(bytes, offset));
    }
    return flags != 0;
  }

  /** Adds the rows below {@code rowCount} whose cell has a special byte to {@code rows}. */
  public void findRows(ColumnCells cells, int rowCount, BitSet rows) {
    var entries = new BitSet();
    byte[] bytes = cells.getBytes();
    for (int entry = 0; entry < cells.getEntryCount(); entry++) {
      if (hasSpecialByte(bytes, cells.getOffset(entry), cells.getLength(entry))) {
        entries.set(entry);
      }
    }
    for (int row = 0; row < rowCount && !entries.isEmpty(); row++) {
      if (entries.get(cells.getEntry(row))) {
        rows.set(row);
      }
    }
  }

  /** Tests two words at a time, because most cells then need no unpredictable branch. */
  private boolean hasSpecialByte(byte[] bytes, int offset, int length) {
    int start = 0;
    do {
      int index =
          Long.numberOfTrailingZeros(flagBytes(ShortCopies.loadWord(bytes, offset + start)));
      int secondIndex =
          Long.numberOfTrailingZeros(
              flagBytes(ShortCopies.loadWord(bytes, offset + start + Long.BYTES)));
      int plainCount = (index + (secondIndex & -(index / Long.SIZE))) / Byte.SIZE;
      if (plainCount < Math.min(length - start, 2 * Long.BYTES)) {
        return true;
      }
      start += 2 * Long.BYTES;
    } while (start < length);
    return false;
  }

  /** The lowest bit of the result is in the first special byte of {@code word}. */
  private long flagBytes(long word) {
    return ((word - controlPattern)
            | ((word ^ firstPattern) - LOW_BITS)
            | ((word ^ secondPattern) - LOW_BITS)
            | ((word ^ thirdPattern) - LOW_BITS))
        & ~word
        & HIGH_BITS;
  }
}
