package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.testkit.sim.SimulatedNetwork;
import dev.fdrepair.testkit.sim.SimulatedScheduler;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cost of a small job in a cluster that is large enough for delegates, and faults in it. */
class JobDelegatesTest {
  private static final int NODE_COUNT = 36;
  private static final int GROUP_SIZE = 6;
  private static final int GROUP_COUNT = 100;
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int TRIAL_COUNT = Integer.getInteger("delegates.trialCount", 2);

  private final ClusterFixture fixture = new ClusterFixture(SEED, NODE_COUNT);
  private final SimulatedNetwork network = fixture.simulation.getNetwork();

  enum Fault {
    KILL,
    RESTART,
    ISOLATION,
    PAUSE,
    BROKEN_LINK
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void passWithoutViolationsCostsFewMessagesAndBytes() {
    fixture.loadDirtyTable(GROUP_COUNT);
    PassOptions options = PassOptions.newBuilder().setFull(true).setMaxRewriteShare(1).build();
    assertThat(fixture.passes.repairTable(TABLE, options).getStatistics().getRewrites())
        .isEqualTo(GROUP_COUNT);
    Multiset<String> methods = HashMultiset.create();
    network.setRequestListener(methods::add);
    long initialCoordinatorCount = countCoordinatorMessages();

    PassStatistics statistics = fixture.passes.repairTable(TABLE, options).getStatistics();

    assertThat(statistics.getRounds()).isLessThanOrEqualTo(10);
    // Each member sends and receives one message per round, and each hub one to every other hub.
    assertThat(methods.count("exchange.deliver"))
        .isLessThanOrEqualTo(3 * NODE_COUNT * statistics.getRounds());
    assertThat(statistics.getBytesShipped()).isLessThan(3_000 * NODE_COUNT);
    assertThat(countCoordinatorMessages() - initialCoordinatorCount).isLessThan(2 * NODE_COUNT);
  }

  /** The victim is alternately a delegate and another member of its group. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void passSurvivesAFaultDuringTheDelegatedCalls(Fault fault) {
    fixture.loadDirtyTable(GROUP_COUNT);
    var random = new SplittableRandom(SEED);
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      int victim = GROUP_SIZE * random.nextInt(2, NODE_COUNT / GROUP_SIZE + 1) - 1 - trial % 2;
      // The calls before the poll take about 6 ms, and the job 100 ms.
      Duration delay =
          Duration.ofNanos(random.nextLong(random.nextBoolean() ? 6_000_000 : 100_000_000));
      fixture.runOnNextRequest(
          "job.delegate",
          () -> fixture.simulation.schedule(delay, () -> injectFault(fault, victim)));

      Pass pass =
          fixture.passes.repairTable(
              TABLE,
              PassOptions.newBuilder()
                  .setFull(true)
                  .setDryRun(true)
                  .putTuning("balance", Boolean.toString(random.nextBoolean()))
                  .build());

      assertThat(pass.getAbortReason()).isEmpty();
      assertThat(pass.getStatistics().getRewrites()).isEqualTo(GROUP_COUNT);
      assertThat(pass.getSeconds()).isLessThan(20);
      if (fault == Fault.PAUSE || fault == Fault.BROKEN_LINK) {
        assertThat(pass.getAttemptCount()).isOne();
      }
      fixture.simulation.runFor(Duration.ofSeconds(1));
      assertThat(IntStream.range(0, NODE_COUNT).filter(node -> node != victim))
          .noneMatch(node -> fixture.cluster.getNode(node).getWorkers().hasForegroundWorker());
      network.healPartition();
      if (!fixture.cluster.getProcess(victim).isAlive()) {
        fixture.cluster.startNode(victim);
      }
      fixture.simulation.runFor(Duration.ofSeconds(10));
      fixture.cluster.awaitReady();
    }
  }

  private void injectFault(Fault fault, int victim) {
    int coordinator = fixture.cluster.getStatus().getControllerLeader();
    switch (fault) {
      case KILL -> fixture.cluster.getProcess(victim).kill();
      case RESTART -> {
        fixture.cluster.getProcess(victim).kill();
        fixture.cluster.startNode(victim);
      }
      case ISOLATION -> network.isolateEndpoint(victim);
      case PAUSE -> {
        SimulatedScheduler scheduler = fixture.cluster.getProcess(victim).getScheduler();
        scheduler.pause();
        fixture.simulation.schedule(Duration.ofSeconds(5), scheduler::resume);
      }
      case BROKEN_LINK ->
          network.setPartition((source, target) -> source == coordinator && target == victim);
    }
  }

  private long countCoordinatorMessages() {
    return fixture
        .cluster
        .getProcess(fixture.cluster.getStatus().getControllerLeader())
        .getTransport()
        .getTrafficCount(TrafficClass.PASS)
        .writeCount();
  }
}
