package dev.fdrepair.repair.screen;

import com.google.common.math.IntMath;
import dev.fdrepair.repair.table.Snapshot;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pre-aggregates a projection with few keys, in a hash table that stays in the CPU cache. It
 * belongs to one thread of a scan.
 *
 * <p>The first tuple that a key has several times in succession becomes its <em>dominant</em>
 * tuple. In a mostly consistent table nearly every source has that tuple. From then on those
 * sources are only counted here, and all others go on to be sorted.
 */
final class DominantTuples {
  private static final int MAX_KEY_COUNT = 1 << 16;
  private static final int MIN_SOURCES_PER_KEY = 24;

  /** Small tables are sparse, because a collision costs a mispredicted branch for each source. */
  private static final int MIN_SLOT_COUNT = 1 << 13;

  private static final int MIN_SLOTS_PER_KEY = 3;

  // A tuple becomes dominant after a run that neither an error nor a mistyped key is likely to
  // have,
  // because a request for its sources costs another scan. The run is a fraction of a key's sources.
  private static final int MIN_RUN_LENGTH = 4;
  private static final int MAX_RUN_LENGTH = 64;
  private static final int SOURCES_PER_RUN_SOURCE = 16;

  // The offsets of a slot's fields. The key hashes are apart, because a match does not read them.
  private static final int FINGERPRINT = 0;
  private static final int ROW_COUNT = 1;
  private static final int SLOT_LENGTH = 2;

  private static final long EMPTY = -1;
  private static final int NO_SLOT = -1;

  private final TallyArray sourceTallies;
  private final KeySlice slice;
  private final long[] rowCounts;

  /** A fingerprint is stored plus the number of sources that its run still lacks. */
  private final long[] slots;

  private final int runLength;
  private final long[] keyHashes;
  private final TallyArray weightsAndRecencies;
  private int remainingKeyCount;

  private DominantTuples(ScreenInput input, int keyCount) {
    int sourceCount = input.sources().rows().getSourceCount();
    int minSlotCount =
        Math.max(Math.min(MIN_SLOT_COUNT, sourceCount), MIN_SLOTS_PER_KEY * keyCount);
    int slotCount = IntMath.ceilingPowerOfTwo(minSlotCount);
    runLength =
        Math.clamp(sourceCount / keyCount / SOURCES_PER_RUN_SOURCE, MIN_RUN_LENGTH, MAX_RUN_LENGTH);
    sourceTallies = input.sources().tallies();
    slice = input.slice();
    rowCounts = new long[HashedChunk.getMaxSize(input.sources().rows())];
    slots = new long[slotCount * SLOT_LENGTH];
    keyHashes = new long[slotCount];
    Arrays.fill(keyHashes, EMPTY);
    weightsAndRecencies = new TallyArray(sourceTallies.getFormat(), slotCount);
    remainingKeyCount = slotCount / 2;
  }

  /** Returns null if the dictionaries of the key columns show that there are too many keys. */
  static @Nullable DominantTuples createIfFewKeys(Snapshot snapshot, ScreenInput input) {
    int sourceCount = input.sources().rows().getSourceCount();
    int maxKeyCount = Math.min(MAX_KEY_COUNT, sourceCount / MIN_SOURCES_PER_KEY);
    int keyCount = 1;
    for (int column : input.projection().keyColumns()) {
      int valueCount = findMaxDictionarySize(snapshot, column);
      if (valueCount > maxKeyCount) {
        return null;
      }
      keyCount = Math.min(maxKeyCount, IntMath.saturatedMultiply(keyCount, valueCount));
    }
    return new DominantTuples(input, keyCount);
  }

  /**
   * Counts the sources of {@code chunk} that have a dominant tuple. Writes the indexes of the
   * slice's other sources to {@code selection}, and returns their number.
   */
  int countSources(HashedChunk chunk, int[] selection) {
    sourceTallies.readRowCounts(chunk.firstSource(), chunk.size(), rowCounts);
    int missCount =
        sourceTallies.hasOnlyRowCounts()
            ? countDirectMatches(chunk, selection)
            : slice.selectSources(chunk, selection);
    int selectedCount = 0;
    for (int miss = 0; miss < missCount; miss++) {
      int index = selection[miss];
      if (slice.containsKey(chunk.keyHashes()[index]) && !countSource(chunk, index)) {
        selection[selectedCount++] = index;
      }
    }
    return selectedCount;
  }

  long getByteCount() {
    return ((long) slots.length + keyHashes.length) * Long.BYTES;
  }

  /** Adds the counted sources to the entries that were built from all other sources. */
  void addToEntries(Entries entries) {
    TallyArray tallies = entries.getTallies();
    for (int slot = 0; slot < keyHashes.length; slot++) {
      long rowCount = slots[slot * SLOT_LENGTH + ROW_COUNT];
      if (rowCount > 0) {
        int entry = entries.findEntry(keyHashes[slot], slots[slot * SLOT_LENGTH + FINGERPRINT]);
        tallies.setRowCount(entry, tallies.getRowCount(entry) + rowCount);
        tallies.addWeightAndRecencies(entry, weightsAndRecencies, slot);
        entries.getDominantEntries().set(entry);
      }
    }
  }

  private static int findMaxDictionarySize(Snapshot snapshot, int column) {
    return IntStream.range(0, snapshot.getBatchCount())
        .map(batchIndex -> snapshot.getBatch(batchIndex).getColumn(column).getDictionarySize())
        .max()
        .orElse(1);
  }

  /** Probes one slot for each source, without a branch, and returns the number of misses. */
  private int countDirectMatches(HashedChunk chunk, int[] misses) {
    long[] chunkKeyHashes = chunk.keyHashes();
    long[] fingerprints = chunk.fingerprints();
    int missCount = 0;
    for (int i = 0; i < chunk.size(); i++) {
      int offset = getHomeSlot(chunkKeyHashes[i]) * SLOT_LENGTH;
      long difference = slots[offset + FINGERPRINT] ^ fingerprints[i];
      long missMask = (difference | -difference | chunkKeyHashes[i]) >> (Long.SIZE - 1);
      slots[offset + ROW_COUNT] += rowCounts[i] & ~missMask;
      misses[missCount] = i;
      missCount -= (int) missMask;
    }
    return missCount;
  }

  /** Returns whether the source has a dominant tuple. */
  private boolean countSource(HashedChunk chunk, int index) {
    int slot = findOrProposeTuple(chunk.keyHashes()[index], chunk.fingerprints()[index]);
    if (slot != NO_SLOT) {
      slots[slot * SLOT_LENGTH + ROW_COUNT] += rowCounts[index];
      weightsAndRecencies.addWeightAndRecencies(slot, sourceTallies, chunk.firstSource() + index);
    }
    return slot != NO_SLOT;
  }

  private int getHomeSlot(long keyHash) {
    return (int) (keyHash >>> KeySlice.MAX_BIT_COUNT) & (keyHashes.length - 1);
  }

  /** Returns the slot that has the tuple. If none has, it may become the candidate of its key. */
  private int findOrProposeTuple(long keyHash, long fingerprint) {
    int slot = getHomeSlot(keyHash);
    while (keyHashes[slot] != keyHash && keyHashes[slot] != EMPTY) {
      slot = (slot + 1) & (keyHashes.length - 1);
    }
    if (keyHashes[slot] == EMPTY) {
      if (remainingKeyCount == 0) {
        return NO_SLOT;
      }
      remainingKeyCount--;
      keyHashes[slot] = keyHash;
    }
    return extendRun(slot * SLOT_LENGTH, fingerprint) ? slot : NO_SLOT;
  }

  /** Returns whether the tuple was dominant already. Otherwise it continues or starts a run. */
  private boolean extendRun(int offset, long fingerprint) {
    long missingCount = slots[offset + FINGERPRINT] - fingerprint;
    if (missingCount != 0 && slots[offset + ROW_COUNT] == 0) {
      boolean isCandidate = missingCount > 0 && missingCount < runLength;
      slots[offset + FINGERPRINT] = fingerprint + (isCandidate ? missingCount : runLength) - 1;
    }
    return missingCount == 0;
  }
}
