package dev.fdrepair.server.pass;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedOutputTest {
  private final List<Duration> pauses = new ArrayList<>();
  private Duration elapsedTime = Duration.ZERO;
  private Duration syncTime = Duration.ofMillis(10);

  @Test
  void pauseAfterEachSyncFollowsItsTimeUpToALimit() {
    PacedOutput output = createOutput();

    appendMebibytes(output, 12);
    syncTime = Duration.ofSeconds(3);
    appendMebibytes(output, 11);

    assertThat(pauses)
        .containsExactly(Duration.ofMillis(40), Duration.ofMillis(40), Duration.ofSeconds(2));
  }

  @Test
  void slowDiskPausesForLittleMoreThanItsSyncAndSlowAppendsAddNothing() {
    PacedOutput output = createOutput();
    syncTime = Duration.ofMillis(200);

    appendMebibytes(output, 3);
    elapsedTime = elapsedTime.plusSeconds(1);
    appendMebibytes(output, 3);

    assertThat(pauses).containsExactly(Duration.ofMillis(240));
  }

  private PacedOutput createOutput() {
    return new PacedOutput(
        Reflection.newProxy(Scheduler.class, (_, _, _) -> elapsedTime.toNanos()),
        Reflection.newProxy(
            Disk.OutputFile.class,
            (_, method, _) -> {
              if (method.getName().equals("sync")) {
                elapsedTime = elapsedTime.plus(syncTime);
              }
              return null;
            }),
        pause -> {
          pauses.add(pause);
          elapsedTime = elapsedTime.plus(pause);
        });
  }

  private static void appendMebibytes(PacedOutput output, int count) {
    for (int index = 0; index < count; index++) {
      output.append(ByteBuffer.allocate(1 << 20));
    }
  }
}
