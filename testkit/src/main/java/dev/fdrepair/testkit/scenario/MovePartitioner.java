package dev.fdrepair.testkit.scenario;

import dev.fdrepair.server.raft.GroupStatus;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Partitions the nodes at the two moments of a replica move that random timing misses. Shortly
 * after a group's voters change, it cuts off the leader, which may still append the next change.
 * When another replica wins an election, it splits the voters in half before that one has
 * replicated an entry. Endpoints other than nodes reach both sides.
 */
public final class MovePartitioner implements SimulatedNetwork.LinkFilter {
  /** About the interval between the steps of a move. */
  private static final Duration MAX_ISOLATION_DELAY = Duration.ofSeconds(1);

  /** Long enough for both sides to elect a leader and serve requests. */
  private static final Duration PARTITION_DURATION = Duration.ofSeconds(8);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final int nodeCount;
  private final IntFunction<Optional<GroupStatus>> statusLookup;
  private Phase phase = Phase.AWAITING_CHANGE;
  private long deadlineNanos;
  private int leaderNode;
  private int leaderTerm;
  private List<Integer> voters = List.of();
  private Set<Integer> leaderSide = Set.of();

  private enum Phase {
    AWAITING_CHANGE,
    DELAYING_ISOLATION,
    AWAITING_ELECTION,
    SPLIT
  }

  /** {@code statusLookup} returns the status of the group's replica on a running node. */
  public MovePartitioner(
      Simulation simulation, int nodeCount, IntFunction<Optional<GroupStatus>> statusLookup) {
    this.simulation = simulation;
    this.random = simulation.splitRandom();
    this.nodeCount = nodeCount;
    this.statusLookup = statusLookup;
  }

  /** Reads the statuses for every message, because an election is followed by a commit at once. */
  @Override
  public boolean matches(int sourceId, int targetId) {
    advancePhase();
    return Math.max(sourceId, targetId) < nodeCount
        && leaderSide.contains(sourceId) != leaderSide.contains(targetId);
  }

  private void advancePhase() {
    int previousNode = leaderNode;
    int previousTerm = leaderTerm;
    List<Integer> previousVoters = voters;
    updateLeader();
    boolean hasElapsed = simulation.getNanoTime() >= deadlineNanos;
    if (phase == Phase.AWAITING_CHANGE) {
      if (!previousVoters.isEmpty() && !voters.equals(previousVoters)) {
        Duration delay = Duration.ofNanos(random.nextLong(MAX_ISOLATION_DELAY.toNanos()));
        enterPhase(Phase.DELAYING_ISOLATION, delay, Set.of());
      }
    } else if (phase == Phase.DELAYING_ISOLATION && hasElapsed) {
      enterPhase(
          Phase.AWAITING_ELECTION,
          PARTITION_DURATION,
          chooseLeaderSide(random.nextInt(4) / 3, leaderNode));
    } else if (phase == Phase.AWAITING_ELECTION && leaderTerm > previousTerm) {
      enterPhase(
          Phase.SPLIT, PARTITION_DURATION, chooseLeaderSide((voters.size() - 1) / 2, previousNode));
    } else if (hasElapsed) {
      enterPhase(Phase.AWAITING_CHANGE, Duration.ZERO, Set.of());
    }
  }

  /** Follows the winner of the latest term, even before it has committed an entry. */
  private void updateLeader() {
    for (int node = 0; node < nodeCount; node++) {
      GroupStatus status = statusLookup.apply(node).orElse(null);
      if (status != null && status.leader().orElse(-1) == node && status.term() >= leaderTerm) {
        leaderNode = node;
        leaderTerm = status.term();
        voters = status.voters();
      }
    }
  }

  /** Leaves {@code formerLeader} with as many of the voters in its own list as possible. */
  private Set<Integer> chooseLeaderSide(int followerCount, int formerLeader) {
    List<Integer> formerVoters =
        statusLookup.apply(formerLeader).map(GroupStatus::voters).orElse(List.of());
    List<Integer> followers = new ArrayList<>(voters);
    followers.remove(Integer.valueOf(leaderNode));
    Collections.shuffle(followers, random);
    followers.sort(
        Comparator.<Integer, Boolean>comparing(formerVoters::contains)
            .thenComparing(node -> node == formerLeader));
    Set<Integer> side =
        new HashSet<>(followers.subList(0, Math.min(followerCount, followers.size())));
    side.add(leaderNode);
    return side;
  }

  private void enterPhase(Phase nextPhase, Duration duration, Set<Integer> nextLeaderSide) {
    phase = nextPhase;
    deadlineNanos = simulation.getNanoTime() + duration.toNanos();
    leaderSide = nextLeaderSide;
  }
}
