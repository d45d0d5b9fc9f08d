package dev.fdrepair.testkit.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallTest {
  private final RaftCluster cluster = new RaftCluster(1, 3);
  private int initialTerm;

  @BeforeEach
  void startGroup() {
    cluster.assertConvergence();
    cluster.runForSeconds(2);
    initialTerm = cluster.getStatus(0).term();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void leaderThatIsBlockedForSecondsKeepsLeading() {
    cluster.schedulers[0].stallExecutors(Duration.ofSeconds(5));

    assertLeaderStays();
  }

  @Test
  void leaderWaitsForFollowersThatAreBlockedForSeconds() {
    cluster.schedulers[1].stallExecutors(Duration.ofSeconds(5));
    cluster.schedulers[2].stallExecutors(Duration.ofSeconds(5));

    assertLeaderStays();
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    Arrays.stream(cluster.processes).forEach(process -> process.getScheduler().pause());
    cluster.runForSeconds(5);
    Arrays.stream(cluster.processes).forEach(process -> process.getScheduler().resume());

    assertLeaderStays();
  }

  @Test
  void overloadedLeaderThatIsSilentForSecondsKeepsLeading() {
    reportOverload(0);

    pauseNodes(6, 0);

    assertLeaderStays();
  }

  @Test
  void leaderWaitsForOverloadedFollowers() {
    reportOverload(1);
    reportOverload(2);

    pauseNodes(6, 1, 2);

    assertLeaderStays();
  }

  @Test
  void overloadedLeaderThatStaysSilentIsReplaced() {
    reportOverload(0);

    cluster.processes[0].getScheduler().pause();
    cluster.runForSeconds(12);

    assertThat(cluster.streamLeaders()).containsAnyOf(1, 2);
  }

  @Test
  void overloadedLeaderWhoseMachineIsLostIsReplacedInTheUsualTime() {
    IntStream.range(0, 3).forEach(this::reportOverload);

    cluster.simulation.getNetwork().isolateEndpoint(0);
    cluster.runForSeconds(3);

    assertThat(cluster.streamLeaders()).containsAnyOf(1, 2);
  }

  @Test
  void leaderThatStaysBlockedIsReplaced() {
    cluster.schedulers[0].stallExecutors(Duration.ofHours(1));
    cluster.runForSeconds(12);

    assertThat(cluster.streamLeaders()).containsAnyOf(1, 2);
  }

  @Test
  void electionEndsAlthoughAVoteTakesLongerThanTheInitialTimeout() {
    cluster.processes[0].kill();
    // The survivors run in turn, so that every round trip takes a second.
    for (int step = 0; step < 40 && cluster.streamLeaders().count() == 0; step++) {
      cluster.schedulers[1 + step % 2].stallExecutors(Duration.ofMillis(990));
      cluster.simulation.runFor(Duration.ofMillis(500));
    }

    assertThat(cluster.streamLeaders()).hasSize(1);
  }

  private void reportOverload(int node) {
    cluster.processes[node].getTransport().setOverloaded(true);
    cluster.runForSeconds(1);
  }

  private void pauseNodes(int seconds, int... nodes) {
    Arrays.stream(nodes).forEach(node -> cluster.processes[node].getScheduler().pause());
    cluster.runForSeconds(seconds);
    Arrays.stream(nodes).forEach(node -> cluster.processes[node].getScheduler().resume());
  }

  private void assertLeaderStays() {
    cluster.commitCommands(1);
    cluster.runForSeconds(10);
    assertThat(cluster.streamLeaders()).containsExactly(0);
    assertThat(cluster.getStatus(0).term()).isEqualTo(initialTerm);
  }
}
