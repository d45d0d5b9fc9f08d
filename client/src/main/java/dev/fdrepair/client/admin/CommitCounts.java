package dev.fdrepair.client.admin;

import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.controller.proto.OperationKind;
import org.jspecify.annotations.Nullable;

/**
 * The counts of a pass that the shards can determine only when they apply its commit. Each is null
 * while it is unknown.
 */
public record CommitCounts(
    @Nullable Long rewrites, @Nullable Long rewritesSuperseded, @Nullable Long cellsSkipped) {
  public static CommitCounts of(Pass pass) {
    PassStatistics statistics = pass.getStatistics();
    if (!pass.getCountsPending()) {
      return new CommitCounts(
          statistics.getRewrites(),
          statistics.getRewritesSuperseded(),
          statistics.getCellsSkipped());
    }
    return new CommitCounts(
        pass.getKind() == OperationKind.UNDO ? null : statistics.getRewrites(), null, null);
  }
}
