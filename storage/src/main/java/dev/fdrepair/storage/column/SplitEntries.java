package dev.fdrepair.storage.column;

import dev.fdrepair.core.Hashes;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntHash;
import java.util.Arrays;

/** The entries of a dictionary, each divided into a prefix that many share and its own suffix. */
final class SplitEntries {
  /** The distinct prefixes, numbered from 1 in order of first occurrence. */
  final ByteStrings prefixes = new ByteStrings(0, 0);

  /** The number of each entry's prefix. It starts with entry 1, because NULL has none. */
  final int[] prefixCodes;

  final ByteStrings suffixes;

  private final ByteStrings entries;
  private final int[] prefixEnds;

  SplitEntries(ByteStrings entries, PrefixFinder finder) {
    this.entries = entries;
    prefixCodes = new int[entries.getCount() - 1];
    prefixEnds = new int[entries.getCount()];
    suffixes = new ByteStrings(entries.getCount(), 0);
    prefixes.endString(0);
    suffixes.endString(0);
    Int2IntMap prefixCodesByEntry = new Int2IntOpenCustomHashMap(new PrefixEquality());
    byte[] bytes = entries.getBytes();
    for (int code = 1; code < entries.getCount(); code++) {
      int start = entries.getOffset(code);
      int length = entries.getOffset(code + 1) - start;
      int prefixLength = finder.findPrefixLength(bytes, start, length);
      prefixEnds[code] = start + prefixLength;
      int prefixCode = prefixCodesByEntry.putIfAbsent(code, prefixes.getCount());
      if (prefixCode == 0) {
        prefixCode = prefixes.getCount();
        prefixes.addString(bytes, start, prefixLength);
      }
      prefixCodes[code - 1] = prefixCode;
      suffixes.addString(bytes, start + prefixLength, length - prefixLength);
    }
  }

  /** Compares the codes of entries by their prefixes. The map's empty key is that of NULL. */
  private final class PrefixEquality implements IntHash.Strategy {
    @Override
    public int hashCode(int code) {
      int start = entries.getOffset(code);
      return (int) Hashes.hashStable(entries.getBytes(), start, prefixEnds[code] - start);
    }

    @Override
    public boolean equals(int first, int second) {
      return (first == 0 || second == 0)
          ? first == second
          : Arrays.equals(
              entries.getBytes(),
              entries.getOffset(first),
              prefixEnds[first],
              entries.getBytes(),
              entries.getOffset(second),
              prefixEnds[second]);
    }
  }
}
