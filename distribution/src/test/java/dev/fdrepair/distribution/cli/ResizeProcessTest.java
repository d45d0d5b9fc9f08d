package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class ResizeProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void clusterReplacesTwoFoundingNodesAndServesAnOutdatedClient() throws IOException {
    CLUSTER.createTable("contacts", "id,zip,city\n1,2,3\n", "zip -> city\n");
    Path outdated = Files.createDirectory(CLUSTER.resolvePath("outdated"));
    for (String name : List.of("cluster.properties", "admin.password")) {
      Files.copy(CLUSTER.resolvePath("cluster").resolve(name), outdated.resolve(name));
    }
    assertIsRefused("cluster remove-node 2", "only [0, 1] would remain");

    assertThat(CLUSTER.runJson("cluster add-node --count 2").get("balanced").asBoolean()).isTrue();
    JsonNode status = CLUSTER.runJson("cluster status");
    assertThat(status.get("ready").asBoolean()).isTrue();
    assertThat(status.get("nodes")).hasSize(5).allMatch(node -> node.get("leaders").asInt() > 0);

    CLUSTER.runJson("cluster maintenance --node 3 --for 5m");
    assertThat(CLUSTER.runJson("cluster status").at("/nodes/3/leaders").asInt()).isZero();
    CLUSTER.runJson("cluster maintenance --node 3 --off");

    CLUSTER.runJson("cluster remove-node 0 1");
    assertIsRefused("cluster remove-node 0", "already been removed");
    CLUSTER.runJson("cluster stop");
    assertThat(CLUSTER.runJson("cluster start").get("nodes"))
        .map(node -> node.get("id").asInt())
        .containsExactly(2, 3, 4);
    assertThat(CLUSTER.readOutput("export contacts")).containsExactly("1,2,3");
    CommandResult.runCommand(outdated, "put contacts id=2 city=4 --cluster DIR").assertExitCode(0);

    // The only founding node loses its disk, and has the directory that it was created with.
    LocalCluster cluster = LocalCluster.open(CLUSTER.resolvePath("cluster"));
    cluster.getNode(2).kill();
    for (Role role : Role.values()) {
      String name = role.getUserName() + ".password";
      Files.copy(
          CLUSTER.resolvePath("cluster").resolve(name),
          outdated.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    try (LocalCluster outdatedCluster = LocalCluster.open(outdated)) {
      outdatedCluster.startNode(2, NodeOptions.SHORT_LIVED.withHeapBytes(256L << 20));
      Stopwatch elapsedTime = Stopwatch.createStarted();
      while (!CLUSTER.runJson("cluster status").get("ready").asBoolean()) {
        assertThat(elapsedTime.elapsed())
            .as("%s", Files.readString(outdatedCluster.getNode(2).getLogFile()))
            .isLessThan(Duration.ofSeconds(30));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }

      assertThat(CLUSTER.readOutput("export contacts")).hasSize(2);
    }
  }

  private static void assertIsRefused(String command, String expectedMessage) {
    CommandResult result =
        CommandResult.runCommand(CLUSTER.resolvePath("cluster"), command + " --cluster DIR");
    result.assertExitCode(2);
    assertThat(result.stderr()).contains(expectedMessage);
  }
}
