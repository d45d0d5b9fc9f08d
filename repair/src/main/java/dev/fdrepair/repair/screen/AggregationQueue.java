package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides screen inputs into <em>waves</em> that share their rounds. A wave takes as many inputs as
 * every worker could aggregate within its memory budget. An input that exceeds the budget by itself
 * is divided into {@linkplain KeySlice slices}. The pass task owns it.
 */
final class AggregationQueue {
  private final Worker worker;
  private final long seed;
  private final ScreenMemory memory;
  private final List<ScreenInput> remainingInputs;

  /** The entries of the first remaining inputs. */
  private final List<Entries> readyEntries = new ArrayList<>();

  private long aggregationNanos;

  /**
   * One input of a wave, with this worker's entries and the statistics of all workers' entries.
   *
   * @param aggregationNanos the time that this worker took to build the entries of the wave
   */
  record AggregatedInput(
      ScreenInput input, Entries entries, KeyStatistics statistics, long aggregationNanos) {}

  /** Creates a queue whose cell hashes have {@code seed}. */
  AggregationQueue(Worker worker, List<ScreenInput> inputs, long seed, ScreenMemory memory) {
    this.worker = worker;
    this.seed = seed;
    this.memory = memory;
    remainingInputs = new ArrayList<>(inputs);
  }

  boolean hasInputs() {
    return !remainingInputs.isEmpty();
  }

  /**
   * Returns the next wave. This is a collective call of one reduction, or of three if it slices an
   * input.
   *
   * @param minHeavyEntryCount a key is heavy if it has this many entries on some worker
   */
  List<AggregatedInput> takeWave(int minHeavyEntryCount) {
    if (readyEntries.isEmpty()) {
      ScreenInput first = remainingInputs.getFirst();
      boolean canSlice = first.slice().count() == 1 && chooseSliceCount(first) > 1;
      var limit = new Aggregation.Limit(memory.getWaveBudgetBytes(), canSlice ? 0 : 1);
      long startNanos = worker.scheduler().getNanoTime();
      readyEntries.addAll(Aggregation.aggregateInputs(worker, remainingInputs, seed, limit));
      aggregationNanos = worker.scheduler().getNanoTime() - startNanos;
    }
    List<AggregatedInput> wave = new ArrayList<>();
    for (KeyStatistics statistics :
        KeyStatistics.shareStatistics(worker.exchange(), readyEntries, minHeavyEntryCount)) {
      wave.add(
          new AggregatedInput(
              remainingInputs.removeFirst(),
              readyEntries.removeFirst(),
              statistics,
              aggregationNanos));
    }
    if (wave.isEmpty()) {
      sliceFirstInput();
      return takeWave(minHeavyEntryCount);
    }
    return wave;
  }

  private void sliceFirstInput() {
    readyEntries.clear();
    ScreenInput input = remainingInputs.removeFirst();
    int sliceCount =
        (int) worker.exchange().reduceLongs(new long[] {chooseSliceCount(input)}, Math::max)[0];
    remainingInputs.addAll(
        0, ScreenInput.createSlices(input.projection(), input.sources(), sliceCount));
  }

  private int chooseSliceCount(ScreenInput input) {
    return memory.chooseSliceCount(input.sources().rows().getSourceCount());
  }
}
