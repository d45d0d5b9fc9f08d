package dev.fdrepair.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FdRepairClientTest {
  @Test
  void closingFailsIncompleteAndLaterCalls(@TempDir Path directory) throws IOException {
    try (var silentNode = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var address = new NodeAddress("127.0.0.1", silentNode.getLocalPort());
      var _ = ClusterDirectory.create(directory, List.of(new NodeConfig(address, "")));
      var client = FdRepairClient.connect(directory, Role.READER);
      CompletableFuture<?> earlierCall = client.getControllerClient().getTable("contacts");

      client.close();

      assertThat(List.of(earlierCall, client.getControllerClient().getTable("contacts")))
          .map(call -> FdRepairException.from(call.exceptionNow()).getMessage())
          .containsOnly("the client is closed");
    }
  }
}
