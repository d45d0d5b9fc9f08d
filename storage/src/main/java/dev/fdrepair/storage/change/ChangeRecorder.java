package dev.fdrepair.storage.change;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.archive.proto.ArchiveRecord;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.change.proto.ChangeBlock;
import dev.fdrepair.storage.change.proto.StoredChangeLog;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.merge.LayerStack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Appends the changes of a compaction's input to the archive, and removes the expired ones. An
 * instance serves one compaction, on one thread.
 */
public final class ChangeRecorder {
  /** In logical time. It covers seven nights, however late the last one runs. */
  public static final Duration RETENTION = Duration.ofDays(8);

  /** Removing changes rewrites the oldest file, so it waits until this much more has expired. */
  private static final Duration EXPIRY_DELAY = Duration.ofDays(1);

  private final BlockArchive blocks;
  private final ChangeArchive.Builder result;
  private final long maxBufferBytes;
  private final List<ArchiveRecord> buffer = new ArrayList<>();
  private long bufferBytes;
  private long lastId;
  private long latestTime;

  private ChangeRecorder(
      TableFiles files, ChangeArchive archive, Consumer<String> newFileListener) {
    blocks = new BlockArchive(files, newFileListener);
    result = archive.toBuilder();
    maxBufferBytes = files.getLimits().otherSegments().maxHeapBytes() / 2;
  }

  /**
   * Returns the fsynced archive of {@code log} with the changes of {@code layers}.
   *
   * @param newFileListener receives the name of each file written, even if the method fails
   */
  public static ChangeArchive recordChanges(
      TableFiles files, StoredChangeLog log, LayerStack layers, Consumer<String> newFileListener) {
    var recorder = new ChangeRecorder(files, log.getCompacted(), newFileListener);
    new PendingChanges(files, layers, log.getPendingCommitsList())
        .forEachEncodedBlock(_ -> true, recorder::addBlock);
    recorder.writeBuffer();
    recorder.removeExpiredBlocks();
    return recorder.result.build();
  }

  private void addBlock(ByteString content) {
    ChangeBlock block = ChangeCodec.decodeHeader(content);
    lastId = Math.max(lastId + 1, block.getPosition() * BlockArchive.IDS_PER_POSITION);
    checkState(
        lastId / BlockArchive.IDS_PER_POSITION == block.getPosition(),
        "the change block of position %s would get the id %s",
        block.getPosition(),
        lastId);
    latestTime = Math.max(latestTime, block.getTime());
    buffer.add(ArchiveRecord.newBuilder().setId(lastId).setContent(content).build());
    bufferBytes += content.size();
    if (bufferBytes >= maxBufferBytes) {
      writeBuffer();
    }
  }

  private void writeBuffer() {
    writeArchive(0, buffer);
    buffer.clear();
    bufferBytes = 0;
  }

  private void removeExpiredBlocks() {
    long oldestKeptTime = latestTime - RETENTION.toMillis();
    if (oldestKeptTime <= 0) {
      return;
    }
    Iterator<ChangeBlock> oldestFirst = blocks.readBlocksAfter(result.getArchive(), 0);
    ChangeBlock block = oldestFirst.next();
    if (block.getTime() >= oldestKeptTime - EXPIRY_DELAY.toMillis()) {
      return;
    }
    for (; block.getTime() < oldestKeptTime; block = oldestFirst.next()) {
      result
          .setExpiredPosition(block.getPosition())
          .setExpiredOperationId(Math.max(result.getExpiredOperationId(), block.getOperationId()));
    }
    writeArchive(block.getPosition() * BlockArchive.IDS_PER_POSITION, List.of());
  }

  private void writeArchive(long firstKeptId, List<ArchiveRecord> newRecords) {
    result.setArchive(
        new Archive(blocks, result.getArchive()).writeChanges(firstKeptId, newRecords).stored());
  }
}
