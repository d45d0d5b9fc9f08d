package dev.fdrepair.server.raft.transport;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftClock;
import dev.fdrepair.server.raft.group.RaftMethods;
import dev.fdrepair.server.raft.group.RaftTiming;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.proto.LivenessCheck;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.report.RaftTerm;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a stalled replica from a dead one. A slow fsync blocks the executor that sends and answers
 * heartbeats, so a silent peer is asked again through a call that its network thread answers.
 */
public final class LivenessMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LivenessMonitor.class);

  /** A replica that has been blocked for longer counts as failed, for example by its disk. */
  private static final Duration MAX_STALL = Duration.ofSeconds(8);

  /** Longer than any interval between the heartbeats of a healthy leader. */
  private static final long SILENCE_RAFT_MILLIS =
      RaftTiming.toRaftMillis(RaftTiming.HEARTBEAT_PERIOD) * 7 / 4;

  /** Longer than an election. */
  private static final long MAX_LEADERLESS_TICKS =
      Duration.ofSeconds(5).dividedBy(RaftTiming.HEARTBEAT_PERIOD);

  /** Matches no request, so that a confirmation does not count as a response to one. */
  private static final long NO_FLOW_SEQUENCE = -1;

  private final GroupContext context;
  private final RaftNodeImpl node;
  private final RaftClock clock;

  /** For each peer with an unconfirmed check, until when an overload can explain that. */
  private final Map<Integer, Long> silenceEndNanosByNode = new HashMap<>();

  private long lastAppendRaftMillis;
  private @Nullable RaftEndpoint lastLeader;
  private volatile long leaderlessTickCount;

  public LivenessMonitor(GroupContext context, RaftNodeImpl node, RaftClock clock) {
    this.context = context;
    this.node = node;
    this.clock = clock;
  }

  public void recordAppend() {
    lastAppendRaftMillis = clock.millis();
  }

  /** Whether this replica works, and has the term and the leader of {@code check}. Thread-safe. */
  public boolean confirmsCheck(LivenessCheck check) {
    RaftTerm term = node.getTerm();
    return term.getTerm() == check.getTerm()
        && Endpoint.fromMessage(check.getLeader()).equals(term.getLeaderEndpoint())
        && node.state().isKnownMember(Endpoint.fromMessage(check.getSender()))
        && !isStalled();
  }

  /** Thread-safe. */
  public boolean isStalled() {
    return clock.isStalledFor(MAX_STALL);
  }

  /** Whether the replica has had no leader for several seconds. Thread-safe. */
  public boolean isLeaderless() {
    return leaderlessTickCount > MAX_LEADERLESS_TICKS && node.getTerm().getLeaderEndpoint() == null;
  }

  public void checkSilentPeers() {
    logLostLeader();
    leaderlessTickCount = node.getLeaderEndpoint() == null ? leaderlessTickCount + 1 : 0;
    long oldestRaftMillis = clock.millis() - SILENCE_RAFT_MILLIS;
    LeaderState leaderState = node.state().leaderState();
    if (leaderState != null) {
      for (RaftEndpoint voter : node.state().remoteVotingMembers()) {
        FollowerState follower = leaderState.getFollowerState(voter);
        if (follower.responseTimestamp() < oldestRaftMillis) {
          checkPeer(voter, () -> follower.responseReceived(NO_FLOW_SEQUENCE, clock.millis()));
        }
      }
    } else if (node.getLeaderEndpoint() != null && lastAppendRaftMillis < oldestRaftMillis) {
      checkPeer(node.getLeaderEndpoint(), node::leaderHeartbeatReceived);
    }
  }

  /**
   * MicroRaft counts learners too, so its leader can stay although it cannot commit. A voter whose
   * promotion is uncommitted does not suffice either, because it gets that entry only after another
   * follower ({@link MembershipReconciler#isPrematurePromotion}).
   */
  public void stepDownWithoutMajority() {
    RaftState state = node.state();
    if (state.leaderState() == null) {
      return;
    }
    long oldestRaftMillis = clock.millis() - RaftTiming.toRaftMillis(RaftTiming.FAILURE_TIMEOUT);
    Collection<RaftEndpoint> committedVoters = node.getCommittedMembers().getVotingMembers();
    int responsiveCount = 1;
    int inboundFailureCount = 0;
    boolean canCommitPromotion = committedVoters.size() == 1 || state.votingMemberCount() == 1;
    for (RaftEndpoint voter : state.remoteVotingMembers()) {
      if (state.leaderState().getFollowerState(voter).responseTimestamp() > oldestRaftMillis) {
        responsiveCount++;
        if (context.fencing().detector().hasInboundFailure(Endpoint.getReplica(voter).node())) {
          inboundFailureCount++;
        }
        canCommitPromotion |= committedVoters.contains(voter);
      }
    }
    if (responsiveCount < state.logReplicationQuorumSize() || !canCommitPromotion) {
      LOGGER.info(
          "{} steps down in term {}, because only {} voters have answered within {} ms",
          context.group(),
          state.term(),
          responsiveCount,
          RaftTiming.FAILURE_TIMEOUT.toMillis());
      node.toFollower(state.term());
    } else if (2 * inboundFailureCount > state.votingMemberCount()) {
      // Clients probably cannot call this node either, and those voters can elect another.
      LOGGER.warn(
          "{} steps down in term {}, because most voters cannot call this node; check its firewall",
          context.group(),
          state.term());
      node.toFollower(state.term());
    }
  }

  private void logLostLeader() {
    RaftEndpoint leader = node.getLeaderEndpoint();
    if (leader == null && lastLeader != null && !lastLeader.equals(node.getLocalEndpoint())) {
      LOGGER.info(
          "{} has lost its leader on node {}, whose last append is {} ms old",
          context.group(),
          Endpoint.getReplica(lastLeader).node(),
          RaftTiming.fromRaftMillis(clock.millis() - lastAppendRaftMillis).toMillis());
    }
    lastLeader = leader;
  }

  private void checkPeer(RaftEndpoint peer, Runnable confirmationListener) {
    RaftEndpoint leader = Objects.requireNonNull(node.getLeaderEndpoint());
    LivenessCheck check =
        LivenessCheck.newBuilder()
            .setGroup(context.group().value())
            .setTerm(node.state().term())
            .setSender(Endpoint.getReplica(node.getLocalEndpoint()).toMessage())
            .setLeader(Endpoint.getReplica(leader).toMessage())
            .build();
    int peerNode = Endpoint.getReplica(peer).node();
    long silenceEndNanos =
        silenceEndNanosByNode.computeIfAbsent(
            peerNode, _ -> context.getNanoTime() + MAX_STALL.toNanos());
    if (context.getNanoTime() - silenceEndNanos < 0) {
      confirmLatePeer(peerNode, confirmationListener);
    }
    context.onCompletion(
        context.transport().call(peerNode, RaftMethods.CHECK_LIVENESS, check, MAX_STALL),
        (_, failure) -> {
          if (failure == null) {
            silenceEndNanosByNode.remove(peerNode);
            confirmationListener.run();
          } else if (failure.getCode() != ErrorCode.TIMEOUT) {
            silenceEndNanosByNode.put(peerNode, context.getNanoTime());
          }
        });
  }

  /**
   * An election would add to an overload, so it suffices then that the peer's machine answers. An
   * overloaded leader may get that answer late too, and its staying prevents no election.
   */
  private void confirmLatePeer(int peerNode, Runnable confirmationListener) {
    if (node.state().leaderState() != null && context.transport().isOverloaded()) {
      confirmationListener.run();
    } else if (context.fencing().detector().mayBeLate(peerNode)) {
      context.onCompletion(
          context.transport().probeHost(peerNode, RaftTiming.FAILURE_TIMEOUT),
          (_, failure) -> {
            if (failure == null) {
              confirmationListener.run();
            }
          });
    }
  }
}
