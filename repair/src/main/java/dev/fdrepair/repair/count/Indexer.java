package dev.fdrepair.repair.count;

import dev.fdrepair.repair.count.KeyOwner.IndexSuspects;
import dev.fdrepair.repair.screen.KeySlice;
import dev.fdrepair.repair.screen.Projection;
import dev.fdrepair.repair.screen.ProjectionIndex;
import dev.fdrepair.repair.screen.RowScanner;
import dev.fdrepair.repair.screen.Screen;
import dev.fdrepair.repair.screen.UnscreenedRows;
import dev.fdrepair.repair.screen.Worker;
import dev.fdrepair.repair.table.Snapshot;
import dev.fdrepair.repair.table.TouchedCells;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Decides which keys are screened when. A full pass screens all keys at once. An incremental pass
 * screens the keys of the touched rows, which include every violating group, and any other key when
 * a call first needs it. Its methods are collective.
 */
final class Indexer {
  /** What a full screen ships for a row. */
  private static final long FULL_SCREEN_BYTES_PER_ROW = 14;

  /** What a touched key adds to the filter that every worker receives. */
  private static final long FILTER_BYTES_PER_KEY = 2;

  /** What a touched key's entries cost without representatives. */
  private static final long ENTRY_BYTES_PER_KEY = 30;

  private final Worker worker;
  private final RowScanner scanner;
  private final Screen screen;
  private final ResolverStrategy strategy;
  private final List<DeterminantCounter> counters;
  private final List<UnscreenedRows> unscreenedRows;
  private boolean coversAllKeys;

  /** The keys of one determinant that a screen covers. */
  private record Coverage(DeterminantCounter counter, LongPredicate coversKeyHash) {
    Projection getProjection() {
      return counter.getContext().getProjection();
    }

    Coverage restrictTo(KeySlice slice) {
      return slice.count() == 1
          ? this
          : new Coverage(counter, coversKeyHash.and(slice::containsKey));
    }
  }

  /** The suspects of one index, before they have resolvers. */
  private record PendingSuspects(IndexSuspects suspects, ResolverAssignment assignment) {}

  Indexer(Screen screen, ResolverStrategy strategy, List<DeterminantCounter> counters) {
    this.worker = screen.getWorker();
    this.scanner = screen.getScanner();
    this.screen = screen;
    this.strategy = strategy;
    this.counters = counters;
    unscreenedRows =
        counters.stream()
            .map(counter -> screen.createUnscreenedRows(counter.getContext().getProjection()))
            .toList();
  }

  Screen getScreen() {
    return screen;
  }

  /** Screens every key whose snapshot group may violate a rule. */
  void screenSnapshot() {
    TouchedCells touchedCells = worker.table().getTouchedCells();
    if (touchedCells != null) {
      List<LongSet> touchedKeys =
          worker.mapInParallel(counters, counter -> hashTouchedKeys(counter, touchedCells));
      if (isFilterCheaper(touchedKeys)) {
        screenKeys(touchedKeys);
        return;
      }
    }
    coversAllKeys = true;
    List<Coverage> coverages =
        counters.stream().map(counter -> new Coverage(counter, _ -> true)).toList();
    addIndexes(coverages, screen.screenAllRows(listProjections(coverages)));
  }

  /** Screens the keys of all workers' requests that wait for an index, and sends those requests. */
  void screenRequestedKeys() {
    if (!coversAllKeys) {
      screenKeys(worker.mapInParallel(counters, DeterminantCounter::listUnscreenedKeys));
      worker.runInParallel(counters, DeterminantCounter::resubmitRequests);
    }
  }

  private boolean isFilterCheaper(List<LongSet> touchedKeys) {
    long keyCount =
        worker.exchange().sumLongs(touchedKeys.stream().mapToLong(LongSet::size).sum())[0];
    long bytesPerKey = FILTER_BYTES_PER_KEY * worker.getWorkerCount() + ENTRY_BYTES_PER_KEY;
    return keyCount * bytesPerKey <= screen.getTableRowCount() * FULL_SCREEN_BYTES_PER_ROW;
  }

  private void screenKeys(List<LongSet> keyHashesByDeterminant) {
    List<KeyFilter> filters = KeyExchange.shareKeys(worker, keyHashesByDeterminant);
    List<Coverage> coverages =
        IntStream.range(0, counters.size())
            .filter(i -> !filters.get(i).isEmpty())
            .mapToObj(i -> new Coverage(counters.get(i), filters.get(i)::containsKey))
            .toList();
    if (coverages.isEmpty()) {
      return;
    }
    List<int[]> rows = worker.mapInParallel(coverages, this::takeUnscreenedRows);
    addIndexes(coverages, screen.screenRows(listProjections(coverages), rows));
  }

  private int[] takeUnscreenedRows(Coverage coverage) {
    return unscreenedRows
        .get(counters.indexOf(coverage.counter()))
        .takeRows(coverage.coversKeyHash());
  }

  /** Takes the results of a screen, and starts the exact counts of its suspects and heavy keys. */
  private void addIndexes(List<Coverage> coverages, List<ProjectionIndex> indexes) {
    List<List<PendingSuspects>> suspects =
        worker.mapInParallel(coverages, coverage -> addSlices(coverage, indexes));
    var assignments =
        suspects.stream().flatMap(List::stream).map(PendingSuspects::assignment).toList();
    long[] demands =
        worker
            .exchange()
            .sumLongs(ResolverAssignment.sumDemands(worker.getWorkerCount(), assignments));
    worker
        .scheduler()
        .runInParallel(
            coverages.size(),
            i -> {
              for (PendingSuspects pending : suspects.get(i)) {
                int[] resolvers = pending.assignment().assignResolvers(strategy, demands);
                coverages
                    .get(i)
                    .counter()
                    .getOwner()
                    .resolveSuspects(pending.suspects(), resolvers);
              }
            });
  }

  /** Adds those of {@code indexes} that belong to one determinant, in order. */
  private List<PendingSuspects> addSlices(Coverage coverage, List<ProjectionIndex> indexes) {
    return indexes.stream()
        .filter(index -> index.getProjection().equals(coverage.getProjection()))
        .map(index -> addIndex(coverage.restrictTo(index.getSlice()), index))
        .toList();
  }

  private PendingSuspects addIndex(Coverage coverage, ProjectionIndex index) {
    DeterminantCounter counter = coverage.counter();
    int screenNumber = counter.getScreenedKeys().addIndex(index, coverage.coversKeyHash());
    counter.splitGroups(index.getWithheldKeyHashes(), scanner);
    IndexSuspects suspects = counter.getOwner().listSuspects(screenNumber);
    return new PendingSuspects(suspects, suspects.list().createAssignment());
  }

  private LongSet hashTouchedKeys(DeterminantCounter counter, TouchedCells touchedCells) {
    Projection projection = counter.getContext().getProjection();
    Snapshot snapshot = worker.table().getSnapshot();
    IntStream.Builder rows = IntStream.builder();
    for (int batchIndex = 0; batchIndex < snapshot.getBatchCount(); batchIndex++) {
      var batchRows = new BitSet();
      for (int column : projection.getColumns().stream().toArray()) {
        batchRows.or(touchedCells.getTouchedRows(batchIndex, column));
      }
      batchRows.andNot(snapshot.getBatch(batchIndex).getDeletedRows());
      int firstRow = snapshot.getFirstRow(batchIndex);
      batchRows.stream().forEach(batchRow -> rows.add(firstRow + batchRow));
    }
    return scanner.hashKeys(projection, rows.build().toArray());
  }

  private static List<Projection> listProjections(List<Coverage> coverages) {
    return coverages.stream().map(Coverage::getProjection).toList();
  }
}
