package dev.fdrepair.repair.screen;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.repair.table.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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
    RowScan.ofKeys(worker, RowSet.ofLiveRows(snapshot, rows), projection)
        .openHasher()
        .hashAllBlocks(
            chunk -> distinctHashes.addAll(LongArrayList.wrap(chunk.keyHashes(), chunk.size())));
    distinctHashes.remove(HashedChunk.EXCLUDED);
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
                worker,
                List.of(input),
                worker.keySpace().getSeed(),
                new Aggregation.Limit(Long.MAX_VALUE, 1))
            .getFirst();
    var lists = new SourceLists(entries, RowScan.ofTuples(worker, input), ScratchSpace.HEAP);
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
    int[][] matchesByChunk =
        RowScan.ofKeys(worker, rows, projection)
            .runInParallel(hasher -> filterChunks(hasher, keyFilter))
            .stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(matches -> matches[0]))
            .toArray(int[][]::new);
    return Ints.concat(matchesByChunk);
  }

  /** Returns the matching sources of each chunk that has any. */
  private static List<int[]> filterChunks(RowHasher hasher, LongPredicate keyFilter) {
    List<int[]> matchesByChunk = new ArrayList<>();
    var matches = new IntArrayList();
    hasher.hashAllBlocks(chunk -> {
      filterChunk(chunk, keyFilter, matches);
      if (!matches.isEmpty()) {
        matchesByChunk.add(matches.toIntArray());
        matches.clear();
      }
    });
    return matchesByChunk;
  }

  private static void filterChunk(
      HashedChunk chunk, LongPredicate keyFilter, IntArrayList matches) {
    long[] keyHashes = chunk.keyHashes();
    for (int i = 0; i < chunk.size(); i++) {
      if (keyHashes[i] != HashedChunk.EXCLUDED && keyFilter.test(keyHashes[i])) {
        matches.add(chunk.firstSource() + i);
      }
    }
  }
}
