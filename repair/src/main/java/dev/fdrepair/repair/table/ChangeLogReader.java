package dev.fdrepair.repair.table;

import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.repair.spill.SlabPool;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the changes of a {@link WorkingTable} by number, also while its pass goes on. A change
 * never changes, but a later one may replace it. Threads share it like its table.
 */
public final class ChangeLogReader {
  private final Snapshot snapshot;
  private final ChangeLog log;

  ChangeLogReader(Snapshot snapshot, ChangeLog log) {
    this.snapshot = snapshot;
    this.log = log;
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the pool for the arrays that grow with the number of changes. */
  public SlabPool getPool() {
    return log.getPool();
  }

  public int getChangeCount() {
    return log.getVersion();
  }

  public int findBatchIndex(int change) {
    return snapshot.findBatchIndex(log.getRow(change));
  }

  /**
   * Returns null if {@code change} restores the snapshot's value. The result has only the id of its
   * decision, and overrules no edit.
   */
  public @Nullable Rewrite readRewrite(int change) {
    if (!log.isRewrite(change)) {
      return null;
    }
    long decisionId = log.getCauses().getDecision(log.getCauseIndex(change)).id();
    return decodeRewrite(
        change,
        snapshot.getFirstRow(findBatchIndex(change)),
        Decision.fromId(decisionId, Float.NaN),
        /* overrulesEdit= */ false);
  }

  Rewrite decodeRewrite(int change, int firstRow, Decision decision, boolean overrulesEdit) {
    RewriteCause cause = log.getCauses().decodeCause(log.getCauseIndex(change), decision);
    return new Rewrite(
        log.getRow(change) - firstRow,
        log.getColumn(change),
        log.getValue(change),
        cause.classId(),
        cause.ruleIndex(),
        cause.reason(),
        cause.explanation(),
        cause.spreadEditTime(),
        decision,
        overrulesEdit);
  }
}
