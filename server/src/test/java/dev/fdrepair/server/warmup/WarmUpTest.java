package dev.fdrepair.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WarmUpTest {
  @AutoClose private final Environment environment = Environment.createReal();

  @Test
  void repairsItsTableAndLeavesNoFile(@TempDir Path directory) {
    var earlyPassReportCount = new AtomicInteger();

    long rewriteCount =
        new WarmUp(environment, directory.resolve("warm-up"), () -> false)
            .runPasses(5_000, 1, earlyPassReportCount::incrementAndGet);

    assertThat(earlyPassReportCount).hasValue(1);
    assertThat(rewriteCount).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void repeatsThePassDuringWhichAJobStarts(@TempDir Path directory) {
    long uninterruptedCount =
        new WarmUp(environment, directory, () -> false).runPasses(5_000, 1, () -> {});
    var checkCount = new AtomicInteger();

    long rewriteCount =
        new WarmUp(environment, directory, () -> checkCount.incrementAndGet() == 5)
            .runPasses(5_000, 1, () -> {});

    assertThat(checkCount).hasValueGreaterThan(5);
    assertThat(rewriteCount).isEqualTo(uninterruptedCount);
  }

  @Test
  void repeatsTheIndexBuildDuringWhichAJobStarts(@TempDir Path directory) {
    long uninterruptedCount =
        new WarmUp(environment, directory, () -> false).runPasses(5_000, 1, () -> {});
    var hasJobRun = new AtomicBoolean();

    long rewriteCount =
        new WarmUp(environment, directory, () -> isBuildingIndex() && !hasJobRun.getAndSet(true))
            .runPasses(5_000, 1, () -> {});

    assertThat(hasJobRun).isTrue();
    assertThat(rewriteCount).isEqualTo(uninterruptedCount);
  }

  private static boolean isBuildingIndex() {
    return StackWalker.getInstance()
        .walk(
            frames -> frames.anyMatch(frame -> frame.getMethodName().equals("buildRetainedIndex")));
  }
}
