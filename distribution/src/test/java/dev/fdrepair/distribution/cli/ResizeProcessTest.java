package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  }

  private static void assertIsRefused(String command, String expectedMessage) {
    CommandResult result =
        CommandResult.runCommand(CLUSTER.resolvePath("cluster"), command + " --cluster DIR");
    result.assertExitCode(2);
    assertThat(result.stderr()).contains(expectedMessage);
  }
}
