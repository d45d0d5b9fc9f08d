package dev.fdrepair.rpc.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** This host has two workers, and takes one second per round. */
class HostPaceTest {
  private static final long SECOND = 1_000_000_000;

  private final HostPace pace = new HostPace();

  @Test
  void hostIsLateInAnOpenRoundOnlyIfMostOthersAreFaster() {
    List<Long> fast = List.of(SECOND);
    List<Long> slow = List.of(4 * SECOND);

    assertThat(pace.isLate(slow, SECOND, 2, List.of(fast, fast, slow), HostPace.START_GAIN))
        .isTrue();
    assertThat(pace.isLate(slow, SECOND, 2, List.of(fast, slow, slow), HostPace.START_GAIN))
        .isFalse();
    assertThat(pace.isLate(List.of(3 * SECOND), SECOND, 2, List.of(fast), HostPace.START_GAIN))
        .isFalse();
  }

  @Test
  void slowHostDoesNotRaiseTheMeanToWhichItIsCompared() {
    pace.recordRound(0, SECOND, 6 * SECOND, 3);

    assertThat(pace.isLate(List.of(4 * SECOND, 0L), 0, 2, List.of(), HostPace.START_GAIN)).isTrue();
  }

  @Test
  void fastRoundCancelsAnEarlierDelay() {
    pace.recordRound(0, SECOND, 12 * SECOND, 4);
    assertThat(pace.isLate(List.of(9 * SECOND, 0L), 0, 2, List.of(), HostPace.START_GAIN)).isTrue();

    pace.recordRound(1, SECOND, 4 * SECOND, 4);
    assertThat(pace.isLate(List.of(9 * SECOND, SECOND, 0L), 0, 2, List.of(), HostPace.START_GAIN))
        .isFalse();
  }
}
