package dev.fdrepair.client.table;

import com.google.common.collect.Iterables;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker for each shard, in front of one client's {@link TransactionWindow}. A shard is
 * <em>stalled</em> while it executes no step of the client's transactions, as without a leader or
 * with full disks. Its transactions then wait here, where they hold no permit and no part on
 * another shard. Now and then one of them is sent as a <em>probe</em>. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
final class StalledShards {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final LeaderRouter router;
  private final Map<Integer, Breaker> breakersByShard = new ConcurrentHashMap<>();

  enum Release {
    PROBE,
    RECOVERED
  }

  StalledShards(Scheduler scheduler, LeaderRouter router) {
    this.router = router;
    this.scheduler = scheduler;
  }

  /** Returns the response of {@code shard} to a step that has just been sent, once it is noted. */
  <T> CompletableFuture<T> observeStep(int shard, CompletableFuture<T> response) {
    Breaker breaker = getBreaker(shard);
    breaker.recordRequest();
    return response.whenComplete((_, failure) ->
        breaker.recordResponse(failure == null ? null : FdRepairException.from(failure)));
  }

  Optional<Integer> findStalledShard(List<Integer> shards) {
    return Iterables.tryFind(shards, shard -> getBreaker(shard).isStalled()).toJavaUtil();
  }

  /** Yields why a transaction for {@code shard} may start, or fails after {@code timeout}. */
  CompletableFuture<Release> awaitRelease(int shard, Duration timeout) {
    return getBreaker(shard).addWaiter(timeout);
  }

  private Breaker getBreaker(int shard) {
    return breakersByShard.computeIfAbsent(shard, Breaker::new);
  }

  private final class Breaker {
    private final int shard;
    private final SequencedSet<CompletableFuture<Release>> waiters = new LinkedHashSet<>();

    /** Whether a step has been sent since the last response. The first was sent at that time. */
    private volatile boolean awaitsResponse;

    private volatile long firstRequestNanos;
    private boolean isProbeScheduled;
    private @Nullable FdRepairException lastFailure;

    Breaker(int shard) {
      this.shard = shard;
    }

    boolean isStalled() {
      return awaitsResponse
          && scheduler.getNanoTime() - firstRequestNanos > STALL_TIMEOUT.toNanos();
    }

    synchronized void recordRequest() {
      if (!awaitsResponse) {
        firstRequestNanos = scheduler.getNanoTime();
        awaitsResponse = true;
      }
    }

    void recordResponse(@Nullable FdRepairException failure) {
      List<CompletableFuture<Release>> released;
      synchronized (this) {
        if (failure != null && isUnserved(failure.getCode())) {
          lastFailure = failure;
          return;
        }
        awaitsResponse = false;
        lastFailure = null;
        released = List.copyOf(waiters);
        waiters.clear();
      }
      released.forEach(waiter -> waiter.complete(Release.RECOVERED));
    }

    synchronized CompletableFuture<Release> addWaiter(Duration timeout) {
      if (!isStalled()) {
        return CompletableFuture.completedFuture(Release.RECOVERED);
      }
      if (!isProbeScheduled) {
        scheduleProbe();
        return CompletableFuture.completedFuture(Release.PROBE);
      }
      if (waiters.size() >= TransactionWindow.MAX_WAITING_COUNT) {
        return CompletableFuture.failedFuture(createRefusal());
      }
      var waiter = new CompletableFuture<Release>();
      waiters.add(waiter);
      Scheduler.Timer timer = scheduler.schedule(timeout, () -> refuseWaiter(waiter));
      return waiter.whenComplete((_, _) -> timer.cancel());
    }

    private synchronized void scheduleProbe() {
      isProbeScheduled = true;
      Futures.onCompletion(router.delay(PROBE_INTERVAL), (_, _) -> releaseProbe());
    }

    /** The latest transaction has the most time left. Those of a closed client all fail at once. */
    private void releaseProbe() {
      List<CompletableFuture<Release>> probes;
      synchronized (this) {
        isProbeScheduled = false;
        if (waiters.isEmpty()) {
          return;
        }
        probes = router.isClosed() ? List.copyOf(waiters) : List.of(waiters.getLast());
        probes.forEach(waiters::remove);
        scheduleProbe();
      }
      probes.forEach(probe -> probe.complete(Release.PROBE));
    }

    private void refuseWaiter(CompletableFuture<Release> waiter) {
      synchronized (this) {
        if (!waiters.remove(waiter)) {
          return;
        }
      }
      waiter.completeExceptionally(createRefusal());
    }

    private synchronized FdRepairException createRefusal() {
      return lastFailure != null && lastFailure.getCode() == ErrorCode.OVERLOADED
          ? new FdRepairException(ErrorCode.OVERLOADED, lastFailure.getMessage(), lastFailure)
          : new FdRepairException(
              ErrorCode.UNAVAILABLE,
              "nothing was written: shard %d has executed no step of a transaction for %d ms"
                  .formatted(
                      shard,
                      Duration.ofNanos(scheduler.getNanoTime() - firstRequestNanos).toMillis()),
              lastFailure);
    }

    private static boolean isUnserved(ErrorCode code) {
      return code == ErrorCode.UNAVAILABLE
          || code == ErrorCode.OVERLOADED
          || code == ErrorCode.OUTCOME_UNKNOWN;
    }
  }
}
