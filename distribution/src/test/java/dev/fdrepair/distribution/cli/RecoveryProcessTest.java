package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The permanent loss of some of five real nodes. */
class RecoveryProcessTest {
  private static final int ROW_COUNT = 200;

  @TempDir Path directory;

  @BeforeEach
  void startCluster() throws IOException {
    runCommand(0, "cluster start --nodes 5 --memory 192m");
    Files.write(
        directory.resolve("rows.csv"),
        Stream.concat(
                Stream.of("id,city"), IntStream.range(0, ROW_COUNT).mapToObj(id -> id + ",Bern"))
            .toList());
    runCommand(0, "load contacts DIR/rows.csv --key id");
  }

  @AfterEach
  void stopCluster() {
    runCommand(0, "cluster stop");
  }

  @Test
  void savesTheOtherShardsAfterTheLossOfTwoNodes() {
    try (var cluster = LocalCluster.open(directory.resolve("cluster"))) {
      List.of(3, 4).forEach(node -> cluster.getNode(node).kill());

      JsonNode partialExport = exportRows(" --skip-unavailable");

      assertThat(partialExport.get("skipped_shards")).isNotEmpty();
      assertThat(partialExport.get("rows").asInt()).isBetween(1, ROW_COUNT - 1);
    }
  }

  private JsonNode exportRows(String options) {
    return runCommand(0, "export contacts --output DIR/export.csv --json" + options).parseJson();
  }

  @CanIgnoreReturnValue
  private CommandResult runCommand(int expectedExitCode, String arguments) {
    return CommandResult.runCommand(directory, arguments + " --cluster DIR/cluster")
        .assertExitCode(expectedExitCode);
  }
}
