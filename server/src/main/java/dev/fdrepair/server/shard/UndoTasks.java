package dev.fdrepair.server.shard;

import dev.fdrepair.client.admin.Resolutions;
import dev.fdrepair.client.admin.proto.Resolution;
import dev.fdrepair.client.admin.proto.Review;
import dev.fdrepair.client.table.wire.ReviewMessages;
import dev.fdrepair.core.Value;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.proto.StagedFile;
import dev.fdrepair.server.shard.state.ShardTable;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.review.DecisionSelector;
import dev.fdrepair.storage.review.ResolutionWriter;
import dev.fdrepair.storage.review.ReviewPatches;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.Set;
import java.util.concurrent.Callable;

/** Creates the task that writes one shard's files of an undo or a review. */
final class UndoTasks {
  private UndoTasks() {}

  /** Runs on the shard's Raft executor. The task may run on any thread. */
  static Callable<StagedFile.Builder> createTask(ShardTable table, OperationAttempt undo) {
    TableSnapshot snapshot = table.store().openBeforePatch(undo.getOperationId());
    Review review = undo.getReview();
    if (review.hasResolution()) {
      Resolution resolution = review.getResolution();
      var writer =
          new ResolutionWriter(
              table.files(),
              Resolutions.decodeRule(resolution),
              Resolutions.decodeKey(resolution),
              Value.of(resolution.getValue()),
              resolution.getPass());
      return () -> describePatch(writer.writePatch(snapshot));
    }
    if (review.getDeletedResolution() != 0) {
      return () -> describePatch(new UndoPatch(PatchWriter.NO_FILE, 0, 0));
    }
    var patches =
        new ReviewPatches(
            table.files(),
            new DecisionSelector(
                Set.copyOf(review.getDecisionIdsList()),
                review.hasMaxConfidence() ? review.getMaxConfidence() : Float.NaN),
            ReviewMessages.decodeDeterminants(review.getDeterminantsMap())::getColumns);
    if (undo.hasReview() && review.getPass() == 0) {
      return () -> describePatch(patches.writeExceptionDeletion(snapshot));
    }
    RewriteLog log = table.getRewriteLog(undo.getSourceOperationId());
    if (!undo.hasReview()) {
      return () -> describePatch(snapshot.writeUndoPatch(log));
    }
    return () -> {
      StagedFile.Builder staged =
          describePatch(patches.writeRejection(snapshot, log, review.getOfDryRun()));
      if (review.getOfDryRun()) {
        patches.writeDryRunReplacement(log).ifPresent(staged::setDryRunReplacement);
      }
      return staged;
    };
  }

  static StagedFile.Builder describePatch(UndoPatch patch) {
    return StagedFile.newBuilder()
        .setName(patch.fileName())
        .setRestoredCells(patch.restoredCellCount())
        .setSkippedCells(patch.skippedCellCount());
  }
}
