package dev.fdrepair.server.controller;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Delays the last attempt of a job until no node has started or stopped for a while. Attempts are
 * limited because a job may be what crashes its workers. Failures that go on while it does not run,
 * such as a rolling restart, then cost it only time. One task uses an instance.
 */
public final class ClusterStability {
  /** What a job reports during {@link #awaitStableNodes}. */
  public static final Progress WAITING = new Progress.Waiting("nodes keep starting or stopping");

  private static final Duration MIN_STABLE_TIME = Duration.ofSeconds(20);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Failures at regular intervals end an attempt after about one interval. */
  private static final int STABLE_TIME_PER_ATTEMPT_TIME = 2;

  private final Scheduler scheduler;
  private final NodeLiveness liveness;
  private long lastFailureNanos;
  private long maxAttemptNanos;

  /** The first attempt starts now. */
  public ClusterStability(Scheduler scheduler, NodeLiveness liveness) {
    this.scheduler = scheduler;
    this.liveness = liveness;
    lastFailureNanos = scheduler.getNanoTime();
  }

  public void recordFailedAttempt() {
    long nowNanos = scheduler.getNanoTime();
    maxAttemptNanos = Math.max(maxAttemptNanos, nowNanos - lastFailureNanos);
    lastFailureNanos = nowNanos;
  }

  /** Returns once the same processes have run for longer than any failed attempt. */
  public void awaitStableNodes(Cancellation cancellation) {
    long stableNanos =
        Math.max(MIN_STABLE_TIME.toNanos(), STABLE_TIME_PER_ATTEMPT_TIME * maxAttemptNanos);
    Map<Integer, Long> processes = listProcesses();
    long changeNanos = scheduler.getNanoTime();
    while (scheduler.getNanoTime() - changeNanos < stableNanos) {
      cancellation.sleep(CHECK_INTERVAL);
      Map<Integer, Long> currentProcesses = listProcesses();
      if (!currentProcesses.equals(processes)) {
        processes = currentProcesses;
        changeNanos = scheduler.getNanoTime();
      }
    }
    lastFailureNanos = scheduler.getNanoTime();
  }

  /** Returns the start time of each running process, by node id. */
  private Map<Integer, Long> listProcesses() {
    Map<Integer, Long> startNanosByNode = new HashMap<>();
    for (NodeStatus status : liveness.getStatuses()) {
      if (status.getState() != NodeStatus.State.DOWN) {
        startNanosByNode.put(status.getId(), status.getStartNanos());
      }
    }
    return startNanosByNode;
  }
}
