package dev.fdrepair.storage.change;

import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.change.proto.StoredChangeLog;
import dev.fdrepair.storage.change.proto.StoredCommit;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.proto.SegmentListMetadata;
import java.util.List;

/** The replicated state of a table's record of changes. Guarded by the store's lock. */
public final class ChangeLogState {
  /** As many as the controller lists. */
  private static final int MAX_LOAD_COUNT = 1000;

  private StoredChangeLog stored = StoredChangeLog.getDefaultInstance();

  public StoredChangeLog toMessage() {
    return stored;
  }

  public void restore(StoredChangeLog message) {
    stored = message;
  }

  public List<String> listFileNames() {
    return Archive.listFileNames(stored.getCompacted().getArchive());
  }

  /** Notes that the operation has added the load or patch {@code overlay} at {@code commit}. */
  public void addCommit(long operationId, WriteStamp commit, Overlay overlay) {
    StoredCommit message =
        StoredCommit.newBuilder()
            .setOperationId(operationId)
            .setPosition(commit.position())
            .setTime(commit.time())
            .setOverlayPosition(overlay.stamp().position())
            .setRecordsReplacedWrites(overlay instanceof Load load && load.recordsReplacedWrites())
            .build();
    StoredChangeLog.Builder next = stored.toBuilder();
    if (overlay.estimateKeyCount() > 0) {
      next.addPendingCommits(message);
    }
    if (overlay instanceof Load && next.addLoads(message).getLoadsCount() > MAX_LOAD_COUNT) {
      next.removeLoads(0);
    }
    stored = next.build();
  }

  /**
   * Replaces the changes before {@code beginPosition} with the archive that the compaction's output
   * names. A release without the record names none, and those changes then count as expired.
   */
  public void finishCompaction(TableFiles files, long beginPosition, String baseFileName) {
    SegmentListMetadata base =
        baseFileName.isEmpty()
            ? SegmentListMetadata.getDefaultInstance()
            : files
                .openFile(baseFileName, FileKind.SEGMENT_LIST)
                .parseMetadata(SegmentListMetadata.parser());
    StoredChangeLog.Builder next = StoredChangeLog.newBuilder().addAllLoads(stored.getLoadsList());
    ChangeArchive.Builder expired = stored.getCompacted().toBuilder();
    for (StoredCommit commit : stored.getPendingCommitsList()) {
      if (commit.getPosition() > beginPosition) {
        next.addPendingCommits(commit);
      } else {
        expired.setExpiredOperationId(commit.getOperationId());
      }
    }
    stored =
        next.setCompacted(
                base.hasChanges()
                    ? base.getChanges()
                    : expired.setExpiredPosition(beginPosition).build())
            .build();
  }
}
