package dev.fdrepair.server.raft;

import dev.fdrepair.server.raft.proto.Envelope;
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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMillis(300);

  private final GroupContext context;
  private final RaftNodeImpl node;
  private final MessageSender sender;
  private final Queue<Runnable> deferredActions = new ArrayDeque<>();
  private boolean isRunning;

  LeadershipTransfer(GroupContext context, RaftNodeImpl node, MessageSender sender) {
    this.context = context;
    this.node = node;
    this.sender = sender;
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
    continueTransfer(target, context.getNanoTime());
  }

  /** Polls until the target's candidacy has deposed this leader, or until the timeout. */
  private void continueTransfer(RaftEndpoint target, long startNanos) {
    LeaderState leaderState = node.state().leaderState();
    FollowerState follower =
        leaderState == null ? null : leaderState.getFollowerStateOrNull(target);
    if (follower == null || context.hasElapsed(startNanos, TRANSFER_TIMEOUT)) {
      finish();
      return;
    }
    long lastPosition = node.state().log().lastLogOrSnapshotIndex();
    if (follower.matchIndex() == lastPosition && node.state().commitIndex() == lastPosition) {
      // The target ignores a repeated trigger, because it is then in a later term.
      int term = node.state().term();
      sender.sendEnvelope(
          target,
          Envelope.newBuilder().setTerm(term).setElectionTrigger(EntryIds.of(term, lastPosition)));
    }
    context.schedule(POLL_INTERVAL, () -> continueTransfer(target, startNanos));
  }

  private void finish() {
    isRunning = false;
    while (!deferredActions.isEmpty()) {
      deferredActions.remove().run();
    }
  }
}
