package dev.fdrepair.repair.screen;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.wire.BitReader;
import dev.fdrepair.repair.wire.BitWriter;
import dev.fdrepair.repair.wire.Channel;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** The holder's side of the screen's rounds for one projection. One thread uses it at a time. */
final class EntryHolder {
  private final KeySpace keySpace;
  private final Entries entries;
  private final EntryFormat format;
  private final Channel channel;
  private final int[] ownerBounds;
  private final int[] bucketBitCounts;
  private final BitSet followers = new BitSet();
  private final BitSet refinedEntries = new BitSet();
  private final TallyArray followerTallies;
  private boolean hasFailedBuckets;

  EntryHolder(Worker worker, Entries entries, EntryFormat format, Channel channel) {
    this.keySpace = worker.keySpace();
    this.entries = entries;
    this.format = format;
    this.channel = channel;
    ownerBounds = new int[worker.getWorkerCount() + 1];
    Arrays.setAll(ownerBounds, this::findFirstEntry);
    bucketBitCounts = new int[worker.getWorkerCount()];
    followerTallies = new TallyArray(format.tallyFormat(), entries.size());
  }

  /** Writes round 1. */
  void sendEntries() {
    var stream = new BitWriter();
    for (int owner = 0; owner < bucketBitCounts.length; owner++) {
      int entryCount = ownerBounds[owner + 1] - ownerBounds[owner];
      if (entryCount > 0) {
        channel.getWriter(owner).writeVarint(entryCount);
        writeEntries(stream, ownerBounds[owner], ownerBounds[owner + 1]);
        stream.drainTo(channel.getWriter(owner));
      }
    }
  }

  /** Reads round 2 and writes round 3. */
  void sendChecksums() {
    channel.readMessages((reader, owner) -> {
      bucketBitCounts[owner] = reader.readInt();
      BitReader stream = reader.readBitStream();
      for (int entry = ownerBounds[owner]; entry < ownerBounds[owner + 1]; entry++) {
        readRole(stream, entry);
      }
      writeChecksums(channel.getWriter(owner), owner);
    });
  }

  /** Reads round 4 and writes round 5. */
  void sendFingerprints() {
    channel.readMessages((reader, owner) -> {
      hasFailedBuckets = true;
      BitSet failedBuckets = BitSet.valueOf(reader.readByteString());
      for (int entry = ownerBounds[owner]; entry < ownerBounds[owner + 1]; entry++) {
        if (failedBuckets.get(getBucket(entry, bucketBitCounts[owner]))) {
          refinedEntries.set(entry);
          channel.getWriter(owner).writeFixedLong(entries.fingerprints()[entry]);
        }
      }
    });
  }

  /** Whether any owner reported a failed bucket in round 4. It is equal on all workers. */
  boolean hasFailedBuckets() {
    return hasFailedBuckets;
  }

  /** Reads round 6. */
  void receiveCorrectedRoles() {
    channel.readMessages((reader, owner) -> {
      BitReader stream = reader.readBitStream();
      int start = ownerBounds[owner];
      for (int ordinal : refinedEntries.get(start, ownerBounds[owner + 1]).stream().toArray()) {
        followers.clear(start + ordinal);
        followerTallies.clearTally(start + ordinal);
        readRole(stream, start + ordinal);
      }
    });
  }

  Entries getEntries() {
    return entries;
  }

  void visitLeaders(IntConsumer visitor) {
    for (int entry = followers.nextClearBit(0);
        entry < entries.size();
        entry = followers.nextClearBit(entry + 1)) {
      visitor.accept(entry);
    }
  }

  /** Returns, for each leader, the tally of the other entries of its variant. */
  TallyArray getFollowerTallies() {
    return followerTallies;
  }

  /** The entries {@code [bounds[w], bounds[w + 1])} were sent to worker w. */
  int[] getOwnerBounds() {
    return ownerBounds;
  }

  private void writeEntries(BitWriter stream, int start, int end) {
    int riceBitCount = format.chooseRiceBitCount(end - start);
    int shortBitCount = format.shortFingerprintBits();
    int previousPrefix = 0;
    for (int entry = start; entry < end; entry++) {
      int prefix = getPrefix(entry);
      stream.writeRice(prefix - previousPrefix, riceBitCount);
      stream.writeBits(
          entries.fingerprints()[entry] >>> (Long.SIZE - shortBitCount), shortBitCount);
      entries.tallies().writeTally(entry, stream);
      previousPrefix = prefix;
    }
  }

  private void readRole(BitReader stream, int entry) {
    boolean isFollower = stream.readBoolean();
    if (isFollower) {
      followers.set(entry);
    } else if (stream.readBoolean()) {
      followerTallies.readTally(entry, stream);
    }
  }

  private void writeChecksums(MessageWriter writer, int owner) {
    int bucketBitCount = bucketBitCounts[owner];
    int bucket = getBucket(ownerBounds[owner], bucketBitCount);
    long checksum = 0;
    for (int entry = ownerBounds[owner]; entry < ownerBounds[owner + 1]; entry++) {
      if (getBucket(entry, bucketBitCount) != bucket) {
        writer.writeFixedLong(checksum);
        bucket = getBucket(entry, bucketBitCount);
        checksum = 0;
      }
      long ownRowCount = entries.tallies().getRowCount(entry);
      long factor = (followers.get(entry) ? ownRowCount : 0) - followerTallies.getRowCount(entry);
      // A fingerprint is a sum of cell hashes. Mixing stops the terms of swapped cells cancelling.
      checksum += factor * Hashes.mixBits(entries.fingerprints()[entry]);
    }
    writer.writeFixedLong(checksum);
  }

  private int getPrefix(int entry) {
    return keySpace.getPrefix(entries.getKeyHash(entry), format.prefixBitCount());
  }

  private int getBucket(int entry, int bucketBitCount) {
    return format.getBucket(getPrefix(entry), bucketBitCount);
  }

  private int findFirstEntry(int owner) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keySpace.getOwner(entries.getKeyHash(middle)) < owner) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
