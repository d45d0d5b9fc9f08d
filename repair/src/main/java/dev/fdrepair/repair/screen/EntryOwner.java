package dev.fdrepair.repair.screen;

import static java.util.Objects.requireNonNull;

import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owner's side of the rounds of one screen. It decodes, groups and answers one bucket at a
 * time. One thread uses it at a time.
 *
 * <p>An entry's <em>arrival</em> numbers it among all of this owner's entries, in order of holder
 * and ordinal.
 */
final class EntryOwner {
  private final EntryFormat format;
  private final Channel channel;

  /** The workers that have sent entries, in order of their indexes. */
  private final Map<Integer, Holder> holdersByIndex = new LinkedHashMap<>();

  private final List<Holder> holders;
  private final OwnedVariants variants;
  private final BitSet failedBuckets = new BitSet();

  private static final class Holder {
    final int index;

    /** The first arrival of each bucket's section, and then the end of the last section. */
    final int[] sectionBounds;

    final BitWriter roles = new BitWriter();
    @Nullable BitReader sections;
    long aggregationMillis;
    int leaderCost;

    Holder(int index, int bucketCount) {
      this.index = index;
      sectionBounds = new int[bucketCount + 1];
    }

    int getSectionSize(int bucket) {
      return sectionBounds[bucket + 1] - sectionBounds[bucket];
    }
  }

  /** Takes the messages of round 1. */
  EntryOwner(int workerCount, EntryFormat format, Channel channel) {
    this.format = format;
    this.channel = channel;
    int[] holderBounds = new int[workerCount + 1];
    channel.readMessages((reader, index) -> {
      var holder = new Holder(index, format.getBucketCount());
      holderBounds[index + 1] = reader.readElementCount();
      holder.aggregationMillis = reader.readVarint();
      holder.sections = reader.readBitStream();
      holdersByIndex.put(index, holder);
    });
    for (int index = 0; index < workerCount; index++) {
      holderBounds[index + 1] = Math.addExact(holderBounds[index], holderBounds[index + 1]);
    }
    holders = List.copyOf(holdersByIndex.values());
    holders.forEach(holder -> holder.sectionBounds[0] = holderBounds[holder.index]);
    int[] costs =
        LeaderRanks.computeCosts(
            holders.stream().mapToLong(holder -> holder.aggregationMillis).toArray());
    for (int i = 0; i < costs.length; i++) {
      holders.get(i).leaderCost = costs[i];
    }
    variants = new OwnedVariants(format, holderBounds);
  }

  /** Groups the entries by prefix and short fingerprint. */
  void findVariants() {
    groupBuckets(IntStream.range(0, format.getBucketCount()).toArray(), false);
  }

  /** Writes round 2 or 6: the roles in the buckets that were grouped last. */
  void sendRoles() {
    holders.forEach(holder -> holder.roles.drainTo(channel.getWriter(holder.index)));
  }

  /** Reads round 3 and writes round 4. */
  void sendFailedBuckets(int workerCount) {
    long[] checksums = new long[format.getBucketCount()];
    channel.readMessages((reader, index) -> {
      Holder holder = requireNonNull(holdersByIndex.get(index));
      for (int bucket = 0; bucket < checksums.length; bucket++) {
        checksums[bucket] += holder.getSectionSize(bucket) == 0 ? 0 : reader.readFixedLong();
      }
    });
    for (int bucket = 0; bucket < checksums.length; bucket++) {
      failedBuckets.set(bucket, checksums[bucket] != 0);
    }
    if (!failedBuckets.isEmpty()) {
      byte[] bitmap = failedBuckets.toByteArray();
      for (int worker = 0; worker < workerCount; worker++) {
        channel.getWriter(worker).writeByteString(bitmap);
      }
    }
  }

  /** Reads round 5, and groups the entries of the failed buckets by whole fingerprint. */
  void refineVariants() {
    channel.readMessages((reader, index) -> {
      Holder holder = holdersByIndex.get(index);
      if (holder != null) {
        holder.sections = reader.readBitStream();
      }
    });
    groupBuckets(failedBuckets.stream().toArray(), true);
  }

  OwnedVariants getVariants() {
    return variants;
  }

  private void groupBuckets(int[] buckets, boolean hasFingerprints) {
    var entries = new BucketEntries(format);
    for (int bucket : buckets) {
      entries.startBucket(readSectionSizes(bucket));
      readSections(bucket, entries, hasFingerprints);
      entries.findVariants(hasFingerprints);
      entries.electLeaders(bucket, variants);
      writeRoles(bucket, entries);
    }
    holders.forEach(holder -> holder.sections = null);
  }

  /** Returns the sum of the sizes. */
  private int readSectionSizes(int bucket) {
    int entryCount = 0;
    for (Holder holder : holders) {
      int size = Math.toIntExact(requireNonNull(holder.sections).readGamma() - 1);
      holder.sectionBounds[bucket + 1] = holder.sectionBounds[bucket] + size;
      entryCount += size;
    }
    return entryCount;
  }

  private void readSections(int bucket, BucketEntries entries, boolean hasFingerprints) {
    int start = 0;
    for (Holder holder : holders) {
      int end = start + holder.getSectionSize(bucket);
      BitReader stream = requireNonNull(holder.sections);
      entries.readSection(stream, start, end, holder.sectionBounds[bucket]);
      entries.rankEntries(start, end, holder.leaderCost);
      if (hasFingerprints) {
        entries.readFingerprints(stream, start, end);
      }
      start = end;
    }
  }

  private void writeRoles(int bucket, BucketEntries entries) {
    int start = 0;
    for (Holder holder : holders) {
      int end = start + holder.getSectionSize(bucket);
      entries.writeRoles(holder.roles, start, end);
      start = end;
    }
  }
}
