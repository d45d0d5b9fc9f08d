package dev.fdrepair.testkit.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.server.raft.ReplicaState;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LogStoreFailureTest {
  @Test
  void onlyReplicaKeepsItsFilesWhileItsMetadataIsMissing() {
    try (var cluster = new RaftCluster(1, 1)) {
      String name = cluster.commitFile(new byte[100]);
      cluster.stopNode(0);
      Path metadataFile = cluster.listFiles(0, "metadata").getFirst();
      byte[] metadata = cluster.disks[0].mount().readFile(metadataFile);
      cluster.disks[0].mount().deleteRecursively(metadataFile);
      cluster.startNode(0);
      cluster.runForSeconds(90);

      assertThat(cluster.listFiles(0, name)).hasSize(1);
      assertThat(cluster.getStatus(0).state()).isEqualTo(ReplicaState.FAILED);
      assertThat(cluster.getStatus(0).detail()).contains("metadata is missing");

      cluster.disks[0].mount().writeFileAtomically(metadataFile, metadata);
      cluster.assertConvergence();
    }
  }

  @Test
  void replicaWithoutMetadataCopiesTheStateOfItsPeers() {
    try (var cluster = new RaftCluster(1, 3)) {
      cluster.commitCommands(10);
      cluster.assertConvergence();
      cluster.stopNode(1);
      cluster.disks[1].mount().deleteRecursively(cluster.listFiles(1, "metadata").getFirst());
      cluster.startNode(1);

      cluster.assertConvergence();
    }
  }

  @Test
  void entryThatAFollowerAcknowledgesAfterAnErrorInItsFlushIsOnItsDisk() {
    try (var cluster = new RaftCluster(1, 2)) {
      cluster.assertConvergence();
      cluster.runForSeconds(2);
      cluster.disks[1].failNextAppend(new OutOfMemoryError("Cannot reserve direct buffer memory"));

      CompletableFuture<Void> command = cluster.proposeCommand(0);
      cluster.waitUntil(command::isDone);
      cluster.waitUntil(() -> cluster.replicas[0].commands.contains("command-0"));

      assertThat(cluster.disks[1].mount().readFile(cluster.listFiles(1, "activelog").getFirst()))
          .asString(ISO_8859_1)
          .contains("command-0");
    }
  }
}
