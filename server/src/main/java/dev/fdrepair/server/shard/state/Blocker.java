package dev.fdrepair.server.shard.state;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** What a request waits for. It holds no memory for each of the futures that it consists of. */
@FunctionalInterface
public interface Blocker {
  /** Returns a future that has not succeeded, or nothing once the request can proceed. */
  Optional<CompletableFuture<?>> findPendingFuture();

  static Blocker of(CompletableFuture<?> future) {
    return () -> future.state() == Future.State.SUCCESS ? Optional.empty() : Optional.of(future);
  }
}
