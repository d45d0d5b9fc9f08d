package dev.fdrepair.sql.fragment;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FragmentAdmissionTest {
  @Test
  void eachReleaseAdmitsOnlyTheOldestWaitingFragment() throws Exception {
    var admission = new FragmentAdmission(1, Duration.ofHours(1));
    Runnable firstRelease = admission.awaitAdmission();
    FutureTask<Runnable> second = startWaiting(admission);
    FutureTask<Runnable> third = startWaiting(admission);
    assertThat(second).isNotDone();

    firstRelease.run();
    firstRelease.run();
    Runnable secondRelease = second.get();
    FutureTask<Runnable> fourth = startWaiting(admission);
    assertThat(third).isNotDone();

    secondRelease.run();
    third.get().run();
    assertThat(fourth.get()).isNotNull();
  }

  @Test
  void longFragmentsDelayOthersOnlyUntilTheStallTimeout() throws Exception {
    var admission = new FragmentAdmission(1, Duration.ofMillis(10));
    var _ = admission.awaitAdmission();

    assertThat(admission.awaitAdmission()).isNotNull();
  }

  private static FutureTask<Runnable> startWaiting(FragmentAdmission admission)
      throws InterruptedException {
    var task = new FutureTask<>(admission::awaitAdmission);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    return task;
  }
}
