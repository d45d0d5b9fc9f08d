package dev.fdrepair.storage.load;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.storage.segment.KeyFilter;
import java.util.BitSet;

/** A Bloom filter of key hashes, with all bits of a key in one word. Confined to one thread. */
final class KeyHashFilter {
  private final long[] words;

  KeyHashFilter(int wordCount) {
    words = new long[wordCount];
  }

  /** Adds the hashes, and returns the indexes of those that may have been added before. */
  BitSet addHashes(long[] keyHashes) {
    var candidates = new BitSet();
    for (int i = 0; i < keyHashes.length; i++) {
      long mask = KeyFilter.computeMask(keyHashes[i]);
      int wordIndex = Hashes.getBucket(keyHashes[i], words.length);
      if ((words[wordIndex] & mask) == mask) {
        candidates.set(i);
      }
      words[wordIndex] |= mask;
    }
    return candidates;
  }
}
