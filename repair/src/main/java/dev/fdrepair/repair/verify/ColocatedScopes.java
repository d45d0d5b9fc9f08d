package dev.fdrepair.repair.verify;

import dev.fdrepair.core.rules.ColumnPredicate;
import dev.fdrepair.repair.WorkerContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Scopes whose rows are shipped once for all of them.
 *
 * @param partitioningScope the one whose key selects a row's owner and partition
 */
record ColocatedScopes(Scope partitioningScope, List<Scope> scopes) {
  /** A key's fingerprint in a growing buffer, or in the set of shared keys. */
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
    List<GroupTable> tables =
        partitions.stream().filter(table -> table.getGroupCount() > 0).toList();
    Queue<SharedKeyFinder> finders = new ArrayDeque<>(collectKeys(context, layout, tables));
    List<LongPredicate> sharedKeysByScope = new ArrayList<>();
    while (!finders.isEmpty()) {
      sharedKeysByScope.add(finders.remove().findSharedKeys(context.exchange()));
    }
    return tables.stream()
        .<RecordSource>map(table -> _ -> openCursor(table, layout, sharedKeysByScope))
        .toList();
  }

  private List<SharedKeyFinder> collectKeys(
      WorkerContext context, TupleLayout layout, List<GroupTable> tables) {
    List<SharedKeyFinder> finders =
        scopes.stream().map(_ -> new SharedKeyFinder(context.exchange().getWorkerCount())).toList();
    int lastCell = streamFilterColumns().mapToInt(layout.columns()::indexOf).max().orElseThrow();
    context
        .scheduler()
        .runInParallel(
            tables.size(),
            index -> {
              var tuples =
                  new PartitionTuples(tables.get(index), layout.codecs().subList(0, lastCell + 1));
              for (int i = 0; i < scopes.size(); i++) {
                finders
                    .get(i)
                    .addKeys(new PartitionGroups(tuples, layout, scopes.get(i)).listKeyHashes());
              }
            });
    return finders;
  }

  /** Each block has the records of one scope. */
  private RecordSource.Cursor openCursor(
      GroupTable table, TupleLayout layout, List<LongPredicate> sharedKeysByScope) {
    var tuples = new PartitionTuples(table, layout.codecs());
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
