package dev.fdrepair.repair.verify;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Scopes whose rows are shipped once for all of them.
 *
 * @param partitioningScope the one whose key selects a row's owner and partition
 */
record ColocatedScopes(Scope partitioningScope, List<Scope> scopes) {
  /** A key's hash in {@link PartitionKeys}, or its fingerprint in the set of shared keys. */
  private static final int FINGERPRINT_HEAP_BYTES = 8;

  /** The copies of one scope's fingerprints during their exchange. */
  private static final int FINGERPRINT_EXCHANGE_BYTES = 16;

  /** A tuple's entries in {@link PartitionTuples} and {@link PartitionGroups}, without offsets. */
  private static final int GROUPING_BYTES = 56;

  /** Returns the layout of a row's tuple, in which the key and condition columns come first. */
  TupleLayout createLayout(Map<Integer, CellCodec> codecsByColumn) {
    List<Integer> otherColumns =
        Stream.concat(streamFilterColumns(), Scope.listColumns(scopes).stream())
            .distinct()
            .filter(column -> !partitioningScope.getKeyColumns().contains(column))
            .toList();
    return TupleLayout.create(partitioningScope, otherColumns, codecsByColumn);
  }

  /** Returns the heap that {@link #createGroupSources} needs for each distinct tuple. */
  int estimateBytesPerTuple(int parallelism) {
    int groupingBytes = GROUPING_BYTES + Integer.BYTES * Scope.listColumns(scopes).size();
    return FINGERPRINT_HEAP_BYTES * scopes.size()
        + FINGERPRINT_EXCHANGE_BYTES
        + groupingBytes * parallelism / PartitionRange.PARTITION_COUNT;
  }

  /**
   * Returns sources for all groups in {@code partitions} that can be part of a violation. They omit
   * a group that is unanimous and whose key occurs in no other partition. Collective.
   */
  List<RecordSource> createGroupSources(
      WorkerContext context, TupleLayout layout, List<GroupTable> partitions) {
    Scheduler scheduler = context.scheduler();
    List<PartitionKeys> keys =
        scheduler.mapInParallel(
            partitions.stream().filter(table -> table.getGroupCount() > 0).toList(),
            table -> new PartitionKeys(table, layout, scopes));
    List<LongPredicate> sharedKeysByScope = new ArrayList<>();
    while (sharedKeysByScope.size() < scopes.size()) {
      var finder = new SharedKeyFinder(context.exchange().getWorkerCount());
      keys.forEach(partition -> finder.addKeys(partition.listKeyHashes()));
      LongPredicate isShared = finder.findSharedKeys(context.exchange());
      scheduler.runInParallel(keys.size(), index -> keys.get(index).selectSharedTuples(isShared));
      sharedKeysByScope.add(isShared);
    }
    return keys.stream()
        .filter(PartitionKeys::hasSelectedTuples)
        .<RecordSource>map(partition ->
            _ -> openCursor(partition.readSelectedTuples(layout), layout, sharedKeysByScope))
        .toList();
  }

  /** Each block has the records of one scope. */
  private RecordSource.Cursor openCursor(
      PartitionTuples tuples, TupleLayout layout, List<LongPredicate> sharedKeysByScope) {
    ListIterator<Scope> remainingScopes = scopes.listIterator();
    return output -> {
      LongPredicate isShared = sharedKeysByScope.get(remainingScopes.nextIndex());
      new PartitionGroups(tuples, layout, remainingScopes.next()).writeRecords(isShared, output);
      return remainingScopes.hasNext();
    };
  }

  private Stream<Integer> streamFilterColumns() {
    return scopes.stream().flatMap(scope -> scope.filters().stream()).map(ColumnPredicate::column);
  }
}
