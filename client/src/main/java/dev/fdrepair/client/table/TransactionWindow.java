package dev.fdrepair.client.table;

import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the attempts of transactions that one client has in flight, like a congestion window. The
 * others wait in the client, where they cost the cluster nothing, and start oldest first. A small
 * transaction has the weight 1. Thread-safe.
 */
final class TransactionWindow {
  private static final int MIN_SIZE = 8;
  private static final int INITIAL_SIZE = 256;
  private static final double DECREASE_FACTOR = 0.75;

  /** A full window grows by this share in each round trip. */
  private static final double INCREASE_PER_ATTEMPT = 1.0 / 16;

  static final int MAX_WAITING_COUNT = 4 * RowLimits.MAX_PENDING_WRITES;

  private static final int MUTATIONS_PER_WEIGHT = 128;
  private static final int BYTES_PER_WEIGHT = 64 << 10;

  /** After this time an attempt no longer counts, as if it waits for a stalled shard. */
  private static final Duration MAX_PERMIT_DURATION = Duration.ofSeconds(2);

  private final Scheduler scheduler;
  private final AtomicLong transactionCount = new AtomicLong();
  private final NavigableMap<Long, Permit> waitingPermits = new TreeMap<>();
  private final Set<Permit> grantedPermits = new HashSet<>();
  private double size = INITIAL_SIZE;
  private long grantedWeight;
  private long decreaseCount;
  private boolean isGranting;

  /** The right to run one attempt. */
  final class Permit {
    private final CompletableFuture<Permit> grant = new CompletableFuture<>();
    private final long weight;
    private Scheduler.Timer timer = () -> {};
    private long decreaseCountAtGrant;

    private Permit(long weight) {
      this.weight = weight;
    }

    /** Returns the permit of an attempt that has not started. */
    void cancel() {
      removePermit(this);
    }

    /** {@code isOverloaded} says whether a shard has refused the attempt for its load. */
    void release(boolean isOverloaded) {
      synchronized (TransactionWindow.this) {
        if (!isOverloaded) {
          size += grantedWeight >= size / 2 ? INCREASE_PER_ATTEMPT * weight : 0;
        } else if (decreaseCountAtGrant == decreaseCount) {
          // The attempts that were in flight together report the same overload.
          decreaseCount++;
          size = Math.max(size * DECREASE_FACTOR, MIN_SIZE);
        }
      }
      removePermit(this);
    }
  }

  TransactionWindow(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  static long computeWeight(long mutationCount, long byteCount) {
    return 1 + mutationCount / MUTATIONS_PER_WEIGHT + byteCount / BYTES_PER_WEIGHT;
  }

  /** Returns the argument of {@link #acquirePermit} for all attempts of a new transaction. */
  long allocateSequence() {
    return transactionCount.getAndIncrement();
  }

  /** Fails with OVERLOADED after {@code timeout}, or at once if too many transactions wait. */
  CompletableFuture<Permit> acquirePermit(long sequence, long weight, Duration timeout) {
    var permit = new Permit(weight);
    synchronized (this) {
      if (waitingPermits.isEmpty() && grantedWeight < size) {
        addPermit(permit);
        return CompletableFuture.completedFuture(permit);
      }
      if (waitingPermits.size() >= MAX_WAITING_COUNT) {
        return CompletableFuture.failedFuture(
            createRefusal("the client has " + MAX_WAITING_COUNT + " waiting transactions"));
      }
      waitingPermits.put(sequence, permit);
      permit.timer = scheduler.schedule(timeout, () -> refusePermit(sequence, permit, timeout));
    }
    return permit.grant;
  }

  private void refusePermit(long sequence, Permit permit, Duration timeout) {
    synchronized (this) {
      if (!waitingPermits.remove(sequence, permit)) {
        return;
      }
    }
    permit.grant.completeExceptionally(
        createRefusal(
            "the transaction has waited %d ms for the client's earlier transactions"
                .formatted(timeout.toMillis())));
  }

  private static FdRepairException createRefusal(String reason) {
    return new FdRepairException(ErrorCode.OVERLOADED, reason + "; nothing was written");
  }

  private void addPermit(Permit permit) {
    permit.timer.cancel();
    permit.decreaseCountAtGrant = decreaseCount;
    grantedPermits.add(permit);
    grantedWeight += permit.weight;
    permit.timer = scheduler.schedule(MAX_PERMIT_DURATION, () -> removePermit(permit));
  }

  /** Only one caller grants permits, because attempts that fail at once would otherwise recurse. */
  private void removePermit(Permit permit) {
    synchronized (this) {
      permit.timer.cancel();
      grantedWeight -= grantedPermits.remove(permit) ? permit.weight : 0;
      if (isGranting) {
        return;
      }
      isGranting = true;
    }
    for (Permit next = pollPermit(); next != null; next = pollPermit()) {
      next.grant.complete(next);
    }
  }

  private synchronized @Nullable Permit pollPermit() {
    if (waitingPermits.isEmpty() || grantedWeight >= size) {
      isGranting = false;
      return null;
    }
    Permit permit = waitingPermits.pollFirstEntry().getValue();
    addPermit(permit);
    return permit;
  }
}
