package dev.fdrepair.repair.screen;

import dev.fdrepair.core.exchange.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Collective calls, of one reduction each, that describe the keys of all workers' sorted entries.
 */
final class KeyStatistics {
  /** The distinct count has a standard error of 1 / sqrt(SKETCH_BIN_COUNT). */
  private static final int SKETCH_BIN_COUNT = 32;

  private KeyStatistics() {}

  /** Estimates each projection's number of distinct keys from the smallest key hash in each bin. */
  static long[] estimateKeyCounts(Exchange exchange, List<Entries> entriesByProjection) {
    long[] localMinima =
        entriesByProjection.stream().flatMapToLong(KeyStatistics::findBinMinima).toArray();
    long[] minima = exchange.reduceLongs(localMinima, Math::min);
    long[] keyCounts = new long[entriesByProjection.size()];
    for (int projection = 0; projection < keyCounts.length; projection++) {
      int usedBinCount = 0;
      double searchedShare = 0;
      for (int bin = 0; bin < SKETCH_BIN_COUNT; bin++) {
        long minimum = minima[projection * SKETCH_BIN_COUNT + bin];
        usedBinCount += minimum < KeySpace.KEY_HASH_LIMIT ? 1 : 0;
        searchedShare += (double) (minimum + 1) / KeySpace.KEY_HASH_LIMIT / SKETCH_BIN_COUNT;
      }
      keyCounts[projection] = Math.round(usedBinCount / searchedShare);
    }
    return keyCounts;
  }

  /**
   * Returns each projection's key hashes that have {@code minEntryCount} entries on some worker.
   */
  static List<LongSet> findHeavyKeys(
      Exchange exchange, List<Entries> entriesByProjection, int minEntryCount) {
    var localKeys = new LongArrayList();
    for (int projection = 0; projection < entriesByProjection.size(); projection++) {
      Entries entries = entriesByProjection.get(projection);
      int last = minEntryCount - 1;
      while (last < entries.size()) {
        long keyHash = entries.getKeyHash(last);
        boolean isHeavy = keyHash == entries.getKeyHash(last - minEntryCount + 1);
        if (isHeavy) {
          localKeys.add(projection * KeySpace.KEY_HASH_LIMIT + keyHash);
        }
        last += isHeavy ? minEntryCount : 1;
      }
    }
    byte[] union =
        exchange.reduceAll(
            encodeSet(localKeys.longStream()),
            (left, right) -> encodeSet(LongStream.concat(decodeSet(left), decodeSet(right))));
    List<LongSet> heavyKeys =
        Stream.<LongSet>generate(LongOpenHashSet::new).limit(entriesByProjection.size()).toList();
    decodeSet(union)
        .forEach(key ->
            heavyKeys
                .get((int) (key / KeySpace.KEY_HASH_LIMIT))
                .add(key % KeySpace.KEY_HASH_LIMIT));
    return heavyKeys;
  }

  private static LongStream findBinMinima(Entries entries) {
    long[] minima = new long[SKETCH_BIN_COUNT];
    Arrays.fill(minima, KeySpace.KEY_HASH_LIMIT);
    int usedBinCount = 0;
    for (int entry = 0; entry < entries.size() && usedBinCount < SKETCH_BIN_COUNT; entry++) {
      int bin = (int) (entries.getKeyHash(entry) % SKETCH_BIN_COUNT);
      if (minima[bin] == KeySpace.KEY_HASH_LIMIT) {
        minima[bin] = entries.getKeyHash(entry);
        usedBinCount++;
      }
    }
    return Arrays.stream(minima);
  }

  private static byte[] encodeSet(LongStream numbers) {
    long[] distinctNumbers = numbers.distinct().toArray();
    ByteBuffer buffer = ByteBuffer.allocate(distinctNumbers.length * Long.BYTES);
    buffer.asLongBuffer().put(distinctNumbers);
    return buffer.array();
  }

  private static LongStream decodeSet(byte[] bytes) {
    long[] numbers = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(numbers);
    return Arrays.stream(numbers);
  }
}
