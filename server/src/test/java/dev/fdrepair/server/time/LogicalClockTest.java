package dev.fdrepair.server.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LogicalClockTest {
  private static final long SAVED_TIME = 1_000_000;
  private static final long LAST_EDIT_TIME = SAVED_TIME + LogicalClock.SAVE_INTERVAL.toMillis();

  private long nanoTime;

  @Test
  void restartedNodeAdoptsTheRunningTimeWithoutMovingIt() {
    LogicalClock running = startClock(0);
    running.observeTime(LAST_EDIT_TIME);
    LogicalClock restarted = startClock(SAVED_TIME);

    exchangeReadings(restarted, running);
    nanoTime += Duration.ofSeconds(2).toNanos();

    assertThat(restarted.getTime()).isEqualTo(running.getTime()).isEqualTo(LAST_EDIT_TIME + 2_000);
  }

  @Test
  void restartOfAllNodesContinuesAfterEveryEarlierEditAlsoOnAnEmptyDisk() {
    LogicalClock restarted = startClock(SAVED_TIME);
    restarted.observeTime(SAVED_TIME + 1);
    LogicalClock emptied = startClock(0);

    exchangeReadings(emptied, restarted);

    assertThat(emptied.getTime()).isEqualTo(restarted.getTime()).isGreaterThan(LAST_EDIT_TIME);
  }

  @Test
  void nodeWithAnOutdatedTimeCatchesUp() {
    LogicalClock outdated = startClock(0);
    outdated.observeTime(5);
    LogicalClock restarted = startClock(SAVED_TIME);

    exchangeReadings(outdated, restarted);

    assertThat(outdated.getTime()).isEqualTo(restarted.getTime()).isGreaterThan(LAST_EDIT_TIME);
  }

  private LogicalClock startClock(long savedTime) {
    return new LogicalClock(() -> nanoTime, savedTime);
  }

  private static void exchangeReadings(LogicalClock caller, LogicalClock peer) {
    peer.observeReading(caller.getReading());
    caller.observeReading(peer.getReading());
  }
}
