package dev.fdrepair.server.raft.transport;

import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftTiming;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Command;
import dev.fdrepair.server.raft.log.Endpoint;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Suppresses the appends that no commit needs. To Raft, a suppressed append is a lost message.
 *
 * <p>A voter outside the {@link PreferredQuorum} receives new commands in batches: at each
 * heartbeat, after {@link #MAX_DEFERRED_ENTRIES}, and whenever a commit is overdue. MicroRaft sends
 * it nothing in between, because it awaits the response to the suppressed append.
 */
public final class AppendThrottle {
  /**
   * MicroRaft follows each commit with an empty append, which doubles the messages of a write. The
   * next entry or heartbeat carries the commit position as well.
   */
  private static final Duration MIN_HEARTBEAT_INTERVAL = RaftTiming.HEARTBEAT_PERIOD.dividedBy(2);

  private static final int MAX_DEFERRED_ENTRIES = 128;
  private static final int MAX_DEFERRED_BYTES = 128 << 10;

  private final GroupContext context;
  private final RaftNodeImpl node;
  private final IntConsumer acknowledgementListener;
  private final HedgeTimer hedgeTimer;
  private final PreferredQuorum<RaftEndpoint> quorum = new PreferredQuorum<>();
  private final Set<RaftEndpoint> deferredFollowers = new LinkedHashSet<>();
  private final Map<RaftEndpoint, Long> lastAppendNanosByFollower = new HashMap<>();

  /** The entries up to this position go to every follower without delay. */
  private long releasedPosition;

  private long deferredBytes;

  public AppendThrottle(ReplicaParts<?> parts, RaftNodeImpl node) {
    this.context = parts.context();
    this.acknowledgementListener = parts.acknowledgementListener();
    this.node = node;
    this.hedgeTimer = new HedgeTimer(context.executor()::schedule);
  }

  /** Returns whether {@code request} is to be sent. */
  public boolean admitAppend(RaftEndpoint follower, AppendEntriesRequest request) {
    if (canDefer(follower, request.getLogEntries())) {
      deferredFollowers.add(follower);
      return false;
    }
    if (isRedundantHeartbeat(follower, request)) {
      return false;
    }
    deferredFollowers.remove(follower);
    lastAppendNanosByFollower.put(follower, context.getNanoTime());
    return true;
  }

  /** Called before MicroRaft learns that {@code follower} has the log up to {@code position}. */
  public void recordAcknowledgement(RaftEndpoint follower, long position) {
    if (position > node.state().commitIndex()) {
      quorum.promoteFollower(follower);
      acknowledgementListener.accept(Endpoint.getReplica(follower).node());
    }
  }

  /** Bounds the deferral of {@code count} commands that are about to be appended. */
  public void recordBatch(int count, long byteCount, CompletableFuture<?> commit) {
    // A follower that lags by more than the retained entries would need a snapshot.
    int limit = Math.min(MAX_DEFERRED_ENTRIES, context.options().getRetainedEntryCount() / 2);
    deferredBytes += byteCount;
    if (getLastPosition() + count - releasedPosition > limit
        || deferredBytes > MAX_DEFERRED_BYTES) {
      releaseAppends();
      releasedPosition += count;
      return;
    }
    hedgeTimer.addRequest(commit, () -> node.getExecutor().submit(this::releaseAppends));
  }

  /** Like {@link #releaseAppends}, and also sends the commit index to those that have the log. */
  public void updateFollowers() {
    if (node.state().leaderState() != null) {
      lastAppendNanosByFollower.clear();
      releaseAppends();
      node.broadcastAppendEntriesRequest();
    }
  }

  /** Sends the whole current log to all followers. */
  public void releaseAppends() {
    releasedPosition = getLastPosition();
    deferredBytes = 0;
    LeaderState leaderState = node.state().leaderState();
    List<RaftEndpoint> followers = List.copyOf(deferredFollowers);
    deferredFollowers.clear();
    for (RaftEndpoint follower : followers) {
      FollowerState state =
          leaderState == null ? null : leaderState.getFollowerStateOrNull(follower);
      if (state != null) {
        state.resetRequestBackoff();
        node.sendAppendEntriesRequest(follower);
      }
    }
  }

  /** Only the commands of this term have a {@link #recordBatch} call that ends their deferral. */
  private boolean canDefer(RaftEndpoint follower, List<LogEntry> entries) {
    if (entries.isEmpty()) {
      return false;
    }
    LogEntry firstEntry = entries.getFirst();
    return firstEntry.getIndex() > releasedPosition
        && firstEntry.getTerm() == node.state().term()
        && firstEntry.getOperation() instanceof Command
        && node.state().isVotingMember(follower)
        && !quorum.isPreferred(follower, node.state().votingMembers());
  }

  private boolean isRedundantHeartbeat(RaftEndpoint follower, AppendEntriesRequest request) {
    Long lastAppendNanos = lastAppendNanosByFollower.get(follower);
    return request.getFlowControlSequenceNumber() == 0
        && lastAppendNanos != null
        && !context.hasElapsed(lastAppendNanos, MIN_HEARTBEAT_INTERVAL);
  }

  private long getLastPosition() {
    return node.state().log().lastLogOrSnapshotIndex();
  }
}
