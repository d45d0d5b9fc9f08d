package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.Clients;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.rpc.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/recovery.md on five real nodes. */
class RecoveryProcessTest {
  private static final int ROW_COUNT = 200;
  private static final NodeOptions NODE_OPTIONS = NodeOptions.SHORT_LIVED.withHeapBytes(192L << 20);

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
  void declaresOneNodeLostAfterAPowerLoss() {
    try (var cluster = LocalCluster.open(directory.resolve("cluster"))) {
      IntStream.range(0, 5).forEach(node -> cluster.getNode(node).kill());
      IntStream.range(1, 5).forEach(node -> cluster.startNode(node, NODE_OPTIONS));
      try (var client = Clients.connect(new ClusterDirectory(directory.resolve("cluster")))) {
        while (client.getAdminClient().getClusterStatus().getNodesList().stream()
            .skip(1)
            .anyMatch(node -> node.getState() == NodeStatus.State.DOWN)) {
          client.getEnvironment().scheduler().sleep(Duration.ofMillis(200));
        }
      }

      assertThat(runCommand(0, "cluster declare-lost 0").stdout())
          .contains("controller", "no loss", "all shards have a leader")
          .doesNotContain("AT RISK");

      assertThat(exportRows("").get("rows").asInt()).isEqualTo(ROW_COUNT);
    }
  }

  @Test
  void savesTheOtherShardsAndThenAcceptsTheLossOfTwoNodes() {
    try (var cluster = LocalCluster.open(directory.resolve("cluster"))) {
      List.of(3, 4).forEach(node -> cluster.getNode(node).kill());

      JsonNode plan = runCommand(2, "cluster recover --json").parseJson();
      JsonNode partialExport = exportRows(" --skip-unavailable");

      assertThat(plan.get("shards_at_risk"))
          .isNotEmpty()
          .isEqualTo(partialExport.get("skipped_shards"));
      assertThat(partialExport.get("rows").asInt()).isBetween(1, ROW_COUNT - 1);

      assertThat(runCommand(0, "cluster recover --accept-data-loss").stdout()).contains("AT RISK");

      assertThat(exportRows("").get("rows").asInt()).isEqualTo(ROW_COUNT);
      runCommand(0, "load contacts DIR/rows.csv");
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
