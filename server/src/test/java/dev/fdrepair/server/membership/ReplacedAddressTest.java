package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.client.controller.proto.AddressChange;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacedAddressTest {
  private static final ShardMapChanges REPLACEMENT =
      ShardMapChanges.newBuilder()
          .addAddresses(
              AddressChange.newBuilder()
                  .setNodeId(1)
                  .setAddress("new:7400")
                  .addFormerAddresses("a:7410"))
          .build();

  private ClusterDirectory directory;

  @BeforeEach
  void createCluster(@TempDir Path path) {
    directory =
        ClusterDirectory.create(
            path,
            Stream.of("a:7400", "a:7410", "b:7400", "c:7400")
                .map(address -> new ClusterConfig.NodeConfig(NodeAddress.parse(address), ""))
                .toList());
  }

  @Test
  void recordedAddressOverridesAnOutdatedDirectory() {
    assertThat(readShardMap().getAddress(1)).hasToString("new:7400");
  }

  @Test
  void editedDirectoryOverridesTheRecordedAddressAndKeepsThePlacement() {
    ShardMap before = readShardMap();
    directory.writeConfig(
        directory.readConfig().withAddress(1, NodeAddress.parse("restored:7400")));
    ShardMap after = readShardMap();

    assertThat(after.getAddress(1)).hasToString("restored:7400");
    after
        .streamGroups()
        .forEach(
            group -> assertThat(after.getReplicas(group)).isEqualTo(before.getReplicas(group)));
  }

  private ShardMap readShardMap() {
    return ShardMap.createInitial(directory.readConfig()).withChanges(REPLACEMENT);
  }
}
