package dev.fdrepair.server.raft.lifecycle;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Collects the requests that arrive while one batch is being handled into the next. Thread-safe.
 *
 * <p>The system calls of a batch cost far more than its requests, and back-to-back batches take
 * half of a small node's CPU; see journal/design/write-batching.md. So a token bucket limits the
 * batches per second while the state machine is busy. A group with few requests never empties the
 * bucket.
 */
final class RequestBatcher<T> {
  private static final Duration BUSY_BATCH_INTERVAL = Duration.ofMillis(8);
  private static final int BURST_BATCH_COUNT = 8;

  private final Scheduler scheduler;
  private final Executor executor;
  private final BooleanSupplier isBusy;
  private final Function<List<T>, CompletableFuture<?>> batchHandler;
  private List<T> waitingRequests = new ArrayList<>();
  private boolean hasActiveBatch;
  private long nextTokenNanos;

  /** {@code batchHandler} must not block. Its future marks the end of the batch. */
  RequestBatcher(
      Scheduler scheduler,
      Executor executor,
      BooleanSupplier isBusy,
      Function<List<T>, CompletableFuture<?>> batchHandler) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.isBusy = isBusy;
    this.batchHandler = batchHandler;
    this.nextTokenNanos = scheduler.getNanoTime();
  }

  void addRequest(T request) {
    synchronized (this) {
      waitingRequests.add(request);
      if (hasActiveBatch) {
        return;
      }
      hasActiveBatch = true;
    }
    scheduleBatch();
  }

  private void scheduleBatch() {
    Duration delay = isBusy.getAsBoolean() ? reserveToken() : Duration.ZERO;
    if (delay.isPositive()) {
      scheduler.schedule(delay, this::startBatch);
    } else {
      startBatch();
    }
  }

  private synchronized Duration reserveToken() {
    long nowNanos = scheduler.getNanoTime();
    long intervalNanos = BUSY_BATCH_INTERVAL.toNanos();
    long tokenNanos = Math.max(nextTokenNanos, nowNanos - BURST_BATCH_COUNT * intervalNanos);
    nextTokenNanos = tokenNanos + intervalNanos;
    return Duration.ofNanos(tokenNanos - nowNanos);
  }

  private void startBatch() {
    List<T> requests;
    synchronized (this) {
      requests = waitingRequests;
      waitingRequests = new ArrayList<>();
    }
    CompletableFuture<?> batch = batchHandler.apply(requests);
    // Synchronous batches would otherwise recurse for as long as other threads add requests.
    Executor nextBatchExecutor = batch.isDone() ? executor : Runnable::run;
    Futures.onCompletion(batch, (_, _) -> finishBatch(nextBatchExecutor));
  }

  private void finishBatch(Executor nextBatchExecutor) {
    synchronized (this) {
      hasActiveBatch = !waitingRequests.isEmpty();
      if (!hasActiveBatch) {
        return;
      }
    }
    nextBatchExecutor.execute(this::scheduleBatch);
  }
}
