package dev.fdrepair.repair.count.index;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.count.codec.BitReader;
import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.spill.SpillableStore;
import dev.fdrepair.repair.spill.SpillableStore.StoredArray;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds that turn the records of all workers into indexes. The partitions of all indexes
 * share their rounds, in batches that fit in the memory budget. The pass task owns it.
 */
final class IndexRounds {
  /**
   * The budget for each record in a round. Its stream, sent message and received message take less.
   */
  private static final int BUDGET_BYTES_PER_RECORD = 32;

  /** A thread's {@link PartitionBuffers} take about an eighth of this, and are not reserved. */
  private static final long BUDGET_BYTES_PER_THREAD = 32 << 20;

  // Smaller batches would overlap more, but their rounds and messages cost more than that gains.
  private static final long MIN_BATCH_RECORD_COUNT = 6_000_000;
  private static final long MIN_RECORDS_PER_MESSAGE = 32_000;

  private final CountContext context;
  private final SpillableStore recordStore;
  private final StepTimer timer;
  private final SpillableStore indexStore;

  private final SpillableStore representativeStore;
  private final Queue<PartitionBuffers> freeBuffers = new ConcurrentLinkedQueue<>();
  private final ListMultimap<KeyIndex, StoredArray> representativeParts =
      ArrayListMultimap.create();

  private record Partition(KeyIndex index, ScanOutput output, int number) {
    HeldPartition getHeldPart() {
      return index.getHeldPartition(number);
    }

    OwnedPartition getOwnedPart() {
      return index.getOwnedPartition(number);
    }
  }

  private record EncodedBatch(
      List<Partition> partitions,
      List<StreamRound.Streams> entries,
      SpillableStore fingerprintStore) {}

  /** The work on one partition between two rounds. {@code position} identifies its streams. */
  @FunctionalInterface
  private interface Step<R> {
    R runStep(Partition partition, int position, PartitionBuffers buffers);
  }

  IndexRounds(
      CountContext context,
      SpillableStore recordStore,
      SpillableStore indexStore,
      StepTimer timer) {
    this.timer = timer;
    this.context = context;
    this.recordStore = recordStore;
    this.indexStore = indexStore;
    representativeStore = new SpillableStore(context.slabs());
  }

  /** Returns the index of each of {@code outputs}, and releases their records. Collective. */
  List<KeyIndex> buildIndexes(List<ScanOutput> outputs) {
    timer.finishStep("scan");
    long[] recordCounts = findMaxRecordCounts(outputs);
    timer.finishStep("slower scans");
    List<KeyIndex> indexes = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      ScanOutput output = outputs.get(i);
      indexes.add(
          new KeyIndex(
              context,
              output,
              IndexLayout.chooseLayout(output, recordCounts[i], context.getWorkerCount())));
    }
    context
        .scheduler()
        .runInParallel(
            indexes.size(),
            countThreads(),
            i ->
                indexes
                    .get(i)
                    .buildSplitEntries(outputs.get(i), new PartitionBuffers(), indexStore));

    runBatches(listBatches(indexes, outputs, recordCounts));
    freeBuffers.clear();
    indexes.forEach(KeyIndex::numberVariants);
    return indexes;
  }

  /** Returns the most records that any worker has in each output, or an upper bound. Collective. */
  private long[] findMaxRecordCounts(List<ScanOutput> outputs) {
    if (context.isTableSparse()) {
      return outputs.stream().mapToLong(_ -> context.maxWorkerRowCount()).toArray();
    }
    return context
        .exchange()
        .reduceLongs(outputs.stream().mapToLong(ScanOutput::getRecordCount).toArray(), Math::max);
  }

  /** Returns the representatives that each of {@code duplicateIndexes} has chosen. */
  List<Representatives> drainRepresentatives(List<KeyIndex> duplicateIndexes) {
    List<Representatives> representatives =
        context
            .scheduler()
            .mapInParallel(
                duplicateIndexes,
                index -> new Representatives(context, index, representativeParts.get(index)));
    representativeParts.clear();
    representativeStore.releaseArrays();
    return representatives;
  }

  private List<List<Partition>> listBatches(
      List<KeyIndex> indexes, List<ScanOutput> outputs, long[] recordCounts) {
    long maxRecordCount =
        Math.min(
            context.options().memoryBudgetBytes() / BUDGET_BYTES_PER_RECORD,
            Math.max(MIN_BATCH_RECORD_COUNT, MIN_RECORDS_PER_MESSAGE * context.getWorkerCount()));
    List<List<Partition>> batches = new ArrayList<>();
    long batchRecordCount = Long.MAX_VALUE;
    for (int i = 0; i < indexes.size(); i++) {
      int partitionCount = indexes.get(i).getLayout().getPartitionCount();
      for (int number = 0; number < partitionCount; number++) {
        if (batchRecordCount > maxRecordCount) {
          batches.add(new ArrayList<>());
          batchRecordCount = 0;
        }
        batches.getLast().add(new Partition(indexes.get(i), outputs.get(i), number));
        batchRecordCount += recordCounts[i] / partitionCount;
      }
    }
    return batches;
  }

  /** Sorts and encodes each batch while the rounds of the previous one wait for the network. */
  private void runBatches(List<List<Partition>> batches) {
    Scheduler scheduler = context.scheduler();
    EncodedBatch current = encodeBatch(batches.getFirst());
    for (List<Partition> batch : batches.subList(1, batches.size())) {
      CompletableFuture<EncodedBatch> next =
          scheduler.startBackgroundTask("index-entries", () -> encodeBatch(batch));
      try {
        finishRounds(current);
      } finally {
        scheduler.await(next.handle((_, _) -> true));
      }
      current = scheduler.await(next);
    }
    recordStore.releaseArrays();
    finishRounds(current);
  }

  private EncodedBatch encodeBatch(List<Partition> batch) {
    var fingerprintStore = new SpillableStore(context.slabs());
    List<StreamRound.Streams> streams =
        mapPartitions(
            batch,
            (partition, _, buffers) -> {
              partition
                  .getHeldPart()
                  .buildEntries(partition.output, partition.number, buffers, indexStore);
              return partition.getHeldPart().sendEntries(buffers, fingerprintStore);
            });
    return new EncodedBatch(batch, new ArrayList<>(streams), fingerprintStore);
  }

  private void finishRounds(EncodedBatch encoded) {
    List<Partition> batch = encoded.partitions;
    timer.finishStep("entries");
    var entries = new StreamRound(context, encoded.entries);
    encoded.entries.clear();
    timer.finishStep("entries round");
    StreamRound replies =
        runRound(
            "variants",
            batch,
            (partition, position, buffers) ->
                partition
                    .getOwnedPart()
                    .groupEntries(entries.openStreams(position), null, buffers, indexStore));
    // The entries of a sparse table have their whole fingerprints, so the replies are final.
    StreamRound corrections =
        context.isTableSparse() ? replies : verifyVariants(batch, entries, replies);
    List<StoredArray> parts =
        mapPartitions(
            batch,
            (partition, position, buffers) ->
                finishPartition(
                    partition,
                    replies.openStreams(position),
                    corrections == null ? null : corrections.openStreams(position),
                    buffers));
    for (int position = 0; position < batch.size(); position++) {
      representativeParts.put(batch.get(position).index, parts.get(position));
    }
    encoded.fingerprintStore.releaseArrays();
  }

  /** Returns the corrections, or null if the short fingerprints have told all variants apart. */
  private @Nullable StreamRound verifyVariants(
      List<Partition> batch, StreamRound entries, StreamRound replies) {
    StreamRound checksums =
        runRound(
            "checksums",
            batch,
            (partition, position, buffers) ->
                partition.getHeldPart().sendChecksums(replies.openStreams(position), buffers));
    StreamRound verdicts =
        runRound(
            "checksums",
            batch,
            (partition, position, buffers) ->
                partition.getOwnedPart().sendVerdict(checksums.openStreams(position), buffers));
    return verdicts.isEmpty() ? null : correctVariants(batch, entries, verdicts);
  }

  private StreamRound correctVariants(
      List<Partition> batch, StreamRound entries, StreamRound verdicts) {
    StreamRound fingerprints =
        runRound(
            "corrections",
            batch,
            (partition, position, buffers) ->
                partition.getHeldPart().sendFingerprints(verdicts.openStreams(position), buffers));
    return runRound(
        "corrections",
        batch,
        (partition, position, buffers) ->
            partition
                .getOwnedPart()
                .groupEntries(
                    entries.openStreams(position),
                    fingerprints.openStreams(position),
                    buffers,
                    indexStore));
  }

  /** Returns the encoded representatives if the index is a deduplication. */
  private StoredArray finishPartition(
      Partition partition,
      BitReader[] replies,
      BitReader @Nullable [] corrections,
      PartitionBuffers buffers) {
    HeldPartition entries = partition.getHeldPart();
    if (!partition.index.getSpec().findsDuplicates()) {
      entries.finishRounds(replies, corrections, buffers, null);
      return StoredArray.EMPTY;
    }
    LongArrayList fields = buffers.representativeFields;
    fields.clear();
    int[] rows = entries.loadRealSources(buffers);
    entries.finishRounds(
        replies,
        corrections,
        buffers,
        (owner, entry, aggregate) ->
            Representatives.appendRepresentative(
                rows[entry],
                RowAddresses.createAddress(
                    owner, RowAddresses.Kind.REPRESENTATIVE, partition.number, entry),
                aggregate,
                fields));
    return representativeStore.storeLongs(fields.elements(), fields.size());
  }

  private StreamRound runRound(String name, List<Partition> batch, Step<StreamRound.Streams> step) {
    List<StreamRound.Streams> streams = mapPartitions(batch, step);
    timer.finishStep(name);
    var round = new StreamRound(context, streams);
    timer.finishStep(name + " round");
    return round;
  }

  private <R> List<R> mapPartitions(List<Partition> batch, Step<R> step) {
    List<R> results = new ArrayList<>(Collections.nCopies(batch.size(), null));
    context
        .scheduler()
        .runInParallel(
            batch.size(),
            countThreads(),
            position -> {
              context.exchange().throwIfCancelled();
              PartitionBuffers buffers =
                  Objects.requireNonNullElseGet(freeBuffers.poll(), PartitionBuffers::new);
              results.set(position, step.runStep(batch.get(position), position, buffers));
              freeBuffers.add(buffers);
            });
    return results;
  }

  private int countThreads() {
    return Math.clamp(
        context.options().memoryBudgetBytes() / BUDGET_BYTES_PER_THREAD, 1, Integer.MAX_VALUE);
  }
}
