package dev.fdrepair.testkit.model;

import dev.fdrepair.testkit.model.RestartState.Field;
import dev.fdrepair.testkit.model.RestartState.Role;
import dev.fdrepair.testkit.model.RestartState.VoteRequest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Explores Raft with one log entry, in which a replica that has lost its disk resumes after only
 * some reports. Messages can be lost, repeated and delayed without limit. One disk is lost at a
 * time: the next only after that replica has caught up. See journal/design/partial-reports.md.
 *
 * @param reportCount the reports that a restarted replica needs, including its own
 */
public record RestartModel(
    int replicaCount, int reportCount, int maxTerm, int maxLossCount, Set<Rule> rules) {
  /** The additions to the stale-disk guard. */
  public enum Rule {
    /**
     * A reporter stores the new incarnation, and attaches its vector to every response. No quorum
     * includes a response that the vector of another one, or the receiver's own, supersedes.
     */
    CRASH_VECTORS,
    /** A restarted replica adds the reporters' vectors to its own. */
    RECOVER_VECTORS,
    /** A vote counts only for the incarnation that has requested it. */
    BIND_VOTES,
    /** A replica starts a term only if a majority has had the previous one. */
    BOUND_TERMS,
    /**
     * A restarted replica learns the highest reported term, has the reporters enter it and then the
     * next one, and takes their logs only then. It does not vote in that next term.
     */
    RAISE_TERMS
  }

  private static final int RAISING_ROUND_COUNT = 2;

  /** A value of {@link Field#VOTE} that names no candidate. */
  private static final int SPENT_VOTE = 15;

  /** {@code counterexample} is a shortest list of steps that breaks safety, or empty. */
  public record Result(long stateCount, List<String> counterexample) {}

  private record Step(RestartState state, String action, int replica, @Nullable Step previous) {}

  /** Arguments: REPLICAS REPORTS MAX_TERM MAX_LOSSES [RULE...] */
  public static void main(String[] arguments) {
    int[] numbers = Arrays.stream(arguments, 0, 4).mapToInt(Integer::parseInt).toArray();
    Set<Rule> rules = EnumSet.noneOf(Rule.class);
    Arrays.stream(arguments).skip(4).map(Rule::valueOf).forEach(rules::add);
    Result result =
        new RestartModel(numbers[0], numbers[1], numbers[2], numbers[3], rules).checkSafety();
    System.out.println(result.stateCount() + " states");
    result.counterexample().forEach(System.out::println);
  }

  /** Searches breadth-first for two leaders of one term, or a leader without a committed entry. */
  public Result checkSafety() {
    LongSet fingerprints = new LongOpenHashSet();
    Queue<Step> queue =
        new ArrayDeque<>(List.of(new Step(new RestartState(replicaCount), "", 0, null)));
    while (!queue.isEmpty()) {
      Step step = queue.remove();
      if (!isSafe(step.state)) {
        List<String> trace = new ArrayList<>();
        for (Step last = step; last.previous != null; last = last.previous) {
          trace.add(
              "replica %d %s (term %d)"
                  .formatted(
                      last.replica, last.action, last.state.getField(last.replica, Field.TERM)));
        }
        return new Result(fingerprints.size(), trace.reversed());
      }
      for (int replica = 0; replica < replicaCount; replica++) {
        new Transitions(
                step,
                replica,
                next -> {
                  if (fingerprints.add(next.state.computeFingerprint())) {
                    queue.add(next);
                  }
                })
            .addSteps();
      }
    }
    return new Result(fingerprints.size(), List.of());
  }

  private boolean isSafe(RestartState state) {
    return IntStream.rangeClosed(1, maxTerm)
        .filter(term -> state.leadersByTerm[term] != 0)
        .allMatch(term ->
            state.leadersByTerm[term] > 0
                && (state.committedTerm == 0
                    || term < state.committedTerm
                    || state.valuesByTerm[term] == state.valuesByTerm[state.committedTerm]));
  }

  /** The steps that one replica can take from one state. */
  private final class Transitions {
    private final Step origin;
    private final RestartState state;
    private final int replica;
    private final Role role;
    private final int term;
    private final Consumer<Step> consumer;

    Transitions(Step origin, int replica, Consumer<Step> consumer) {
      this.origin = origin;
      this.state = origin.state;
      this.replica = replica;
      this.role = state.getRole(replica);
      this.term = state.getField(replica, Field.TERM);
      this.consumer = consumer;
    }

    void addSteps() {
      if (role == Role.AWAITING_REPORTS) {
        IntStream.range(0, replicaCount)
            .filter(other -> other != replica && state.getField(other, Field.HAS_REPORTED) == 0)
            .forEach(other ->
                addStep(
                    "gets the report of " + other,
                    next -> {
                      if (rules.contains(Rule.RAISE_TERMS)) {
                        takeReportOfRound(next, other);
                      } else {
                        takeReport(next, other);
                      }
                    }));
        return;
      }
      if (state.lossCount < maxLossCount && isEveryReplicaActive()) {
        addStep("loses its disk", this::loseDisk);
      }
      if (replica < RestartState.CANDIDATE_COUNT
          && role != Role.CATCHING_UP
          && role != Role.LEADER
          && term < maxTerm
          && canStartTerm(term + 1)) {
        addStep("campaigns", this::startCampaign);
      }
      if (rules.contains(Rule.BOUND_TERMS) && term < maxTerm && canStartTerm(term + 1)) {
        // As for a pre-vote, or for the restart of a replica with an intact disk.
        addStep("enters the next term", next -> enterTerm(next, replica, term + 1));
      }
      for (VoteRequest request : state.getVoteRequests()) {
        if (request.candidate() != replica && request.term() >= term) {
          addStep("receives " + request, next -> answerVoteRequest(next, request));
        }
      }
      for (int entryTerm = Math.max(1, term); entryTerm <= maxTerm; entryTerm++) {
        int leader = state.leadersByTerm[entryTerm] - 1;
        int leaderTerm = entryTerm;
        if (leader >= 0 && leader != replica) {
          addStep("accepts the entry of " + leader, next -> acceptEntry(next, leader, leaderTerm));
        }
      }
      if (role == Role.CANDIDATE && hasQuorum()) {
        addStep("becomes the leader", this::becomeLeader);
      } else if (role == Role.LEADER && hasQuorum()) {
        addStep("commits", this::commitEntry);
      }
    }

    private void addStep(String action, Consumer<RestartState> change) {
      var next = new RestartState(state);
      change.accept(next);
      for (int other = 0; rules.contains(Rule.BOUND_TERMS) && other < replicaCount; other++) {
        next.setField(
            other,
            Field.PEAK_TERM,
            Math.max(next.getField(other, Field.PEAK_TERM), next.getField(other, Field.TERM)));
      }
      consumer.accept(new Step(next, action, replica, origin));
    }

    private boolean canStartTerm(int newTerm) {
      return !rules.contains(Rule.BOUND_TERMS)
          || IntStream.range(0, replicaCount)
                  .filter(other -> state.getField(other, Field.PEAK_TERM) >= newTerm - 1)
                  .count()
              > replicaCount / 2;
    }

    private boolean isEveryReplicaActive() {
      return IntStream.range(0, replicaCount)
          .mapToObj(state::getRole)
          .noneMatch(other -> other == Role.AWAITING_REPORTS || other == Role.CATCHING_UP);
    }

    private void loseDisk(RestartState next) {
      List.of(Field.TERM, Field.VOTE, Field.LOG_TERM, Field.VALUE)
          .forEach(field -> next.setField(replica, field, 0));
      int losses = state.getField(replica, Field.OWN_LOSSES) | (1 << next.lossCount++);
      next.setField(replica, Field.OWN_LOSSES, losses);
      next.setField(replica, Field.VECTOR, losses);
      next.setRole(replica, Role.AWAITING_REPORTS);
    }

    private void takeReport(RestartState next, int reporter) {
      next.setField(replica, Field.TERM, Math.max(term, state.getField(reporter, Field.TERM)));
      raiseLogFloor(next, reporter);
      if (rules.contains(Rule.RECOVER_VECTORS)) {
        addLosses(next, replica, state.getField(reporter, Field.VECTOR));
      }
      if (rules.contains(Rule.CRASH_VECTORS)) {
        addLosses(next, reporter, state.getField(replica, Field.OWN_LOSSES));
      }
      if (completesRound(next, reporter)) {
        next.setField(replica, Field.TERM, next.getField(replica, Field.TERM) + 1);
        resumeReplica(next);
      }
    }

    private void takeReportOfRound(RestartState next, int reporter) {
      int round = state.getField(replica, Field.ROUND);
      if (round == 0) {
        next.setField(replica, Field.TERM, Math.max(term, state.getField(reporter, Field.TERM)));
      } else {
        enterTerm(next, reporter, term);
      }
      if (round == RAISING_ROUND_COUNT) {
        raiseLogFloor(next, reporter);
      }
      if (!completesRound(next, reporter)) {
        return;
      }
      next.setField(replica, Field.ROUND, (round + 1) % (RAISING_ROUND_COUNT + 1));
      if (round == RAISING_ROUND_COUNT) {
        next.setField(replica, Field.VOTE, SPENT_VOTE);
        resumeReplica(next);
      } else if (round > 0) {
        next.setField(replica, Field.TERM, term + 1);
      }
    }

    private void raiseLogFloor(RestartState next, int reporter) {
      next.setField(
          replica,
          Field.LOG_FLOOR,
          Math.max(
              state.getField(replica, Field.LOG_FLOOR), state.getField(reporter, Field.LOG_TERM)));
    }

    /** Counts the report, and forgets all reporters if it is the last one needed. */
    private boolean completesRound(RestartState next, int reporter) {
      next.setField(reporter, Field.HAS_REPORTED, 1);
      int otherCount =
          IntStream.range(0, replicaCount)
              .map(other -> next.getField(other, Field.HAS_REPORTED))
              .sum();
      if (1 + otherCount < reportCount) {
        return false;
      }
      IntStream.range(0, replicaCount)
          .forEach(other -> next.setField(other, Field.HAS_REPORTED, 0));
      return true;
    }

    private void resumeReplica(RestartState next) {
      next.setRole(
          replica, next.getField(replica, Field.LOG_FLOOR) == 0 ? Role.FOLLOWER : Role.CATCHING_UP);
    }

    private void startCampaign(RestartState next) {
      next.setField(replica, Field.TERM, term + 1);
      next.setField(replica, Field.VOTE, replica + 1);
      next.setRole(replica, Role.CANDIDATE);
      next.addVoteRequest(
          new VoteRequest(
              replica,
              term + 1,
              state.getField(replica, Field.LOG_TERM),
              state.getField(replica, Field.OWN_LOSSES)));
    }

    private void answerVoteRequest(RestartState next, VoteRequest request) {
      enterTerm(next, replica, request.term());
      int vote = next.getField(replica, Field.VOTE);
      if ((vote == 0 || vote == request.candidate() + 1)
          && request.logTerm() >= state.getField(replica, Field.LOG_TERM)
          && request.logTerm() >= state.getField(replica, Field.LOG_FLOOR)) {
        next.setField(replica, Field.VOTE, request.candidate() + 1);
        if (!rules.contains(Rule.BIND_VOTES)
            || request.losses() == state.getField(request.candidate(), Field.OWN_LOSSES)) {
          sendResponse(next, request.candidate(), Role.CANDIDATE);
        }
      }
    }

    private void acceptEntry(RestartState next, int leader, int leaderTerm) {
      enterTerm(next, replica, leaderTerm);
      next.setField(replica, Field.LOG_TERM, leaderTerm);
      next.setField(replica, Field.VALUE, state.valuesByTerm[leaderTerm]);
      if (leaderTerm >= state.getField(replica, Field.LOG_FLOOR)) {
        next.setField(replica, Field.LOG_FLOOR, 0);
      }
      resumeReplica(next);
      sendResponse(next, leader, Role.LEADER);
    }

    /** A leader gives the entry its own term, as Raft does by appending one. -1 marks a second. */
    private void becomeLeader(RestartState next) {
      int value =
          state.getField(replica, Field.VALUE) == 0 ? term : state.getField(replica, Field.VALUE);
      next.leadersByTerm[term] = (byte) (state.leadersByTerm[term] == 0 ? replica + 1 : -1);
      next.valuesByTerm[term] = (byte) value;
      next.setField(replica, Field.LOG_TERM, term);
      next.setField(replica, Field.VALUE, value);
      next.setRole(replica, Role.LEADER);
    }

    private void commitEntry(RestartState next) {
      next.committedTerm = state.committedTerm == 0 ? term : Math.min(term, state.committedTerm);
      next.setRole(replica, Role.FOLLOWER);
    }

    private void enterTerm(RestartState next, int target, int newTerm) {
      if (newTerm > state.getField(target, Field.TERM)) {
        next.setField(target, Field.TERM, newTerm);
        next.setField(target, Field.VOTE, 0);
        next.setRole(
            target, state.getRole(target) == Role.CATCHING_UP ? Role.CATCHING_UP : Role.FOLLOWER);
      }
    }

    /** A response to another role or term would be ignored. */
    private void sendResponse(RestartState next, int receiver, Role expectedRole) {
      if (state.getRole(receiver) == expectedRole
          && state.getField(receiver, Field.TERM) == next.getField(replica, Field.TERM)) {
        Field responses = Field.getResponses(receiver);
        next.setField(
            replica,
            responses,
            state.getField(replica, responses) | (1 << state.getField(replica, Field.VECTOR)));
      }
    }

    /** Tries each set of losses as the union of the vectors of the responses that arrive. */
    private boolean hasQuorum() {
      int ownVector = state.getField(replica, Field.VECTOR);
      return IntStream.range(0, 1 << state.lossCount)
          .filter(losses -> (losses & ownVector) == ownVector)
          .anyMatch(losses ->
              1
                      + IntStream.range(0, replicaCount)
                          .filter(other -> hasResponse(other, losses))
                          .count()
                  > replicaCount / 2);
    }

    private boolean hasResponse(int sender, int losses) {
      int senderLosses = losses & state.getField(sender, Field.OWN_LOSSES);
      return IntStream.range(0, 1 << state.lossCount)
          .filter(
              vector -> (state.getField(sender, Field.getResponses(replica)) & (1 << vector)) != 0)
          .anyMatch(vector ->
              !rules.contains(Rule.CRASH_VECTORS)
                  || ((vector & losses) == vector && (vector & senderLosses) == senderLosses));
    }

    private static void addLosses(RestartState next, int replica, int losses) {
      next.setField(replica, Field.VECTOR, next.getField(replica, Field.VECTOR) | losses);
    }
  }
}
