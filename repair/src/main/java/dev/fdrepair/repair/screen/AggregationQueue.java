package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Aggregates the inputs of a screen in order, on all cores, and stops while the entries that have
 * not been taken exceed a limit. Its monitor guards the state that the aggregating tasks share.
 */
final class AggregationQueue {
  private final Worker worker;
  private final RowScanner scanner;
  private final List<ScreenInput> inputs;
  private final TreeMap<Integer, Entries> readyEntries = new TreeMap<>();
  private int nextInput;

  AggregationQueue(Worker worker, RowScanner scanner, List<ScreenInput> inputs) {
    this.worker = worker;
    this.scanner = scanner;
    this.inputs = inputs;
  }

  /** Returns the number of inputs whose entries are ready: at least one, unless all were taken. */
  int aggregateAhead(long maxEntryCount) {
    int taskCount = Math.min(inputs.size(), worker.scheduler().getParallelism());
    worker.scheduler().runInParallel(taskCount, _ -> aggregateInputs(maxEntryCount));
    return countReadyInputs();
  }

  /** Removes the entries of the next {@code inputCount} inputs. */
  synchronized List<Entries> takeEntries(int inputCount) {
    List<Entries> taken = new ArrayList<>();
    while (taken.size() < inputCount) {
      taken.add(readyEntries.pollFirstEntry().getValue());
    }
    return taken;
  }

  private void aggregateInputs(long maxEntryCount) {
    OptionalInt claimed = claimInput(maxEntryCount);
    while (claimed.isPresent()) {
      ScreenInput input = inputs.get(claimed.getAsInt());
      addEntries(claimed.getAsInt(), scanner.aggregateRows(input.projection(), input.sources()));
      claimed = claimInput(maxEntryCount);
    }
  }

  private synchronized OptionalInt claimInput(long maxEntryCount) {
    long entryCount = readyEntries.values().stream().mapToLong(Entries::size).sum();
    return nextInput == inputs.size() || entryCount > maxEntryCount
        ? OptionalInt.empty()
        : OptionalInt.of(nextInput++);
  }

  private synchronized void addEntries(int inputIndex, Entries entries) {
    readyEntries.put(inputIndex, entries);
  }

  private synchronized int countReadyInputs() {
    return readyEntries.size();
  }
}
