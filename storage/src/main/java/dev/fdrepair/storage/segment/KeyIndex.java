package dev.fdrepair.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;
import dev.fdrepair.storage.file.SectionSlice;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A segment's hash table from key hashes to candidate rows. Immutable. */
final class KeyIndex {
  private static final int PROBE_BATCH_SIZE = 512;
  private static final int ROW_BITS = 20;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;
  static final int MAX_ROW_COUNT = ROW_MASK;

  private final int slotCount;
  private final SectionSlice slots;

  /** Null in a file before version 8. */
  private final @Nullable KeyFilter filter;

  KeyIndex(SectionReader input) {
    slotCount = input.readCount(getSlotCount(MAX_ROW_COUNT));
    slots = input.readSlice((long) slotCount * Integer.BYTES);
    filter = input.getRemainingBytes() > 0 ? new KeyFilter(input) : null;
  }

  static void writeIndex(long[] keyHashes, BitSet excludedRows, SectionBuffer output) {
    checkArgument(keyHashes.length <= MAX_ROW_COUNT, "too many rows: %s", keyHashes.length);
    int[] slots = new int[getSlotCount(keyHashes.length)];
    for (int row = 0; row < keyHashes.length; row++) {
      if (!excludedRows.get(row)) {
        int index = Hashes.getBucket(keyHashes[row], slots.length);
        while (slots[index] != 0) {
          index = index + 1 == slots.length ? 0 : index + 1;
        }
        slots[index] = getTagBits(keyHashes[row]) | (row + 1);
      }
    }
    output.appendInt(slots.length);
    for (int slot : slots) {
      output.appendInt(slot);
    }
    KeyFilter.writeFilter(keyHashes, excludedRows, output);
  }

  boolean mayContainUnverified(long keyHash) {
    return filter == null || filter.mayContain(keyHash, ReadBlocks.UNTRACKED);
  }

  /** Returns the lowest candidate row that {@code isMatch} accepts, or {@link Segment#NO_ROW}. */
  int findRow(long keyHash, IntPredicate isMatch) {
    ReadBlocks reads = slots.getReads();
    if (filter != null && !filter.mayContain(keyHash, reads)) {
      return Segment.NO_ROW;
    }
    int tagBits = getTagBits(keyHash);
    int index = Hashes.getBucket(keyHash, slotCount);
    for (int probeCount = 0; probeCount < slotCount; probeCount++) {
      int slot = readSlot(index, reads);
      if (slot == 0) {
        break;
      }
      int row = (slot & ROW_MASK) - 1;
      if ((slot & ~ROW_MASK) == tagBits && isMatch.test(row)) {
        return row;
      }
      index = index + 1 == slotCount ? 0 : index + 1;
    }
    return Segment.NO_ROW;
  }

  /** Visits every row that may have one of the first {@code count} hashes. */
  void visitCandidateRows(long[] keyHashes, int count, ColumnIndex.CandidateVisitor visitor) {
    ReadBlocks reads = slots.getReads();
    reads.expectAccesses(count);
    int[] indexes = new int[Math.min(count, PROBE_BATCH_SIZE)];
    int[] firstSlots = new int[indexes.length];
    for (int start = 0; start < count; start += PROBE_BATCH_SIZE) {
      int probeCount = Math.min(count - start, PROBE_BATCH_SIZE);
      if (filter == null) {
        for (int i = 0; i < probeCount; i++) {
          indexes[i] = start + i;
        }
      } else {
        probeCount = filter.selectHashes(keyHashes, start, start + probeCount, indexes);
      }
      // A loop without branches lets the cache misses overlap.
      for (int i = 0; i < probeCount; i++) {
        firstSlots[i] = readSlot(Hashes.getBucket(keyHashes[indexes[i]], slotCount), reads);
      }
      for (int i = 0; i < probeCount; i++) {
        visitSlots(indexes[i], keyHashes[indexes[i]], firstSlots[i], reads, visitor);
      }
    }
    if (filter != null) {
      filter.recordReads(keyHashes, count, reads);
    }
  }

  private void visitSlots(
      int hashIndex,
      long keyHash,
      int firstSlot,
      ReadBlocks reads,
      ColumnIndex.CandidateVisitor visitor) {
    int tagBits = getTagBits(keyHash);
    int index = Hashes.getBucket(keyHash, slotCount);
    int slot = firstSlot;
    for (int probeCount = 0; slot != 0 && probeCount < slotCount; probeCount++) {
      if ((slot & ~ROW_MASK) == tagBits) {
        visitor.visitRow(hashIndex, (slot & ROW_MASK) - 1);
      }
      index = index + 1 == slotCount ? 0 : index + 1;
      slot = readSlot(index, reads);
    }
  }

  /**
   * Returns the rows from the first slot to the end of the probe sequence of {@code maxKeyHash}.
   */
  int[] findRowsUpTo(long maxKeyHash) {
    ReadBlocks reads = slots.getReads();
    int lastBucket = Hashes.getBucket(maxKeyHash, slotCount);
    IntStream.Builder rows = IntStream.builder();
    for (int index = 0; index < slotCount; index++) {
      int slot = readSlot(index, reads);
      if (slot != 0) {
        rows.add((slot & ROW_MASK) - 1);
      } else if (index >= lastBucket) {
        break;
      }
    }
    return rows.build().sorted().toArray();
  }

  private int readSlot(int index, ReadBlocks reads) {
    return slots.readInt((long) index * Integer.BYTES, reads);
  }

  private static int getSlotCount(int rowCount) {
    return rowCount + rowCount / 2 + 1;
  }

  private static int getTagBits(long keyHash) {
    return (int) keyHash << ROW_BITS;
  }
}
