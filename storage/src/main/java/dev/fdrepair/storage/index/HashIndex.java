package dev.fdrepair.storage.index;

import com.google.common.math.IntMath;
import dev.fdrepair.core.table.ColumnIndex;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.column.InMemorySection;
import dev.fdrepair.storage.column.PackedInts;
import dev.fdrepair.storage.file.ReadBlocks;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.file.SectionBuffer;
import dev.fdrepair.storage.file.SectionReader;

/** The index of one encoded column, read directly from its section. Immutable. */
public final class HashIndex implements ColumnIndex {
  private static final int TAG_BITS = 8;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int MAX_ROWS_PER_BUCKET = 8;
  private static final int PROBE_BATCH_SIZE = 64;

  private final int bucketMask;
  private final PackedInts bucketOffsets;
  private final PackedInts entries;

  public HashIndex(SectionReader input) {
    bucketMask = (1 << input.readCount(Integer.SIZE - TAG_BITS)) - 1;
    bucketOffsets = new PackedInts(input);
    entries = new PackedInts(input);
  }

  /** Builds an index that is not stored. */
  public static HashIndex buildInMemory(ColumnVector column, int rowCount) {
    return ReadScope.readVerified(() -> {
      var buffer = new SectionBuffer();
      writeIndex(column, rowCount, buffer);
      return new HashIndex(InMemorySection.copyOf(buffer.getContent()).openReader());
    });
  }

  /** Appends the index of the first {@code rowCount} rows of {@code column}. */
  public static void writeIndex(ColumnVector column, int rowCount, SectionBuffer output) {
    int[] hashesByCode = new int[column.getDictionarySize()];
    column.visitDictionary((code, bytes, offset, length) ->
        hashesByCode[code] = ColumnIndex.hashValue(bytes, offset, length));
    int[] codes = new int[rowCount];
    column.readCodes(0, rowCount, codes);
    int bucketCount = IntMath.ceilingPowerOfTwo(Math.ceilDiv(rowCount, MAX_ROWS_PER_BUCKET));

    // A counting sort, in which each offset moves from the end of its bucket to the start.
    int[] offsets = new int[bucketCount + 1];
    for (int code : codes) {
      if (code != ColumnVector.NULL_CODE) {
        offsets[getBucket(hashesByCode[code], bucketCount - 1)]++;
      }
    }
    for (int bucket = 1; bucket <= bucketCount; bucket++) {
      offsets[bucket] += offsets[bucket - 1];
    }
    int[] entries = new int[offsets[bucketCount]];
    for (int row = rowCount - 1; row >= 0; row--) {
      if (codes[row] != ColumnVector.NULL_CODE) {
        int hash = hashesByCode[codes[row]];
        entries[--offsets[getBucket(hash, bucketCount - 1)]] =
            (row << TAG_BITS) | (hash & TAG_MASK);
      }
    }
    output.appendInt(Integer.numberOfTrailingZeros(bucketCount));
    PackedInts.writeValues(offsets, offsets.length, output);
    PackedInts.writeValues(entries, entries.length, output);
  }

  /** Locates a batch of buckets in a loop of its own, so that their cache misses overlap. */
  @Override
  public void visitCandidateRows(int[] valueHashes, int hashCount, CandidateVisitor visitor) {
    ReadBlocks reads = entries.getReads();
    long[] bounds = new long[Math.min(hashCount, PROBE_BATCH_SIZE)];
    for (int start = 0; start < hashCount; start += PROBE_BATCH_SIZE) {
      int count = Math.min(PROBE_BATCH_SIZE, hashCount - start);
      for (int i = 0; i < count; i++) {
        bounds[i] = bucketOffsets.getPair(getBucket(valueHashes[start + i], bucketMask), reads);
      }
      for (int i = 0; i < count; i++) {
        int tag = valueHashes[start + i] & TAG_MASK;
        int end = (int) (bounds[i] >>> Integer.SIZE);
        for (int index = (int) bounds[i]; index < end; index++) {
          int entry = entries.get(index, reads);
          if ((entry & TAG_MASK) == tag) {
            visitor.visitRow(start + i, entry >>> TAG_BITS);
          }
        }
      }
    }
  }

  private static int getBucket(int hash, int bucketMask) {
    return (hash >>> TAG_BITS) & bucketMask;
  }
}
