package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.netty.NettyTransport;
import dev.fdrepair.rpc.proto.AddressList;
import dev.fdrepair.rpc.proto.ClusterOrigin;
import dev.fdrepair.rpc.proto.Hello;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Node 0 records each caller's addresses, and refuses all callers once its origin or epoch changes.
 */
class PeerCheckTest implements PeerCheck {
  private static final Method<Empty, Empty> PING =
      Method.of("test.ping", Role.READER, Empty.parser(), Empty.parser());

  private LoopbackCluster cluster;
  private volatile ClusterOrigin origin = ClusterOrigin.CREATED;
  private volatile long shardMapEpoch;
  private volatile AddressList callerAddresses = AddressList.getDefaultInstance();

  @BeforeEach
  void createCluster(@TempDir Path path) throws IOException {
    cluster = new LoopbackCluster(path, "127.0.0.2", 3);
    cluster.transports.forEach(Transport::close);
    cluster.transports.clear();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Override
  public ClusterOrigin getOrigin() {
    return origin;
  }

  @Override
  public long getShardMapEpoch() {
    return shardMapEpoch;
  }

  @Override
  public void checkCaller(Hello hello) {
    callerAddresses = hello.getAddresses();
    if (origin == ClusterOrigin.RESTORED || shardMapEpoch > 0) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "another copy");
    }
  }

  @Test
  void openConnectionIsCheckedAgainAfterTheOriginChanges() {
    Transport client = startNodeAndClient();
    pingNode(client, 0);

    origin = ClusterOrigin.RESTORED;

    assertThatThrownBy(() -> pingNode(client, 0)).hasCauseInstanceOf(FdRepairException.class);
    assertThatThrownBy(() -> pingNode(client, 0)).hasMessageContaining("another copy");
  }

  @Test
  void openConnectionIsCheckedAgainAfterTheShardMapChanges() {
    Transport client = startNodeAndClient();
    pingNode(client, 0);

    shardMapEpoch = 1;

    assertThatThrownBy(() -> pingNode(client, 0)).hasCauseInstanceOf(FdRepairException.class);
    assertThatThrownBy(() -> pingNode(client, 0)).hasMessageContaining("another copy");
  }

  @Test
  void refusedCallerPresentsTheCalledAddressInEveryAttempt() {
    var _ = startNodeAndClient();
    ClusterConfig config = cluster.directory.readConfig();
    NodeAddress calledAddress = config.getNode(0).address();
    cluster.directory.writeConfig(
        config.withAddress(0, new NodeAddress("127.0.0.3", calledAddress.port())));
    Transport client = cluster.connectClient(Role.READER);
    client.setAddress(0, calledAddress);
    origin = ClusterOrigin.RESTORED;

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> pingNode(client, 0)).hasMessageContaining("another copy");
      assertThat(callerAddresses.getAddressHashes(0)).isEqualTo(calledAddress.computeHash());
    }
  }

  @Test
  void callerPresentsAMoveThatItsDirectoryLacks() {
    Transport client = startNodeAndClient();
    client.setAddress(1, getMovedAddress());

    pingNode(client, 0);

    assertThat(callerAddresses.getAddressHashes(1)).isEqualTo(getMovedAddress().computeHash());
    assertThat(callerAddresses.getMovedNodeIdsList()).containsExactly(1);
  }

  @Test
  void callerOmitsAMoveToAnUnreachableAddress() {
    Transport client = startNodeAndClient();
    client.setAddress(1, getMovedAddress());
    assertThatThrownBy(() -> pingNode(client, 1)).hasCauseInstanceOf(FdRepairException.class);

    pingNode(client, 0);

    assertThat(callerAddresses.getAddressHashes(1))
        .isEqualTo(cluster.directory.readConfig().getNode(1).address().computeHash());
    assertThat(callerAddresses.getMovedNodeIdsList()).isEmpty();
  }

  @Test
  void handshakeHoldsTheAddressesOfALargeCluster() {
    ClusterConfig config = cluster.directory.readConfig();
    var movedNode = config.withAddress(0, config.getNode(0).address(), 1).getNode(0);
    cluster.directory.writeConfig(
        ClusterConfig.of(config.clusterId(), Collections.nCopies(2_000, movedNode)));

    pingNode(startNodeAndClient(), 0);

    assertThat(callerAddresses.getMovedNodeIdsCount()).isEqualTo(2_000);
  }

  private NodeAddress getMovedAddress() {
    return cluster.directory.readConfig().getNode(2).address();
  }

  private Transport startNodeAndClient() {
    var dispatcher = new Dispatcher();
    dispatcher.register(PING, CompletableFuture::completedFuture);
    cluster.transports.add(
        NettyTransport.startNode(cluster.directory, 0, dispatcher, cluster.memory, this));
    return cluster.connectClient(Role.READER);
  }

  private static void pingNode(Transport client, int nodeId) {
    client.call(nodeId, PING, Empty.getDefaultInstance(), Duration.ofMinutes(1)).join();
  }
}
