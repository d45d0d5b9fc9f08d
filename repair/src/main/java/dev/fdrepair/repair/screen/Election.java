package dev.fdrepair.repair.screen;

import dev.fdrepair.repair.screen.AggregationQueue.AggregatedInput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Elects the representatives of families. Its methods are collective, and the pass task owns it.
 */
final class Election {
  /** Each attempt scans a family's columns, and a chain of unique keys has a family per rule. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  /** Representatives are elected only if there are at most this many of them per row. */
  private static final double MAX_REPRESENTATIVE_SHARE = 0.7;

  /** Lets up to this many cores work on one family. */
  private static final int MIN_SLICE_COUNT = 4;

  private final Worker worker;
  private final ScreenOptions options;
  private final TableStatistics table;
  private final ScreenMemory memory;
  private final Map<BitSet, Representatives> familiesByColumns = new LinkedHashMap<>();

  Election(Worker worker, ScreenOptions options, TableStatistics table, ScreenMemory memory) {
    this.memory = memory;
    this.worker = worker;
    this.options = options;
    this.table = table;
  }

  /** Tries the largest families of {@code projections}, one after the other. */
  void electRepresentatives(List<Projection> projections, Sources allRows) {
    Set<Projection> candidates = new LinkedHashSet<>(projections);
    Optional<Family> largest = Family.findLargest(candidates, projections);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && largest.isPresent(); attempt++) {
      Projection duplicates = largest.get().getDuplicateProjection();
      findDuplicates(duplicates, allRows)
          .ifPresent(elected -> familiesByColumns.put(duplicates.getColumns(), elected));
      candidates.remove(largest.get().root());
      candidates.removeIf(candidate -> findRepresentatives(candidate).isPresent());
      largest = Family.findLargest(candidates, projections);
    }
  }

  /**
   * Returns representatives that equal their duplicates in all columns of {@code projection}. This
   * call is local, and any thread may make it.
   */
  Optional<Sources> findRepresentatives(Projection projection) {
    return familiesByColumns.entrySet().stream()
        .filter(family -> projection.isWithin(family.getKey()))
        .map(family -> family.getValue().getSources())
        .findFirst();
  }

  /** Returns nothing if too few rows are duplicates. */
  private Optional<Representatives> findDuplicates(Projection projection, Sources allRows) {
    int sliceCount = Math.max(MIN_SLICE_COUNT, memory.chooseSliceCount(table.maxWorkerRowCount()));
    long seed = table.rowHashSeed().orElse(worker.keySpace().getSeed());
    var queue =
        new AggregationQueue(
            worker, ScreenInput.createSlices(projection, allRows, sliceCount), seed, memory);
    List<DuplicateSlice> slices = new ArrayList<>();
    while (queue.hasInputs()) {
      List<AggregatedInput> wave = queue.takeWave(Integer.MAX_VALUE);
      if (slices.isEmpty() && !hasEnoughDuplicates(wave, sliceCount)) {
        return Optional.empty();
      }
      slices.addAll(screenWave(wave));
    }
    return Optional.of(new Representatives(worker, allRows.tallies().getFormat(), slices));
  }

  private boolean hasEnoughDuplicates(List<AggregatedInput> wave, int sliceCount) {
    long distinctCount =
        wave.stream().mapToLong(slice -> slice.statistics().estimateKeyCount()).sum();
    return distinctCount * sliceCount / wave.size()
        <= (long) (MAX_REPRESENTATIVE_SHARE * (double) table.rowCount());
  }

  private List<DuplicateSlice> screenWave(List<AggregatedInput> wave) {
    List<ScreenRounds> screens =
        wave.stream().map(slice -> new ScreenRounds(worker, slice, options)).toList();
    ScreenRounds.electLeaders(worker, screens);
    return worker.mapInParallel(screens, screen -> DuplicateSlice.ofScreen(screen, memory));
  }
}
