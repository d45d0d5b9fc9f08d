package dev.fdrepair.storage.archive;

import com.github.luben.zstd.Zstd;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.ZstdFrames;
import dev.fdrepair.storage.archive.proto.ArchiveBlock;
import dev.fdrepair.storage.archive.proto.ArchiveFileMetadata;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchiveFile;
import dev.fdrepair.storage.file.FramedFile;
import dev.fdrepair.storage.file.SectionBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;

/** Writes one archive file. Confined to one thread. */
final class ArchiveWriter {
  /** A lookup decompresses one block, which takes about 0.1 ms at this size. */
  private static final int BLOCK_BYTES = 32 << 10;

  private static final int ENTRIES_PER_BUCKET = 512;

  private final FramedFile.Writer file;
  private final StoredArchiveFile.Builder description = StoredArchiveFile.newBuilder();
  private final ArchiveFileMetadata.Builder metadata =
      ArchiveFileMetadata.newBuilder().setIsZstd(ZstdFrames.hasNativeLibrary());
  private final ArchiveBlock.Builder block = ArchiveBlock.newBuilder();
  private final LongList keyHashes = new LongArrayList();
  private final IntList addresses = new IntArrayList();
  private int blockByteCount;

  ArchiveWriter(FramedFile.Writer file) {
    this.file = file;
  }

  /** Adds a record whose id is higher than that of every earlier one. */
  void addRecord(ArchiveRecord record, long[] recordKeyHashes) {
    int address =
        Math.multiplyExact(metadata.getLastIdsCount(), ArchiveFile.MAX_RECORDS_PER_BLOCK)
            + block.getRecordsCount();
    if (address == 0) {
      description.setFirstId(record.getId());
    }
    description.setLastId(record.getId());
    for (long keyHash : recordKeyHashes) {
      keyHashes.add(keyHash);
      addresses.add(address);
    }
    block.addRecords(record);
    blockByteCount += record.getSerializedSize();
    if (blockByteCount >= BLOCK_BYTES
        || block.getRecordsCount() == ArchiveFile.MAX_RECORDS_PER_BLOCK) {
      writeBlock();
    }
  }

  /** Completes and fsyncs the file, which must have a record. */
  StoredArchiveFile finish() {
    if (block.getRecordsCount() > 0) {
      writeBlock();
    }
    writeBuckets();
    return description.setName(file.finishDurably(metadata.build())).build();
  }

  private void writeBlock() {
    appendSection(MemorySegment.ofArray(compressBlock(block.build())));
    metadata.addLastIds(description.getLastId());
    block.clear();
    blockByteCount = 0;
  }

  private byte[] compressBlock(ArchiveBlock records) {
    if (metadata.getIsZstd()) {
      return Zstd.compress(records.toByteArray(), ZstdFrames.COMPRESSION_LEVEL);
    }
    var compressed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var output = new DeflaterOutputStream(compressed, deflater)) {
      records.writeTo(output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return compressed.toByteArray();
  }

  private void writeBuckets() {
    int bucketCount = 1 + keyHashes.size() / ENTRIES_PER_BUCKET;
    List<IntArrayList> buckets = Stream.generate(IntArrayList::new).limit(bucketCount).toList();
    for (int entry = 0; entry < keyHashes.size(); entry++) {
      buckets.get(Hashes.getBucket(keyHashes.getLong(entry), bucketCount)).add(entry);
    }
    var section = new SectionBuffer();
    for (IntList bucket : buckets) {
      section.clear();
      section.appendInt(bucket.size());
      for (int entry : bucket.toIntArray()) {
        section.appendInt((int) keyHashes.getLong(entry));
        section.appendInt(addresses.getInt(entry));
      }
      appendSection(section.getContent());
    }
  }

  private void appendSection(MemorySegment section) {
    file.appendSection(section);
    description.setByteCount(description.getByteCount() + section.byteSize());
  }
}
