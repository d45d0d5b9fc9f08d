package dev.fdrepair.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.fdrepair.storage.StoreFixture;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The permits belong to the process. */
@Isolated
class BuilderPermitTest {
  private static final int MAX_BUILDER_BYTES = 1 << 10;
  private static final int ROW_COUNT = 20;

  @Test
  void compactionOfWritesDoesNotWaitForMergesOfLoadsOrForUndos() {
    var fixture = new StoreFixture(StoreFixture.SCHEMA, MAX_BUILDER_BYTES);
    List<BuilderPermit> permits =
        Stream.generate(() -> new BuilderPermit(fixture.files.getLimits()))
            .limit(BuilderPermit.MAX_LONG_TASK_COUNT)
            .toList();
    try {
      permits.forEach(permit -> permit.awaitGrowth(MAX_BUILDER_BYTES));
      for (int row = 0; row < ROW_COUNT; row++) {
        fixture.putCell("k" + row, 1, "z".repeat(MAX_BUILDER_BYTES));
      }
      assertThat(fixture.store.isCompacting()).isTrue();

      assertTimeoutPreemptively(Duration.ofMinutes(1), () -> fixture.scheduler.runTasks());

      assertThat(fixture.store.getMemtableBytes()).isZero();
      assertThat(fixture.scanLiveRows()).hasSize(ROW_COUNT);
    } finally {
      permits.forEach(BuilderPermit::close);
    }
  }
}
