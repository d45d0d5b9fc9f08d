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
  void nestedPermitsDoNotWaitForEachOther() {
    StorageLimits limits =
        new StoreFixture(StoreFixture.SCHEMA, MAX_BUILDER_BYTES).files.getLimits();
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          List<BuilderPermit> permits =
              Stream.generate(() -> new BuilderPermit(limits))
                  .limit(BuilderPermit.MAX_LONG_TASK_COUNT + 1)
                  .toList();
          permits.forEach(permit -> permit.awaitGrowth(MAX_BUILDER_BYTES));
          assertThat(permits).filteredOn(BuilderPermit::isAcquired).hasSize(1);
          permits.forEach(BuilderPermit::close);
        });
  }

  @Test
  void compactionOfWritesDoesNotWaitForMergesOfLoadsOrForUndos() {
    var fixture = new StoreFixture(StoreFixture.SCHEMA, MAX_BUILDER_BYTES);
    List<BuilderPermit> permits =
        Stream.generate(() -> new BuilderPermit(fixture.files.getLimits()))
            .limit(BuilderPermit.MAX_LONG_TASK_COUNT)
            .toList();
    try {
      permits.forEach(permit -> assertThat(permit.tryAcquire()).isTrue());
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
