package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.BitWriter;

/** The hash bits that one {@link KeyIndex} uses, and its bit codes. It is equal on all workers. */
record IndexLayout(int partitionBits, int prefixBits, int fingerprintBits) {
  /** The records of one worker and partition, which are sorted within the CPU cache. */
  private static final int MAX_PARTITION_SIZE = 24_000;

  private static final int MAX_PARTITION_BITS = 12;

  /** Makes at most one key in 256 a candidate because another key has its prefix. */
  private static final int SPARE_PREFIX_BITS = 8;

  /** Different tuples of a deduplication have one prefix only by chance, so they need few bits. */
  private static final int MAX_DUPLICATE_FINGERPRINT_BITS = 7;

  /**
   * Chooses short fingerprints for which a few percent of the partitions need the whole ones if 1%
   * of the entries are dirty.
   *
   * @param maxRecordCount the most records that a worker has
   */
  static IndexLayout chooseLayout(ScanOutput output, long maxRecordCount, int workerCount) {
    int partitionBits = Math.min(output.getPartitionBits(), countPartitionBits(maxRecordCount));
    long partitionSize = maxRecordCount >> partitionBits;
    int maxFingerprintBits =
        output.getSpec().findsDuplicates() ? MAX_DUPLICATE_FINGERPRINT_BITS : Short.SIZE;
    return new IndexLayout(
        partitionBits,
        Math.clamp(
            countBits(partitionSize * workerCount) + SPARE_PREFIX_BITS,
            Exchange.OWNER_BITS,
            Integer.SIZE),
        Math.clamp(countBits(partitionSize) - 2, 1, maxFingerprintBits));
  }

  static int countPartitionBits(long recordCount) {
    return Math.min(MAX_PARTITION_BITS, countBits(Math.ceilDiv(recordCount, MAX_PARTITION_SIZE)));
  }

  /** Returns the number of bits that distinguish {@code valueCount} values. */
  static int countBits(long valueCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, valueCount - 1));
  }

  /** Returns the number of partitions, without that of the split keys. */
  int getPartitionCount() {
    return 1 << partitionBits;
  }

  static int getPartition(long keyHash, int partitionBits) {
    return (int) (Integer.toUnsignedLong((int) keyHash) >>> (Integer.SIZE - partitionBits));
  }

  long getPrefix(long keyHash) {
    return keyHash >>> (Long.SIZE - prefixBits);
  }

  long getFirstPrefix(CountContext context, int owner) {
    return context.exchange().getOwnedRangeStart(owner) << (prefixBits - Exchange.OWNER_BITS);
  }

  long countPrefixes(CountContext context, int owner) {
    return getFirstPrefix(context, owner + 1) - getFirstPrefix(context, owner);
  }

  /** Returns the low bits of the Rice codes in a stream of {@code entryCount} entries. */
  int countRiceBits(long prefixCount, int entryCount) {
    return Math.max(0, countBits(prefixCount / entryCount) - 1) + fingerprintBits;
  }

  /** Writes a positive row count, or any value of another measure. */
  static void writeMeasure(BitWriter writer, int measure, long value) {
    if (measure == AggregateFormat.ROW_COUNT) {
      writer.writeGamma(value);
    } else if (value >>> Integer.SIZE == 0) {
      writer.writeBits(0, 1);
      writer.writeGamma(value + 1);
    } else {
      writer.writeBits(1, 1);
      writer.writeLong(value);
    }
  }

  static long readMeasure(BitReader reader, int measure) {
    if (measure == AggregateFormat.ROW_COUNT) {
      return reader.readGamma();
    }
    return reader.readBits(1) == 0 ? reader.readGamma() - 1 : reader.readLong();
  }
}
