package dev.fdrepair.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.netty.NettyTransport;
import dev.fdrepair.rpc.proto.Challenge;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 is a mock that opens each connection as the releases with protocol version 1 do. */
class PeerVersionTest {
  private static final String MISMATCH =
      "node 0 has protocol version 1, but this process has protocol version 10";

  @TempDir Path directory;
  private ServerSocket oldNode;
  private ClusterDirectory cluster;

  @BeforeEach
  void startOldNode() throws IOException {
    oldNode = openServerSocket();
    try (ServerSocket first = openServerSocket();
        ServerSocket second = openServerSocket()) {
      cluster =
          ClusterDirectory.create(
              directory.resolve("cluster"),
              List.of(describeNode(oldNode), describeNode(first), describeNode(second)));
    }
    Thread.ofVirtual().start(this::sendChallenges);
  }

  @AfterEach
  void stopOldNode() throws IOException {
    oldNode.close();
  }

  @Test
  void nodeRefusesToJoinAndLeavesItsDataDirectoryUnchanged() throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolve("data"));
    String identity = "format 1 cluster " + cluster.readConfig().clusterId() + " node 1\n";
    Files.writeString(dataDirectory.resolve("identity"), identity);

    assertThatThrownBy(() -> NodeProcess.start(cluster, 1, dataDirectory, false))
        .hasMessageContaining(MISMATCH)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED);
    assertThat(dataDirectory.toFile().list()).containsExactly("identity");
    assertThat(dataDirectory.resolve("identity")).hasContent(identity);
  }

  @Test
  void upgradedClusterTreatsAnOldNodeAsDownAndAdmitsNewNodes() {
    var dispatcher = new Dispatcher();
    dispatcher.register(
        AdminMethods.GET_NODE_STATUS,
        _ -> CompletableFuture.completedFuture(NodeStatus.getDefaultInstance()));
    try (Transport node =
        NettyTransport.startNode(cluster, 2, dispatcher, MemoryBudget.createForProcess())) {
      PeerVersionCheck.checkPeers(cluster, 1, List.of(0, 1, 2));

      assertThatThrownBy(
              node.call(
                      0,
                      AdminMethods.GET_NODE_STATUS,
                      Empty.getDefaultInstance(),
                      Duration.ofSeconds(20))
                  ::join)
          .cause()
          .hasMessageContaining(MISMATCH)
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void clientFailsWithBothVersions() {
    assertThatThrownBy(
            () -> {
              try (var client = FdRepairClient.connect(cluster.path(), Role.READER)) {
                client.getAdminClient().listTables();
              }
            })
        .hasMessageContaining(MISMATCH)
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED);
  }

  private void sendChallenges() {
    byte[] challenge = Challenge.newBuilder().setProtocolVersion(1).build().toByteArray();
    byte[] handshakeHeader = new byte[9];
    while (!oldNode.isClosed()) {
      try (Socket socket = oldNode.accept()) {
        var output = new DataOutputStream(socket.getOutputStream());
        output.writeInt(handshakeHeader.length + challenge.length);
        output.write(handshakeHeader);
        output.write(challenge);
      } catch (IOException _) {
        // The caller or the test has closed the socket.
      }
    }
  }

  private static ServerSocket openServerSocket() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  private static NodeConfig describeNode(ServerSocket socket) {
    return new NodeConfig(new NodeAddress("127.0.0.1", socket.getLocalPort()), "");
  }
}
