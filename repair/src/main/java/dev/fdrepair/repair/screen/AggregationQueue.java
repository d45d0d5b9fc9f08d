package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.List;

/**
 * Divides screen inputs into <em>waves</em> that share their rounds. A wave takes as many inputs as
 * every worker could aggregate within its memory budget. The pass task owns it.
 */
final class AggregationQueue {
  private final Worker worker;
  private final long seed;
  private final long budgetBytes;
  private final List<ScreenInput> remainingInputs;

  /** The entries of the first remaining inputs. */
  private final List<Entries> readyEntries = new ArrayList<>();

  /** One input of a wave, with this worker's entries and the statistics of all workers' entries. */
  record AggregatedInput(ScreenInput input, Entries entries, KeyStatistics statistics) {}

  AggregationQueue(Worker worker, List<ScreenInput> inputs, long seed, long budgetBytes) {
    this.worker = worker;
    this.seed = seed;
    this.budgetBytes = budgetBytes;
    remainingInputs = new ArrayList<>(inputs);
  }

  boolean hasInputs() {
    return !remainingInputs.isEmpty();
  }

  /**
   * Returns the next wave. This is a collective call of one reduction.
   *
   * @param minHeavyEntryCount a key is heavy if it has this many entries on some worker
   */
  List<AggregatedInput> takeWave(int minHeavyEntryCount) {
    if (readyEntries.isEmpty()) {
      readyEntries.addAll(Aggregation.aggregateInputs(worker, remainingInputs, seed, budgetBytes));
    }
    List<AggregatedInput> wave = new ArrayList<>();
    for (KeyStatistics statistics :
        KeyStatistics.shareStatistics(worker.exchange(), readyEntries, minHeavyEntryCount)) {
      wave.add(
          new AggregatedInput(
              remainingInputs.removeFirst(), readyEntries.removeFirst(), statistics));
    }
    return wave;
  }
}
