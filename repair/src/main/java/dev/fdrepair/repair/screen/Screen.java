package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.AggregationQueue.AggregatedInput;
import dev.fdrepair.repair.screen.RowScanner.TupleRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Plans and runs screens. Its constructor and screening methods are collective, and the pass task
 * calls them.
 */
public final class Screen {
  /**
   * A key is heavy if its variants may exceed this share of one worker's rows. An exact variant
   * costs its resolver about three times the bytes that the whole pass receives for a row.
   */
  private static final double HEAVY_KEY_ROW_SHARE = 0.02;

  private static final int MIN_HEAVY_ENTRY_COUNT = 32;

  private final Worker worker;
  private final RowScanner scanner;
  private final ScreenOptions options;
  private final TallyFormat tallyFormat;
  private final TableStatistics table;
  private final ScreenMemory memory;
  private final Election election;

  public Screen(Worker worker, ScreenOptions options, TallyFormat tallyFormat) {
    this.worker = worker;
    scanner = new RowScanner(worker);
    this.options = options;
    this.tallyFormat = tallyFormat;
    table = TableStatistics.shareStatistics(worker);
    memory =
        new ScreenMemory(
            options.memoryBudgetBytes(),
            worker.table().getSnapshot().getLiveRowCount(),
            worker.scratchSpace());
    election = new Election(worker, options, table, memory);
  }

  public Worker getWorker() {
    return worker;
  }

  public RowScanner getScanner() {
    return scanner;
  }

  /** Returns the number of rows on all workers. */
  public long getTableRowCount() {
    return table.rowCount();
  }

  /** Screens the whole snapshot under each projection. A sliced projection has several indexes. */
  public List<ProjectionIndex> screenAllRows(List<Projection> projections) {
    Sources allRows =
        Sources.ofRows(worker.table(), tallyFormat, RowSet.ofAllRows(worker.table().getSnapshot()));
    if (options.usesRepresentatives()) {
      election.electRepresentatives(projections, allRows);
    }
    return screenInWaves(
        projections.stream()
            .map(projection ->
                new ScreenInput(
                    projection,
                    election.findRepresentatives(projection).orElse(allRows),
                    KeySlice.ALL_KEYS))
            .toList());
  }

  /** Returns all rows, from which the inputs of {@link #screenRows} can be taken. It is local. */
  public UnscreenedRows createUnscreenedRows(Projection projection) {
    RowSet allRows = RowSet.ofAllRows(worker.table().getSnapshot());
    return new UnscreenedRows(RowScan.ofKeys(worker, allRows, projection), memory);
  }

  /**
   * Screens some groups under each projection.
   *
   * @param rowsByProjection all of this worker's snapshot rows of those groups, ascending
   */
  public List<ProjectionIndex> screenRows(
      List<Projection> projections, List<int[]> rowsByProjection) {
    List<ScreenInput> inputs = new ArrayList<>();
    for (int i = 0; i < projections.size(); i++) {
      inputs.add(
          new ScreenInput(
              projections.get(i),
              scanner.createSources(tallyFormat, rowsByProjection.get(i)),
              KeySlice.ALL_KEYS));
    }
    return screenInWaves(inputs);
  }

  /**
   * Returns this worker's share of the snapshot tuples whose key hashes pass {@code keyFilter}. The
   * shares of all workers add up to the table's tallies. This call is local, and any task may make
   * it.
   */
  public List<TupleRows> countTuples(
      Projection projection, TallyFormat format, LongPredicate keyFilter) {
    Optional<Sources> family =
        format.hasSameFields(tallyFormat)
            ? election.findRepresentatives(projection)
            : Optional.empty();
    if (family.isEmpty()) {
      return scanner.groupRows(projection, format, scanner.findRows(projection, keyFilter));
    }
    return scanner.groupSources(
        projection, scanner.filterSources(projection, family.get(), keyFilter));
  }

  private List<ProjectionIndex> screenInWaves(List<ScreenInput> inputs) {
    var queue = new AggregationQueue(worker, inputs, worker.keySpace().getSeed(), memory);
    List<ProjectionIndex> indexes = new ArrayList<>();
    while (queue.hasInputs()) {
      indexes.addAll(screenWave(queue.takeWave(getMinHeavyEntryCount())));
    }
    return indexes;
  }

  private List<ProjectionIndex> screenWave(List<AggregatedInput> wave) {
    List<ScreenRounds> screens =
        worker.mapInParallel(wave, input -> new ScreenRounds(worker, input, options));
    ScreenRounds.findVariants(worker, screens);
    return worker.mapInParallel(
        screens, screen -> new ProjectionIndex(worker.keySpace(), screen, memory));
  }

  private int getMinHeavyEntryCount() {
    int workerCount = worker.getWorkerCount();
    if (!options.withholdsHeavyKeys() || workerCount == 1) {
      return Integer.MAX_VALUE;
    }
    double maxVariantCount = HEAVY_KEY_ROW_SHARE * (double) table.rowCount() / workerCount;
    return Math.max(MIN_HEAVY_ENTRY_COUNT, (int) (maxVariantCount / workerCount));
  }
}
