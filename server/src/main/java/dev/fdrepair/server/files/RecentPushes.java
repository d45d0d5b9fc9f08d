package dev.fdrepair.server.files;

import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Spares a proposal the round trip for files that its caller has already replicated. An outdated
 * entry only delays the log, because a follower accepts no entry whose files it lacks. Thread-safe.
 */
final class RecentPushes {
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private final Scheduler scheduler;
  private final Map<Key, Push> pushes = new HashMap<>();

  private record Key(List<String> names, List<Integer> voters) {}

  private record Push(CompletableFuture<Void> result, long startNanos) {}

  RecentPushes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns the result of an equal push that has not failed, or else that of {@code starter}. */
  CompletableFuture<Void> joinPush(
      List<String> names, List<Integer> voters, Supplier<CompletableFuture<Void>> starter) {
    var key = new Key(List.copyOf(names), List.copyOf(voters));
    synchronized (this) {
      Push push = pushes.get(key);
      if (push != null && !push.result().isCompletedExceptionally()) {
        return push.result();
      }
    }
    var push = new Push(starter.get(), scheduler.getNanoTime());
    synchronized (this) {
      pushes.put(key, push);
    }
    return push.result();
  }

  /** Forgets the pushes of files that the other replicas may delete. */
  synchronized void removePushes(List<String> names) {
    Set<String> removedNames = Set.copyOf(names);
    pushes.keySet().removeIf(key -> !Collections.disjoint(removedNames, key.names()));
  }

  synchronized void removeExpiredPushes() {
    long nowNanos = scheduler.getNanoTime();
    pushes.values().removeIf(push -> nowNanos - push.startNanos() > MAX_AGE.toNanos());
  }
}
