package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartupCacheProcessTest {
  /** The fake java command records its call and fails. The argument is startup-cache.sh. */
  private static final String CONCURRENT_COMMANDS =
      """
      set -euo pipefail
      source "$1"
      JAVA_HOME=$PWD
      echo 25 >release
      mkdir lib
      touch lib/example.jar
      run_fake_java() { echo training >>calls; return 1; }
      for _ in {1..32}; do
        update_startup_cache "$PWD/lib/startup-cache/classes.aot" run_fake_java &
      done
      wait
      """;

  @Test
  void onlyOneOfTheConcurrentFirstCommandsCreatesTheCache(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path script = Path.of("src/main/sh/startup-cache.sh").toAbsolutePath();
    Process process =
        new ProcessBuilder("bash", "-c", CONCURRENT_COMMANDS, "bash", script.toString())
            .directory(directory.toFile())
            .start();

    assertThat(process.waitFor()).isZero();
    assertThat(Files.readAllLines(directory.resolve("calls"))).containsExactly("training");
  }
}
