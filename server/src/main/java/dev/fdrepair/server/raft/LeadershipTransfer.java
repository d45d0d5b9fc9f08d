package dev.fdrepair.server.raft;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Hands leadership to another voter. MicroRaft's transfer fails while a write is in flight, so
 * proposals are deferred until the target has the whole log and the transfer has ended.
 */
final class LeadershipTransfer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(200);

  private final GroupContext context;
  private final RaftNodeImpl node;
  private final Queue<Runnable> deferredActions = new ArrayDeque<>();
  private boolean isRunning;

  LeadershipTransfer(GroupContext context, RaftNodeImpl node) {
    this.context = context;
    this.node = node;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Runs {@code action} once the transfer has succeeded or failed. */
  void deferAction(Runnable action) {
    deferredActions.add(action);
  }

  void start(RaftEndpoint target) {
    isRunning = true;
    transferWhenDrained(target, context.getNanoTime());
  }

  private void transferWhenDrained(RaftEndpoint target, long startNanos) {
    LeaderState leaderState = node.state().leaderState();
    FollowerState follower =
        leaderState == null ? null : leaderState.getFollowerStateOrNull(target);
    long lastPosition = node.state().log().lastLogOrSnapshotIndex();
    if (follower == null || context.hasElapsed(startNanos, DRAIN_TIMEOUT)) {
      finish();
    } else if (follower.matchIndex() == lastPosition
        && node.state().commitIndex() == lastPosition) {
      context.onCompletion(node.transferLeadership(target), (_, _) -> finish());
    } else {
      context.schedule(POLL_INTERVAL, () -> transferWhenDrained(target, startNanos));
    }
  }

  private void finish() {
    isRunning = false;
    while (!deferredActions.isEmpty()) {
      deferredActions.remove().run();
    }
  }
}
