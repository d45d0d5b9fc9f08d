package dev.fdrepair.repair.screen;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;

/**
 * One worker's distinct tuples of one screen input, ordered by key hash and then by unsigned
 * fingerprint. One thread uses it at a time.
 */
final class Entries {
  /** Each entry's key hash, followed by its fingerprint. */
  private final long[] hashes;

  private final TallyArray tallies;
  private final int[] firstSources;

  /** The other sources, as {@link #packSource} pairs in order of their entries. */
  private final LongArrayList furtherSources;

  /** The entries of {@link DominantTuples}, of which {@code furtherSources} lacks some sources. */
  private BitSet dominantEntries = new BitSet();

  private int size;

  Entries(
      int size,
      long[] hashes,
      TallyArray tallies,
      int[] firstSources,
      LongArrayList furtherSources) {
    this.size = size;
    this.hashes = hashes;
    this.tallies = tallies;
    this.firstSources = firstSources;
    this.furtherSources = furtherSources;
  }

  static long packSource(int entry, int source) {
    return ((long) entry << Integer.SIZE) | source;
  }

  static int unpackEntry(long entryAndSource) {
    return (int) (entryAndSource >>> Integer.SIZE);
  }

  int getSize() {
    return size;
  }

  long getKeyHash(int entry) {
    return hashes[RecordBuffer.RECORD_LENGTH * entry];
  }

  long getFingerprint(int entry) {
    return hashes[RecordBuffer.RECORD_LENGTH * entry + 1];
  }

  TallyArray getTallies() {
    return tallies;
  }

  /** Returns one source of each entry, at the start of the array. */
  int[] getFirstSources() {
    return firstSources;
  }

  LongArrayList getFurtherSources() {
    return furtherSources;
  }

  BitSet getDominantEntries() {
    return dominantEntries;
  }

  /** Returns the first entry that is not ordered before this tuple. */
  int findEntry(long keyHash, long fingerprint) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKeyHash(middle) < keyHash
          || (getKeyHash(middle) == keyHash
              && Long.compareUnsigned(getFingerprint(middle), fingerprint) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the first entry whose key hash is at least {@code keyHash}. */
  int findFirstEntry(long keyHash) {
    return findEntry(keyHash, 0);
  }

  /** Removes all entries of {@code keyHashes}, and renumbers the others. */
  void removeKeys(LongSet keyHashes) {
    var keptEntries = new BitSet();
    keptEntries.set(0, size);
    keyHashes.forEach(
        (long keyHash) -> keptEntries.clear(findFirstEntry(keyHash), findFirstEntry(keyHash + 1)));
    if (keptEntries.cardinality() < size) {
      moveEntries(keptEntries);
      renumberReferences(new RankedSet(keptEntries.toLongArray()));
    }
  }

  private void moveEntries(BitSet keptEntries) {
    int length = RecordBuffer.RECORD_LENGTH;
    size = 0;
    int start = keptEntries.nextSetBit(0);
    while (start >= 0) {
      int count = keptEntries.nextClearBit(start) - start;
      System.arraycopy(hashes, length * start, hashes, length * size, length * count);
      System.arraycopy(firstSources, start, firstSources, size, count);
      tallies.copyTallies(size, tallies, start, count);
      size += count;
      start = keptEntries.nextSetBit(start + count);
    }
  }

  private void renumberReferences(RankedSet keptEntries) {
    int keptCount = 0;
    for (int i = 0; i < furtherSources.size(); i++) {
      long pair = furtherSources.getLong(i);
      if (keptEntries.contains(unpackEntry(pair))) {
        furtherSources.set(
            keptCount++, packSource(keptEntries.getRank(unpackEntry(pair)), (int) pair));
      }
    }
    furtherSources.size(keptCount);
    dominantEntries =
        dominantEntries.stream()
            .filter(keptEntries::contains)
            .map(keptEntries::getRank)
            .collect(BitSet::new, BitSet::set, BitSet::or);
  }
}
