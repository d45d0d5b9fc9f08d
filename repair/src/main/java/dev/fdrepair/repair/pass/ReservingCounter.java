package dev.fdrepair.repair.pass;

import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.count.WitnessCriteria;
import dev.fdrepair.repair.wire.Channel;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A counter that reserves the heap that the stages of the package {@code classes} build from its
 * results, before they get them. They keep those objects until their next search for violations.
 * The pass task owns an instance.
 */
final class ReservingCounter implements GroupCounter, AutoCloseable {
  // The heap for each object. Keys and summaries can spill, and a stage reserves the cells that it
  // reads.
  private static final long BYTES_PER_GROUP = 300;
  private static final long BYTES_PER_ROW = 40;
  private static final long BYTES_PER_ROW_AND_GROUP = 20;
  private static final long BYTES_PER_LOOKUP = 300;

  private final GroupCounter delegate;
  private final MemoryAccount resultMemory;

  ReservingCounter(GroupCounter delegate, MemoryAccount jobMemory) {
    this.delegate = delegate;
    resultMemory = jobMemory.openChild();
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
    resultMemory.resizeTo(
        byteCount
            + BYTES_PER_ROW * rows.cardinality()
            + BYTES_PER_GROUP * violations.localGroups().size());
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
  public void findUnwitnessedGroups(WitnessCriteria criteria, Consumer<GroupKey> consumer) {
    delegate.findUnwitnessedGroups(criteria, consumer);
  }

  @Override
  public void attachChannel(Channel channel) {
    delegate.attachChannel(channel);
  }

  @Override
  public ReductionBatch getNextReductions() {
    return delegate.getNextReductions();
  }

  @Override
  public Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys) {
    resultMemory.reserveBytes(BYTES_PER_LOOKUP * keys.size());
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
  public void recheckTable(Runnable concurrentStep, Runnable lastStep) {
    delegate.recheckTable(concurrentStep, lastStep);
  }
}
