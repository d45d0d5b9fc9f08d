package dev.fdrepair.rpc.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HubElectionTest {
  private final HubElection election = new HubElection(3);
  private int missingConnectionCount;

  @Test
  void memberWithoutConnectionsReplacesOnlyAHubThatIsSecondsSlower() {
    missingConnectionCount = 38;

    assertThat(electHub(0, 900, 200, 150)).isZero();
    assertThat(electHub(0, 2_000, 200, 150)).isEqualTo(2);
  }

  @Test
  void slowHubYieldsToTheFastestMember() {
    assertThat(electHub(0, 400, 200, 150)).isEqualTo(2);
  }

  @Test
  void hubStaysDespiteSmallDifferences() {
    assertThat(IntStream.range(0, 100).map(_ -> electHub(0, 110, 100, 105))).containsOnly(0);
  }

  @Test
  void repeatedShortDelaysAddUp() {
    assertThat(electHub(0, 12, 2, 3)).isZero();
    assertThat(IntStream.range(0, 5).map(_ -> electHub(0, 12, 2, 3))).contains(1);
  }

  private int electHub(int hub, long... busyMillis) {
    return election.electHub(
        hub,
        LongStream.of(busyMillis).map(millis -> millis * 1_000_000).toArray(),
        _ -> missingConnectionCount);
  }
}
