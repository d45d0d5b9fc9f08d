package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.testkit.fault.DiskDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class SecondClusterProcessTest {
  private static final NodeOptions NODE_OPTIONS = NodeOptions.SHORT_LIVED.withHeapBytes(256L << 20);

  @Test
  void emptiedFounderExitsOnceAnAddedNodeCalls(@TempDir Path directory) throws IOException {
    try (var created = LocalCluster.create(directory.resolve("first"), 1, OptionalInt.empty())) {
      DiskDamage.copyDirectory(directory.resolve("first"), directory.resolve("outdated"));
      created.start(NODE_OPTIONS);
      CommandResult.runCommand(directory, "cluster add-node --count 2 --cluster DIR/first")
          .assertExitCode(0);
    } finally {
      LocalCluster.open(directory.resolve("first")).kill();
    }
    try (var first = LocalCluster.open(directory.resolve("first"));
        var second = LocalCluster.open(directory.resolve("outdated"))) {
      second.start(NODE_OPTIONS);
      LocalNode founder = second.getNode(0);
      ProcessHandle process = founder.findProcess().orElseThrow();

      first.startNode(1, NODE_OPTIONS);

      var _ = process.onExit().completeOnTimeout(process, 1, TimeUnit.MINUTES).join();
      assertThat(founder.getLogFile())
          .content()
          .as(Files.readString(first.getNode(1).getLogFile()))
          .contains("has founded a new cluster");
      assertThat(process.isAlive()).isFalse();
    }
  }
}
