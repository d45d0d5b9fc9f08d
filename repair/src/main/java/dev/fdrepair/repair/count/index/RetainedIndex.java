package dev.fdrepair.repair.count.index;

import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.count.codec.AggregateFormat;
import dev.fdrepair.repair.count.codec.GroupingCodec;
import dev.fdrepair.repair.table.RowMapping;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.WorkingTable;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's indexes of a snapshot, which later passes use instead of a screen. Such a pass must
 * have the same rules, and give each worker the same shards and keys. It changes nothing here. One
 * pass at a time uses an instance.
 */
public final class RetainedIndex {
  /** Pairing and comparing one row in this many costs about a quarter of a screen. */
  private static final int MIN_ROWS_PER_JOINED_ROW = 8;

  private static final int ALWAYS_JOINED_ROW_COUNT = 10_000;

  private final CountContext context;
  private final Map<Grouping, KeyIndex> indexes;

  RetainedIndex(CountContext context, Map<Grouping, KeyIndex> indexes) {
    this.context = context;
    this.indexes = indexes;
  }

  /**
   * Indexes every determinant without a {@code prefer} time, which is a maximum, so that a removed
   * row cannot be subtracted from it, and the {@link SizeIndexes}. The slabs of {@code context}
   * must outlive the result. Collective.
   */
  public static RetainedIndex buildIndex(CountContext context) {
    List<Grouping> groupings =
        Stream.concat(
                Determinant.listDeterminants(context.table().getRuleSet()).stream()
                    .map(Determinant::grouping),
                SizeIndexes.listGroupings(context).stream())
            .filter(grouping ->
                !new AggregateFormat(context.table().getRuleSet(), grouping).hasRecencies())
            .toList();
    return new RetainedIndex(
        context, IndexBuilder.buildIndexes(context, groupings, /* maxHeapBytes= */ 0));
  }

  CountContext getContext() {
    return context;
  }

  /** Returns the hash functions that a pass must share with the index. */
  public TupleHasher getHasher() {
    return context.hasher();
  }

  /** Returns the indexes in the same order on all workers. */
  public List<KeyIndex> listIndexes() {
    return indexes.values().stream()
        .sorted(
            Comparator.comparing(
                index -> Value.wrap(GroupingCodec.encodeGrouping(index.getGrouping()))))
        .toList();
  }

  public boolean hasGrouping(Grouping grouping) {
    return indexes.containsKey(grouping);
  }

  /** Returns nothing if too many rows of the pass's snapshot are in other segments. */
  public Optional<Update> compareWith(CountContext passContext) {
    Snapshot snapshot = context.getSnapshot();
    return RowMapping.mapRows(
            snapshot,
            passContext.getSnapshot(),
            context.table().getSchema().keyColumns(),
            Math.max(ALWAYS_JOINED_ROW_COUNT, snapshot.getLiveRowCount() / MIN_ROWS_PER_JOINED_ROW))
        .map(mapping ->
            new Update(
                new SnapshotDifference(
                    shareMappings(passContext, mapping), passContext, mapping, indexes.keySet())));
  }

  /**
   * Returns the pass's index of each retained grouping, after a round that also runs {@code batch}.
   * Collective.
   *
   * @param update if it is null on any worker, none may use the result
   */
  public Map<Grouping, KeyIndex> createIndexes(
      CountContext passContext, @Nullable Update update, ReductionBatch batch) {
    List<KeyIndex> passIndexes = update == null ? List.of() : update.createIndexes();
    List<Supplier<LongSet>> heavyKeys =
        ChangeSample.findHeavyKeys(passContext, passIndexes, indexes.size(), batch);
    Iterator<KeyIndex> unloadedIndexes = passIndexes.iterator();
    Exchange exchange = passContext.exchange();
    exchange.runWithIdleWork(
        () -> batch.reduceAll(exchange),
        () -> {
          if (unloadedIndexes.hasNext()) {
            unloadedIndexes.next().loadChangedCells();
          }
          return unloadedIndexes.hasNext();
        });
    for (int position = 0; position < passIndexes.size(); position++) {
      passIndexes.get(position).setLateSplitKeys(heavyKeys.get(position).get());
    }
    return Maps.uniqueIndex(passIndexes, KeyIndex::getGrouping);
  }

  /** The pass reads nearly the same blocks of both snapshots, and would verify each twice. */
  private CountContext shareMappings(CountContext passContext, RowMapping mapping) {
    List<RowBatch> batches = new ArrayList<>();
    for (int index = 0; index < context.getSnapshot().getBatchCount(); index++) {
      RowBatch batch = context.getSnapshot().getBatch(index);
      int newIndex = mapping.findNewBatchIndex(index);
      batches.add(
          newIndex == RowMapping.NO_BATCH
              ? batch
              : batch.withMappingsOf(passContext.getSnapshot().getBatch(newIndex)));
    }
    return context.withTable(
        new WorkingTable(context.table().getSchema(), context.table().getRuleSet(), batches));
  }

  /** The index together with the changes that lead to one pass's snapshot. */
  public final class Update {
    private final SnapshotDifference difference;

    private Update(SnapshotDifference difference) {
      this.difference = difference;
    }

    /** Returns about the number of tuples that this worker must remove from or add to a count. */
    public long estimateChangeCount() {
      return indexes.keySet().stream().mapToLong(difference::estimateChangeCount).sum();
    }

    /** Whether this worker's changes explain the difference of its columns' checksums. */
    public boolean isComplete() {
      return difference.isComplete();
    }

    private List<KeyIndex> createIndexes() {
      return context
          .scheduler()
          .mapInParallel(listIndexes(), index -> new KeyIndex(index, difference));
    }
  }
}
