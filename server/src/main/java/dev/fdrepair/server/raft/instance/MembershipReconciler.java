package dev.fdrepair.server.raft.instance;

import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.server.raft.group.RaftTiming;
import dev.fdrepair.server.raft.group.ReplicaParts;
import dev.fdrepair.server.raft.log.Endpoint;
import dev.fdrepair.server.raft.proto.Report;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves a group's Raft membership and leadership towards its placement, one step at a time. It runs
 * on the leader and keeps no durable state, so any later leader can continue.
 *
 * <p>A new replica joins as a learner and votes once it has caught up. The replica that it replaces
 * leaves after that, or at once if it is down, because a restarted replica waits for every voter.
 */
final class MembershipReconciler {
  /** Each attempt delays writes, so a preferred leader that keeps failing must not cause many. */
  private static final Duration MIN_TRANSFER_INTERVAL = Duration.ofSeconds(5);

  /**
   * Among nearly full disks, a smaller or shorter advantage can be a leader's own unfinished file.
   */
  private static final long MIN_SPACE_ADVANTAGE_BYTES = 16 << 20;

  private static final Duration MIN_SPACE_ADVANTAGE_DURATION = Duration.ofSeconds(5);

  private final ReplicaParts<?> parts;
  private final RaftNodeImpl node;
  private final WriteDrain writeDrain;

  /** A follower has caught up if it has what was committed at the previous reconciliation. */
  private long catchUpPosition = Long.MAX_VALUE;

  private long lastTransferNanos;

  /** Each attempt delays writes, so there is at most one per reconciliation. */
  private boolean hasTriedPromotion;

  /** A replica joins only once it runs, so that it need not assume that it was a member before. */
  private final Set<RaftEndpoint> startedReplicas = new HashSet<>();

  private final Map<Integer, Long> freeBytesByImpairedNode = new HashMap<>();

  private final Set<Integer> startingNodes = new HashSet<>();

  /** Since when a voter has had more space than this leader's impaired disk. */
  private OptionalLong spaceAdvantageStartNanos = OptionalLong.empty();

  MembershipReconciler(ReplicaParts<?> parts, RaftNodeImpl node, WriteDrain writeDrain) {
    this.parts = parts;
    this.node = node;
    this.writeDrain = writeDrain;
    this.lastTransferNanos = parts.context().getNanoTime() - MIN_TRANSFER_INTERVAL.toNanos();
  }

  boolean isPlacementReached() {
    List<RaftEndpoint> placed = getPlacedMembers();
    return !isChangeUncommitted()
        && node.state().memberCount() == placed.size()
        && node.state().votingMembers().containsAll(placed);
  }

  /** Returns the nodes of the voters and placed replicas whose logs end before {@code position}. */
  List<Integer> listLaggingNodes(long position) {
    return Stream.concat(getPlacedMembers().stream(), node.state().votingMembers().stream())
        .filter(member -> !isLocalOr(member, follower -> follower.matchIndex() >= position))
        .map(member -> Endpoint.getReplica(member).node())
        .distinct()
        .toList();
  }

  void recordDiskState(int nodeId, boolean isImpaired, long freeBytes) {
    if (isImpaired) {
      freeBytesByImpairedNode.put(nodeId, freeBytes);
    } else {
      freeBytesByImpairedNode.remove(nodeId);
    }
  }

  /**
   * See {@code RaftGroup.findMajorityFreeBytes}. A report of 0 bytes is that of a draining node.
   */
  OptionalLong computeMajorityFreeBytes(long localFreeBytes) {
    if (freeBytesByImpairedNode.isEmpty() && localFreeBytes == 0) {
      return OptionalLong.empty();
    }
    Collection<RaftEndpoint> voters = node.state().votingMembers();
    return voters.stream()
        .filter(this::isResponsive)
        .map(voter ->
            voter.equals(node.getLocalEndpoint())
                ? localFreeBytes
                : getFreeBytes(Endpoint.getReplica(voter).node()))
        .map(freeBytes -> freeBytes == 0 ? Long.MAX_VALUE : freeBytes)
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2)
        .mapToLong(Long::longValue)
        .limit(1)
        .filter(DiskReserve::isNearlyFull)
        .findFirst();
  }

  void recordStartState(int nodeId, boolean isStarting) {
    if (isStarting) {
      startingNodes.add(nodeId);
    } else {
      startingNodes.remove(nodeId);
    }
  }

  void reconcileMembers(boolean hasImpairedDisk, long freeBytes) {
    recordDiskState(parts.context().localNode(), hasImpairedDisk, freeBytes);
    spaceAdvantageStartNanos =
        hasImpairedDisk
                && node.state().remoteVotingMembers().stream().anyMatch(this::hasSpaceAdvantage)
            ? OptionalLong.of(spaceAdvantageStartNanos.orElse(parts.context().getNanoTime()))
            : OptionalLong.empty();
    hasTriedPromotion = false;
    List<RaftEndpoint> placed = getPlacedMembers();
    boolean isPlacementStale = isPlacementStale();
    // A probe gives the placement to a node with an empty disk, and brings back a newer one.
    Stream.concat(placed.stream(), node.state().remoteMembers().stream())
        .distinct()
        .filter(member -> isPlacementStale || !isResponsive(member))
        .forEach(member ->
            parts.peers().probeNode(Endpoint.getReplica(member).node(), this::recordReport));
    if (!isPlacementStale && !isChangeUncommitted() && !writeDrain.isRunning()) {
      takeNextStep(placed);
    }
    catchUpPosition = node.state().commitIndex();
  }

  /**
   * Starts a transfer to a voter that may lead, and returns whether there is one. Successive
   * attempts try different voters, because one may have just failed.
   */
  boolean transferToAnyVoter(int attemptIndex) {
    long minPosition = Math.min(catchUpPosition, node.state().commitIndex());
    List<RaftEndpoint> candidates =
        Stream.concat(getPlacedMembers().stream(), node.state().remoteVotingMembers().stream())
            .distinct()
            .filter(node.state().remoteVotingMembers()::contains)
            .filter(member -> isResponsive(member) && hasSuitableDisk(member))
            .sorted(
                Comparator.<RaftEndpoint, Boolean>comparing(member ->
                        !isLocalOr(member, follower -> follower.matchIndex() >= minPosition))
                    .thenComparing(this::isStarting))
            .toList();
    if (!candidates.isEmpty()) {
      writeDrain.transferLeadership(candidates.get(attemptIndex % candidates.size()));
    }
    return !candidates.isEmpty();
  }

  /** Whether this replica leads a group that has fewer voters than its placement. */
  boolean isVoterMissing() {
    return node.state().leaderState() != null
        && node.state().votingMemberCount() < parts.peers().getPlacement().replicas().size();
  }

  /**
   * Adds or promotes a substitute without waiting for the next reconciliation, if the group lacks a
   * voter. With two voters, the loss of either stops it.
   */
  void restoreVoterCount() {
    if (isVoterMissing()
        && !isChangeUncommitted()
        && !writeDrain.isRunning()
        && !isPlacementStale()
        && !hasTriedPromotion) {
      addOrPromoteMember(getPlacedMembers());
    }
  }

  /**
   * Whether {@code request} would give {@code follower} its own promotion before any other follower
   * has it. Beside two voters, it and the leader could commit that entry alone, and after the
   * leader got an old disk no {@link StaleDiskGuard} would know of the new voter.
   */
  boolean isPrematurePromotion(RaftEndpoint follower, AppendEntriesRequest request) {
    if (!isChangeUncommitted()) {
      return false;
    }
    long changePosition = node.getEffectiveMembers().getLogIndex();
    Collection<RaftEndpoint> oldVoters = node.getCommittedMembers().getVotingMembers();
    long holderCount =
        oldVoters.stream()
            .filter(voter -> isLocalOr(voter, state -> state.matchIndex() >= changePosition))
            .count();
    return node.state().isVotingMember(follower)
        && !oldVoters.contains(follower)
        && holderCount < Math.min(2, oldVoters.size())
        && request.getLogEntries().stream().anyMatch(entry -> entry.getIndex() == changePosition);
  }

  private void recordReport(Report report) {
    if (report.hasRunningReplica()) {
      startedReplicas.add(Endpoint.fromMessage(report.getRunningReplica()));
      node.getExecutor().submit(this::restoreVoterCount);
    }
  }

  private void takeNextStep(List<RaftEndpoint> placed) {
    RaftState state = node.state();
    Optional<RaftEndpoint> removable =
        state.remoteMembers().stream().filter(member -> canRemove(member, placed)).findFirst();
    Optional<RaftEndpoint> successor = findSuccessor(placed);
    if (successor.isPresent()) {
      lastTransferNanos = parts.context().getNanoTime();
      spaceAdvantageStartNanos = OptionalLong.empty();
      writeDrain.transferLeadership(successor.get());
    } else if (removable.isPresent()) {
      changeMembership(removable.get(), MembershipChangeMode.REMOVE_MEMBER);
    } else {
      addOrPromoteMember(placed);
    }
  }

  private void addOrPromoteMember(List<RaftEndpoint> placed) {
    RaftState state = node.state();
    Optional<RaftEndpoint> addable =
        placed.stream()
            .filter(
                member -> startedReplicas.contains(member) && !sharesNode(member, state.members()))
            .findFirst();
    Optional<RaftEndpoint> promotable =
        placed.stream()
            .filter(member -> !state.isVotingMember(member) && isCaughtUp(member))
            .findFirst();
    if (promotable.isPresent()) {
      hasTriedPromotion = true;
      writeDrain.promoteLearner(promotable.get());
    } else if (addable.isPresent()) {
      changeMembership(addable.get(), MembershipChangeMode.ADD_LEARNER);
    }
  }

  private boolean canRemove(RaftEndpoint member, List<RaftEndpoint> placed) {
    Collection<RaftEndpoint> voters = node.state().votingMembers();
    if (placed.contains(member)) {
      return false;
    }
    if (!voters.contains(member)) {
      return true;
    }
    boolean isObsolete =
        voters.containsAll(placed) || !isResponsive(member) || sharesNode(member, placed);
    long remainingCount =
        voters.stream().filter(voter -> !voter.equals(member) && isCaughtUp(voter)).count();
    return isObsolete && remainingCount > Math.max(placed.size(), voters.size() - 1) / 2;
  }

  /**
   * New clients look for a leader only in the placement, so one outside it hands over to any placed
   * voter, even when busy. So does one with an impaired disk, which can neither compact nor run a
   * pass. Any other leader hands over to the preferred one, once that has started.
   */
  private Optional<RaftEndpoint> findSuccessor(List<RaftEndpoint> placed) {
    boolean isPlaced = placed.contains(node.getLocalEndpoint());
    boolean canStay = isPlaced && !freeBytesByImpairedNode.containsKey(parts.context().localNode());
    if ((isPlaced && !parts.context().hasElapsed(lastTransferNanos, MIN_TRANSFER_INTERVAL))
        || (canStay && parts.stateMachine().isBusy())) {
      return Optional.empty();
    }
    List<RaftEndpoint> candidates = canStay ? placed.subList(0, 1) : placed;
    return candidates.stream()
        .filter(member -> !isPlaced || hasSuitableDisk(member))
        .filter(member -> !canStay || !isStarting(member))
        .filter(member -> node.state().remoteVotingMembers().contains(member) && isCaughtUp(member))
        .findFirst();
  }

  private boolean isStarting(RaftEndpoint member) {
    return startingNodes.contains(Endpoint.getReplica(member).node());
  }

  private boolean hasSuitableDisk(RaftEndpoint member) {
    return !freeBytesByImpairedNode.containsKey(Endpoint.getReplica(member).node())
        || (hasSpaceAdvantage(member)
            && spaceAdvantageStartNanos.isPresent()
            && parts
                .context()
                .hasElapsed(spaceAdvantageStartNanos.getAsLong(), MIN_SPACE_ADVANTAGE_DURATION));
  }

  private boolean hasSpaceAdvantage(RaftEndpoint member) {
    return getFreeBytes(Endpoint.getReplica(member).node()) - MIN_SPACE_ADVANTAGE_BYTES
        >= getFreeBytes(parts.context().localNode());
  }

  private long getFreeBytes(int nodeId) {
    return freeBytesByImpairedNode.getOrDefault(nodeId, Long.MAX_VALUE);
  }

  /** A change that fails is attempted again by a later reconciliation. */
  private void changeMembership(RaftEndpoint member, MembershipChangeMode mode) {
    var _ = node.changeMembership(member, mode, node.getCommittedMembers().getLogIndex());
  }

  private boolean isCaughtUp(RaftEndpoint member) {
    return isResponsive(member)
        && isLocalOr(member, follower -> follower.matchIndex() >= catchUpPosition);
  }

  private boolean isResponsive(RaftEndpoint member) {
    long oldestRaftMillis =
        node.getClock().millis() - RaftTiming.toRaftMillis(RaftTiming.FAILURE_TIMEOUT);
    return isLocalOr(member, follower -> follower.responseTimestamp() > oldestRaftMillis);
  }

  private boolean isLocalOr(RaftEndpoint member, Predicate<FollowerState> condition) {
    FollowerState follower = node.state().leaderState().getFollowerStateOrNull(member);
    return member.equals(node.getLocalEndpoint()) || (follower != null && condition.test(follower));
  }

  private boolean isPlacementStale() {
    int generation = parts.peers().getPlacement().generation();
    return node.state().members().stream()
        .anyMatch(member -> Endpoint.getReplica(member).generation() > generation);
  }

  private boolean isChangeUncommitted() {
    return node.getCommittedMembers().getLogIndex() != node.getEffectiveMembers().getLogIndex();
  }

  private List<RaftEndpoint> getPlacedMembers() {
    return parts.peers().getPlacement().replicas().stream()
        .<RaftEndpoint>map(Endpoint::new)
        .toList();
  }

  private static boolean sharesNode(RaftEndpoint member, Collection<RaftEndpoint> others) {
    int node = Endpoint.getReplica(member).node();
    return others.stream().anyMatch(other -> Endpoint.getReplica(other).node() == node);
  }
}
