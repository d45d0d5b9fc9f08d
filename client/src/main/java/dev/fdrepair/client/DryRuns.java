package dev.fdrepair.client;

import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.load.proto.LoadRecord;
import dev.fdrepair.client.table.RewriteEntry;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the dry runs of one table, also after a reload. Methods block. */
public record DryRuns(FdRepairClient client, String table) {
  /**
   * Starts to commit exactly the rewrites of dry run {@code number}, and returns the number of the
   * pass to await. A reload writes the cells, which supersedes those rewrites. After loads that
   * only updated rows, it therefore repeats the dry run, and applies the new one if that has the
   * same rewrites.
   *
   * @param progressListener receives the state of the repeated dry run
   */
  public int startApply(PassClient passes, int number, Consumer<Pass> progressListener) {
    try {
      return passes.startApply(table, number);
    } catch (FdRepairException refusal) {
      if (refusal.getCode() != ErrorCode.FAILED_PRECONDITION) {
        throw refusal;
      }
      Pass dryRun = passes.getPass(table, number);
      Table rows = client.openTable(table);
      if (!followsOnlyReloads(dryRun, rows)) {
        throw refusal;
      }
      // The new dry run can end the retention of the old one.
      long expectedHash = hashRewrites(rows, dryRun);
      Pass repeated =
          passes.runPass(
              table, bound -> bound.startRepair(table, dryRun.getOptions()), progressListener);
      if (repeated.getState() != Pass.State.DRY_RUN
          || hashRewrites(rows, repeated) != expectedHash) {
        throw new FdRepairException(
            ErrorCode.FAILED_PRECONDITION,
            "a load has committed since dry run %d, and the new dry run %d does not have the same rewrites; review that one"
                .formatted(number, repeated.getNumber()),
            refusal);
      }
      return passes.startApply(table, repeated.getNumber());
    }
  }

  private boolean followsOnlyReloads(Pass dryRun, Table rows) {
    List<LoadRecord> laterLoads =
        client.getAdminClient().getLoadHistory(table).getLoadsList().stream()
            .filter(load -> load.getTableVersion() > dryRun.getBaseVersion())
            .toList();
    return dryRun.getState() == Pass.State.DRY_RUN
        && dryRun.getOptions().getDryRun()
        && !dryRun.hasLoadUndo()
        && dryRun.getRulesVersion() == rows.getDescriptor().getRulesVersion()
        && dryRun.getStatistics().getLimitViolationsCount() == 0
        && !laterLoads.isEmpty()
        && laterLoads.stream()
            .allMatch(load -> load.getCounts().getInserted() + load.getCounts().getDeleted() == 0);
  }

  /** The hash does not depend on the order of the rewrites. */
  private long hashRewrites(Table rows, Pass pass) {
    return client
        .getEnvironment()
        .scheduler()
        .mapInParallel(
            IntStream.range(0, rows.getShardCount()).boxed().toList(),
            shard -> {
              long sum = 0;
              for (RewriteEntry entry : rows.getRewriteLog().readShard(pass, shard)) {
                sum += hashRewrite(entry);
              }
              return sum;
            })
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static long hashRewrite(RewriteEntry entry) {
    long hash = entry.column();
    for (Value cell : entry.key().values()) {
      hash = addCell(hash, cell);
    }
    return addCell(addCell(hash, entry.oldValue()), entry.newValue());
  }

  private static long addCell(long hash, @Nullable Value cell) {
    return Hashes.combineHashes(
        hash, cell == null ? 0 : Hashes.hashStable(cell.getBytes(), 0, cell.getLength()));
  }
}
