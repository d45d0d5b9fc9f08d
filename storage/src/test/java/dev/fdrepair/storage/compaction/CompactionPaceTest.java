package dev.fdrepair.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.storage.FakeScheduler;
import dev.fdrepair.storage.directory.SweepMonitor;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompactionPaceTest {
  private static final long POSITION = 7;

  private final FakeScheduler scheduler = new FakeScheduler();
  private final CompactionPace pace = new CompactionPace(scheduler);
  private final SweepMonitor monitor = new SweepMonitor(() -> false);

  @BeforeEach
  void waitForAnotherCompaction() {
    pace.recordStart(POSITION, monitor);
    advanceSeconds(4);
  }

  @Test
  void waitingCompactionIsExpectedToTakeAsLongAsItsPredecessor() {
    assertThat(tryGrantHedge(4)).isFalse();
    assertThat(tryGrantHedge(3)).isTrue();
    assertThat(tryGrantHedge(3)).isFalse();
  }

  @Test
  void progressAndDurationExcludeTheWait() {
    pace.recordSlot();
    monitor.planChanges(8);
    monitor.recordChanges(5);
    advanceSeconds(3);

    assertThat(tryGrantHedge(4)).isFalse();
    assertThat(tryGrantHedge(2)).isTrue();
    pace.recordEnd(/* isComplete= */ true);
    assertThat(pace.findRecentDuration()).hasValue(Duration.ofSeconds(3));
  }

  private boolean tryGrantHedge(int seconds) {
    return pace.tryGrantHedge(POSITION, Duration.ofSeconds(seconds));
  }

  private void advanceSeconds(int seconds) {
    scheduler.nanoTime += Duration.ofSeconds(seconds).toNanos();
  }
}
