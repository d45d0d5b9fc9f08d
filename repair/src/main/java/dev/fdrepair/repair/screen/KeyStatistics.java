package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes the entries of one screen input, on one worker or on all.
 *
 * @param binMinima a sketch of the distinct keys: the smallest key hash in each of several bins
 * @param heavyKeyHashes the keys that have very many entries on some worker
 */
record KeyStatistics(long entryCount, long[] binMinima, LongSet heavyKeyHashes) {
  /** The distinct count has a standard error of 1 / sqrt(BIN_COUNT). */
  private static final int BIN_COUNT = 32;

  /**
   * Returns the statistics of as many inputs as every worker has entries for. This is a collective
   * call of one reduction.
   */
  static List<KeyStatistics> shareStatistics(
      Exchange exchange, List<Entries> entriesByInput, int minHeavyEntryCount) {
    List<KeyStatistics> local =
        entriesByInput.stream()
            .map(entries ->
                new KeyStatistics(
                    entries.getSize(),
                    findBinMinima(entries),
                    findHeavyKeys(entries, minHeavyEntryCount)))
            .toList();
    return decodeList(exchange.reduceAll(encodeList(local), KeyStatistics::mergeLists));
  }

  long estimateKeyCount() {
    int usedBinCount = 0;
    double searchedShare = 0;
    for (long minimum : binMinima) {
      usedBinCount += minimum < KeySpace.KEY_HASH_LIMIT ? 1 : 0;
      searchedShare += (double) (minimum + 1) / KeySpace.KEY_HASH_LIMIT / BIN_COUNT;
    }
    return Math.round(usedBinCount / searchedShare);
  }

  private static long[] findBinMinima(Entries entries) {
    long[] minima = new long[BIN_COUNT];
    Arrays.fill(minima, KeySpace.KEY_HASH_LIMIT);
    int usedBinCount = 0;
    for (int entry = 0; entry < entries.getSize() && usedBinCount < BIN_COUNT; entry++) {
      int bin = Hashes.getBucket(Hashes.mixBits(entries.getKeyHash(entry)), BIN_COUNT);
      if (minima[bin] == KeySpace.KEY_HASH_LIMIT) {
        minima[bin] = entries.getKeyHash(entry);
        usedBinCount++;
      }
    }
    return minima;
  }

  /** A run of {@code minEntryCount} entries contains two successive multiples of the stride. */
  private static LongSet findHeavyKeys(Entries entries, int minEntryCount) {
    var keyHashes = new LongOpenHashSet(0);
    int stride = minEntryCount / 2;
    for (int entry = 0; entry < entries.getSize() - stride; entry += stride) {
      long keyHash = entries.getKeyHash(entry);
      if (keyHash == entries.getKeyHash(entry + stride)
          && entries.findFirstEntry(keyHash + 1) - entries.findFirstEntry(keyHash)
              >= minEntryCount) {
        keyHashes.add(keyHash);
      }
    }
    return keyHashes;
  }

  private static byte[] mergeLists(byte[] encodedLeft, byte[] encodedRight) {
    List<KeyStatistics> left = decodeList(encodedLeft);
    List<KeyStatistics> right = decodeList(encodedRight);
    return encodeList(
        IntStream.range(0, Math.min(left.size(), right.size()))
            .mapToObj(index -> left.get(index).mergeStatistics(right.get(index)))
            .toList());
  }

  private KeyStatistics mergeStatistics(KeyStatistics other) {
    long[] minima = new long[BIN_COUNT];
    Arrays.setAll(minima, bin -> Math.min(binMinima[bin], other.binMinima[bin]));
    var keyHashes = new LongOpenHashSet(heavyKeyHashes);
    keyHashes.addAll(other.heavyKeyHashes);
    return new KeyStatistics(entryCount + other.entryCount, minima, keyHashes);
  }

  private static byte[] encodeList(List<KeyStatistics> list) {
    var writer = new MessageWriter();
    writer.writeList(
        list,
        statistics -> {
          writer.writeVarint(statistics.entryCount);
          Arrays.stream(statistics.binMinima).forEach(writer::writeVarint);
          writer.writeList(statistics.heavyKeyHashes, writer::writeVarint);
        });
    return writer.toByteArray();
  }

  private static List<KeyStatistics> decodeList(byte[] bytes) {
    var reader = new MessageReader(bytes);
    return reader.readList(() -> {
      long count = reader.readVarint();
      long[] minima = new long[BIN_COUNT];
      Arrays.setAll(minima, _ -> reader.readVarint());
      return new KeyStatistics(
          count, minima, new LongOpenHashSet(reader.readList(reader::readVarint)));
    });
  }
}
