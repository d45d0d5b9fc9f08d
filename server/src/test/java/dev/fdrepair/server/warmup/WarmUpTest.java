package dev.fdrepair.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.env.Environment;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WarmUpTest {
  @AutoClose private final Environment environment = Environment.createReal();

  @Test
  void repairsItsTableAndLeavesNoFile(@TempDir Path directory) {
    long rewriteCount =
        new WarmUp(environment, directory.resolve("warm-up"), () -> false).runPasses(5_000, 1);

    assertThat(rewriteCount).isPositive();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void endsInTheRoundAfterAJobStarts(@TempDir Path directory) {
    var checkCount = new AtomicInteger();
    var warmUp =
        new WarmUp(
            environment, directory.resolve("warm-up"), () -> checkCount.incrementAndGet() >= 5);

    assertThatThrownBy(() -> warmUp.runPasses(5_000, 1)).hasMessageContaining("a job has started");
    assertThat(checkCount).hasValue(5);
  }
}
