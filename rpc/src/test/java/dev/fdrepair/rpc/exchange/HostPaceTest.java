package dev.fdrepair.rpc.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This host has two workers, and takes one second per round. */
class HostPaceTest {
  private static final long SECOND = 1_000_000_000;

  private final HostPace pace = new HostPace();
  private final List<Long> otherBusyNanos = new ArrayList<>();

  @Test
  void hostIsLateInAnOpenRoundOnlyIfMostOthersAreFaster() {
    recordRounds(4 * SECOND, 4 * SECOND);
    List<Long> fast = List.of(SECOND, SECOND, SECOND);
    List<Long> slow = List.of(4 * SECOND, 4 * SECOND, 4 * SECOND);

    assertThat(isLate(4 * SECOND, List.of(fast, fast, slow))).isTrue();
    assertThat(isLate(4 * SECOND, List.of(fast, slow, slow))).isFalse();
    assertThat(isLate(2 * SECOND, List.of(fast))).isFalse();
  }

  @Test
  void singleStallIsNoReasonForAStandby() {
    recordRounds(SECOND, SECOND, 20 * SECOND);

    assertThat(isLate(20 * SECOND, List.of())).isFalse();
  }

  @Test
  void slowHostDoesNotRaiseTheMeanToWhichItIsCompared() {
    recordRounds(3 * SECOND, 3 * SECOND, 3 * SECOND);

    assertThat(isLate(0, List.of())).isTrue();
  }

  @Test
  void fastRoundCancelsAnEarlierDelay() {
    recordRounds(9 * SECOND, 9 * SECOND, 9 * SECOND);
    assertThat(isLate(0, List.of())).isTrue();

    recordRounds(SECOND);
    assertThat(isLate(0, List.of())).isFalse();
  }

  /** A third host is as fast as this one. */
  private void recordRounds(long... otherNanos) {
    for (long nanos : otherNanos) {
      pace.recordRound(otherBusyNanos.size(), SECOND, 2 * SECOND + nanos, 3);
      otherBusyNanos.add(nanos);
    }
  }

  private boolean isLate(long otherOpenNanos, List<List<Long>> samples) {
    List<Long> otherNanos = new ArrayList<>(otherBusyNanos);
    otherNanos.add(otherOpenNanos);
    return pace.isLate(otherNanos, SECOND, 2, samples, HostPace.START_GAIN);
  }
}
