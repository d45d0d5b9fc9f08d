package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.table.Recency;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A growing list of tallies in one array. Their counts may be negative. Not thread-safe. */
final class TallyList {
  private final TallyFormat format;

  /** A tally's fields are its row count, its weight if that can differ, and its recencies. */
  private final int weightOffset;

  private final int recencyCount;
  private final int fieldCount;
  private long[] fields = LongArrays.EMPTY_ARRAY;
  private int size;

  TallyList(TallyFormat format) {
    this.format = format;
    weightOffset = format.isWeighted() ? 1 : 0;
    recencyCount = format.getPreferredColumns().size();
    fieldCount = 1 + weightOffset + recencyCount;
  }

  /** Adds to the tally at {@code index}, or appends one if {@code index} is the list's size. */
  void addTally(int index, Tally tally) {
    int offset = index * fieldCount;
    if (index == size) {
      fields = LongArrays.grow(fields, ++size * fieldCount);
      fields[offset] = 0;
      fields[offset + weightOffset] = 0;
      Arrays.fill(fields, offset + weightOffset + 1, offset + fieldCount, Recency.NONE);
    }
    fields[offset] += tally.rowCount();
    if (weightOffset > 0) {
      fields[offset + weightOffset] += tally.weight();
    }
    for (int i = 0; i < recencyCount; i++) {
      int field = offset + weightOffset + 1 + i;
      fields[field] = Math.max(fields[field], tally.recencies()[i]);
    }
  }

  long getRowCount(int index) {
    return fields[index * fieldCount];
  }

  long getWeight(int index) {
    return fields[index * fieldCount + weightOffset];
  }

  Tally getTally(int index) {
    int end = (index + 1) * fieldCount;
    return recencyCount == 0
        ? format.createTally(getRowCount(index), getWeight(index))
        : new Tally(
            getRowCount(index),
            getWeight(index),
            Arrays.copyOfRange(fields, end - recencyCount, end));
  }

  void clear() {
    size = 0;
  }
}
