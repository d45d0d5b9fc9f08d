package dev.fdrepair.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeapMonitorTest {
  @Test
  void fullCollectionIsReportedOnlyAboveTheLimit() {
    var belowLimit = new CompletableFuture<FdRepairException>();
    var aboveLimit = new CompletableFuture<FdRepairException>();
    // One thread notifies the monitors in this order.
    try (var _ = HeapMonitor.start(Runtime.getRuntime().maxMemory(), belowLimit::complete);
        var _ = HeapMonitor.start(0, aboveLimit::complete)) {
      System.gc();

      assertThat(aboveLimit)
          .succeedsWithin(Duration.ofMinutes(1))
          .matches(MemoryBudget::isJobFailure);
      assertThat(belowLimit).isNotDone();
    }
  }
}
