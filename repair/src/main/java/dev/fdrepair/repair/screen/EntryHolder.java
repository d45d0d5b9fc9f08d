package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/** The holder's side of the rounds of one screen. One thread uses it at a time. */
final class EntryHolder {
  private final KeySpace keySpace;
  private final int ownerCount;
  private final Entries entries;
  private final EntryFormat format;
  private final Channel channel;

  /** The first entry of each section, in order of owner and bucket, and then the entry count. */
  private final int[] sectionBounds;

  /** When electing representatives: a leader's variant's tally, and no rows for a follower. */
  private final TallyArray variantTallies;

  private final BitSet[] failedBucketsByOwner;
  private boolean hasFailedBuckets;

  // The fields of the current section's entries.
  private long[] codes = LongArrays.EMPTY_ARRAY;
  private long[] rowCounts = LongArrays.EMPTY_ARRAY;

  EntryHolder(Worker worker, Entries entries, EntryFormat format, Channel channel) {
    keySpace = worker.keySpace();
    ownerCount = worker.getWorkerCount();
    this.entries = entries;
    this.format = format;
    this.channel = channel;
    sectionBounds = new int[ownerCount * format.getBucketCount() + 1];
    variantTallies =
        new TallyArray(
            format.tallyFormat(), format.electsRepresentatives() ? entries.getSize() : 0);
    failedBucketsByOwner = new BitSet[ownerCount];
  }

  /** Writes round 1. */
  void sendEntries(long aggregationMillis) {
    var stream = new BitWriter();
    for (int owner = 0; owner < ownerCount; owner++) {
      int firstSection = getSection(owner, 0);
      int endSection = getSection(owner + 1, 0);
      int start = sectionBounds[firstSection];
      if (start == entries.getSize() || keySpace.getOwner(entries.getKeyHash(start)) > owner) {
        Arrays.fill(sectionBounds, firstSection, endSection + 1, start);
        continue;
      }
      for (int section = firstSection; section < endSection; section++) {
        sectionBounds[section + 1] = findSectionEnd(section);
        writeSection(stream, section);
      }
      channel.getWriter(owner).writeVarint(sectionBounds[endSection] - start);
      channel.getWriter(owner).writeVarint(aggregationMillis);
      stream.drainTo(channel.getWriter(owner));
    }
  }

  /** Reads round 2 and writes round 3. */
  void sendChecksums() {
    channel.readMessages((reader, owner) -> {
      BitReader roles = reader.readBitStream();
      for (int section = getSection(owner, 0); section < getSection(owner + 1, 0); section++) {
        if (sectionBounds[section] < sectionBounds[section + 1]) {
          channel.getWriter(owner).writeFixedLong(readRoles(roles, section));
        }
      }
    });
  }

  /** Reads round 4 and writes round 5. */
  void sendFingerprints() {
    var stream = new BitWriter();
    channel.readMessages((reader, owner) -> {
      hasFailedBuckets = true;
      failedBucketsByOwner[owner] = BitSet.valueOf(reader.readByteString());
      for (int section : listFailedSections(owner)) {
        writeSection(stream, section);
        for (int entry = sectionBounds[section]; entry < sectionBounds[section + 1]; entry++) {
          stream.writeLong(entries.getFingerprint(entry));
        }
      }
      stream.drainTo(channel.getWriter(owner));
    });
  }

  /** Whether any owner reported a failed bucket in round 4. It is equal on all workers. */
  boolean hasFailedBuckets() {
    return hasFailedBuckets;
  }

  /** Reads round 6. */
  void receiveCorrectedRoles() {
    channel.readMessages((reader, owner) -> {
      BitReader roles = reader.readBitStream();
      for (int section : listFailedSections(owner)) {
        var _ = readRoles(roles, section);
      }
    });
  }

  /** Returns, for each entry, the tally of its variant if it is the leader, or else no rows. */
  TallyArray getVariantTallies() {
    return variantTallies;
  }

  /** The entries {@code [bounds[w], bounds[w + 1])} were sent to worker w. */
  int[] getOwnerBounds() {
    int[] bounds = new int[ownerCount + 1];
    Arrays.setAll(bounds, owner -> sectionBounds[getSection(owner, 0)]);
    return bounds;
  }

  private int getSection(int owner, int bucket) {
    return (owner << format.bucketBitCount()) + bucket;
  }

  private int[] listFailedSections(int owner) {
    return failedBucketsByOwner[owner].stream().map(bucket -> getSection(owner, bucket)).toArray();
  }

  private int findSectionEnd(int section) {
    long endKeyHash =
        Math.ceilDiv(
            (section + 1L) << (KeySpace.KEY_HASH_BITS - format.bucketBitCount()), ownerCount);
    int end = sectionBounds[section];
    while (end < entries.getSize() && entries.getKeyHash(end) < endKeyHash) {
      end++;
    }
    return end;
  }

  private void writeSection(BitWriter stream, int section) {
    int start = sectionBounds[section];
    int end = sectionBounds[section + 1];
    stream.writeGamma(end - start + 1L);
    codes = LongArrays.grow(codes, end - start, 0);
    rowCounts = LongArrays.grow(rowCounts, end - start, 0);
    computeCodes(start, end);
    stream.writeRiceCodes(codes, 0, end - start, format.chooseRiceBitCount(end - start));
    entries.getTallies().readRowCounts(start, end - start, rowCounts);
    stream.writeGammaCodes(rowCounts, 0, end - start);
    if (!entries.getTallies().hasOnlyRowCounts()) {
      for (int entry = start; entry < end; entry++) {
        entries.getTallies().writeWeightAndRecencies(entry, stream);
      }
    }
  }

  /** A code is the gap to the previous prefix, above the short fingerprint. */
  private void computeCodes(int start, int end) {
    int shortBitCount = format.shortFingerprintBits();
    int prefixBitCount = format.prefixBitCount();
    long offsetMask = Bits.getLowMask(format.getOffsetBitCount());
    long previousOffset = 0;
    for (int entry = start; entry < end; entry++) {
      long offset = keySpace.getPrefix(entries.getKeyHash(entry), prefixBitCount) & offsetMask;
      long shortFingerprint = entries.getFingerprint(entry) >>> (Long.SIZE - shortBitCount);
      codes[entry - start] = ((offset - previousOffset) << shortBitCount) | shortFingerprint;
      previousOffset = offset;
    }
  }

  /** Returns the section's checksum. */
  private long readRoles(BitReader roles, int section) {
    int start = sectionBounds[section];
    int end = sectionBounds[section + 1];
    if (format.electsRepresentatives()) {
      readVariantTallies(roles, start, end);
      entries.getTallies().readRowCounts(start, end - start, rowCounts);
    } else {
      roles.readRiceCodes(codes, 0, end - start, 0);
      Arrays.fill(rowCounts, 0, end - start, 1);
    }
    return computeChecksum(start, end, rowCounts, codes);
  }

  /** Leaves the row counts of the tallies in {@code codes}. */
  private void readVariantTallies(BitReader roles, int start, int end) {
    roles.readGammaCodes(codes, 0, end - start);
    for (int i = 0; i < end - start; i++) {
      codes[i]--;
    }
    variantTallies.setRowCounts(start, end - start, codes);
    if (!variantTallies.hasOnlyRowCounts()) {
      for (int entry = start; entry < end; entry++) {
        if (codes[entry - start] > 0) {
          variantTallies.readWeightAndRecencies(entry, roles);
        }
      }
    }
  }

  /** A fingerprint is a sum of cell hashes. Mixing stops the terms of swapped cells cancelling. */
  private long computeChecksum(int start, int end, long[] entrySizes, long[] roles) {
    long seed = keySpace.getSeed();
    long checksum = 0;
    for (int i = 0; i < end - start; i++) {
      checksum +=
          (entrySizes[i] - roles[i]) * Hashes.mixBits(entries.getFingerprint(start + i) ^ seed);
    }
    return checksum;
  }
}
