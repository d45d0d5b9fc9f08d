package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ThreadSchedulerTest {
  @Test
  void terminationFollowsTheEndOfAnInterruptedTask() throws InterruptedException {
    var scheduler = new ThreadScheduler();
    var startLatch = new CountDownLatch(1);
    var hasEnded = new AtomicBoolean();
    scheduler.startDetachedTask(
        "write",
        () -> {
          startLatch.countDown();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
          hasEnded.set(true);
        });
    startLatch.await();

    scheduler.close();
    scheduler.awaitTermination(Duration.ofMinutes(1));

    assertThat(hasEnded).isTrue();
  }
}
