package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.server.NodeProcess;
import dev.fdrepair.server.raft.log.OnlyReplicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one node. */
class MissingReplicaProcessTest {
  private ClusterDirectory cluster;
  private Path dataDirectory;

  @BeforeEach
  void createCluster(@TempDir Path path) {
    cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    dataDirectory = path.resolve("data");
  }

  @Test
  void nodeDoesNotStartWhileAReplicaIsMissing() throws IOException {
    try (NodeProcess node = startNode()) {
      node.getClient()
          .getAdminClient()
          .createTable("rows", Schema.of(List.of("id"), List.of("id"), List.of()));
    }

    for (String name : List.of("groups", "groups/controller", "groups/shard-1/replica-0")) {
      Path directory = dataDirectory.resolve(name);
      Path movedDirectory = Files.move(directory, cluster.path().resolve("moved"));
      assertStartIsRefused(directory);
      Files.createDirectory(directory);
      assertStartIsRefused(directory);
      Files.move(movedDirectory, directory, StandardCopyOption.REPLACE_EXISTING);
    }

    try (NodeProcess node = startNode()) {
      assertThat(node.getClient().getAdminClient().findTable("rows")).isPresent();
    }
  }

  @Test
  void nodeStartsAfterAFirstStartThatOpenedNoReplica() throws IOException {
    startNode().close();
    Path template = cluster.path().resolve("template");
    Files.move(dataDirectory, template);
    OnlyReplicas.prepareDirectories(
        new FileSystemDisk(),
        dataDirectory.resolve("groups"),
        cluster.readConfig().shardCount(),
        false);
    Files.copy(template.resolve("identity"), dataDirectory.resolve("identity"));

    try (NodeProcess node = startNode()) {
      assertThat(node.getClient().getAdminClient().findTable("rows")).isEmpty();
    }
  }

  private void assertStartIsRefused(Path directory) {
    assertThatThrownBy(() -> startNode().close())
        .hasFieldOrPropertyWithValue("code", ErrorCode.CORRUPT_DATA)
        .hasMessageContaining(directory.toString());
  }

  private NodeProcess startNode() {
    return NodeProcess.start(cluster, 0, dataDirectory, false);
  }
}
