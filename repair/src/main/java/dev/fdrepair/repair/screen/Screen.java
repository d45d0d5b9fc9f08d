package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.RowScanner.TupleRows;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and runs screens. Its constructor and screening methods are collective, and the pass task
 * calls them.
 *
 * <p>Projections share their rounds in <em>waves</em>. A wave takes as many projections as every
 * worker could aggregate within its memory budget.
 */
public final class Screen {
  /** The part of the memory budget that the indexes of earlier waves occupy. */
  private static final long INDEX_BYTES_PER_ROW = 32;

  /** Each attempt scans a family's columns, and a chain of unique keys has a family per rule. */
  private static final int MAX_ELECTION_COUNT = 6;

  /** Representatives are elected only if there are at most this many of them per row. */
  private static final double MAX_REPRESENTATIVE_SHARE = 0.7;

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
  private final long tableRowCount;
  private final Map<BitSet, Representatives> familiesByColumns = new LinkedHashMap<>();

  public Screen(Worker worker, ScreenOptions options, TallyFormat tallyFormat) {
    this.worker = worker;
    scanner = new RowScanner(worker);
    this.options = options;
    this.tallyFormat = tallyFormat;
    tableRowCount = worker.exchange().sumLongs(scanner.getLiveRows().length)[0];
  }

  public Worker getWorker() {
    return worker;
  }

  public RowScanner getScanner() {
    return scanner;
  }

  /** Returns the number of rows on all workers. */
  public long getTableRowCount() {
    return tableRowCount;
  }

  /** Screens the whole snapshot under each projection. */
  public List<ProjectionIndex> screenAllRows(List<Projection> projections) {
    RowSet allRows = RowSet.ofRows(worker, tallyFormat, scanner.getLiveRows());
    if (options.usesRepresentatives()) {
      electRepresentatives(projections, allRows);
    }
    List<ScreenInput> inputs = new ArrayList<>();
    for (Projection projection : projections) {
      Representatives family = findFamily(projection);
      inputs.add(
          new ScreenInput(projection, family == null ? allRows : family.getRowSet(), family));
    }
    List<ProjectionIndex> indexes = screenInWaves(inputs);
    // The few scans that follow a full screen do not justify the memory.
    worker.hashCache().disableCaching();
    return indexes;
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
      RowSet rows = RowSet.ofRows(worker, tallyFormat, rowsByProjection.get(i));
      inputs.add(new ScreenInput(projections.get(i), rows, null));
    }
    return screenInWaves(inputs);
  }

  /**
   * Returns this worker's share of the snapshot tuples whose keys pass {@code filter}. The shares
   * of all workers add up to the table's tallies. This call is local, and any thread may make it.
   */
  public List<TupleRows> countTuples(
      Projection projection, TallyFormat format, LongPredicate filter) {
    Representatives family = format.hasSameFields(tallyFormat) ? findFamily(projection) : null;
    if (family == null) {
      return scanner.groupRows(projection, format, scanner.findRows(projection, filter));
    }
    int[] sources = scanner.findSources(projection, family.getRowSet().rows(), filter);
    return scanner.groupSources(projection, family.getRowSet().selectSources(sources));
  }

  private void electRepresentatives(List<Projection> projections, RowSet allRows) {
    Set<Projection> candidates = new LinkedHashSet<>(projections);
    Optional<Family> largest = Family.findLargest(candidates, projections);
    for (int attempt = 0; attempt < MAX_ELECTION_COUNT && largest.isPresent(); attempt++) {
      Projection duplicates = largest.get().getDuplicateProjection();
      findDuplicates(duplicates, allRows)
          .ifPresent(elected -> addFamily(duplicates.getColumns(), elected));
      candidates.remove(largest.get().root());
      candidates.removeIf(candidate -> findFamily(candidate) != null);
      largest = Family.findLargest(candidates, projections);
    }
  }

  private void addFamily(BitSet columns, Representatives family) {
    familiesByColumns.put(columns, family);
    worker.runInParallel(
        RowRange.splitByBatch(worker.table().getSnapshot(), family.getRowSet().rows()),
        range -> worker.hashCache().narrowDictionaries(range, columns));
  }

  /** Returns representatives that equal their duplicates in all columns of {@code projection}. */
  private @Nullable Representatives findFamily(Projection projection) {
    return familiesByColumns.entrySet().stream()
        .filter(family -> projection.isWithin(family.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Returns nothing if too few rows are duplicates. */
  private Optional<Representatives> findDuplicates(Projection projection, RowSet allRows) {
    List<Entries> slices =
        new SortAggregator(allRows).aggregateRows(worker, projection, Representatives.SLICE_COUNT);
    long distinctCount =
        Arrays.stream(KeyStatistics.estimateKeyCounts(worker.exchange(), slices)).sum();
    if (distinctCount > (long) (MAX_REPRESENTATIVE_SHARE * (double) tableRowCount)) {
      return Optional.empty();
    }
    List<ScreenRounds> screens =
        slices.stream()
            .map(entries -> createRounds(projection, entries, distinctCount / slices.size()))
            .toList();
    ScreenRounds.electLeaders(worker, screens);
    return Optional.of(new Representatives(worker, allRows.rows(), screens));
  }

  private List<ProjectionIndex> screenInWaves(List<ScreenInput> inputs) {
    List<ProjectionIndex> indexes = new ArrayList<>();
    long indexBytes = INDEX_BYTES_PER_ROW * scanner.getLiveRows().length;
    long waveBudgetBytes = Math.max(0, options.memoryBudgetBytes() - indexBytes);
    var queue = new AggregationQueue(worker, scanner, inputs);
    while (indexes.size() < inputs.size()) {
      int readyCount = queue.aggregateAhead(waveBudgetBytes);
      int waveSize = (int) worker.exchange().reduceLongs(new long[] {readyCount}, Math::min)[0];
      List<ScreenInput> wave = inputs.subList(indexes.size(), indexes.size() + waveSize);
      indexes.addAll(screenWave(wave, queue.takeEntries(waveSize)));
    }
    return indexes;
  }

  private List<ProjectionIndex> screenWave(List<ScreenInput> inputs, List<Entries> entries) {
    long[] keyCounts = KeyStatistics.estimateKeyCounts(worker.exchange(), entries);
    List<LongSet> heavyKeys = findHeavyKeys(entries);
    List<Integer> positions = IntStream.range(0, inputs.size()).boxed().toList();
    List<ScreenRounds> rounds =
        worker.mapInParallel(
            positions,
            i -> {
              Entries lightEntries = removeKeys(entries.get(i), heavyKeys.get(i));
              return createRounds(inputs.get(i).projection(), lightEntries, keyCounts[i]);
            });
    ScreenRounds.findVariants(worker, rounds);
    return worker.mapInParallel(
        positions, i -> new ProjectionIndex(this, inputs.get(i), heavyKeys.get(i), rounds.get(i)));
  }

  private List<LongSet> findHeavyKeys(List<Entries> entries) {
    int workerCount = worker.getWorkerCount();
    if (!options.withholdsHeavyKeys() || workerCount == 1) {
      return Collections.nCopies(entries.size(), LongSet.of());
    }
    double maxVariantCount = HEAVY_KEY_ROW_SHARE * (double) tableRowCount / workerCount;
    int minEntryCount = Math.max(MIN_HEAVY_ENTRY_COUNT, (int) (maxVariantCount / workerCount));
    return KeyStatistics.findHeavyKeys(worker.exchange(), entries, minEntryCount);
  }

  private ScreenRounds createRounds(Projection projection, Entries entries, long keyCount) {
    long keysPerOwner = keyCount / worker.getWorkerCount();
    return new ScreenRounds(
        worker, entries, EntryFormat.chooseFormat(projection, keysPerOwner, options, tallyFormat));
  }

  private static Entries removeKeys(Entries entries, LongSet keyHashes) {
    if (keyHashes.isEmpty()) {
      return entries;
    }
    int[] keptEntries = new int[entries.size()];
    int keptCount = 0;
    for (int entry = 0; entry < entries.size(); entry++) {
      if (!keyHashes.contains(entries.getKeyHash(entry))) {
        keptEntries[keptCount++] = entry;
      }
    }
    return entries.selectEntries(keptEntries, keptCount);
  }
}
