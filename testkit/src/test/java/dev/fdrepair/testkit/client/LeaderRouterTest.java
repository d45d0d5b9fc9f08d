package dev.fdrepair.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.Int32Value;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.client.routing.proto.LeaderClaim;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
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
  private List<Integer> placement = List.of(0, 1, 2);
  private final LeaderRouter router =
      new LeaderRouter(
          client.getScheduler(),
          client.getTransport(),
          _ -> placement,
          _ -> true,
          () -> CompletableFuture.completedFuture(true));
  private int leaderId;
  private int refusalCount;
  private boolean withholdsResponses;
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
  void followsALeaderOutsideThePlacementUntilItsHandover() {
    assertThat(sendWrite()).isEqualTo(0);

    placement = List.of(1, 2);
    assertThat(sendWrite()).isEqualTo(0);

    leaderId = 2;
    assertThat(sendWrite()).isEqualTo(2);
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
  void lateResponsesOfAWorkingLeaderCauseNoProbes() {
    assertThat(sendWrite()).isEqualTo(0);
    List<String> methods = new ArrayList<>();
    simulation.getNetwork().setRequestListener(methods::add);
    simulation.getNetwork().setRequestDelays(_ -> Duration.ofMillis(700));

    IntStream.range(0, 10).forEach(_ -> sendWrite());

    assertThat(methods).containsOnly(GET_NODE_ID.name());
  }

  @Test
  void probesOfManyGroupsShareOneRate() {
    leaderId = NO_LEADER;
    List<CompletableFuture<Int32Value>> responses =
        IntStream.range(0, 400)
            .mapToObj(group -> router.callLeader(group, GET_NODE_ID, FIRST_ATTEMPT, TIMEOUT))
            .toList();
    simulation.runFor(Duration.ofSeconds(2));
    List<String> methods = new ArrayList<>();
    simulation.getNetwork().setRequestListener(methods::add);

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(methods).hasSize(4 * 200 * replicas.size());

    leaderId = 1;
    simulation.runFor(Duration.ofMillis(2_100));
    assertThat(responses).allSatisfy(response -> assertThat(response).isCompleted());
  }

  @Test
  void timeoutOfTheLastAttemptDoesNotHideAnEarlierError() {
    leaderError = ErrorCode.IO_ERROR;
    simulation.schedule(TIMEOUT.minusSeconds(1), () -> withholdsResponses = true);

    assertThatThrownBy(this::sendWrite).hasMessageContaining("an injected error");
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

  /** A pending timer would retain the response until the call's deadline. */
  @Test
  void retryThatStartsAtOnceLeavesNoTimer() {
    Set<Scheduler.Timer> pendingTimers = new HashSet<>();
    Queue<CompletableFuture<?>> responses =
        new ArrayDeque<>(
            List.of(
                CompletableFuture.failedFuture(
                    new FdRepairException(ErrorCode.OVERLOADED, "an injected error")),
                CompletableFuture.completedFuture(LeaderClaim.newBuilder().setLeader(true).build()),
                CompletableFuture.completedFuture(RETRY)));
    var synchronousRouter =
        new LeaderRouter(
            createTrackingScheduler(pendingTimers),
            Reflection.newProxy(Transport.class, (_, _, _) -> responses.remove()),
            _ -> List.of(0),
            _ -> true,
            () -> CompletableFuture.completedFuture(true));

    CompletableFuture<Int32Value> response =
        synchronousRouter.callLeader(0, GET_NODE_ID, FIRST_ATTEMPT, TIMEOUT);
    assertThat(pendingTimers).isNotEmpty();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompletedWithValue(RETRY);
    assertThat(pendingTimers).isEmpty();
  }

  private Scheduler createTrackingScheduler(Set<Scheduler.Timer> pendingTimers) {
    Scheduler scheduler = client.getScheduler();
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          Object result = method.invoke(scheduler, arguments);
          if (!(result instanceof Scheduler.Timer timer)) {
            return result;
          }
          pendingTimers.add(timer);
          scheduler.schedule((Duration) arguments[0], () -> pendingTimers.remove(timer));
          return (Scheduler.Timer)
              () -> {
                pendingTimers.remove(timer);
                timer.cancel();
              };
        });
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
              if (withholdsResponses) {
                return new CompletableFuture<>();
              }
              if (leaderError != null) {
                throw new FdRepairException(leaderError, "an injected error");
              }
              return CompletableFuture.completedFuture(Int32Value.of(nodeId));
            });
    return process;
  }
}
