package dev.fdrepair.repair.table;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.core.table.Decision;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHistory;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a {@link WorkingTable} that differ from the snapshot, indexed by batch, row and
 * column. They stay encoded, and each read decodes only what it returns. Immutable.
 */
public final class PatchRewrites {
  private final Snapshot snapshot;
  private final ChangeLog log;
  private final ChangeLogReader changeReader;

  /** For each rewrite, its change above one bit that says whether it overrules an edit. */
  private final SpillableLongList changes;

  private final int[] firstIndexes;

  /**
   * What the counts of a pass need of one rewrite.
   *
   * @param row the working table's index
   * @param isConfirmedFill whether a confirmed decision replaces a NULL
   * @param origin see {@link RewriteCause#origin}
   */
  public record Header(
      int row,
      int column,
      int ruleIndex,
      RewriteReason reason,
      boolean setsNull,
      boolean isConfirmedFill,
      boolean spreadsEdit,
      boolean overrulesEdit,
      @Nullable Value origin) {}

  private PatchRewrites(Snapshot snapshot, ChangeLog log) {
    this.snapshot = snapshot;
    this.log = log;
    changeReader = new ChangeLogReader(snapshot, log);
    changes = new SpillableLongList(log.getPool());
    firstIndexes = new int[snapshot.getBatchCount() + 1];
  }

  static PatchRewrites collectRewrites(Snapshot snapshot, ChangeLog log) {
    var rewrites = new PatchRewrites(snapshot, log);
    for (int batch = 0; batch < snapshot.getBatchCount(); batch++) {
      rewrites.addBatch(batch);
      rewrites.firstIndexes[batch + 1] = rewrites.getCount();
    }
    return rewrites;
  }

  /** Returns the pool for the arrays that grow with the number of rewrites. */
  public SlabPool getPool() {
    return log.getPool();
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  public int getCount() {
    return changes.getSize();
  }

  /** Returns the index of a batch's first rewrite; for the batch count, {@link #getCount}. */
  public int getFirstIndex(int batch) {
    return firstIndexes[batch];
  }

  /** Returns the working table's index of a rewrite's row. */
  public int getRow(int index) {
    return log.getRow(getChange(index));
  }

  public Header getHeader(int index) {
    int change = getChange(index);
    RewriteCodec.Kind kind = log.getCauses().getKind(log.getCauseIndex(change));
    return new Header(
        log.getRow(change),
        log.getColumn(change),
        kind.ruleIndex(),
        kind.reason(),
        log.setsNull(change),
        kind.isConfirmed() && log.isSnapshotNull(change),
        kind.spreadsEdit(),
        overrulesEdit(index),
        kind.origin());
  }

  public EncodedDecision getDecision(int index) {
    return log.getCauses().getDecision(log.getCauseIndex(getChange(index)));
  }

  /** Returns one list per batch, which decodes a rewrite on each read. */
  public List<List<Rewrite>> listByBatch() {
    return IntStream.range(0, snapshot.getBatchCount())
        .mapToObj(batch -> listRewrites(batch, index -> getDecision(index).decodeDecision()))
        .toList();
  }

  /** Like an element of {@link #listByBatch}, with the decisions that {@code decisions} returns. */
  public List<Rewrite> listRewrites(int batch, IntFunction<Decision> decisions) {
    int firstRow = snapshot.getFirstRow(batch);
    return Lists.transform(
        ContiguousSet.closedOpen(firstIndexes[batch], firstIndexes[batch + 1]).asList(),
        index ->
            changeReader.decodeRewrite(
                getChange(index), firstRow, decisions.apply(index), overrulesEdit(index)));
  }

  public ChangeLogReader getChangeReader() {
    return changeReader;
  }

  /** Returns the number that a rewrite has in the {@link #getChangeReader change log}. */
  public int getChange(int index) {
    return (int) (changes.get(index) >>> 1);
  }

  private boolean overrulesEdit(int index) {
    return (changes.get(index) & 1) != 0;
  }

  private void addBatch(int batchIndex) {
    int firstRow = snapshot.getFirstRow(batchIndex);
    int endRow = snapshot.getFirstRow(batchIndex + 1);
    int row = log.findNextChangedRow(firstRow);
    if (row >= endRow) {
      return;
    }
    RowBatch batch = snapshot.getBatch(batchIndex);

    var columns = new BitSet();
    for (; row < endRow; row = log.findNextChangedRow(row + 1)) {
      RowHistory history =
          log.getRowsWithoutClientWrite().get(row)
              ? RowHistory.LOADED
              : batch.getHistory(row - firstRow);
      int rowChange = log.findLatestChange(row);
      columns.clear();
      log.collectColumns(rowChange, columns);
      for (int column = columns.nextSetBit(0);
          column >= 0;
          column = columns.nextSetBit(column + 1)) {
        int change = log.findCellChange(rowChange, column);
        if (log.isRewrite(change)) {
          CellOrigin origin = history.getCell(column).getOrigin();
          boolean overrulesEdit = origin == CellOrigin.EDIT || origin == CellOrigin.INSERT;
          changes.add(((long) change << 1) | (overrulesEdit ? 1 : 0));
        }
      }
    }
  }
}
