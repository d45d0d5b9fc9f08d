package dev.fdrepair.server.shard.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/**
 * Limits the parts that a shard's leader has between the arrival of their prepare step and their
 * finish, so that admitted transactions commit before {@link TransactionFinisher} aborts them. Only
 * progress depends on it, so it is not replicated. See journal/design/transaction-admission.md.
 * Thread-safe.
 */
final class TransactionAdmission {
  static final int MAX_LIMIT = 1_024;
  static final int MIN_LIMIT = 32;

  /** A part that lasts longer is overdue, and lowers the limit. Any other part raises it by one. */
  static final Duration MAX_PART_DURATION = Duration.ofSeconds(1);

  private static final int OVERDUE_PART_PENALTY = 4;

  private final LongSupplier nanoClock;
  private final SequencedSet<Permit> recentPermits = new LinkedHashSet<>();

  /** These have a bound of their own, so that an unavailable primary blocks no other. */
  private final Multiset<Integer> overduePrimaryShards = HashMultiset.create();

  private int limit = MAX_LIMIT;

  sealed interface Result {}

  enum Refusal implements Result {
    OVERLOADED,
    PRIMARY_OVERDUE
  }

  /** The share of one part, whose owner releases it once. */
  final class Permit implements Result {
    private final int primaryShard;
    private final long startNanos = nanoClock.getAsLong();

    private Permit(int primaryShard) {
      this.primaryShard = primaryShard;
    }

    void release() {
      synchronized (TransactionAdmission.this) {
        moveOverduePermits();
        if (recentPermits.remove(this)) {
          limit = Math.min(limit + 1, MAX_LIMIT);
        } else {
          overduePrimaryShards.remove(primaryShard);
        }
      }
    }
  }

  TransactionAdmission(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** A retry is never refused, because it may repeat a step that has been executed. */
  synchronized Result admitPart(WriteRequest request) {
    moveOverduePermits();
    int primaryShard = request.getPrepare().getPrimaryShard();
    if (!request.getId().getRetry()) {
      if (recentPermits.size() >= limit * computeShare(request.getPrepare().getCommitId())) {
        return Refusal.OVERLOADED;
      }
      if (overduePrimaryShards.count(primaryShard) >= MIN_LIMIT) {
        return Refusal.PRIMARY_OVERDUE;
      }
    }
    var permit = new Permit(primaryShard);
    recentPermits.add(permit);
    return permit;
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
      overduePrimaryShards.add(recentPermits.removeFirst().primaryShard);
      limit = Math.max(limit - OVERDUE_PART_PENALTY, MIN_LIMIT);
    }
  }
}
