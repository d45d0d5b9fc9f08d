package dev.fdrepair.repair.count.index;

import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.BitWriter;
import dev.fdrepair.repair.spill.ArrayReader;
import dev.fdrepair.repair.spill.ArrayWriter;
import dev.fdrepair.repair.spill.PackedArray;
import dev.fdrepair.repair.spill.SpillableStore;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's entries in one partition, and its side of the rounds as their holder. One thread at
 * a time uses it.
 */
final class HeldPartition {
  private final CountContext context;
  private final IndexSpec spec;
  private final IndexLayout layout;
  private PackedArray sources = PackedArray.EMPTY;
  private PackedArray entryStarts = PackedArray.EMPTY;
  private long uniformChecksum;

  // The remaining fields are needed only during the rounds.
  private StoredArray fingerprints = StoredArray.EMPTY;
  private int[] firstEntriesByOwner = IntArrays.EMPTY_ARRAY;
  private long[] checksumsByOwner = LongArrays.EMPTY_ARRAY;

  /** Receives an entry that represents its variant. {@code aggregate} is valid during the call. */
  @FunctionalInterface
  interface RepresentativeVisitor {
    void visitEntry(int owner, int entry, long[] aggregate);
  }

  HeldPartition(CountContext context, IndexSpec spec, IndexLayout layout) {
    this.context = context;
    this.spec = spec;
    this.layout = layout;
  }

  /** Writes what remains after the rounds. */
  void writeTo(ArrayWriter writer) {
    sources.writeTo(writer);
    entryStarts.writeTo(writer);
    writer.writeNumber(uniformChecksum);
  }

  /** Restores the result of the rounds. */
  void readFrom(ArrayReader reader) {
    sources = PackedArray.readFrom(reader);
    entryStarts = PackedArray.readFrom(reader);
    uniformChecksum = reader.readNumber();
  }

  /**
   * Groups the records of {@code partition}, and leaves the entries' aggregates in {@code buffers}.
   */
  void buildEntries(
      ScanOutput output, int partition, PartitionBuffers buffers, SpillableStore store) {
    RecordSorter sorter = buffers.sorter;
    output.loadPartition(layout, partition, sorter);
    sorter.groupRecords(Integer.SIZE - layout.prefixBits(), layout.prefixBits());
    sources = buffers.packInts(sorter.getPayloads(), sorter.getRecordCount(), store);
    entryStarts = buffers.packInts(sorter.getRunStarts(), sorter.getRunCount() + 1, store);
    long[] values = buffers.getLongs(sorter.getRecordCount());
    for (int measure = 0; measure < spec.aggregateFormat().getWidth(); measure++) {
      output.gatherMeasures(measure, sorter.getPayloads(), sorter.getRecordCount(), values);
      buffers.aggregateMeasure(spec.aggregateFormat(), measure, values);
    }
  }

  /** Returns the streams of round 1, directly after {@link #buildEntries}. */
  StreamRound.Streams sendEntries(PartitionBuffers buffers, SpillableStore fingerprintStore) {
    RecordSorter sorter = buffers.sorter;
    int workerCount = context.getWorkerCount();
    fingerprints = fingerprintStore.storeLongs(sorter.getRunFingerprints(), sorter.getRunCount());
    firstEntriesByOwner = new int[workerCount + 1];
    checksumsByOwner = new long[workerCount];
    return StreamRound.Streams.writeStreams(
        buffers.writer,
        workerCount,
        owner -> {
          int start = firstEntriesByOwner[owner];
          int end = findEnd(sorter, start, layout.getFirstPrefix(context, owner + 1));
          firstEntriesByOwner[owner + 1] = end;
          if (end > start) {
            writeEntries(buffers, owner, start, end);
            if (context.isTableSparse()) {
              writeFingerprints(buffers.writer, owner);
            }
          }
        });
  }

  /** Reads round 2, and returns the streams of round 3. */
  StreamRound.Streams sendChecksums(BitReader[] replies, PartitionBuffers buffers) {
    long[] entryFingerprints = loadFingerprints(buffers);
    return StreamRound.Streams.writeStreams(
        buffers.writer,
        replies.length,
        owner -> {
          if (replies[owner].hasRemaining()) {
            long[] sums = readReply(replies[owner], owner, entryFingerprints, null);
            buffers.writer.writeLong(checksumsByOwner[owner] - sums[0] - sums[1]);
            checksumsByOwner[owner] = sums[0];
          }
        });
  }

  /** Reads round 4, and returns the streams of round 5. */
  StreamRound.Streams sendFingerprints(BitReader[] verdicts, PartitionBuffers buffers) {
    return StreamRound.Streams.writeStreams(
        buffers.writer,
        verdicts.length,
        owner -> {
          if (verdicts[owner].hasRemaining()) {
            writeFingerprints(buffers.writer, owner);
          }
        });
  }

  /**
   * Ends the rounds.
   *
   * @param replies the streams of round 2
   * @param corrections the streams of round 6, or null if it did not take place
   */
  void finishRounds(
      BitReader[] replies,
      BitReader @Nullable [] corrections,
      PartitionBuffers buffers,
      @Nullable RepresentativeVisitor visitor) {
    long[] entryFingerprints = loadFingerprints(buffers);
    for (int owner = 0; owner < replies.length; owner++) {
      if (corrections != null && corrections[owner].hasRemaining()) {
        checksumsByOwner[owner] =
            readReply(corrections[owner], owner, entryFingerprints, visitor)[0];
      } else if (visitor != null) {
        checksumsByOwner[owner] = readReply(replies[owner], owner, entryFingerprints, visitor)[0];
      }
      uniformChecksum += checksumsByOwner[owner];
    }
    fingerprints = StoredArray.EMPTY;
    firstEntriesByOwner = IntArrays.EMPTY_ARRAY;
    checksumsByOwner = LongArrays.EMPTY_ARRAY;
  }

  /**
   * Returns the checksum of the variants that this worker represents and that are no candidates.
   */
  long getUniformChecksum() {
    return uniformChecksum;
  }

  /** Returns a source of {@code entry} that is not a counted one. */
  int getRealSource(int entry) {
    return findRealSource(getFirstSourceIndex(entry));
  }

  int getFirstSourceIndex(int entry) {
    return entryStarts.getInt(entry);
  }

  /** Like {@link #getRealSource}, for a result of {@link #getFirstSourceIndex}. */
  int findRealSource(int firstSourceIndex) {
    for (int index = firstSourceIndex; ; index++) {
      int source = sources.getInt(index);
      if (source < spec.sources().getCount()) {
        return source;
      }
    }
  }

  /** Returns {@link #getRealSource} of every entry, in an array of {@code buffers}. */
  int[] loadRealSources(PartitionBuffers buffers) {
    int[] values = buffers.getInts(entryStarts.getLength());
    for (int entry = 0; entry < entryStarts.getLength() - 1; entry++) {
      values[entry] = getRealSource(entry);
    }
    return values;
  }

  /** Visits the real and the counted sources of {@code entry}. */
  void visitSources(int entry, IntConsumer visitor) {
    int end = entryStarts.getInt(entry + 1);
    for (int index = entryStarts.getInt(entry); index < end; index++) {
      visitor.accept(sources.getInt(index));
    }
  }

  private void writeFingerprints(BitWriter writer, int owner) {
    for (int entry = firstEntriesByOwner[owner]; entry < firstEntriesByOwner[owner + 1]; entry++) {
      writer.writeLong(fingerprints.getLong(entry));
    }
  }

  private long[] loadFingerprints(PartitionBuffers buffers) {
    long[] copy = buffers.getLongs(fingerprints.getLength());
    fingerprints.copyLongs(0, fingerprints.getLength(), copy, 0);
    return copy;
  }

  private static int findEnd(RecordSorter sorter, int start, long endPrefix) {
    long[] prefixes = sorter.getRunKeys();
    int end = start;
    while (end < sorter.getRunCount() && prefixes[end] < endPrefix) {
      end++;
    }
    return end;
  }

  private void writeEntries(PartitionBuffers buffers, int owner, int start, int end) {
    buffers.writer.writeGamma(end - start);
    buffers.writer.writeGamma(start + 1L);
    checksumsByOwner[owner] = writeHashes(buffers, owner, start, end);
    for (int measure = 0; measure < spec.aggregateFormat().getWidth(); measure++) {
      writeMeasures(buffers.writer, measure, buffers.getRunMeasures(measure), start, end);
    }
  }

  /** Returns the checksum of the entries. */
  private long writeHashes(PartitionBuffers buffers, int owner, int start, int end) {
    long[] prefixes = buffers.sorter.getRunKeys();
    long[] entryFingerprints = buffers.sorter.getRunFingerprints();
    long[] rowCounts = buffers.getRunMeasures(AggregateFormat.ROW_COUNT);
    int riceBits = layout.countRiceBits(layout.countPrefixes(context, owner), end - start);
    int fingerprintBits = layout.fingerprintBits();
    long previousPrefix = layout.getFirstPrefix(context, owner);
    long checksum = 0;
    for (int entry = start; entry < end; entry++) {
      long fingerprint = entryFingerprints[entry];
      long gap = prefixes[entry] - previousPrefix;
      buffers.writer.writeRice(
          (gap << fingerprintBits) | (fingerprint >>> (Long.SIZE - fingerprintBits)), riceBits);
      previousPrefix += gap;
      checksum += TupleHasher.computeChecksum(fingerprint, rowCounts[entry]);
    }
    return checksum;
  }

  private static void writeMeasures(
      BitWriter writer, int measure, long[] values, int start, int end) {
    boolean isConstant = Arrays.equals(values, start, end - 1, values, start + 1, end);
    writer.writeBits(isConstant ? 1 : 0, 1);
    int writtenEnd = isConstant ? start + 1 : end;
    for (int entry = start; entry < writtenEnd; entry++) {
      IndexLayout.writeMeasure(writer, measure, values[entry]);
    }
  }

  /**
   * Returns the checksums of the represented variants: that of the others, and that of the
   * candidates.
   */
  private long[] readReply(
      BitReader reader,
      int owner,
      long[] entryFingerprints,
      @Nullable RepresentativeVisitor visitor) {
    long[] checksums = new long[2];
    long[] aggregate = new long[spec.findsDuplicates() ? spec.aggregateFormat().getWidth() : 1];
    int end = firstEntriesByOwner[owner + 1];
    for (int start = firstEntriesByOwner[owner]; start < end; start += OwnedPartition.BITMAP_SIZE) {
      long bitmap = reader.readBits(Math.min(OwnedPartition.BITMAP_SIZE, end - start));
      for (; bitmap != 0; bitmap &= bitmap - 1) {
        int entry = start + Long.numberOfTrailingZeros(bitmap);
        int candidateFlag = (int) reader.readBits(1);
        aggregate[AggregateFormat.ROW_COUNT] = reader.readGamma();
        for (int measure = AggregateFormat.ROW_COUNT + 1; measure < aggregate.length; measure++) {
          aggregate[measure] = IndexLayout.readMeasure(reader, measure);
        }
        checksums[candidateFlag] +=
            TupleHasher.computeChecksum(
                entryFingerprints[entry], aggregate[AggregateFormat.ROW_COUNT]);
        if (visitor != null) {
          visitor.visitEntry(owner, entry, aggregate);
        }
      }
    }
    return checksums;
  }
}
