package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.KeySpace;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;

/**
 * Builds a {@link KeyFilter} from the key hashes of all workers. Each hash goes to its owner first,
 * so that it is broadcast only once. A message holds truncated hashes, at about two bytes each:
 * their count and the smallest as varints, then the Rice-coded gaps.
 */
final class KeyExchange {
  /** One in 2 to this power of all other keys passes the filter. */
  private static final int SELECTIVITY_BITS = 12;

  private final Worker worker;
  private final Channel channel;
  private final int truncatedBitCount;

  KeyExchange(Worker worker, Channel channel, long globalKeyCount) {
    this.worker = worker;
    this.channel = channel;
    int keyCountBits = Long.SIZE - Long.numberOfLeadingZeros(globalKeyCount);
    truncatedBitCount = Math.max(0, KeySpace.KEY_HASH_BITS - keyCountBits - SELECTIVITY_BITS);
  }

  /**
   * Returns, for each position of {@code localKeyHashes}, the filter of all workers' hashes. This
   * is a collective call of one reduction and, unless every set is empty, two rounds.
   */
  static List<KeyFilter> shareKeys(Worker worker, List<LongSet> localKeyHashes) {
    long[] keyCounts =
        worker.exchange().sumLongs(localKeyHashes.stream().mapToLong(LongSet::size).toArray());
    List<KeyExchange> exchanges =
        Arrays.stream(keyCounts)
            .mapToObj(keyCount -> new KeyExchange(worker, new Channel(), keyCount))
            .toList();
    if (Arrays.stream(keyCounts).anyMatch(keyCount -> keyCount > 0)) {
      List<Channel> channels = exchanges.stream().map(exchange -> exchange.channel).toList();
      worker
          .scheduler()
          .runInParallel(
              exchanges.size(), i -> exchanges.get(i).sendToOwners(localKeyHashes.get(i)));
      Channel.exchangeMessages(worker.exchange(), channels);
      worker.runInParallel(
          exchanges, exchange -> exchange.broadcastHashes(exchange.receiveHashes()));
      Channel.exchangeMessages(worker.exchange(), channels);
    }
    return worker.mapInParallel(exchanges, KeyExchange::receiveFilter);
  }

  /** Sends the hashes of the keys that this worker owns to all workers. */
  void broadcastKeys(LongSet ownedKeyHashes) {
    broadcastHashes(truncateHashes(ownedKeyHashes));
  }

  /** Returns the filter of the hashes that the last round has broadcast. */
  KeyFilter receiveFilter() {
    return new KeyFilter(receiveHashes(), truncatedBitCount);
  }

  private void sendToOwners(LongSet keyHashes) {
    long[] hashes = sortDistinct(truncateHashes(keyHashes));
    int start = 0;
    for (int end = 1; end <= hashes.length; end++) {
      int owner = getOwner(hashes[start]);
      if (end == hashes.length || getOwner(hashes[end]) != owner) {
        writeHashes(channel.getWriter(owner), Arrays.copyOfRange(hashes, start, end));
        start = end;
      }
    }
  }

  private void broadcastHashes(long[] hashes) {
    if (hashes.length > 0) {
      writeHashes(channel.getBroadcastWriter(), sortDistinct(hashes));
    }
  }

  private long[] receiveHashes() {
    var hashes = new LongArrayList();
    channel.readMessages((reader, _) -> readHashes(reader, hashes));
    return hashes.toLongArray();
  }

  private long[] truncateHashes(LongSet keyHashes) {
    return keyHashes.longStream().map(keyHash -> keyHash >>> truncatedBitCount).toArray();
  }

  private static long[] sortDistinct(long[] hashes) {
    long[] distinctHashes = new LongOpenHashSet(hashes).toLongArray();
    Arrays.sort(distinctHashes);
    return distinctHashes;
  }

  private void writeHashes(MessageWriter writer, long[] sortedHashes) {
    writer.writeVarint(sortedHashes.length);
    writer.writeVarint(sortedHashes[0]);
    int riceBitCount = chooseRiceBitCount(sortedHashes.length);
    var stream = new BitWriter();
    for (int i = 1; i < sortedHashes.length; i++) {
      stream.writeRice(sortedHashes[i] - sortedHashes[i - 1], riceBitCount);
    }
    stream.drainTo(writer);
  }

  private void readHashes(MessageReader reader, LongArrayList hashes) {
    int hashCount = reader.readInt();
    hashes.add(reader.readVarint());
    int riceBitCount = chooseRiceBitCount(hashCount);
    BitReader stream = reader.readBitStream();
    for (int i = 1; i < hashCount; i++) {
      hashes.add(hashes.topLong() + stream.readRice(riceBitCount));
    }
  }

  private int chooseRiceBitCount(int hashCount) {
    long hashLimit = 1L << (KeySpace.KEY_HASH_BITS - truncatedBitCount);
    return BitWriter.chooseRiceBitCount(hashLimit / worker.getWorkerCount(), hashCount);
  }

  private int getOwner(long truncatedHash) {
    return worker.keySpace().getOwner(truncatedHash << truncatedBitCount);
  }
}
