package dev.fdrepair.repair.screen;

import com.google.common.primitives.Ints;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Local scans of the snapshot, each on all cores. Any number of tasks may use it at once, and a key
 * filter must be thread-safe.
 */
public final class RowScanner {
  private final Worker worker;
  private final Snapshot snapshot;

  /**
   * The local rows that have one tuple.
   *
   * @param firstRow one of the rows
   * @param rowVisitor passes each of the rows to its argument
   */
  public record TupleRows(int firstRow, Tally tally, Consumer<IntConsumer> rowVisitor) {}

  RowScanner(Worker worker) {
    this.worker = worker;
    snapshot = worker.table().getSnapshot();
  }

  /** Returns, in ascending order, the rows whose snapshot key hash satisfies {@code keyFilter}. */
  public int[] findRows(Projection projection, LongPredicate keyFilter) {
    return findSources(projection, RowSet.ofAllRows(snapshot), keyFilter);
  }

  /** Returns the snapshot key hashes of the ascending {@code rows}. */
  public LongSet hashKeys(Projection projection, int[] rows) {
    var distinctHashes = new LongOpenHashSet();
    RowHasher hasher =
        RowScan.ofKeys(worker, RowSet.ofLiveRows(snapshot, rows), projection).openHasher();
    while (hasher.selectNextBlock()) {
      HashedBlock block = hasher.hashBlock(0);
      for (int i = 0; i < block.size(); i++) {
        distinctHashes.add(block.keyHashes()[i]);
      }
    }
    distinctHashes.remove(HashedBlock.EXCLUDED);
    return distinctHashes;
  }

  /** Groups the ascending {@code rows} by their snapshot tuples. */
  public List<TupleRows> groupRows(Projection projection, TallyFormat format, int[] rows) {
    return groupSources(projection, createSources(format, rows));
  }

  Sources createSources(TallyFormat format, int[] rows) {
    return Sources.ofRows(worker.table(), format, RowSet.ofLiveRows(snapshot, rows));
  }

  /**
   * Returns the rows of {@code sources} whose key hash satisfies the filter, with their tallies.
   */
  Sources filterSources(Projection projection, Sources sources, LongPredicate keyFilter) {
    int[] matches = findSources(projection, sources.rows(), keyFilter);
    int[] rows = Arrays.stream(matches).map(sources.rows()::getRow).toArray();
    return new Sources(
        RowSet.ofLiveRows(snapshot, rows), sources.tallies().selectTallies(matches), null);
  }

  List<TupleRows> groupSources(Projection projection, Sources sources) {
    var input = new ScreenInput(projection, sources, KeySlice.ALL_KEYS);
    Entries entries =
        Aggregation.aggregateInputs(
                worker, List.of(input), worker.keySpace().getFingerprintSeed(), Long.MAX_VALUE)
            .getFirst();
    var lists = new SourceLists(entries, RowScan.ofTuples(worker, input));
    RowSet rows = sources.rows();
    return IntStream.range(0, entries.getSize())
        .mapToObj(entry ->
            new TupleRows(
                rows.getRow(lists.getFirstSource(entry)),
                entries.getTallies().getTally(entry),
                visitor ->
                    lists.visitSources(entry, source -> visitor.accept(rows.getRow(source)))))
        .toList();
  }

  private int[] findSources(Projection projection, RowSet rows, LongPredicate keyFilter) {
    int[][] matchesByBlock =
        RowScan.ofKeys(worker, rows, projection)
            .runInParallel(hasher -> filterBlocks(hasher, keyFilter))
            .stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(matches -> matches[0]))
            .toArray(int[][]::new);
    return Ints.concat(matchesByBlock);
  }

  /** Returns the matching sources of each block that has any. */
  private static List<int[]> filterBlocks(RowHasher hasher, LongPredicate keyFilter) {
    List<int[]> matchesByBlock = new ArrayList<>();
    var matches = new IntArrayList();
    while (hasher.selectNextBlock()) {
      filterBlock(hasher.hashBlock(0), keyFilter, matches);
      if (!matches.isEmpty()) {
        matchesByBlock.add(matches.toIntArray());
        matches.clear();
      }
    }
    return matchesByBlock;
  }

  private static void filterBlock(
      HashedBlock block, LongPredicate keyFilter, IntArrayList matches) {
    long[] keyHashes = block.keyHashes();
    for (int i = 0; i < block.size(); i++) {
      if (keyHashes[i] != HashedBlock.EXCLUDED && keyFilter.test(keyHashes[i])) {
        matches.add(block.firstSource() + i);
      }
    }
  }
}
