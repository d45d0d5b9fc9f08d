package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;

/** Local scans of the snapshot. Any number of threads may use it at once. */
public final class RowScanner {
  private final Worker worker;
  private final int[] liveRows;

  /**
   * The local rows that have one tuple.
   *
   * @param firstRow one of the rows
   * @param rowVisitor passes each of the rows to its argument
   */
  public record TupleRows(int firstRow, Tally tally, Consumer<IntConsumer> rowVisitor) {}

  RowScanner(Worker worker) {
    this.worker = worker;
    liveRows = listLiveRows(worker.table().getSnapshot());
  }

  /** Returns, in ascending order, the rows whose snapshot key hash satisfies {@code keyFilter}. */
  public int[] findRows(Projection projection, LongPredicate keyFilter) {
    int[] sources = findSources(projection, liveRows, keyFilter);
    return Gather.selectInts(liveRows, sources, sources.length);
  }

  /** Returns the indexes of the ascending {@code rows} whose key hash satisfies the filter. */
  int[] findSources(Projection projection, int[] rows, LongPredicate keyFilter) {
    var sources = new IntArrayList();
    visitKeyBlocks(
        projection,
        rows,
        hasher -> {
          long[] keyHashes = hasher.getKeyHashes();
          for (int i = 0; i < hasher.getBlockSize(); i++) {
            if (keyHashes[i] != RowHasher.EXCLUDED && keyFilter.test(keyHashes[i])) {
              sources.add(hasher.getBlockStart() + i);
            }
          }
        });
    return sources.toIntArray();
  }

  /** Returns the snapshot key hashes of the ascending {@code rows}. */
  public LongSet hashKeys(Projection projection, int[] rows) {
    var distinctHashes = new LongOpenHashSet();
    visitKeyBlocks(
        projection,
        rows,
        hasher -> {
          for (int i = 0; i < hasher.getBlockSize(); i++) {
            distinctHashes.add(hasher.getKeyHashes()[i]);
          }
        });
    distinctHashes.remove(RowHasher.EXCLUDED);
    return distinctHashes;
  }

  /** Groups the ascending {@code rows} by their snapshot tuples. */
  public List<TupleRows> groupRows(Projection projection, TallyFormat format, int[] rows) {
    return groupSources(projection, RowSet.ofRows(worker, format, rows));
  }

  List<TupleRows> groupSources(Projection projection, RowSet sources) {
    Entries entries = aggregateRows(projection, sources);
    int[] rows = sources.rows();
    int[] nextSources = entries.nextSources();
    List<TupleRows> tuples = new ArrayList<>(entries.size());
    for (int entry = 0; entry < entries.size(); entry++) {
      int firstSource = entries.firstSources()[entry];
      Consumer<IntConsumer> rowVisitor =
          action ->
              Entries.visitSources(firstSource, nextSources, source -> action.accept(rows[source]));
      tuples.add(new TupleRows(rows[firstSource], entries.tallies().getTally(entry), rowVisitor));
    }
    return tuples;
  }

  int[] getLiveRows() {
    return liveRows;
  }

  /** Returns the distinct tuples of {@code sources}, sorted by key hash. */
  Entries aggregateRows(Projection projection, RowSet sources) {
    if (mayHaveFewTuples(projection, sources)) {
      Entries entries = new HashAggregator(sources).aggregateRows(worker, projection);
      if (entries != null) {
        return entries;
      }
    }
    return new SortAggregator(sources).aggregateRows(worker, projection, 1).getFirst();
  }

  private void visitKeyBlocks(Projection projection, int[] rows, Consumer<RowHasher> visitor) {
    for (RowRange range : RowRange.splitByBatch(worker.table().getSnapshot(), rows)) {
      var hasher = RowHasher.forKeys(worker, projection, range);
      while (hasher.hashNextBlock()) {
        visitor.accept(hasher);
      }
    }
  }

  private boolean mayHaveFewTuples(Projection projection, RowSet sources) {
    Snapshot snapshot = worker.table().getSnapshot();
    int maxDictionarySize = 0;
    for (int column : projection.getColumns().stream().toArray()) {
      for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
        int dictionarySize = snapshot.getBatch(batchIndex).getColumn(column).getDictionarySize();
        maxDictionarySize = Math.max(maxDictionarySize, dictionarySize);
      }
    }
    return Math.min(maxDictionarySize, sources.rows().length) <= HashAggregator.MAX_ENTRY_COUNT;
  }

  private static int[] listLiveRows(Snapshot snapshot) {
    int[] rows = new int[snapshot.getLiveRowCount()];
    int rowCount = 0;
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      BitSet deletedRows = snapshot.getBatch(batchIndex).getDeletedRows();
      int firstRow = snapshot.getFirstRow(batchIndex);
      int endRow = snapshot.getFirstRow(batchIndex + 1);
      for (int row = firstRow; row < endRow; row++) {
        if (!deletedRows.get(row - firstRow)) {
          rows[rowCount++] = row;
        }
      }
    }
    return rows;
  }
}
