package dev.fdrepair.repair;

import dev.fdrepair.core.rules.Condition;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.count.CountPlan;
import dev.fdrepair.repair.table.PatchRewrites;
import java.util.List;
import java.util.OptionalInt;

/**
 * One worker's output of a pass.
 *
 * @param rowCount the number of this worker's rows
 * @param limitBreaches a message for each rule that exceeds the rewrite limit, equal on all
 *     workers; the pass must not commit unless the list is empty
 * @param suspectedRules a message for each guarded rule that looks false, equal on all workers; it
 *     too forbids a commit
 * @param placeholders values that the pass set to NULL as placeholders, equal on all workers
 * @param withheldDecisions the decisions under approximate rules that were too uncertain to apply;
 *     one element per cell
 * @param sourceColumn the column that predicts errors, such as the feed; equal on all workers
 */
public record RepairResult(
    PatchRewrites rewrites,
    long rowCount,
    List<String> limitBreaches,
    List<String> suspectedRules,
    List<Condition> placeholders,
    List<Decision> withheldDecisions,
    OptionalInt sourceColumn,
    CountPlan plan) {
  /** Returns, for each of the worker's batches, its rewrites ordered by row and column. */
  public List<List<Rewrite>> rewritesByBatch() {
    return rewrites.listByBatch();
  }
}
