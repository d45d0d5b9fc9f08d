package dev.fdrepair.storage.change;

import com.google.common.collect.Iterators;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.archive.proto.StoredArchive;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.FramedFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Stores change blocks in an {@link Archive}, by position. The blocks of a load are also indexed by
 * its operation id.
 *
 * @param newFileListener receives the name of each file before it is written
 */
public record BlockArchive(TableFiles files, Consumer<String> newFileListener)
    implements Archive.Owner {
  /** Allows 32 GiB of changes in one overlay, and 2^43 log positions. */
  static final long IDS_PER_POSITION = 1 << 20;

  /**
   * Blocks are appended by every compaction and rarely read, so recompressing them costs more than
   * further files.
   */
  private static final Archive.MergePolicy MERGE_POLICY = new Archive.MergePolicy(6, 8 << 20);

  /** Returns the blocks whose position is greater than {@code position}, in log order. */
  Iterator<ChangeBlock> readBlocksAfter(StoredArchive stored, long position) {
    return Iterators.transform(
        new Archive(this, stored).readRecords((position + 1) * IDS_PER_POSITION),
        ChangeCodec::decodeBlock);
  }

  Iterator<ChangeBlock> readLoadBlocks(StoredArchive stored, long operationId) {
    return Iterators.filter(
        Iterators.transform(
            new Archive(this, stored).findCandidates(hashOperationId(operationId), 0),
            ChangeCodec::decodeBlock),
        block -> block.getOperationId() == operationId);
  }

  @Override
  public FramedFile openFile(String name) {
    return files.openFile(name, FileKind.CHANGES);
  }

  @Override
  public FramedFile.Writer createFile() {
    String name = files.createName(FileKind.CHANGES);
    newFileListener.accept(name);
    return files.createFile(name, FileKind.CHANGES);
  }

  @Override
  public long[] computeKeyHashes(ArchiveRecord record) {
    ChangeBlock header = ChangeCodec.decodeHeader(record.getContent());
    return header.getSource() == ChangeBlock.Source.LOAD
        ? hashOperationId(header.getOperationId())
        : new long[0];
  }

  @Override
  public Archive.MergePolicy getMergePolicy() {
    return MERGE_POLICY;
  }

  private static long[] hashOperationId(long operationId) {
    return new long[] {HashCommon.murmurHash3(operationId)};
  }
}
