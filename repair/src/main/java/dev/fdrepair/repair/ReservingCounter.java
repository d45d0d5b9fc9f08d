package dev.fdrepair.repair;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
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
 * A counter that reserves the heap that a policy builds from its results, before the policy gets
 * them. A policy keeps those objects until its next search for violations, and its changes until
 * the patch is staged. The pass task owns an instance.
 *
 * <p>{@code PassMemoryTest} compares these estimates with the live heap.
 */
final class ReservingCounter implements GroupCounter {
  /**
   * The heap that a policy needs for each object, without the bytes of its cells.
   *
   * @param membershipBytes for each row in each of its violating groups
   * @param changeBytes the log entry, the decision, the rewrite and their encodings in the patch
   * @param rowCopyCount the copies of a selected row's cells, or of their rivals
   */
  private record Footprint(
      long groupBytes,
      long rowBytes,
      long membershipBytes,
      long lookupBytes,
      long changeBytes,
      long rowCopyCount) {
    static Footprint of(RepairPolicy policy) {
      return switch (policy) {
        case GUARDED -> new Footprint(0, 0, 100, 0, 700, 0);
        case MERGE -> new Footprint(300, 40, 20, 300, 150, 0);
      };
    }
  }

  /** A value is in a message, a summary and a vote, or in the log, a rewrite and the patch. */
  private static final long VALUE_COPY_COUNT = 3;

  private static final int MAX_SAMPLED_ROW_COUNT = 64;

  private final GroupCounter delegate;
  private final WorkingTable table;
  private final Footprint footprint;
  private final MemoryAccount resultMemory;
  private final MemoryAccount changeMemory;
  private final BitSet ruleColumns = new BitSet();
  private int reservedVersion;

  /** The mean, over the selected rows, of the length of a row's longest cell. */
  private long longestCellBytes;

  ReservingCounter(
      GroupCounter delegate, WorkingTable table, RepairPolicy policy, MemoryAccount jobMemory) {
    footprint = Footprint.of(policy);
    this.delegate = delegate;
    this.table = table;
    resultMemory = jobMemory.openChild();
    changeMemory = jobMemory.openChild();
    for (Determinant determinant : delegate.getDeterminants()) {
      determinant.grouping().getKeyColumns().forEach(ruleColumns::set);
      determinant.grouping().getValueColumns().forEach(ruleColumns::set);
    }
  }

  /** Replaces the reservation for all earlier results with one for {@code violations}. */
  void reserveViolations(Violations violations) {
    var rows = new BitSet();
    long byteCount = 0;
    for (GroupRows group : violations.localGroups()) {
      int[] groupRows = group.rows();
      byteCount += footprint.membershipBytes() * groupRows.length;
      for (int row : groupRows) {
        rows.set(row);
      }
    }
    long rowBytes = footprint.rowBytes() + footprint.rowCopyCount() * sampleRowBytes(rows);
    long groupBytes = footprint.groupBytes() + VALUE_COPY_COUNT * longestCellBytes;
    resultMemory.resizeTo(
        byteCount + rowBytes * rows.cardinality() + groupBytes * violations.localGroups().size());
  }

  /** Keeps only the reservation for the changes, once the policy has returned. */
  void releaseResults() {
    resultMemory.close();
    reserveChanges();
  }

  @Override
  public Violations findViolations(
      Collection<Integer> columns, RowSelection selection, Collection<GroupKey> completeGroups) {
    reserveChanges();
    Violations violations = delegate.findViolations(columns, selection, completeGroups);
    reserveViolations(violations);
    return violations;
  }

  @Override
  public Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys) {
    resultMemory.reserveBytes((footprint.lookupBytes() + longestCellBytes) * keys.size());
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
  public void recheckTable() {
    delegate.recheckTable();
  }

  private void reserveChanges() {
    int version = table.getChangeLog().getVersion();
    changeMemory.reserveBytes(
        (footprint.changeBytes() + VALUE_COPY_COUNT * longestCellBytes)
            * (version - reservedVersion));
    reservedVersion = version;
  }

  /** Returns the mean size of a row's cells under rules, and updates {@link #longestCellBytes}. */
  private long sampleRowBytes(BitSet rows) {
    int[] sortedRows = rows.stream().toArray();
    int sampleSize = Math.min(sortedRows.length, MAX_SAMPLED_ROW_COUNT);
    long totalBytes = 0;
    long totalLongestBytes = 0;
    for (long index = 0; index < sampleSize; index++) {
      int row = sortedRows[(int) (index * sortedRows.length / sampleSize)];
      var lengths = ruleColumns.stream().map(column -> getLength(row, column)).summaryStatistics();
      totalBytes += lengths.getSum();
      totalLongestBytes += lengths.getMax();
    }
    longestCellBytes = totalLongestBytes / Math.max(1, sampleSize);
    return totalBytes / Math.max(1, sampleSize);
  }

  private int getLength(int row, int column) {
    Value cell = table.getValue(row, column);
    return cell == null ? 0 : cell.getLength();
  }
}
