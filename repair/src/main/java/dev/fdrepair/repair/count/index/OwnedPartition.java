package dev.fdrepair.repair.count.index;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.BitWriter;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.PackedArray;
import dev.fdrepair.repair.spill.SpillableStore;
import dev.fdrepair.repair.table.Ranges;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The variants that one worker owns in one partition, ordered by prefix, and its side of the
 * rounds. The entries of all holders are numbered in the order in which they arrived. One thread at
 * a time uses it.
 */
final class OwnedPartition {
  static final int BITMAP_SIZE = Integer.SIZE;

  private static final int NO_VARIANT = -1;

  private final IndexSpec spec;
  private final IndexLayout layout;
  private final int partition;

  /** Whether the whole fingerprints follow the entries in the streams of round 1. */
  private final boolean hasEarlyFingerprints;

  private final long firstPrefix;
  private final long prefixCount;
  private final int[] firstEntriesByHolder;

  /** For each holder, its own index of the first entry that it sent. */
  private final int[] holderOffsets;

  /** Links the entries of each variant in a ring. */
  private PackedArray nextEntries = PackedArray.EMPTY;

  // By variant. A deduplication does not keep them.
  private PackedArray prefixes = PackedArray.EMPTY;
  private double variantsPerPrefix;
  private PackedArray representatives = PackedArray.EMPTY;
  private final PackedArray[] measures;

  private PackedArray candidates = PackedArray.EMPTY;

  private boolean needsFingerprints;

  OwnedPartition(CountContext context, IndexSpec spec, IndexLayout layout, int partition) {

    this.spec = spec;
    this.layout = layout;
    this.partition = partition;
    hasEarlyFingerprints = context.isTableSparse();
    firstPrefix = layout.getFirstPrefix(context, context.getWorkerIndex());
    prefixCount = layout.countPrefixes(context, context.getWorkerIndex());
    firstEntriesByHolder = new int[context.getWorkerCount() + 1];
    holderOffsets = new int[context.getWorkerCount()];
    measures = new PackedArray[spec.aggregateFormat().getWidth()];
    Arrays.fill(measures, PackedArray.EMPTY);
  }

  /** Writes what remains after the rounds. */
  void writeTo(ArrayWriter writer) {
    writer.writeInts(firstEntriesByHolder);
    writer.writeInts(holderOffsets);
    nextEntries.writeTo(writer);
    prefixes.writeTo(writer);
    representatives.writeTo(writer);
    candidates.writeTo(writer);
    for (PackedArray values : measures) {
      values.writeTo(writer);
    }
  }

  /** Restores the result of the rounds. */
  void readFrom(ArrayReader reader) {
    System.arraycopy(reader.readInts(), 0, firstEntriesByHolder, 0, firstEntriesByHolder.length);
    System.arraycopy(reader.readInts(), 0, holderOffsets, 0, holderOffsets.length);
    nextEntries = PackedArray.readFrom(reader);
    prefixes = PackedArray.readFrom(reader);
    representatives = PackedArray.readFrom(reader);
    candidates = PackedArray.readFrom(reader);
    Arrays.setAll(measures, _ -> PackedArray.readFrom(reader));
    variantsPerPrefix = (double) getVariantCount() / prefixCount;
  }

  /**
   * Finds the variants, and returns the streams of round 2 or 6.
   *
   * @param entries the streams of round 1
   * @param fingerprints the streams of round 5, or null before round 2
   */
  StreamRound.Streams groupEntries(
      BitReader[] entries,
      BitReader @Nullable [] fingerprints,
      PartitionBuffers buffers,
      SpillableStore store) {
    if (fingerprints != null && !needsFingerprints) {
      return StreamRound.Streams.writeStreams(buffers.writer, entries.length, _ -> {});
    }
    readEntries(entries, hasEarlyFingerprints ? entries : fingerprints, buffers);
    RecordSorter sorter = buffers.sorter;
    sorter.groupRecords(0, IndexLayout.countBits(prefixCount));
    int entryCount = sorter.getRecordCount();
    long[] values = buffers.getLongs(entryCount);
    for (int measure = 0; measure < measures.length; measure++) {
      gatherValues(buffers.getInputMeasures(measure), sorter.getPayloads(), entryCount, values);
      buffers.aggregateMeasure(spec.aggregateFormat(), measure, values);
    }
    int[] indexes = buffers.getInts(entryCount);
    linkEntries(sorter, indexes);
    nextEntries = buffers.packInts(indexes, entryCount, store);
    if (!spec.findsDuplicates()) {
      storeVariants(buffers, indexes, store);
    }
    markRepresentatives(sorter, indexes);
    return StreamRound.Streams.writeStreams(
        buffers.writer, entries.length, holder -> writeReply(holder, indexes, buffers));
  }

  /** Reads round 3, and returns the streams of round 4. */
  StreamRound.Streams sendVerdict(BitReader[] checksums, PartitionBuffers buffers) {
    long sum = 0;
    for (BitReader checksum : checksums) {
      sum += checksum.hasRemaining() ? checksum.readLong() : 0;
    }
    needsFingerprints = sum != 0;
    return StreamRound.Streams.writeStreams(
        buffers.writer,
        checksums.length,
        _ -> buffers.writer.writeBits(0, needsFingerprints ? 1 : 0));
  }

  PackedArray getCandidates() {
    return candidates;
  }

  int getVariantCount() {
    return prefixes.getLength();
  }

  /**
   * Returns where the prefix of {@code keyHash} would be if all gaps between prefixes were equal.
   */
  int estimateVariant(long keyHash) {
    return (int) ((layout.getPrefix(keyHash) - firstPrefix) * variantsPerPrefix);
  }

  /** Improves an {@code estimate} by reading one prefix. */
  int refineEstimate(long keyHash, int estimate) {
    if (estimate >= getVariantCount()) {
      return estimate;
    }
    long gap = layout.getPrefix(keyHash) - firstPrefix - getPrefix(estimate);
    return Math.clamp(estimate + (long) (gap * variantsPerPrefix), 0, getVariantCount() - 1);
  }

  /** Returns the first variant with the prefix of {@code keyHash}, or a negative number. */
  int findFirstVariant(long keyHash) {
    return findFirstVariant(keyHash, refineEstimate(keyHash, estimateVariant(keyHash)));
  }

  /** The search starts at {@code estimate} and doubles its steps. */
  int findFirstVariant(long keyHash, int estimate) {
    long prefix = layout.getPrefix(keyHash) - firstPrefix;
    int low = 0;
    int high = getVariantCount();
    int probe = Math.min(estimate, high - 1);
    for (int step = 1; low < high; step *= 2) {
      if (getPrefix(probe) < prefix) {
        low = probe + 1;
        probe = Math.min(probe + step, (low + high) >>> 1);
      } else {
        high = probe;
        probe = Math.max(probe - step, (low + high) >>> 1);
      }
      step = Math.min(step, high - low);
    }
    return low < getVariantCount() && getPrefix(low) == prefix ? low : NO_VARIANT;
  }

  /** Whether the variant after {@code variant} has the same prefix. */
  boolean sharesPrefixWithNext(int variant) {
    return variant >= 0
        && variant + 1 < getVariantCount()
        && prefixes.getInt(variant) == prefixes.getInt(variant + 1);
  }

  long getMeasure(int measure, int variant) {
    return measures[measure].getLong(variant);
  }

  /** Returns the entry that represents {@code variant}. */
  int getRepresentative(int variant) {
    return representatives.getInt(variant);
  }

  /** Returns the number of the entry to which {@code holder} gave the index {@code holderEntry}. */
  int findEntry(int holder, int holderEntry) {
    return firstEntriesByHolder[holder] + holderEntry - holderOffsets[holder];
  }

  /** Returns the address of {@code entry} at its holder. */
  long getAddress(int entry, RowAddresses.Kind kind) {
    int holder = Ranges.findRange(firstEntriesByHolder, entry);
    return RowAddresses.createAddress(
        holder, kind, partition, entry - firstEntriesByHolder[holder] + holderOffsets[holder]);
  }

  /** Adds the addresses of the other entries of the variant of {@code entry}. */
  void listOtherEntries(int entry, RowAddresses.Kind kind, LongList addresses) {
    visitRing(nextEntries, entry, other -> addresses.add(getAddress(other, kind)));
  }

  /**
   * Visits the other entries of a ring. A damaged link can lead into a cycle without {@code start}.
   */
  static void visitRing(PackedArray links, int start, IntConsumer visitor) {
    int visitCount = 0;
    for (int entry = links.getInt(start); entry != start; entry = links.getInt(entry)) {
      if (++visitCount == links.getLength()) {
        throw new FdRepairException(
            ErrorCode.CORRUPT_DATA, "the links of a scratch file do not return to entry " + start);
      }
      visitor.accept(entry);
    }
  }

  private long getPrefix(int variant) {
    return prefixes.getLong(variant);
  }

  private void readEntries(
      BitReader[] entries, BitReader @Nullable [] fingerprints, PartitionBuffers buffers) {
    for (int holder = 0; holder < entries.length; holder++) {
      int entryCount = entries[holder].hasRemaining() ? entries[holder].readElementCount() : 0;
      firstEntriesByHolder[holder + 1] = firstEntriesByHolder[holder] + entryCount;
    }
    long[] records = buffers.sorter.resetRecords(firstEntriesByHolder[entries.length]);
    for (int holder = 0; holder < entries.length; holder++) {
      int start = firstEntriesByHolder[holder];
      int end = firstEntriesByHolder[holder + 1];
      if (start == end) {
        continue;
      }
      holderOffsets[holder] = (int) entries[holder].readGamma() - 1;
      readHashes(entries[holder], start, end, records);
      for (int measure = 0; measure < measures.length; measure++) {
        readMeasures(entries[holder], measure, start, end, buffers.getInputMeasures(measure));
      }
      for (int entry = start; fingerprints != null && entry < end; entry++) {
        records[RecordSorter.RECORD_LENGTH * entry + 1] = fingerprints[holder].readLong();
      }
    }
  }

  private void readHashes(BitReader reader, int start, int end, long[] records) {
    int riceBits = layout.countRiceBits(prefixCount, end - start);
    int fingerprintBits = layout.fingerprintBits();
    long prefix = 0;
    for (int entry = start; entry < end; entry++) {
      long code = reader.readRice(riceBits);
      prefix += code >>> fingerprintBits;
      records[RecordSorter.RECORD_LENGTH * entry] = (prefix << Integer.SIZE) | entry;
      records[RecordSorter.RECORD_LENGTH * entry + 1] = code & ((1L << fingerprintBits) - 1);
    }
  }

  private static void readMeasures(
      BitReader reader, int measure, int start, int end, long[] values) {
    if (reader.readBits(1) == 1) {
      Arrays.fill(values, start, end, IndexLayout.readMeasure(reader, measure));
      return;
    }
    for (int entry = start; entry < end; entry++) {
      values[entry] = IndexLayout.readMeasure(reader, measure);
    }
  }

  private static void gatherValues(long[] values, int[] indexes, int count, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = values[indexes[i]];
    }
  }

  private static void linkEntries(RecordSorter sorter, int[] next) {
    int[] entries = sorter.getPayloads();
    int[] starts = sorter.getRunStarts();
    for (int i = 1; i < sorter.getRecordCount(); i++) {
      next[entries[i - 1]] = entries[i];
    }
    for (int variant = 0; variant < sorter.getRunCount(); variant++) {
      next[entries[starts[variant + 1] - 1]] = entries[starts[variant]];
    }
  }

  /** Draws one of the variant's entries, so that all holders get equally many. */
  private static int chooseRepresentative(RecordSorter sorter, int variant) {
    int start = sorter.getRunStarts()[variant];
    int size = sorter.getRunStarts()[variant + 1] - start;
    return sorter.getPayloads()[start + Hashes.getBucket(Hashes.mixBits(variant), size)];
  }

  private void storeVariants(PartitionBuffers buffers, int[] buffer, SpillableStore store) {
    RecordSorter sorter = buffers.sorter;
    int variantCount = sorter.getRunCount();
    prefixes = buffers.packLongs(sorter.getRunKeys(), variantCount, store);
    variantsPerPrefix = (double) variantCount / prefixCount;
    for (int variant = 0; variant < variantCount; variant++) {
      buffer[variant] = chooseRepresentative(sorter, variant);
    }
    representatives = buffers.packInts(buffer, variantCount, store);
    candidates = buffers.packInts(buffer, listCandidates(sorter, buffer), store);
    Arrays.setAll(
        measures,
        measure -> buffers.packLongs(buffers.getRunMeasures(measure), variantCount, store));
  }

  private static int listCandidates(RecordSorter sorter, int[] variants) {
    int count = 0;
    for (int variant = 0; variant < sorter.getRunCount(); variant++) {
      if (isCandidate(sorter, variant)) {
        variants[count++] = variant;
      }
    }
    return count;
  }

  private static void markRepresentatives(RecordSorter sorter, int[] variantsByEntry) {
    Arrays.fill(variantsByEntry, 0, sorter.getRecordCount(), NO_VARIANT);
    for (int variant = 0; variant < sorter.getRunCount(); variant++) {
      variantsByEntry[chooseRepresentative(sorter, variant)] = variant;
    }
  }

  private void writeReply(int holder, int[] variantsByEntry, PartitionBuffers buffers) {
    BitWriter writer = buffers.writer;
    long[] rowCounts = buffers.getRunMeasures(AggregateFormat.ROW_COUNT);
    int measureCount = spec.findsDuplicates() ? measures.length : 1;
    int end = firstEntriesByHolder[holder + 1];
    for (int start = firstEntriesByHolder[holder]; start < end; start += BITMAP_SIZE) {
      int size = Math.min(BITMAP_SIZE, end - start);
      long bitmap = 0;
      for (int i = 0; i < size; i++) {
        bitmap |= (long) (~variantsByEntry[start + i] >>> (Integer.SIZE - 1)) << i;
      }
      writer.writeBits(bitmap, size);
      for (; bitmap != 0; bitmap &= bitmap - 1) {
        int variant = variantsByEntry[start + Long.numberOfTrailingZeros(bitmap)];
        writer.writeBits(isCandidate(buffers.sorter, variant) ? 1 : 0, 1);
        writer.writeGamma(rowCounts[variant]);
        for (int measure = AggregateFormat.ROW_COUNT + 1; measure < measureCount; measure++) {
          IndexLayout.writeMeasure(writer, measure, buffers.getRunMeasures(measure)[variant]);
        }
      }
    }
  }

  private static boolean isCandidate(RecordSorter sorter, int variant) {
    long[] keys = sorter.getRunKeys();
    return (variant > 0 && keys[variant - 1] == keys[variant])
        || (variant + 1 < sorter.getRunCount() && keys[variant + 1] == keys[variant]);
  }
}
