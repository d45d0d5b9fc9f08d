package dev.fdrepair.repair.count;

import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.wire.Channel;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts values by key over the working tables of all workers.
 *
 * <p>Every method is collective unless it says otherwise: all workers call it in the same order,
 * each from its pass task, also those that have no rows or keys. A call sees every rewrite made
 * before it on any worker. Results never depend on worker count, placement or options.
 *
 * <p>The first call screens the snapshot. Later calls cost in proportion to the rewrites since the
 * previous call and to the size of their result.
 */
public interface GroupCounter {
  /** Returns {@link Determinant#listDeterminants} of the table's rules. Not collective. */
  List<Determinant> getDeterminants();

  /** Does the work that the first call would otherwise do, so that it can be timed separately. */
  void screenSnapshot();

  /** Returns the number of rows on all workers. It does not communicate. */
  long getTableRowCount();

  /**
   * Finds every group that now violates a rule whose dependent is in {@code columns}.
   *
   * @param columns equal on all workers, like {@code selection}
   * @param completeGroups keys whose grouping is a determinant's. If <em>any</em> worker names a
   *     violating group, all of its rows are selected.
   */
  Violations findViolations(
      Collection<Integer> columns, RowSelection selection, Collection<GroupKey> completeGroups);

  /** Finds the violations without naming a complete group on this worker. */
  default Violations findViolations(Collection<Integer> columns, RowSelection selection) {
    return findViolations(columns, selection, List.of());
  }

  /**
   * Looks for a witness of each tested value of each violating group, among a few rows with that
   * value. If no row at all is one, the group's key reaches {@code consumer} on some worker. So do
   * the keys of a few other groups. It follows a search, and precedes all rewrites.
   */
  void findUnwitnessedGroups(WitnessCriteria criteria, Consumer<GroupKey> consumer);

  /** Returns the reductions that the next search or lookup runs, without a round of their own. */
  ReductionBatch getNextReductions();

  /** Makes the first round of the next search or lookup carry the messages of {@code channel}. */
  void attachChannel(Channel channel);

  /**
   * Returns the summary of each of this worker's {@code keys}, in order. Keys may repeat, and the
   * groups may be uniform, absent or held by other workers only.
   *
   * <p>A grouping is <em>indexed</em> if it is a determinant's, or that one {@link
   * Grouping#withValueColumns with fewer value columns}. Its keys cost a few messages each. So do,
   * except in an incremental pass, those of a {@linkplain Grouping#createReverse reverse} or
   * {@linkplain Grouping#createSizeOnly size-only} grouping with selective columns. Any other
   * grouping costs a column index probe or a scan in every batch, and its keys are broadcast.
   */
  default List<GroupSummary> lookUpGroups(List<GroupKey> keys) {
    return lookUpGroupsIfAny(keys).orElse(List.of());
  }

  /** Like {@link #lookUpGroups}, but empty on all workers if none of them has a key. */
  Optional<List<GroupSummary>> lookUpGroupsIfAny(List<GroupKey> keys);

  /**
   * Answers {@link #lookUpGroupsDirectly} of any worker until the next round. Every worker calls
   * it, after a call that has counted all rewrites, and changes no row before that round. It does
   * not communicate.
   */
  default void serveLookups() {}

  /**
   * Like {@link #lookUpGroups}, but waits only for the workers that own or hold the groups. It is
   * not collective, and follows {@link #serveLookups}. A summary is null if it needs rounds: a
   * broadcast, a very large message, or the first use of a route or a projection.
   */
  default List<@Nullable GroupSummary> lookUpGroupsDirectly(List<GroupKey> keys) {
    return Collections.nCopies(keys.size(), null);
  }

  /**
   * Throws ABORTED on every worker unless the patched rows satisfy every exact rule. It does not
   * trust the counts that the other calls return, and costs in proportion to the groups that they
   * examined.
   */
  default void recheckTable() {
    var _ = lookUpGroups(List.of());
    recheckTable(() -> {}, () -> {});
  }

  /**
   * Like {@link #recheckTable()}, but a search or a lookup must have followed the last rewrite.
   * Also runs {@code concurrentStep} on the calling task, while the other cores check the groups.
   * The step may read the table and run rounds, but must neither change it nor use this counter.
   *
   * @param lastStep runs after this worker's last read, and before it waits for the others' checks
   */
  void recheckTable(Runnable concurrentStep, Runnable lastStep);
}
