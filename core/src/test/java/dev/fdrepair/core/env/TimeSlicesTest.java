package dev.fdrepair.core.env;

import static dev.fdrepair.core.env.ThreadPriorities.CALLING_THREAD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
final class TimeSlicesTest {
  @AutoClose private final Scheduler scheduler = new ThreadScheduler();

  @Test
  void onlyBackgroundTasksKeepTheDefaultSlice() {
    assumeTrue(LinuxCalls.isAvailable());
    long defaultNanos = TimeSlices.getSliceNanos(CALLING_THREAD);
    assumeTrue(defaultNanos > 0, "the kernel has no slices per thread");
    int niceValue = ThreadPriorities.getNiceValue(CALLING_THREAD);
    Callable<Long> sliceReader = () -> TimeSlices.getSliceNanos(CALLING_THREAD);

    TimeSlices.shortenProcessSlices();

    assertThat(scheduler.await(scheduler.startTask("request", sliceReader)))
        .isEqualTo(TimeSlices.SHORT_SLICE.toNanos());
    assertThat(scheduler.await(scheduler.startBackgroundTask("load", sliceReader)))
        .isEqualTo(defaultNanos);
    assertThat(ThreadPriorities.getNiceValue(CALLING_THREAD)).isEqualTo(niceValue);
  }
}
