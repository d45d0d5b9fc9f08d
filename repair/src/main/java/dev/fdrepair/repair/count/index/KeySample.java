package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.collective.RecordCodec;
import dev.fdrepair.repair.collective.Reduction;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Estimates {@link KeyStatistics} from a random sample of the rows. One worker cannot see whether
 * its keys recur on others, so the sampled hashes meet at their owners. A sample of a few times the
 * square root of the row count has enough pairs of equal keys to show the size of the groups.
 */
final class KeySample {
  private static final int SQUARE_ROOT_FACTOR = 8;

  /** Keeps the variants of a key that the sample misses few in relation to a worker's rows. */
  private static final double MIN_SAMPLED_SHARE = 0.0005;

  /** A sampled tuple is the leading bits of its key hash above this many of its fingerprint. */
  private static final int FINGERPRINT_BITS = 20;

  /** A key is split if it has more variants than this share of one worker's rows. */
  static final double MAX_VARIANT_SHARE = 0.002;

  static final int MIN_SPLIT_VARIANT_COUNT = 6;
  private static final int FREQUENT_KEY_SIZE = 3;

  /** The hashers of all tasks take at most this fraction of the available memory. */
  private static final int HASHER_MEMORY_DIVISOR = 4;

  private static final Reduction<Counts> SUM =
      new Reduction<>(new RecordCodec<>(Counts::writeTo, Counts::readFrom), Counts::addCounts);

  private final CountContext context;
  private final double sampledShare;
  private final double minSplitVariantCount;

  /** The numbers of sampled keys that occur once, twice and more often. */
  private record Counts(
      long singleCount, long pairCount, long frequentCount, List<Integer> splitKeys) {
    static Counts readFrom(MessageReader reader) {
      return new Counts(
          reader.readVarint(),
          reader.readVarint(),
          reader.readVarint(),
          reader.readList(() -> (int) reader.readSignedVarint()));
    }

    void writeTo(MessageWriter writer) {
      writer.writeVarint(singleCount);
      writer.writeVarint(pairCount);
      writer.writeVarint(frequentCount);
      writer.writeList(splitKeys, key -> writer.writeSignedVarint(key));
    }

    Counts addCounts(Counts other) {
      return new Counts(
          singleCount + other.singleCount,
          pairCount + other.pairCount,
          frequentCount + other.frequentCount,
          Stream.concat(splitKeys.stream(), other.splitKeys.stream()).toList());
    }
  }

  KeySample(CountContext context) {
    this.context = context;
    sampledShare =
        Math.clamp(
            SQUARE_ROOT_FACTOR / Math.sqrt((double) context.tableRowCount() + 1),
            MIN_SAMPLED_SHARE,
            0.5);
    minSplitVariantCount =
        Math.max(
            MIN_SPLIT_VARIANT_COUNT,
            MAX_VARIANT_SHARE * (double) context.maxWorkerRowCount() * sampledShare);
  }

  /** Returns the statistics of each of {@code groupings}. A collective call of two rounds. */
  Map<Grouping, KeyStatistics> estimateStatistics(List<Grouping> groupings) {
    Sources sources = drawRows();
    List<Sources.Range> ranges = sources.listRanges(Integer.MAX_VALUE);
    List<List<LongArrayList>> tuplesByBatch =
        new ArrayList<>(Collections.nCopies(ranges.size(), List.of()));
    long taskBytes =
        Math.max(1, new RowHasher(context, sources, groupings, 1).estimateBlockBytes());
    long availableBytes =
        context.exchange().getMemory().getAvailableBytes() / HASHER_MEMORY_DIVISOR;
    context
        .scheduler()
        .runInParallel(
            ranges.size(),
            Math.clamp(availableBytes / taskBytes, 1, Integer.MAX_VALUE),
            index -> tuplesByBatch.set(index, hashSample(sources, ranges.get(index), groupings)));
    List<Channel> channels =
        context
            .scheduler()
            .mapInParallel(
                IntStream.range(0, groupings.size()).boxed().toList(),
                i ->
                    sendTuples(
                        tuplesByBatch.stream()
                            .flatMapToLong(tuples -> tuples.get(i).longStream())
                            .toArray()));
    var _ = Channel.exchangeMessages(context.exchange(), channels);
    var batch = new ReductionBatch();
    List<Supplier<Counts>> sums =
        context.scheduler().mapInParallel(channels, this::countKeys).stream()
            .map(counts -> batch.addRecord(SUM, counts))
            .toList();
    batch.reduceAll(context.exchange());
    Map<Grouping, KeyStatistics> statistics = new LinkedHashMap<>();
    for (int i = 0; i < groupings.size(); i++) {
      Counts counts = sums.get(i).get();
      statistics.put(
          groupings.get(i),
          new KeyStatistics(estimateKeyCount(counts), new IntOpenHashSet(counts.splitKeys)));
    }
    return statistics;
  }

  /** The estimator of Chao and Lin for sampling without replacement. */
  private long estimateKeyCount(Counts counts) {
    double singles = (double) counts.singleCount;
    double unseenCount =
        singles == 0
            ? 0
            : singles
                * singles
                / (2.0 * (double) counts.pairCount + singles * sampledShare / (1 - sampledShare));
    return counts.singleCount + counts.pairCount + counts.frequentCount + Math.round(unseenCount);
  }

  private Sources drawRows() {
    var random =
        new SplittableRandom(
            Hashes.combineHashes(context.options().seed(), context.getWorkerIndex()));
    var rows = new IntArrayList();
    double gapScale = -1 / StrictMath.log1p(-sampledShare);
    long row = (long) (gapScale * random.nextExponential());
    for (;
        row < context.getSnapshot().getRowLimit();
        row += 1 + (long) (gapScale * random.nextExponential())) {
      rows.add((int) row);
    }
    return new Sources(context.getSnapshot(), rows.toIntArray());
  }

  /** Returns the sampled tuples of each grouping in one batch. */
  private List<LongArrayList> hashSample(
      Sources sources, Sources.Range range, List<Grouping> groupings) {
    List<LongArrayList> tuples =
        groupings.stream().map(_ -> new LongArrayList(range.end() - range.start())).toList();
    var hasher = new RowHasher(context, sources, groupings, 1);
    hasher
        .getBlock()
        .visitBlocks(
            range,
            context.getSnapshot().getBatch(range.batchIndex()).getDeletedRows(),
            () -> {
              for (int i = 0; i < groupings.size(); i++) {
                LongList target = tuples.get(i);
                hasher.hashGroups(groupings.get(i), () -> addTuples(hasher, target));
              }
            });
    return tuples;
  }

  private static void addTuples(RowHasher hasher, LongList tuples) {
    for (int i = 0; i < hasher.getChunkSize(); i++) {
      long keyHash = hasher.getKeyHashes()[i];
      if (keyHash != RowHasher.EXCLUDED) {
        tuples.add(
            (keyHash & (-1L << FINGERPRINT_BITS))
                | (hasher.getFingerprints()[i] >>> (Long.SIZE - FINGERPRINT_BITS)));
      }
    }
  }

  /**
   * Omits the copies of a tuple and the variants of a key that cannot change the {@link Counts}.
   */
  private Channel sendTuples(long[] tuples) {
    var channel = new Channel();

    Arrays.sort(tuples);
    int variantCount = 0;
    for (int i = 0; i < tuples.length; i++) {
      if (i == 0 || !haveSameKey(tuples[i], tuples[i - 1])) {
        variantCount = 0;
      } else if (tuples[i] != tuples[i - 1]) {
        variantCount++;
      }
      if (variantCount < minSplitVariantCount
          && (i < FREQUENT_KEY_SIZE || tuples[i] != tuples[i - FREQUENT_KEY_SIZE])) {
        channel.getWriter(context.getOwner(tuples[i])).writeFixedLong(tuples[i]);
      }
    }
    return channel;
  }

  private static boolean haveSameKey(long leftTuple, long rightTuple) {
    return (leftTuple ^ rightTuple) >>> FINGERPRINT_BITS == 0;
  }

  private Counts countKeys(Channel channel) {
    var received = new LongArrayList();
    channel.readMessages((reader, _) -> {
      while (reader.hasRemaining()) {
        received.add(reader.readFixedLong());
      }
    });
    long[] tuples = received.toLongArray();
    Arrays.sort(tuples);

    boolean splitsKeys = context.options().splitsHeavyGroups() && context.getWorkerCount() > 1;
    long[] keyCountsBySize = new long[FREQUENT_KEY_SIZE + 1];
    List<Integer> splitKeys = new ArrayList<>();
    for (int start = 0; start < tuples.length; ) {
      int end = start + 1;
      int variantCount = 1;
      for (; end < tuples.length && haveSameKey(tuples[end], tuples[start]); end++) {
        variantCount += tuples[end] == tuples[end - 1] ? 0 : 1;
      }
      keyCountsBySize[Math.min(FREQUENT_KEY_SIZE, end - start)]++;
      if (splitsKeys && variantCount >= minSplitVariantCount) {
        splitKeys.add((int) (tuples[start] >>> Integer.SIZE));
      }
      start = end;
    }
    return new Counts(
        keyCountsBySize[1], keyCountsBySize[2], keyCountsBySize[FREQUENT_KEY_SIZE], splitKeys);
  }
}
