package dev.fdrepair.repair.screen;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds the entries of as many leading inputs as fit in a memory budget, on all cores. Inputs with
 * the same sources share one scan. Whenever the records exceed the budget, the last input is
 * abandoned. The monitor guards the state that the scanning tasks share.
 */
final class Aggregation {
  private final Worker worker;
  private final List<ScreenInput> inputs;
  private final long seed;
  private final List<List<RecordBuffer>> buffersByInput = new ArrayList<>();
  private final long[] bytesByInput;
  private final Limit limit;
  private long remainingBytes;

  /** The first {@code minInputCount} inputs are aggregated even if they exceed the budget. */
  record Limit(long budgetBytes, int minInputCount) {}

  private Aggregation(Worker worker, List<ScreenInput> inputs, long seed, Limit limit) {
    this.worker = worker;
    this.inputs = inputs;
    this.seed = seed;
    inputs.forEach(_ -> buffersByInput.add(new ArrayList<>()));
    bytesByInput = new long[inputs.size()];
    remainingBytes = limit.budgetBytes();
    this.limit = limit;
  }

  /** Returns the entries of a prefix of {@code inputs}. */
  static List<Entries> aggregateInputs(
      Worker worker, List<ScreenInput> inputs, long seed, Limit limit) {
    var aggregation = new Aggregation(worker, inputs, seed, limit);
    inputs.stream().map(input -> input.sources().rows()).distinct().forEach(aggregation::scanRows);
    List<List<RecordBuffer>> buffers = aggregation.buffersByInput;
    return worker.mapInParallel(
        IntStream.range(0, buffers.size()).boxed().toList(),
        index ->
            EntryBuilder.buildEntries(buffers.get(index), inputs.get(index).sources().tallies()));
  }

  private void scanRows(RowSet rows) {
    int[] inputIndexes =
        IntStream.range(0, getActiveInputCount())
            .filter(index -> inputs.get(index).sources().rows().equals(rows))
            .toArray();
    List<Projection> projections =
        Arrays.stream(inputIndexes).mapToObj(index -> inputs.get(index).projection()).toList();
    var _ =
        new RowScan(worker, rows, projections, seed, true)
            .runInParallel(limit.budgetBytes(), hasher -> fillBuffers(hasher, inputIndexes));
  }

  /** Runs one thread of a scan, and returns its buffers. */
  private List<RecordBuffer> fillBuffers(RowHasher hasher, int[] inputIndexes) {
    List<RecordBuffer> buffers = new ArrayList<>();
    for (int i = 0; i < inputIndexes.length && inputIndexes[i] < getActiveInputCount(); i++) {
      int inputIndex = inputIndexes[i];
      buffers.add(new RecordBuffer(worker.table().getSnapshot(), inputs.get(inputIndex)));
      registerBuffer(inputIndex, buffers.getLast());
    }
    while (!buffers.isEmpty() && hasher.selectNextBlock()) {
      addBlock(hasher, inputIndexes, buffers);
      int activeInputCount = getActiveInputCount();
      while (!buffers.isEmpty() && inputIndexes[buffers.size() - 1] >= activeInputCount) {
        buffers.removeLast();
      }
    }
    return buffers;
  }

  /** The slices of a projection are adjacent, and share its hashes. */
  private void addBlock(RowHasher hasher, int[] inputIndexes, List<RecordBuffer> buffers) {
    int[] addedCounts = new int[buffers.size()];
    int next = 0;
    while (next < buffers.size()) {
      KeySlice slice = inputs.get(inputIndexes[next]).slice();
      int start = next;
      int end = Math.min(buffers.size(), start + slice.count() - slice.index());
      hasher.hashBlock(
          start,
          chunk -> {
            for (int i = start; i < end; i++) {
              addedCounts[i] += buffers.get(i).addChunk(chunk);
            }
          });
      next = end;
    }
    chargeRecords(inputIndexes, addedCounts);
  }

  private synchronized void registerBuffer(int inputIndex, RecordBuffer buffer) {
    if (inputIndex < buffersByInput.size()) {
      buffersByInput.get(inputIndex).add(buffer);
      bytesByInput[inputIndex] += buffer.getFixedBytes();
      remainingBytes -= buffer.getFixedBytes();
      abandonExcessInputs();
    }
  }

  private synchronized void chargeRecords(int[] inputIndexes, int[] addedCounts) {
    for (int i = 0; i < addedCounts.length && inputIndexes[i] < buffersByInput.size(); i++) {
      bytesByInput[inputIndexes[i]] += addedCounts[i] * ScreenMemory.BYTES_PER_RECORD;
      remainingBytes -= addedCounts[i] * ScreenMemory.BYTES_PER_RECORD;
    }
    abandonExcessInputs();
  }

  private void abandonExcessInputs() {
    while (remainingBytes < 0 && buffersByInput.size() > limit.minInputCount()) {
      buffersByInput.removeLast();
      remainingBytes += bytesByInput[buffersByInput.size()];
    }
  }

  private synchronized int getActiveInputCount() {
    return buffersByInput.size();
  }
}
