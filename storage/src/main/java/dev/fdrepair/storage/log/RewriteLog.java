package dev.fdrepair.storage.log;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.patch.DecisionBlocks;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * One shard's part of the rewrite log of a pass or an undo. It is read from the patch itself, so
 * the two cannot disagree. Thread-safe; its methods read files, so they belong in a task.
 */
public final class RewriteLog {
  private static final int ID_BATCH_SIZE = 4096;

  private final long operationId;
  private final Patch patch;
  private final long markerPosition;
  private final Supplier<BitSet> supersededEntries;

  public RewriteLog(
      long operationId, Patch patch, long markerPosition, Supplier<BitSet> supersededEntries) {
    this.operationId = operationId;
    this.patch = patch;
    this.markerPosition = markerPosition;
    this.supersededEntries =
        Suppliers.memoize(() -> ReadScope.readVerified(supersededEntries::get));
  }

  public static RewriteLog createEmpty(long operationId) {
    return new RewriteLog(operationId, Patch.EMPTY, 0, BitSet::new);
  }

  public long getOperationId() {
    return operationId;
  }

  /**
   * Returns the log position of the snapshot that the patch was computed from. It is 0 for an empty
   * log that has been {@linkplain TableStore#finalizeLog finalized}.
   */
  public long getMarkerPosition() {
    return markerPosition;
  }

  public int getEntryCount() {
    return patch.getEntryCount();
  }

  /** Returns the number of superseded log lines, which is 0 if the patch is not committed. */
  public int getSupersededCount() {
    BitSet entries = supersededEntries.get();
    return ReadScope.readVerified(
        () -> (int) entries.stream().filter(index -> getEntry(index).rewrite().isLogged()).count());
  }

  /** Returns one entry. Entries have the same indexes on all replicas. */
  public LogEntry getEntry(int index) {
    return readEntry(patch.getEntry(index));
  }

  /** Returns the decision id of one entry, which is much cheaper than reading the entry. */
  public long getDecisionId(int index) {
    Patch.Entry entry = patch.getEntry(index);
    return PatchFormat.readDecisionId(entry.segment(), entry.row());
  }

  /**
   * Returns the decision ids of some consecutive entries, of which the first is {@code index}. That
   * is much cheaper than reading each id.
   */
  public LongList readDecisionIds(int index) {
    Patch.Entry first = patch.getEntry(index);
    int end = Math.min(first.segment().getRowCount(), first.row() + ID_BATCH_SIZE);
    var ids = new LongArrayList(end - first.row());
    PatchFormat.visitDecisionIds(first.segment(), first.row(), end, ids::add);
    return ids;
  }

  /** Like {@link #getDecisionId}, for the decision's confidence. */
  public float getConfidence(int index) {
    Patch.Entry entry = patch.getEntry(index);
    return PatchFormat.readConfidence(entry.segment(), entry.row());
  }

  public DecisionBlocks getDecisionBlocks() {
    return patch.decisionBlocks();
  }

  /** Returns the entries of one row, in column order. */
  public List<LogEntry> findEntries(List<Value> key) {
    return patch.findEntries(PrimaryKey.of(key)).stream().map(this::readEntry).toList();
  }

  /** Whether a release that stored no positions of rewrites may have merged this log's patch. */
  public boolean hasLegacyFormat() {
    return !FormatVersion.STORAGE_FILE
        .findClusterVersion(patch.formatVersion())
        .hasValuePositions();
  }

  public Patch getPatch() {
    return patch;
  }

  public BitSet getSupersededEntries() {
    return supersededEntries.get();
  }

  private LogEntry readEntry(Patch.Entry entry) {
    return new LogEntry(
        PatchFormat.readRewrite(entry.segment(), entry.row()),
        supersededEntries.get().get(entry.index()));
  }
}
