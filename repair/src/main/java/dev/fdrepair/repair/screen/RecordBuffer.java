package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one thread's <em>records</em> of one screen input: the key hash, source and fingerprint
 * of each source that has to be sorted.
 *
 * <p>A record is two words, of which the second is the fingerprint. Here, the first has the key
 * hash above the source's offset in its run. After {@link #distributeRecords} it has the key hash,
 * without the leading bits that select the <em>partition</em>, above the source.
 */
final class RecordBuffer {
  static final int RECORD_LENGTH = 2;
  static final int SOURCE_BITS = Integer.SIZE - 1;
  static final int PARTITION_BITS = KeySpace.KEY_HASH_BITS + SOURCE_BITS - Long.SIZE;
  static final int PARTITION_COUNT = 1 << PARTITION_BITS;

  private static final int OFFSET_BITS = Long.SIZE - KeySpace.KEY_HASH_BITS;
  private static final int PARTITION_SHIFT = Long.SIZE - PARTITION_BITS;

  /** Just under 4 MiB: G1 neither copies such an array nor wastes the rest of a region. */
  private static final int MAX_SLAB_LENGTH = (1 << 19) - 8;

  private static final int SLAB_GROWTH_FACTOR = 2;

  private final KeySlice slice;
  private final @Nullable DominantTuples dominantTuples;
  private final int[] selection;
  private final int[] partitionSizes = new int[PARTITION_COUNT];
  private final List<Run> runs = new ArrayList<>();
  private long[] slab = LongArrays.EMPTY_ARRAY;
  private int slabEnd;

  /** The records of one chunk, which are {@code slab[start..end)}. */
  private record Run(long[] slab, int start, int end, int firstSource) {}

  RecordBuffer(Snapshot snapshot, ScreenInput input) {
    slice = input.slice();
    selection = new int[HashedChunk.getMaxSize(input.sources().rows())];
    dominantTuples =
        input.projection().findsDuplicates()
            ? null
            : DominantTuples.createIfFewKeys(snapshot, input);
  }

  /** Returns the number of records added. */
  int addChunk(HashedChunk chunk) {
    int recordCount =
        dominantTuples == null
            ? slice.selectSources(chunk, selection)
            : dominantTuples.countSources(chunk, selection);
    if (recordCount > 0) {
      int length = recordCount * RECORD_LENGTH;
      if (slab.length - slabEnd < length) {
        slab =
            new long[Math.clamp((long) SLAB_GROWTH_FACTOR * slab.length, length, MAX_SLAB_LENGTH)];
        slabEnd = 0;
      }
      appendRecords(chunk, recordCount);
      runs.add(new Run(slab, slabEnd, slabEnd + length, chunk.firstSource()));
      slabEnd += length;
    }
    return recordCount;
  }

  /** Returns the heap that this buffer occupies apart from its records. */
  long getFixedBytes() {
    return dominantTuples == null ? 0 : dominantTuples.getByteCount();
  }

  int getPartitionSize(int partition) {
    return partitionSizes[partition];
  }

  /**
   * Moves each record to the index {@code cursors[partition]} of {@code records}, and raises it.
   */
  void distributeRecords(long[] records, int[] cursors) {
    runs.forEach(run -> distributeRun(run, records, cursors));
    runs.clear();
    slab = LongArrays.EMPTY_ARRAY;
  }

  /** Adds the sources that have no record to their {@code entries}. */
  void addCountedSources(Entries entries) {
    if (dominantTuples != null) {
      dominantTuples.addToEntries(entries);
    }
  }

  private void appendRecords(HashedChunk chunk, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      int index = selection[i];
      long word = (chunk.keyHashes()[index] << OFFSET_BITS) | index;
      slab[slabEnd + RECORD_LENGTH * i] = word;
      slab[slabEnd + RECORD_LENGTH * i + 1] = chunk.fingerprints()[index];
      partitionSizes[(int) (word >>> PARTITION_SHIFT)]++;
    }
  }

  private static void distributeRun(Run run, long[] records, int[] cursors) {
    long[] words = run.slab();
    for (int offset = run.start(); offset < run.end(); offset += RECORD_LENGTH) {
      long word = words[offset];
      int target = RECORD_LENGTH * cursors[(int) (word >>> PARTITION_SHIFT)]++;
      long source = run.firstSource() + (word & Bits.getLowMask(OFFSET_BITS));
      records[target] = (word >>> OFFSET_BITS << SOURCE_BITS) | source;
      records[target + 1] = words[offset + 1];
    }
  }
}
