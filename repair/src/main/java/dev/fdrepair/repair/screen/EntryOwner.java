package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageReader;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The owner's side of the screen's rounds for one projection. One thread uses it at a time.
 *
 * <p>An entry's <em>arrival</em> is its index in order of holder and ordinal, and its
 * <em>position</em> is its index in order of <em>code</em>: the prefix, then the short fingerprint.
 * A variant is a range of positions.
 */
final class EntryOwner {
  /** Balances the checksums' bytes against the fingerprints that a failed bucket costs. */
  private static final int MIN_ENTRIES_PER_CHECKSUM = 96;

  private final EntryFormat format;
  private final Channel channel;
  private final int holderCount;
  private final int[] holderBounds;
  private final long[] codes;
  private final int[] arrivals;
  private final TallyArray talliesByArrival;
  private final TallyArray followerTalliesByArrival;
  private final BitSet leaderArrivals;
  private final BitSet variantStarts;
  private final int bucketBitCount;
  private final BitSet[] bucketsByHolder;
  private final IntArrayList refinedVariantStarts = new IntArrayList();
  private final BitSet refinedArrivals = new BitSet();

  /** Reads round 1. */
  EntryOwner(int holderCount, EntryFormat format, Channel channel) {
    this.format = format;
    this.channel = channel;
    this.holderCount = holderCount;
    holderBounds = new int[holderCount + 1];
    var readers = new Int2ObjectLinkedOpenHashMap<MessageReader>();
    channel.readMessages((reader, holder) -> readers.put(holder, reader));
    for (int holder = 0; holder < holderCount; holder++) {
      int entryCount = readers.containsKey(holder) ? readers.get(holder).readInt() : 0;
      holderBounds[holder + 1] = Math.addExact(holderBounds[holder], entryCount);
    }
    int size = holderBounds[holderCount];
    codes = new long[size];
    arrivals = new int[size];
    talliesByArrival = new TallyArray(format.tallyFormat(), size);
    followerTalliesByArrival = new TallyArray(format.tallyFormat(), size);
    leaderArrivals = new BitSet(size);
    variantStarts = new BitSet(size + 1);
    int bucketCount = Math.max(1, size / holderCount / MIN_ENTRIES_PER_CHECKSUM);
    bucketBitCount =
        Math.min(
            format.prefixBitCount(), Integer.SIZE - 1 - Integer.numberOfLeadingZeros(bucketCount));
    bucketsByHolder = new BitSet[holderCount];
    readers.forEach((holder, reader) -> readEntries(reader.readBitStream(), holder));
  }

  /** Groups the entries by code and writes round 2. */
  void sendRoles() {
    RadixSort.sortPairs(codes, arrivals, codes.length);
    int start = 0;
    for (int end = 1; end <= codes.length; end++) {
      if (end == codes.length || codes[end] != codes[start]) {
        createVariant(start, end);
        start = end;
      }
    }
    variantStarts.set(codes.length);
    var stream = new BitWriter();
    for (int holder = 0; holder < holderCount; holder++) {
      if (holderBounds[holder] < holderBounds[holder + 1]) {
        channel.getWriter(holder).writeVarint(bucketBitCount);
        for (int arrival = holderBounds[holder]; arrival < holderBounds[holder + 1]; arrival++) {
          writeRole(stream, arrival);
        }
        stream.drainTo(channel.getWriter(holder));
      }
    }
  }

  /** Reads round 3 and writes round 4. */
  void sendFailedBuckets() {
    long[] checksums = new long[1 << bucketBitCount];
    channel.readMessages((reader, holder) ->
        bucketsByHolder[holder].stream()
            .forEach(bucket -> checksums[bucket] += reader.readFixedLong()));
    var failedBuckets = new BitSet();
    for (int bucket = 0; bucket < checksums.length; bucket++) {
      if (checksums[bucket] != 0) {
        failedBuckets.set(bucket);
        markRefinedEntries(findFirstPosition(bucket), findFirstPosition(bucket + 1L));
      }
    }
    if (!failedBuckets.isEmpty()) {
      byte[] bitmap = failedBuckets.toByteArray();
      for (int holder = 0; holder < holderCount; holder++) {
        channel.getWriter(holder).writeByteString(bitmap);
      }
    }
  }

  /** Reads round 5 and splits the variants of the failed buckets by whole fingerprint. */
  void refineVariants() {
    var fingerprints = new Int2LongOpenHashMap(refinedArrivals.cardinality());
    channel.readMessages((reader, holder) -> {
      for (int arrival : listRefinedArrivals(holder)) {
        fingerprints.put(arrival, reader.readFixedLong());
        leaderArrivals.clear(arrival);
        followerTalliesByArrival.clearTally(arrival);
      }
    });
    for (int start : refinedVariantStarts) {
      splitVariant(start, getVariantEnd(start), fingerprints);
    }
  }

  /** Writes round 6. */
  void sendCorrectedRoles() {
    var stream = new BitWriter();
    for (int holder = 0; holder < holderCount; holder++) {
      for (int arrival : listRefinedArrivals(holder)) {
        writeRole(stream, arrival);
      }
      stream.drainTo(channel.getWriter(holder));
    }
  }

  /** Links the entries of each variant. */
  VariantRings createRings() {
    int[] nextArrivals = new int[codes.length];
    for (int position = 1; position < codes.length; position++) {
      nextArrivals[arrivals[position - 1]] = arrivals[position];
    }
    int start = 0;
    while (start < codes.length) {
      int end = getVariantEnd(start);
      nextArrivals[arrivals[end - 1]] = arrivals[start];
      start = end;
    }
    return new VariantRings(holderBounds, nextArrivals);
  }

  VariantDirectory createDirectory() {
    int variantCount = variantStarts.cardinality() - 1;
    int[] prefixes = new int[variantCount];
    int[] leaders = new int[variantCount];
    var tallies = new TallyArray(format.tallyFormat(), variantCount);
    int start = 0;
    for (int variant = 0; variant < variantCount; variant++) {
      int end = getVariantEnd(start);
      int leader = electLeader(start, end);
      prefixes[variant] = (int) (codes[start] >>> format.shortFingerprintBits());
      leaders[variant] = leader;
      tallies.addTally(variant, talliesByArrival, leader);
      tallies.addTally(variant, followerTalliesByArrival, leader);
      start = end;
    }
    return new VariantDirectory(prefixes, leaders, tallies, createRings());
  }

  private void readEntries(BitReader stream, int holder) {
    int start = holderBounds[holder];
    int end = holderBounds[holder + 1];
    int riceBitCount = format.chooseRiceBitCount(end - start);
    int shortBitCount = format.shortFingerprintBits();
    var buckets = new BitSet();
    long prefix = 0;
    for (int arrival = start; arrival < end; arrival++) {
      prefix += stream.readRice(riceBitCount);
      codes[arrival] = (prefix << shortBitCount) | stream.readBits(shortBitCount);
      arrivals[arrival] = arrival;
      talliesByArrival.readTally(arrival, stream);
      buckets.set(format.getBucket((int) prefix, bucketBitCount));
    }
    bucketsByHolder[holder] = buckets;
  }

  private void createVariant(int start, int end) {
    int leader = electLeader(start, end);
    variantStarts.set(start);
    leaderArrivals.set(leader);
    followerTalliesByArrival.sumOtherTallies(leader, talliesByArrival, arrivals, start, end);
  }

  /** Chooses pseudo-randomly, so that every holder gets its share of the representatives. */
  private int electLeader(int start, int end) {
    return arrivals[start + Hashes.getBucket(Hashes.mixBits(codes[start]), end - start)];
  }

  private void writeRole(BitWriter stream, int arrival) {
    boolean isFollower = !leaderArrivals.get(arrival);
    stream.writeBoolean(isFollower);
    if (!isFollower) {
      boolean hasFollowers = followerTalliesByArrival.getRowCount(arrival) > 0;
      stream.writeBoolean(hasFollowers);
      if (hasFollowers) {
        followerTalliesByArrival.writeTally(arrival, stream);
      }
    }
  }

  private void markRefinedEntries(int start, int end) {
    for (int position = start; position < end; position++) {
      refinedArrivals.set(arrivals[position]);
      if (variantStarts.get(position)) {
        refinedVariantStarts.add(position);
      }
    }
  }

  private void splitVariant(int start, int end, Int2LongOpenHashMap fingerprints) {
    IntArrays.quickSort(
        arrivals,
        start,
        end,
        (left, right) -> Long.compare(fingerprints.get(left), fingerprints.get(right)));
    int partStart = start;
    for (int partEnd = start + 1; partEnd <= end; partEnd++) {
      if (partEnd == end
          || fingerprints.get(arrivals[partEnd]) != fingerprints.get(arrivals[partStart])) {
        createVariant(partStart, partEnd);
        partStart = partEnd;
      }
    }
  }

  private int[] listRefinedArrivals(int holder) {
    int start = holderBounds[holder];
    BitSet ordinals = refinedArrivals.get(start, holderBounds[holder + 1]);
    return ordinals.stream().map(ordinal -> start + ordinal).toArray();
  }

  private int findFirstPosition(long bucket) {
    int codeBitCount = format.prefixBitCount() + format.shortFingerprintBits();
    int position = Arrays.binarySearch(codes, bucket << (codeBitCount - bucketBitCount));
    return position < 0 ? -position - 1 : variantStarts.previousSetBit(position);
  }

  private int getVariantEnd(int start) {
    return variantStarts.nextSetBit(start + 1);
  }
}
