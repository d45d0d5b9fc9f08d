package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.decision.model.RowTimeline;
import dev.fdrepair.repair.decision.model.RuleIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Divides one worker's rows into batches whose objects fit the memory budget. An <em>entry</em> is
 * one row in one violating group; a row's entries are adjacent and belong to one batch.
 *
 * @param starts the first entry of each batch, followed by the number of entries
 * @param byteCounts the estimated heap of each batch
 */
record BatchPlan(IntList starts, LongList byteCounts) {
  /**
   * The row, group, violations, lookups and search result of an entry, without the bytes of cells.
   * {@code PassMemoryTest} compares this estimate with the live heap.
   */
  private static final long OBJECT_BYTES_PER_ENTRY = 4000;

  /** Without a vote, most rows are garbage as soon as they have been evaluated. */
  private static final long OBJECT_BYTES_PER_UNVOTED_ENTRY = 1200;

  /** {@link #OBJECT_BYTES_PER_ENTRY} covers so many violations, and each further one adds bytes. */
  private static final int INCLUDED_VIOLATION_COUNT = 3;

  private static final long OBJECT_BYTES_PER_VIOLATION = 700;

  /** The estimates per entry cover so many bytes of a row's cell references and histories. */
  private static final long INCLUDED_ROW_BYTES = 600;

  /** A cell is in the row, in the summary of its group and in a side of its violation. */
  private static final long CELL_COPY_COUNT = 3;

  /**
   * A summary's values are encoded, decoded, in its rows, in the sides of its violations, and in
   * requests or rewrites, whose buffers have up to twice their size.
   */
  private static final long SUMMARY_COPY_COUNT = 8;

  /** Bounds the number of batches, each of which takes its own rounds. */
  private static final long MIN_BATCH_BYTES = 1 << 20;

  private static final int MAX_SAMPLED_ROW_COUNT = 16;

  /** The sample can miss the few groups with a longer summary, so they are measured. */
  private static final int MAX_UNMEASURED_SUMMARY_BYTES = 2 << 10;

  /** Plans the entries below {@code entryCount}, each of which has one violation and no vote. */
  static BatchPlan planBatches(
      EngineContext context,
      int entryCount,
      IntUnaryOperator rowsByEntry,
      IntFunction<GroupRows> groupsByEntry) {
    return planBatches(
        context, entryCount, rowsByEntry, groupsByEntry, _ -> 1, OBJECT_BYTES_PER_UNVOTED_ENTRY);
  }

  /** Plans the entries below {@code entryCount}, which the functions describe. */
  static BatchPlan planBatches(
      EngineContext context,
      int entryCount,
      IntUnaryOperator rowsByEntry,
      IntFunction<GroupRows> groupsByEntry,
      IntUnaryOperator violationCountsByEntry) {
    return planBatches(
        context,
        entryCount,
        rowsByEntry,
        groupsByEntry,
        violationCountsByEntry,
        OBJECT_BYTES_PER_ENTRY);
  }

  private static BatchPlan planBatches(
      EngineContext context,
      int entryCount,
      IntUnaryOperator rowsByEntry,
      IntFunction<GroupRows> groupsByEntry,
      IntUnaryOperator violationCountsByEntry,
      long objectBytesPerEntry) {
    int sampleSize = Math.min(entryCount, MAX_SAMPLED_ROW_COUNT);
    long cellBytes = 0;
    long rowBytes = 0;
    for (long index = 0; index < sampleSize; index++) {
      int entry = (int) (index * entryCount / sampleSize);
      rowBytes += estimateRowBytes(context.rules(), rowsByEntry.applyAsInt(entry));
      cellBytes +=
          Math.max(
              countCellBytes(context.rules(), rowsByEntry.applyAsInt(entry)),
              countValueBytes(groupsByEntry.apply(entry).summary()));
    }
    long copiedCellBytes = CELL_COPY_COUNT * cellBytes / Math.max(1, sampleSize);
    long extraRowBytes = Math.max(0, rowBytes / Math.max(1, sampleSize) - INCLUDED_ROW_BYTES);
    long maxBatchBytes = Math.max(MIN_BATCH_BYTES, context.getBatchBytes());
    var plan = new BatchPlan(IntArrayList.of(0), new LongArrayList());
    for (int end = 0; end < entryCount; ) {
      long batchBytes = 0;
      // An upper bound, which ends a batch but is not reserved, so that it aborts no pass that
      // fits.
      long maxCopyBytes = 0;
      Set<GroupRows> measuredGroups = new HashSet<>();
      while (end < entryCount
          && (batchBytes + maxCopyBytes < maxBatchBytes
              || rowsByEntry.applyAsInt(end) == rowsByEntry.applyAsInt(end - 1))) {
        GroupRows group = groupsByEntry.apply(end);
        if (group.hasLongerSummary(MAX_UNMEASURED_SUMMARY_BYTES) && measuredGroups.add(group)) {
          maxCopyBytes += SUMMARY_COPY_COUNT * group.countSummaryBytes();
        }
        if (extraRowBytes > 0
            && (end == 0 || rowsByEntry.applyAsInt(end) != rowsByEntry.applyAsInt(end - 1))) {
          batchBytes += extraRowBytes;
        }
        int extraCount =
            Math.max(0, violationCountsByEntry.applyAsInt(end++) - INCLUDED_VIOLATION_COUNT);
        batchBytes +=
            objectBytesPerEntry
                + copiedCellBytes
                + extraCount * (OBJECT_BYTES_PER_VIOLATION + copiedCellBytes);
      }
      plan.starts.add(end);
      plan.byteCounts.add(batchBytes);
    }
    return plan;
  }

  int getBatchCount() {
    return starts.size() - 1;
  }

  /** Returns the first entry of {@code batch}. The batches beyond this worker's last are empty. */
  int getStart(int batch) {
    return starts.getInt(Math.min(batch, getBatchCount()));
  }

  long getByteCount(int batch) {
    return batch < getBatchCount() ? byteCounts.getLong(batch) : 0;
  }

  /** A row has a reference per column, and the histories of its cells under a rule. */
  private static long estimateRowBytes(RuleIndex rules, int row) {
    return (long) Integer.BYTES * rules.getColumnCount()
        + rules.getTable().getSnapshot().getHistory(row).cellsByColumn().entrySet().stream()
            .filter(cell -> rules.isUnderRule(cell.getKey()))
            .mapToLong(cell -> RowTimeline.estimateHeapBytes(cell.getValue()))
            .sum();
  }

  private static int countValueBytes(GroupSummary summary) {
    return summary.columns().stream()
        .flatMap(column -> column.topValues().stream())
        .mapToInt(top -> top.value().getLength())
        .max()
        .orElse(0);
  }

  /** A row's objects hold few of its cells, so only the longest one under a rule counts. */
  private static int countCellBytes(RuleIndex rules, int row) {
    int maxLength = 0;
    for (int column = 0; column < rules.getColumnCount(); column++) {
      if (rules.isUnderRule(column)) {
        Value cell = rules.getTable().getValue(row, column);
        maxLength = Math.max(maxLength, cell == null ? 0 : cell.getLength());
      }
    }
    return maxLength;
  }
}
