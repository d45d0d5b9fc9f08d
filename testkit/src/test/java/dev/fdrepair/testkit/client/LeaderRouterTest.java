package dev.fdrepair.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Routes calls to three fake replicas in simulated time. */
class LeaderRouterTest {
  private static final Method<Int32Value, Int32Value> GET_NODE_ID =
      Method.of("test.getNodeId", Role.READER, Int32Value.parser(), Int32Value.parser());
  private static final Int32Value FIRST_ATTEMPT = Int32Value.of(0);
  private static final Int32Value RETRY = Int32Value.of(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int NO_LEADER = -1;

  private final Simulation simulation = new Simulation(1);
  private final List<Int32Value> executedRequests = new ArrayList<>();
  private final List<SimulatedProcess> replicas =
      IntStream.range(0, 3).mapToObj(this::startReplica).toList();
  private final SimulatedProcess client = simulation.startProcess(100, simulation.createDisk());
  private final LeaderRouter router =
      new LeaderRouter(
          client.getScheduler(),
          client.getTransport(),
          _ -> List.of(0, 1, 2),
          () -> CompletableFuture.completedFuture(true));
  private int leaderId;
  private int refusalCount;
  private @Nullable ErrorCode leaderError;

  @AfterEach
  void closeSimulation() {
    simulation.close();
  }

  @Test
  void findsAndRemembersTheLeader() {
    leaderId = 2;
    assertThat(sendWrite()).isEqualTo(2);
    assertThat(router.getPresumedLeader(0)).isEqualTo(2);
    assertThat(executedRequests).containsExactly(FIRST_ATTEMPT);
  }

  @Test
  void leavesAPausedLeaderBeforeTheAttemptTimesOutAndMarksTheRetry() {
    replicas.getFirst().getScheduler().pause();
    leaderId = 1;
    CompletableFuture<Int32Value> response =
        router.writeToLeader(0, GET_NODE_ID, FIRST_ATTEMPT, _ -> RETRY, TIMEOUT);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(response).isCompletedWithValue(Int32Value.of(1));
    assertThat(executedRequests).containsExactly(RETRY);
  }

  @Test
  void sendsNoRetriesWhileTheGroupHasNoLeader() {
    leaderId = NO_LEADER;
    List<CompletableFuture<Int32Value>> responses =
        Stream.generate(() -> router.callLeader(0, GET_NODE_ID, FIRST_ATTEMPT, TIMEOUT))
            .limit(100)
            .toList();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(refusalCount).isEqualTo(responses.size());

    leaderId = 1;
    simulation.runFor(Duration.ofMillis(200));
    assertThat(responses)
        .allSatisfy(response -> assertThat(response).isCompletedWithValue(Int32Value.of(1)));
  }

  @Test
  void reportsUnavailableIfNoAttemptWasExecuted() {
    leaderId = NO_LEADER;
    assertWriteFails(ErrorCode.UNAVAILABLE);
  }

  @Test
  void reportsAnUnknownOutcomeIfAnAttemptMayHaveBeenExecuted() {
    leaderId = NO_LEADER;
    replicas.getFirst().getScheduler().pause();
    assertWriteFails(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsOverloadThatLastsUntilTheTimeout() {
    leaderError = ErrorCode.OVERLOADED;
    assertWriteFails(ErrorCode.OVERLOADED);
    assertThat(executedRequests).hasSizeGreaterThan(1).containsOnly(FIRST_ATTEMPT);
  }

  @Test
  void doesNotRetryInvalidInput() {
    leaderError = ErrorCode.INVALID_INPUT;
    assertWriteFails(ErrorCode.INVALID_INPUT);
    assertThat(executedRequests).hasSize(1);
  }

  private void assertWriteFails(ErrorCode expectedCode) {
    assertThatThrownBy(this::sendWrite)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  private int sendWrite() {
    return client
        .getScheduler()
        .await(router.writeToLeader(0, GET_NODE_ID, FIRST_ATTEMPT, _ -> RETRY, TIMEOUT))
        .getValue();
  }

  private SimulatedProcess startReplica(int nodeId) {
    SimulatedProcess process = simulation.startProcess(nodeId, simulation.createDisk());
    process
        .getDispatcher()
        .register(
            LeaderRouter.PROBE_LEADER,
            _ ->
                CompletableFuture.completedFuture(
                    LeaderClaim.newBuilder().setLeader(nodeId == leaderId).build()));
    process
        .getDispatcher()
        .register(
            GET_NODE_ID,
            request -> {
              if (nodeId != leaderId) {
                refusalCount++;
                throw new FdRepairException(ErrorCode.NOT_LEADER, "a follower");
              }
              executedRequests.add(request);
              if (leaderError != null) {
                throw new FdRepairException(leaderError, "an injected error");
              }
              return CompletableFuture.completedFuture(Int32Value.of(nodeId));
            });
    return process;
  }
}
