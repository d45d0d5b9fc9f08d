package dev.fdrepair.server.shard.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.server.shard.state.ShardTransactions.TransactionKey;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits the parts that a shard's leader has between the arrival of their prepare step and their
 * finish, so that they fit into the heap, and commit before {@link TransactionFinisher} aborts
 * them. The limits are sums of weights, and a small part weighs 1. Only progress depends on it, so
 * it is not replicated. See journal/design/transaction-admission.md. Thread-safe.
 */
final class TransactionAdmission {
  static final int MAX_LIMIT = 1_024;
  static final int MIN_LIMIT = 32;

  /** A part that lasts longer is overdue, and lowers the limit. Any other part raises it. */
  static final Duration MAX_PART_DURATION = Duration.ofSeconds(1);

  private static final int OVERDUE_PART_PENALTY = 4;
  private static final int HEAP_BYTES_PER_WEIGHT = 8 << 10;

  /** With one part per shard, large transactions would keep refusing each other. */
  private static final int MIN_PART_COUNT = 3;

  private final LongSupplier nanoClock;
  private final MemoryBudget memory;

  /** The parts that the replica has yet to apply. It reserves the others itself. */
  private final MemoryAccount pendingMemory;

  private final ListMultimap<TransactionKey, Permit> pendingPermits =
      MultimapBuilder.hashKeys().arrayListValues(1).build();

  private final SequencedSet<Permit> recentPermits = new LinkedHashSet<>();

  /** These have a bound of their own, so that an unavailable primary blocks no other. */
  private final Multiset<Integer> overdueWeightsByPrimary = HashMultiset.create();

  private int recentWeight;
  private int limit = MAX_LIMIT;

  sealed interface Result {}

  enum Refusal implements Result {
    OVERLOADED,
    PRIMARY_OVERDUE
  }

  /** The share of one part. Its owner calls each method once, in this order. */
  final class Permit implements Result {
    private final TransactionKey key;
    private final int primaryShard;
    private final long heapBytes;
    private final int weight;
    private final long startNanos = nanoClock.getAsLong();
    private final CompletableFuture<Boolean> stepEnd = new CompletableFuture<>();

    private Permit(WriteRequest request) {
      key = TransactionKey.of(request.getPrepare().getCommitId());
      primaryShard = request.getPrepare().getPrimaryShard();
      heapBytes = RequestMemory.estimatePreparedBytes(request);
      weight = (int) Math.ceilDiv(heapBytes, HEAP_BYTES_PER_WEIGHT);
    }

    /** Records that the prepare step has been applied or has failed. */
    void endStep() {
      synchronized (TransactionAdmission.this) {
        pendingPermits.remove(key, this);
        pendingMemory.releaseBytes(heapBytes);
      }
      stepEnd.complete(true);
    }

    void release() {
      synchronized (TransactionAdmission.this) {
        moveOverduePermits();
        if (recentPermits.remove(this)) {
          recentWeight -= weight;
          limit = Math.min(limit + weight, MAX_LIMIT);
        } else {
          overdueWeightsByPrimary.remove(primaryShard, weight);
        }
      }
    }
  }

  TransactionAdmission(LongSupplier nanoClock, MemoryBudget memory) {
    this.nanoClock = nanoClock;
    this.memory = memory;
    this.pendingMemory = memory.openAccount(MemoryPool.TRANSACTIONS);
  }

  /**
   * A retry of a step that is pending or {@code isPrepared} is never refused, because its client
   * would not release that part.
   */
  synchronized Result admitPart(WriteRequest request, boolean isPrepared) {
    moveOverduePermits();
    var permit = new Permit(request);
    if (!request.getId().getRetry() || !(isPrepared || pendingPermits.containsKey(permit.key))) {
      if (!hasMemoryFor(permit)
          || (recentPermits.size() >= MIN_PART_COUNT
              && recentWeight >= limit * computeShare(request.getPrepare().getCommitId()))) {
        return Refusal.OVERLOADED;
      }
      if (overdueWeightsByPrimary.count(permit.primaryShard) >= MIN_LIMIT) {
        return Refusal.PRIMARY_OVERDUE;
      }
    }
    pendingMemory.forceReserveBytes(permit.heapBytes);
    pendingPermits.put(permit.key, permit);
    recentPermits.add(permit);
    recentWeight += permit.weight;
    return permit;
  }

  /** Completes once the admitted prepare steps of a transaction have ended. */
  synchronized CompletableFuture<Void> awaitSteps(WriteId commitId) {
    return CompletableFuture.allOf(
        pendingPermits.get(TransactionKey.of(commitId)).stream()
            .map(permit -> permit.stepEnd)
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * One part may overdraw the pool, so any part fits into an empty one. Small parts may add the
   * guaranteed share, because the large ones of an unavailable primary must not block them.
   */
  private boolean hasMemoryFor(Permit permit) {
    long overdraftBytes =
        permit.weight == 1 ? memory.getGuaranteedBytes(MemoryPool.TRANSACTIONS) : 0;
    return memory.getAvailableBytes(MemoryPool.TRANSACTIONS) + overdraftBytes > 0;
  }

  /**
   * Returns the share of the limit that a transaction may fill. It is the same on all shards, so
   * busy shards refuse the same transactions, and few parts are prepared in vain.
   */
  private static double computeShare(WriteId commitId) {
    return new SplittableRandom(commitId.getClientId() + commitId.getSequence()).nextDouble(0.5, 1);
  }

  private void moveOverduePermits() {
    long cutoffNanos = nanoClock.getAsLong() - MAX_PART_DURATION.toNanos();
    while (!recentPermits.isEmpty() && recentPermits.getFirst().startNanos - cutoffNanos < 0) {
      Permit permit = recentPermits.removeFirst();
      recentWeight -= permit.weight;
      overdueWeightsByPrimary.add(permit.primaryShard, permit.weight);
      limit = Math.max(limit - OVERDUE_PART_PENALTY * permit.weight, MIN_LIMIT);
    }
  }
}
