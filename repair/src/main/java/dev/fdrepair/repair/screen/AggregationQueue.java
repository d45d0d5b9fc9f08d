package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Aggregates the inputs of a screen in order, on all cores, and stops while the entries that have
 * not been taken exceed a memory budget. Its monitor guards the state that the aggregating tasks
 * share.
 */
final class AggregationQueue {
  /** The temporary arrays and messages of an entry, at its holder and at its owner. */
  private static final long BYTES_PER_ENTRY = 56;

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
  int aggregateAhead(long budgetBytes) {
    int taskCount = Math.min(inputs.size(), worker.scheduler().getParallelism());
    worker.scheduler().runInParallel(taskCount, _ -> aggregateInputs(budgetBytes));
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

  private void aggregateInputs(long budgetBytes) {
    OptionalInt claimed = claimInput(budgetBytes);
    while (claimed.isPresent()) {
      ScreenInput input = inputs.get(claimed.getAsInt());
      addEntries(claimed.getAsInt(), scanner.aggregateRows(input.projection(), input.sources()));
      claimed = claimInput(budgetBytes);
    }
  }

  private synchronized OptionalInt claimInput(long budgetBytes) {
    long byteCount =
        readyEntries.values().stream().mapToLong(AggregationQueue::estimateBytes).sum();
    return nextInput == inputs.size() || byteCount > budgetBytes
        ? OptionalInt.empty()
        : OptionalInt.of(nextInput++);
  }

  private synchronized void addEntries(int inputIndex, Entries entries) {
    readyEntries.put(inputIndex, entries);
  }

  private synchronized int countReadyInputs() {
    return readyEntries.size();
  }

  private static long estimateBytes(Entries entries) {
    return entries.size() * BYTES_PER_ENTRY + (long) entries.nextSources().length * Integer.BYTES;
  }
}
