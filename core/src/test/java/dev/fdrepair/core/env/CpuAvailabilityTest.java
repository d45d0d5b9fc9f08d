package dev.fdrepair.core.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuAvailabilityTest {
  @TempDir private Path directory;
  private int sampleCount;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"0; 1; 0.5", "0-1; 2; 0.75", "0,2; 2; 0.25", "2; 1; 0.1", "0-2; 1; 1", "0; 4; 0.5"})
  void shareIsTheIdleAndLowPriorityTimeOfTheAllowedCores(
      String cores, int parallelism, double expectedShare) throws IOException {
    var availability = new CpuAvailability(directory);

    addSamples(availability, cores, parallelism, CpuAvailability.SAMPLE_COUNT);

    assertThat(availability.getShare()).hasValue(expectedShare);
  }

  @Test
  void shareNeedsAFullWindowOfTheSameCores() throws IOException {
    var availability = new CpuAvailability(directory);
    addSamples(availability, "0", 1, CpuAvailability.SAMPLE_COUNT);

    addSamples(availability, "1", 1, CpuAvailability.SAMPLE_COUNT - 1);
    assertThat(availability.getShare()).isEmpty();

    addSamples(availability, "1", 1, 1);
    assertThat(availability.getShare()).hasValue(1);
  }

  @Test
  void systemWithoutTheFilesHasNoShare() {
    var availability = new CpuAvailability(directory);
    try (var scheduler = new ThreadScheduler()) {
      availability.startSampling(scheduler);
    }

    assertThat(availability.getShare()).isEmpty();
  }

  /** Core 0 is half stolen or busy, core 1 is idle, and core 2 is busy. */
  private void addSamples(CpuAvailability availability, String cores, int parallelism, int count)
      throws IOException {
    Files.createDirectories(directory.resolve("self"));
    Files.writeString(
        directory.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t" + cores + "\n");
    for (int index = 0; index < count; index++) {
      Files.writeString(
          directory.resolve("stat"),
          """
          cpu  1 1 1 1 1 1 1 1 0 0
          cpu0 %1$d %1$d %1$d %1$d %1$d 0 0 %1$d %1$d 0
          cpu1 0 0 0 %2$d 0 0 0 0 0 0
          cpu2 %2$d 0 0 0 0 0 0 0 0 0
          ctxt 5
          """
              .formatted(++sampleCount, 6 * sampleCount));
      availability.addSample(parallelism);
    }
  }
}
