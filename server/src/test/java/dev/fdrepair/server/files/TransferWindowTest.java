package dev.fdrepair.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferWindowTest {
  /** A link delivers one chunk per {@code chunkMicros}, and queues those beyond its capacity. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a fast link,         2000,  100,  16, 16",
    "a long round trip,   50000, 2000, 16, 16",
    "a slow link,         2000,  2000, 2,  4",
    "a much slower link,  2000,  20000, 1, 2"
  })
  void fillsTheLinkWithoutALongQueue(
      String description, long roundTripMicros, long chunkMicros, int minCount, int maxCount) {
    var window = new TransferWindow();
    for (int chunk = 0; chunk < 100; chunk++) {
      long latencyMicros =
          Math.max(roundTripMicros + chunkMicros, window.getChunkCount() * chunkMicros);
      window.recordLatency(1000 * latencyMicros);
    }

    assertThat(window.getChunkCount()).isBetween(minCount, maxCount);
  }

  @Test
  void growsBetweenMachinesThatStall() {
    var window = new TransferWindow();
    var random = new SplittableRandom(1);
    for (int chunk = 0; chunk < 200; chunk++) {
      window.recordLatency(Duration.ofMillis(3 + random.nextInt(30)).toNanos());
    }

    assertThat(window.getChunkCount()).isGreaterThan(TransferWindow.MAX_CHUNK_COUNT / 2);
  }

  @Test
  void staysSmallOnASlowLinkAfterOneLongPause() {
    var window = new TransferWindow();
    for (int chunk = 0; chunk < 100; chunk++) {
      long pauseMillis = chunk == 50 ? 2000 : 0;
      window.recordLatency(Duration.ofMillis(pauseMillis + 5L * window.getChunkCount()).toNanos());

      assertThat(window.getChunkCount()).isLessThanOrEqualTo(4);
    }
  }

  @Test
  void ignoresTheJitterOfALongRoundTrip() {
    var window = new TransferWindow();
    for (int chunk = 0; chunk < 100; chunk++) {
      window.recordLatency(Duration.ofMillis(50 + chunk % 10).toNanos());
    }

    assertThat(window.getChunkCount()).isEqualTo(TransferWindow.MAX_CHUNK_COUNT);
  }
}
