package dev.fdrepair.repair;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A counter that reserves the heap that the stages of the package {@code classes} build from its
 * results, before they get them. They keep those objects until their next search for violations.
 * The pass task owns an instance.
 */
final class ReservingCounter implements GroupCounter, AutoCloseable {
  // The heap for each object, without the bytes of its cells.
  private static final long BYTES_PER_GROUP = 300;
  private static final long BYTES_PER_ROW = 40;
  private static final long BYTES_PER_ROW_AND_GROUP = 20;
  private static final long BYTES_PER_LOOKUP = 300;

  /** A value is in a message, a summary and a vote. */
  private static final long VALUE_COPY_COUNT = 3;

  private static final int MAX_SAMPLED_ROW_COUNT = 64;

  private final GroupCounter delegate;
  private final WorkingTable table;
  private final MemoryAccount resultMemory;
  private final BitSet ruleColumns = new BitSet();

  /** The mean, over the selected rows, of the length of a row's longest cell. */
  private long longestCellBytes;

  ReservingCounter(GroupCounter delegate, WorkingTable table, MemoryAccount jobMemory) {
    this.delegate = delegate;
    this.table = table;
    resultMemory = jobMemory.openChild();
    for (Determinant determinant : delegate.getDeterminants()) {
      determinant.grouping().getKeyColumns().forEach(ruleColumns::set);
      determinant.grouping().getValueColumns().forEach(ruleColumns::set);
    }
  }

  /** Replaces the reservation for all earlier results with one for {@code violations}. */
  private void reserveViolations(Violations violations) {
    var rows = new BitSet();
    long byteCount = 0;
    for (GroupRows group : violations.localGroups()) {
      int[] groupRows = group.rows();
      byteCount += BYTES_PER_ROW_AND_GROUP * groupRows.length;
      for (int row : groupRows) {
        rows.set(row);
      }
    }
    longestCellBytes = sampleLongestCellBytes(rows);
    long groupBytes = BYTES_PER_GROUP + VALUE_COPY_COUNT * longestCellBytes;
    resultMemory.resizeTo(
        byteCount
            + BYTES_PER_ROW * rows.cardinality()
            + groupBytes * violations.localGroups().size());
  }

  @Override
  public void close() {
    resultMemory.close();
  }

  @Override
  public Violations findViolations(
      Collection<Integer> columns, RowSelection selection, Collection<GroupKey> completeGroups) {
    Violations violations = delegate.findViolations(columns, selection, completeGroups);
    reserveViolations(violations);
    return violations;
  }

  @Override
  public void attachReductions(ReductionBatch reductions) {
    delegate.attachReductions(reductions);
  }

  @Override
  public Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys) {
    resultMemory.reserveBytes((BYTES_PER_LOOKUP + longestCellBytes) * keys.size());
    return delegate.lookUpGroupsIfAny(keys);
  }

  @Override
  public List<Determinant> getDeterminants() {
    return delegate.getDeterminants();
  }

  @Override
  public void screenSnapshot() {
    delegate.screenSnapshot();
  }

  @Override
  public long getTableRowCount() {
    return delegate.getTableRowCount();
  }

  @Override
  public void recheckTable(Runnable concurrentStep) {
    delegate.recheckTable(concurrentStep);
  }

  private long sampleLongestCellBytes(BitSet rows) {
    int[] sortedRows = rows.stream().toArray();
    int sampleSize = Math.min(sortedRows.length, MAX_SAMPLED_ROW_COUNT);
    long totalBytes = 0;
    for (long index = 0; index < sampleSize; index++) {
      int row = sortedRows[(int) (index * sortedRows.length / sampleSize)];
      totalBytes += ruleColumns.stream().map(column -> getLength(row, column)).max().orElse(0);
    }
    return totalBytes / Math.max(1, sampleSize);
  }

  private int getLength(int row, int column) {
    Value cell = table.getValue(row, column);
    return cell == null ? 0 : cell.getLength();
  }
}
