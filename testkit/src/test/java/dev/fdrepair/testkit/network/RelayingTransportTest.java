package dev.fdrepair.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.relay.RelayingTransport;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedProcess;
import dev.fdrepair.testkit.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayingTransportTest {
  private static final Method<JobId, JobId> ECHO =
      Method.of("test.echo", Role.NODE, JobId.parser(), JobId.parser());
  private static final JobId MESSAGE = JobId.newBuilder().setId(42).build();
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int NODE_COUNT = 12;
  private static final int CALLER = 0;
  private static final int TARGET = 6;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<Transport> transports =
      IntStream.range(0, NODE_COUNT).mapToObj(this::startNode).toList();

  @AfterEach
  void stopSimulation() {
    simulation.close();
  }

  @Test
  void callAfterAFailureUsesARelayUntilTheLinkRecovers() {
    network.setPartition((source, target) -> source == CALLER && target == TARGET);
    assertThat(callTarget()).isCompletedExceptionally();
    assertThat(countHops()).isEqualTo(2);

    network.healPartition();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(callTarget()).isCompletedWithValue(MESSAGE);
    assertThat(countHops()).isEqualTo(1);
  }

  @Test
  void targetThatHearsOnlyOneNeighborIsReachedByTheSecondSearch() {
    network.setPartition((source, target) -> target == TARGET && source != TARGET + 2);

    assertThat(callTarget()).isCompletedExceptionally();
    assertThat(callTarget()).isCompletedExceptionally();
    assertThat(countHops()).isEqualTo(2);
  }

  @Test
  void relayThatFailsIsNoLongerUsed() {
    network.setPartition((source, target) -> target == TARGET && source != CALLER + 1);
    assertThat(callTarget()).isCompletedExceptionally();
    assertThat(countHops()).isEqualTo(2);

    network.setPartition((source, target) -> target == TARGET && source <= CALLER + 1);

    assertThat(callTarget()).isCompletedExceptionally();
    assertThat(countHops()).isEqualTo(2);
  }

  @Test
  void lateResponseOnAWorkingLinkStartsNoSearch() {
    network.setRequestDelays(_ -> TIMEOUT.multipliedBy(2));
    CompletableFuture<JobId> lateCall = transports.get(CALLER).call(TARGET, ECHO, MESSAGE, TIMEOUT);
    network.setRequestDelays(_ -> Duration.ZERO);
    simulation.runFor(TIMEOUT.dividedBy(2));
    List<String> methodNames = new ArrayList<>();
    network.setRequestListener(methodNames::add);

    assertThat(callTarget()).isCompletedWithValue(MESSAGE);

    assertThat(lateCall).isCompletedExceptionally();
    assertThat(methodNames).containsExactly(ECHO.name());
  }

  @Test
  void relayDoesNotRaiseTheRoleOfAClient() {
    SimulatedProcess process = simulation.startProcess(NODE_COUNT, simulation.createDisk());
    Transport client =
        RelayingTransport.createForClient(
            process.getScheduler(), process.getTransport(), Role.ADMIN, NODE_COUNT);
    network.setPartition((source, target) -> source == NODE_COUNT && target == TARGET);
    var _ = client.call(TARGET, ECHO, MESSAGE, TIMEOUT);
    simulation.runFor(TIMEOUT.multipliedBy(2));

    CompletableFuture<JobId> response = client.call(TARGET, ECHO, MESSAGE, TIMEOUT);
    simulation.runFor(TIMEOUT);

    assertThat(FdRepairException.from(response.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  private Transport startNode(int nodeId) {
    SimulatedProcess process = simulation.startProcess(nodeId, simulation.createDisk());
    var transport =
        new RelayingTransport(process.getScheduler(), process.getTransport(), nodeId, NODE_COUNT);
    transport.registerHandlers(process.getDispatcher());
    process.getDispatcher().register(ECHO, CompletableFuture::completedFuture);
    return transport;
  }

  /** Returns the response after the call, and any search that it has started, could end. */
  private CompletableFuture<JobId> callTarget() {
    CompletableFuture<JobId> response = transports.get(CALLER).call(TARGET, ECHO, MESSAGE, TIMEOUT);
    simulation.runFor(TIMEOUT.plusMillis(100));
    return response;
  }

  /** Makes a call that must succeed, and returns how often its request was sent. */
  private int countHops() {
    List<String> methodNames = new ArrayList<>();
    network.setRequestListener(methodNames::add);
    assertThat(callTarget()).isCompletedWithValue(MESSAGE);
    return Collections.frequency(methodNames, ECHO.name());
  }
}
