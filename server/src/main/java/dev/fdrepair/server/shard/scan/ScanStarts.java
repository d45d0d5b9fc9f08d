package dev.fdrepair.server.shard.scan;

import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * The scans whose first page takes long, because it merges the overlays. A client is told to ask
 * again, and its next request waits for the same computation. Thread-safe.
 */
final class ScanStarts {
  /** Shorter than an attempt of a client with the default timeout. */
  private static final Duration RESPONSE_INTERVAL = Duration.ofSeconds(5);

  /** How long a result waits for its client's next request. */
  private static final Duration RESULT_RETENTION = Duration.ofSeconds(30);

  private final Environment environment;
  private final BiFunction<ScanRequest, Runnable, CompletableFuture<ScanPage>> starter;
  private final Map<Long, CompletableFuture<ScanPage>> pagesByPendingId = new ConcurrentHashMap<>();

  /** {@code starter} runs its second argument once it has the snapshot. */
  ScanStarts(
      Environment environment,
      BiFunction<ScanRequest, Runnable, CompletableFuture<ScanPage>> starter) {
    this.environment = environment;
    this.starter = starter;
  }

  CompletableFuture<ScanPage> startScan(ScanRequest request) {
    CompletableFuture<ScanPage> pendingPage = pagesByPendingId.remove(request.getPendingId());
    if (pendingPage != null) {
      return awaitBriefly(pendingPage, () -> true);
    }
    var hasSnapshot = new AtomicBoolean();
    CompletableFuture<ScanPage> page = starter.apply(request, () -> hasSnapshot.set(true));
    return request.getAcceptsPendingId() ? awaitBriefly(page, hasSnapshot::get) : page;
  }

  private CompletableFuture<ScanPage> awaitBriefly(
      CompletableFuture<ScanPage> page, BooleanSupplier isComputing) {
    var response = new CompletableFuture<ScanPage>();
    Runnable deferral =
        () -> {
          if (isComputing.getAsBoolean()) {
            response.complete(ScanPage.newBuilder().setPendingId(retainPage(page)).build());
          }
        };
    Scheduler.Timer timer = environment.scheduler().schedule(RESPONSE_INTERVAL, deferral);
    Futures.onCompletion(
        page,
        (result, failure) -> {
          timer.cancel();
          var _ =
              failure == null ? response.complete(result) : response.completeExceptionally(failure);
        });
    return response;
  }

  private long retainPage(CompletableFuture<ScanPage> page) {
    long id = environment.random().nextLong() | 1;
    pagesByPendingId.put(id, page);
    environment.scheduler().schedule(RESULT_RETENTION, () -> pagesByPendingId.keySet().remove(id));
    return id;
  }
}
