package dev.fdrepair.storage.archive;

import com.google.common.collect.Iterators;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.ZstdFrames;
import dev.fdrepair.storage.archive.proto.ArchiveBlock;
import dev.fdrepair.storage.archive.proto.ArchiveFileMetadata;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.InflaterInputStream;

/** Reads one archive file. Its iterators decompress one block at a time, in order of id. */
final class ArchiveFile {
  static final int MAX_RECORDS_PER_BLOCK = 1 << 12;

  private final FramedFile file;
  private final List<Long> lastIdsByBlock;
  private final int bucketCount;
  private final boolean isZstd;

  ArchiveFile(FramedFile file) {
    this.file = file;
    ArchiveFileMetadata metadata = file.parseMetadata(ArchiveFileMetadata.parser());
    this.lastIdsByBlock = metadata.getLastIdsList();
    this.isZstd = metadata.getIsZstd();
    this.bucketCount = file.getDataSectionCount() - lastIdsByBlock.size();
    file.checkFormat(bucketCount > 0, "it has no key index");
  }

  /** Returns the records with an id of at least {@code firstId}. */
  Iterator<ArchiveRecord> readRecords(long firstId) {
    return concatenateBlocks(
        IntStream.range(findBlock(firstId), lastIdsByBlock.size()).iterator(),
        this::readBlock,
        firstId);
  }

  /** Like {@link #readRecords}, for the records that may have one of {@code keyHashes}. */
  Iterator<ArchiveRecord> findCandidates(long[] keyHashes, long firstId) {
    SortedMap<Integer, BitSet> indexesByBlock = new TreeMap<>();
    for (long keyHash : keyHashes) {
      SectionReader bucket =
          file.openSection(lastIdsByBlock.size() + Hashes.getBucket(keyHash, bucketCount));
      for (int remainingCount = bucket.readInt(); remainingCount > 0; remainingCount--) {
        int lowHashBits = bucket.readInt();
        int address = bucket.readInt();
        if (lowHashBits == (int) keyHash) {
          indexesByBlock
              .computeIfAbsent(address / MAX_RECORDS_PER_BLOCK, _ -> new BitSet())
              .set(address % MAX_RECORDS_PER_BLOCK);
        }
      }
    }
    return concatenateBlocks(
        indexesByBlock.tailMap(findBlock(firstId)).keySet().iterator(),
        block ->
            indexesByBlock.getOrDefault(block, new BitSet()).stream()
                .mapToObj(readBlock(block)::get)
                .toList(),
        firstId);
  }

  private static Iterator<ArchiveRecord> concatenateBlocks(
      Iterator<Integer> blocks, IntFunction<List<ArchiveRecord>> reader, long firstId) {
    return Iterators.filter(
        Iterators.concat(Iterators.transform(blocks, block -> reader.apply(block).iterator())),
        record -> record.getId() >= firstId);
  }

  /** Returns the first block that has an id of at least {@code id}, or the block count. */
  private int findBlock(long id) {
    int index = Collections.binarySearch(lastIdsByBlock, id);
    return index >= 0 ? index : -index - 1;
  }

  private List<ArchiveRecord> readBlock(int block) {
    SectionReader section = file.openSection(block);
    byte[] compressed = section.readRemainingBytes();
    try (InputStream input =
        isZstd
            ? new ByteArrayInputStream(ZstdFrames.decompressFrame(compressed))
            : new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return ArchiveBlock.parseFrom(input).getRecordsList();
    } catch (IOException | RuntimeException failure) {
      throw section.createException("malformed block " + block + ": " + failure.getMessage());
    }
  }
}
