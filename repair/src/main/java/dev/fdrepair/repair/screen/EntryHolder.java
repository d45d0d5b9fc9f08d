package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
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
  void sendEntries() {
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
    writeEntries(stream, start, end);
    if (!entries.getTallies().hasOnlyRowCounts()) {
      for (int entry = start; entry < end; entry++) {
        entries.getTallies().writeWeightAndRecencies(entry, stream);
      }
    }
  }

  private void writeEntries(BitWriter stream, int start, int end) {
    TallyArray tallies = entries.getTallies();
    int riceBitCount = format.chooseRiceBitCount(end - start);
    int shortBitCount = format.shortFingerprintBits();
    int prefixBitCount = format.prefixBitCount();
    long offsetMask = Bits.getLowMask(format.getOffsetBitCount());
    long previousOffset = 0;
    for (int entry = start; entry < end; entry++) {
      long offset = keySpace.getPrefix(entries.getKeyHash(entry), prefixBitCount) & offsetMask;
      long shortFingerprint = entries.getFingerprint(entry) >>> (Long.SIZE - shortBitCount);
      stream.writeRice(
          ((offset - previousOffset) << shortBitCount) | shortFingerprint, riceBitCount);
      stream.writeGamma(tallies.getRowCount(entry));
      previousOffset = offset;
    }
  }

  /** Returns the section's checksum. */
  private long readRoles(BitReader roles, int section) {
    int start = sectionBounds[section];
    int end = sectionBounds[section + 1];
    return format.electsRepresentatives()
        ? readVariantTallies(roles, start, end)
        : readVariantSizes(roles, start, end);
  }

  private long readVariantSizes(BitReader roles, int start, int end) {
    long checksum = 0;
    for (int entry = start; entry < end; entry++) {
      checksum += (1 - roles.readRice(0)) * getChecksumTerm(entry);
    }
    return checksum;
  }

  private long readVariantTallies(BitReader roles, int start, int end) {
    TallyArray tallies = entries.getTallies();
    boolean hasOnlyRowCounts = tallies.hasOnlyRowCounts();
    long checksum = 0;
    for (int entry = start; entry < end; entry++) {
      long variantRowCount = roles.readGamma() - 1;
      variantTallies.setRowCount(entry, variantRowCount);
      if (!hasOnlyRowCounts && variantRowCount > 0) {
        variantTallies.readWeightAndRecencies(entry, roles);
      }
      checksum += (tallies.getRowCount(entry) - variantRowCount) * getChecksumTerm(entry);
    }
    return checksum;
  }

  /** A fingerprint is a sum of cell hashes. Mixing stops the terms of swapped cells cancelling. */
  private long getChecksumTerm(int entry) {
    return Hashes.mixBits(entries.getFingerprint(entry) ^ keySpace.getFingerprintSeed());
  }
}
