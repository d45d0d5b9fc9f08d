package dev.fdrepair.server.raft.instance;

import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.log.EntryIds;
import dev.fdrepair.server.raft.proto.EntryId;
import dev.fdrepair.server.raft.proto.Envelope;
import dev.fdrepair.server.raft.transport.AppendThrottle;
import dev.fdrepair.server.raft.transport.MessageSender;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Defers a leader's proposals for the steps that need a log without uncommitted entries. */
final class WriteDrain {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /**
   * A timeout of 300 ms would expire during one fsync of a slow disk, which most needs the
   * transfer.
   */
  private static final int MAX_POLL_COUNT = 60;

  private final GroupContext context;
  private final RaftNodeImpl node;
  private final MessageSender sender;
  private final AppendThrottle throttle;
  private final Queue<Runnable> deferredActions = new ArrayDeque<>();
  private boolean isRunning;

  WriteDrain(
      GroupContext context, RaftNodeImpl node, MessageSender sender, AppendThrottle throttle) {
    this.context = context;
    this.node = node;
    this.sender = sender;
    this.throttle = throttle;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Runs {@code action} once the current step has succeeded or timed out. */
  void deferAction(Runnable action) {
    deferredActions.add(action);
  }

  /**
   * Triggers an election on {@code target}, which ignores that unless it has the whole log. The
   * step ends when the target's candidacy deposes this leader.
   */
  void transferLeadership(RaftEndpoint target) {
    runWhenDrained(
        target,
        0,
        () -> {
          int term = node.state().term();
          EntryId logEnd = EntryIds.of(term, node.state().commitIndex());
          sender.sendEnvelope(
              target, Envelope.newBuilder().setTerm(term).setElectionTrigger(logEnd));
          return false;
        });
  }

  /**
   * Makes {@code learner} a voter. All earlier entries have then committed without it, so a {@link
   * StaleDiskGuard} can ignore a log that lacks its owner's promotion.
   */
  void promoteLearner(RaftEndpoint learner) {
    runWhenDrained(
        learner,
        0,
        () -> {
          var _ =
              node.changeMembership(
                  learner,
                  MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER,
                  node.getCommittedMembers().getLogIndex());
          return true;
        });
  }

  /** Calls {@code step} while {@code target} has the whole committed log, until it returns true. */
  private void runWhenDrained(RaftEndpoint target, int pollCount, BooleanSupplier step) {
    LeaderState leaderState = node.state().leaderState();
    FollowerState follower =
        leaderState == null ? null : leaderState.getFollowerStateOrNull(target);
    boolean hasEnded =
        follower == null
            || pollCount == MAX_POLL_COUNT
            || (isDrained(follower) && step.getAsBoolean());
    isRunning = !hasEnded;
    if (isRunning) {
      throttle.releaseAppends();
      context.schedule(POLL_INTERVAL, () -> runWhenDrained(target, pollCount + 1, step));
      return;
    }
    while (!deferredActions.isEmpty()) {
      deferredActions.remove().run();
    }
  }

  private boolean isDrained(FollowerState follower) {
    long lastPosition = node.state().log().lastLogOrSnapshotIndex();
    return follower.matchIndex() == lastPosition && node.state().commitIndex() == lastPosition;
  }
}
