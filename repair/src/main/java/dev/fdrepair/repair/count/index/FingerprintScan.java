package dev.fdrepair.repair.count.index;

import com.google.common.primitives.Longs;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.core.table.RowHashes;
import dev.fdrepair.repair.spill.SpillableStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hashes the sources of several {@link IndexSpec}s in one parallel scan. */
final class FingerprintScan {
  /** A thread's hashed dictionaries, code buffers and partial aggregation tables. */
  private static final long BYTES_PER_THREAD = 32L << 20;

  /**
   * The links and partial aggregation tables of one scan, which cannot spill, take one part in so
   * many of the budget.
   */
  private static final int TABLE_BUDGET_DIVISOR = 3;

  private static final int MIN_SOURCES_PER_THREAD = 1 << 13;
  private static final int MIN_RANGES_PER_THREAD = 2;

  /** The cost of decoding and hashing a dictionary entry, relative to adding a known hash. */
  private static final int ENTRY_HASH_COST = 12;

  /** With more than one changed row in this many, the stored row hashes save nothing. */
  private static final int MIN_CHANGED_ROW_DISTANCE = 5;

  private final CountContext context;
  private final List<ScanOutput> outputs;
  private final List<PartialAggregator> aggregators;
  private final RowHasher hasher;
  private final RecordBuffer records;

  private FingerprintScan(
      CountContext context,
      List<ScanOutput> outputs,
      int thread,
      int threadCount,
      MemoryAccount memory) {
    this.context = context;
    this.outputs = outputs;
    List<IndexSpec> specs = outputs.stream().map(ScanOutput::getSpec).toList();
    Sources sources = specs.getFirst().sources();
    aggregators =
        outputs.stream()
            .map(output -> new PartialAggregator(output, sources.getCount() / threadCount, memory))
            .toList();
    hasher =
        new RowHasher(
            context, sources, specs.stream().map(IndexSpec::grouping).toList(), threadCount);
    memory.reserveBytes(hasher.estimateBlockBytes());
    records = new RecordBuffer(thread, hasher.getBlock().getCapacity());
  }

  /**
   * Returns the records of {@code specs}, which all have the same sources, in {@code store}. It
   * scans several times if their tables do not fit the budget together.
   *
   * @param indexStore receives the links of the {@link CountedSources}
   */
  static List<ScanOutput> scanSources(
      CountContext context,
      List<IndexSpec> specs,
      SpillableStore store,
      SpillableStore indexStore) {
    Sources sources = specs.getFirst().sources();
    int threadCount =
        Math.clamp(
            Math.min(
                sources.getCount() / MIN_SOURCES_PER_THREAD,
                context.options().memoryBudgetBytes() / BYTES_PER_THREAD),
            1,
            Math.min(
                context.scheduler().getParallelism(),
                context.exchange().getResources().maxParallelism()));
    List<ScanOutput> outputs = new ArrayList<>();
    while (outputs.size() < specs.size()) {
      int end = outputs.size();
      long freeBytes = context.options().memoryBudgetBytes() / TABLE_BUDGET_DIVISOR;
      do {
        freeBytes -= estimateTableBytes(specs.get(end++), threadCount);
      } while (end < specs.size() && estimateTableBytes(specs.get(end), threadCount) <= freeBytes);
      List<ScanOutput> scanned =
          scanOnce(context, specs.subList(outputs.size(), end), store, threadCount);
      context
          .scheduler()
          .runInParallel(
              scanned.size(), threadCount, i -> scanned.get(i).storeLinks(context, indexStore));
      outputs.addAll(scanned);
    }
    return outputs;
  }

  private static long estimateTableBytes(IndexSpec spec, int threadCount) {
    return CountedSources.countLinkBytes(spec, threadCount)
        + threadCount * PartialAggregator.countBytes(spec, spec.sources().getCount() / threadCount);
  }

  private static List<ScanOutput> scanOnce(
      CountContext context, List<IndexSpec> specs, SpillableStore store, int threadCount) {
    int partitionBits = IndexLayout.countPartitionBits(context.maxWorkerRowCount());
    Sources sources = specs.getFirst().sources();
    List<ScanOutput> outputs =
        specs.stream()
            .map(spec ->
                new ScanOutput(
                    spec,
                    store,
                    partitionBits,
                    CountedSources.allocateLinks(context, spec, threadCount)))
            .toList();
    int maxRangeSize =
        threadCount == 1
            ? Integer.MAX_VALUE
            : sources.getCount() / (MIN_RANGES_PER_THREAD * threadCount) + 1;
    List<List<Sources.Range>> rangesByThread =
        assignRanges(sources.listRanges(maxRangeSize), threadCount);
    try (MemoryAccount memory = context.exchange().getMemory().openChild()) {
      List<List<PartialAggregator>> aggregatorsByThread =
          context
              .scheduler()
              .mapInParallel(
                  IntStream.range(0, threadCount).boxed().toList(),
                  thread -> {
                    var scan = new FingerprintScan(context, outputs, thread, threadCount, memory);
                    rangesByThread.get(thread).forEach(scan::scanRange);
                    return scan.aggregators;
                  });
      context
          .scheduler()
          .runInParallel(
              outputs.size(),
              threadCount,
              i -> {
                aggregatorsByThread.forEach(list -> list.get(i).finishScan(outputs.get(i)));
                outputs.get(i).finishScan();
              });
    }
    return outputs;
  }

  /**
   * Gives each of the descending {@code ranges} to the thread with the fewest sources. With a
   * shared queue, the output would depend on timing, and a lost worker could not be replayed.
   */
  private static List<List<Sources.Range>> assignRanges(
      List<Sources.Range> ranges, int threadCount) {
    List<List<Sources.Range>> rangesByThread =
        Stream.<List<Sources.Range>>generate(ArrayList::new).limit(threadCount).toList();
    long[] sourceCounts = new long[threadCount];
    for (Sources.Range range : ranges) {
      int thread = Longs.indexOf(sourceCounts, Longs.min(sourceCounts));
      rangesByThread.get(thread).add(range);
      sourceCounts[thread] += range.end() - range.start();
    }
    return rangesByThread;
  }

  /** The rows whose stored hashes are out of date form blocks of their own. */
  private void scanRange(Sources.Range range) {
    RowBatch batch = context.getSnapshot().getBatch(range.batchIndex());
    RowHashes storedHashes = batch.getBase().getRowHashes();
    BitSet skippedRows = batch.getDeletedRows();
    if (storedHashes != null
        && outputs.stream().anyMatch(output -> isCheaper(storedHashes, output.getSpec(), batch))) {
      BitSet changedRows =
          context
              .exceptions()
              .findRowsThatDifferFromBase(
                  context.getSnapshot(), range.batchIndex(), storedHashes.getColumns());
      if (changedRows.cardinality() <= batch.getRowCount() / MIN_CHANGED_ROW_DISTANCE) {
        hasher.getBlock().visitBlocks(range, changedRows, () -> scanBlock(storedHashes));
        changedRows.flip(0, batch.getRowCount());
        changedRows.or(skippedRows);
        skippedRows = changedRows;
      }
    }
    if (skippedRows.nextClearBit(0) < batch.getRowCount()) {
      hasher.getBlock().visitBlocks(range, skippedRows, () -> scanBlock(null));
    }
  }

  private void scanBlock(@Nullable RowHashes storedHashes) {
    context.exchange().throwIfCancelled();
    for (int i = 0; i < outputs.size(); i++) {
      ScanOutput output = outputs.get(i);
      boolean usesStoredHashes =
          storedHashes != null
              && isCheaper(storedHashes, output.getSpec(), hasher.getBlock().getBatch());
      PartialAggregator aggregator = aggregators.get(i);
      hasher.hashBlock(
          output.getSpec(),
          usesStoredHashes ? storedHashes : null,
          () -> aggregator.aggregateChunk(hasher, records));
      records.flushRun(output);
    }
  }

  /** Whether correcting the stored sums costs less than hashing the columns of {@code spec}. */
  private boolean isCheaper(RowHashes storedHashes, IndexSpec spec, RowBatch batch) {
    // A job without the table's lock may meet the columns of a later or an aborted load.
    if (!spec.findsDuplicates()
        || storedHashes.getColumns().length() > context.table().getSchema().getColumnCount()
        || storedHashes.getSeed() != context.hasher().getFingerprintSeed()) {
      return false;
    }
    BitSet correctedColumns = spec.grouping().listColumns();
    correctedColumns.xor(storedHashes.getColumns());
    return estimateCost(correctedColumns, batch)
        < estimateCost(spec.grouping().listColumns(), batch);
  }

  private static long estimateCost(BitSet columns, RowBatch batch) {
    return columns.stream()
        .mapToLong(column ->
            batch.getRowCount()
                + (long) ENTRY_HASH_COST * batch.getColumn(column).getDictionarySize())
        .sum();
  }
}
