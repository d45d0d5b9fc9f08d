package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A superset of the key hashes that any worker named, identical on all workers. It holds truncated
 * hashes, which cost about two bytes each as sorted, Rice-coded gaps. Each hash goes to its owner
 * first, so that it is broadcast only once. Immutable once it has been returned.
 */
public final class KeyFilter {
  /** One in 2 to this power of all other keys passes the filter. */
  private static final int SELECTIVITY_BITS = 12;

  /** The bitmap rejects most keys with a predictable branch, and fits in the L2 cache. */
  private static final int MAX_BITMAP_WORD_COUNT = 1 << 16;

  private final Worker worker;
  private final int truncatedBitCount;
  private final Channel channel = new Channel();
  private final LongSet truncatedHashes = new LongOpenHashSet();
  private long[] bitmap = new long[1];

  private KeyFilter(Worker worker, LongSet localKeyHashes, long globalKeyCount) {
    this.worker = worker;
    int keyCountBits = Long.SIZE - Long.numberOfLeadingZeros(globalKeyCount);
    truncatedBitCount = Math.max(0, KeySpace.KEY_HASH_BITS - keyCountBits - SELECTIVITY_BITS);
    localKeyHashes.forEach((long keyHash) -> truncatedHashes.add(keyHash >>> truncatedBitCount));
  }

  /**
   * Returns, for each position of {@code localKeyHashes}, the filter of all workers' hashes. This
   * is a collective call of one reduction and, unless every set is empty, two rounds.
   */
  public static List<KeyFilter> shareKeys(Worker worker, List<LongSet> localKeyHashes) {
    long[] keyCounts =
        worker.exchange().sumLongs(localKeyHashes.stream().mapToLong(LongSet::size).toArray());
    List<KeyFilter> filters =
        IntStream.range(0, keyCounts.length)
            .mapToObj(index -> new KeyFilter(worker, localKeyHashes.get(index), keyCounts[index]))
            .toList();
    if (Arrays.stream(keyCounts).anyMatch(keyCount -> keyCount > 0)) {
      List<Channel> channels = filters.stream().map(filter -> filter.channel).toList();
      worker.runInParallel(filters, KeyFilter::sendToOwners);
      Channel.exchangeMessages(worker.exchange(), channels);
      worker.runInParallel(filters, KeyFilter::broadcastOwnedHashes);
      Channel.exchangeMessages(worker.exchange(), channels);
      worker.runInParallel(filters, KeyFilter::receiveBroadcast);
    }
    return filters;
  }

  public boolean isEmpty() {
    return truncatedHashes.isEmpty();
  }

  public boolean containsKey(long keyHash) {
    long hash = keyHash >>> truncatedBitCount;
    return (bitmap[getWordIndex(hash)] & (1L << hash)) != 0 && truncatedHashes.contains(hash);
  }

  private void sendToOwners() {
    long[] hashes = drainSortedHashes();
    int start = 0;
    while (start < hashes.length) {
      int owner = getOwner(hashes[start]);
      int end = start + 1;
      while (end < hashes.length && getOwner(hashes[end]) == owner) {
        end++;
      }
      writeHashes(channel.getWriter(owner), Arrays.copyOfRange(hashes, start, end));
      start = end;
    }
  }

  private void broadcastOwnedHashes() {
    receiveHashes();
    if (!isEmpty()) {
      var writer = new MessageWriter();
      writeHashes(writer, drainSortedHashes());
      byte[] message = writer.toByteArray();
      for (int destination = 0; destination < worker.getWorkerCount(); destination++) {
        channel.getWriter(destination).writeRawBytes(message, 0, message.length);
      }
    }
  }

  private void receiveBroadcast() {
    receiveHashes();
    bitmap =
        new long
            [Integer.highestOneBit(
                Math.clamp(2L * truncatedHashes.size(), 1, MAX_BITMAP_WORD_COUNT))];
    truncatedHashes.forEach((long hash) -> bitmap[getWordIndex(hash)] |= 1L << hash);
  }

  private int getWordIndex(long hash) {
    return (int) (hash / Long.SIZE) & (bitmap.length - 1);
  }

  private void receiveHashes() {
    channel.readMessages((reader, _) -> readHashes(reader));
  }

  private long[] drainSortedHashes() {
    long[] hashes = truncatedHashes.toLongArray();
    truncatedHashes.clear();
    Arrays.sort(hashes);
    return hashes;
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

  private void readHashes(MessageReader reader) {
    int hashCount = reader.readInt();
    long hash = reader.readVarint();
    truncatedHashes.add(hash);
    int riceBitCount = chooseRiceBitCount(hashCount);
    BitReader stream = reader.readBitStream();
    for (int i = 1; i < hashCount; i++) {
      hash += stream.readRice(riceBitCount);
      truncatedHashes.add(hash);
    }
  }

  private int chooseRiceBitCount(int hashCount) {
    long ownerRangeSize = (KeySpace.KEY_HASH_LIMIT >>> truncatedBitCount) / worker.getWorkerCount();
    return BitWriter.chooseRiceBitCount(ownerRangeSize, hashCount);
  }

  private int getOwner(long truncatedHash) {
    return worker.keySpace().getOwner(truncatedHash << truncatedBitCount);
  }
}
