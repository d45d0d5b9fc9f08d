package dev.fdrepair.server.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.fdrepair.client.controller.proto.ShardMapChanges;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.ClusterOrigin;
import dev.fdrepair.rpc.proto.Hello;
import dev.fdrepair.server.raft.RaftOptions;
import dev.fdrepair.server.raft.log.FrameFile;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The checks of node 0. A cluster directory is written as its nodes' ports, with a plus sign for a
 * replacement count of 1. The original cluster was created as "10 11 12".
 */
class ClusterIdentityTest {
  @AutoClose private final Environment environment = Environment.createReal();
  @TempDir Path directory;

  @Test
  void restoredNodeRefusesEveryForeignAddress() {
    var _ = startNode("10 11 12");
    ClusterIdentity node = startNode("30 11 12");

    assertIsAccepted(node, "30 11 12");
    assertIsRefused(node, "30 21 12");
    assertIsRefused(node, "20 21 22");
  }

  @Test
  void copyAtTheSameAddressRefusesTheOriginalsClients() {
    var _ = startNode("10 11 12");
    ClusterIdentity node = startNode("10 31 32");
    node.recordChallenge(createChallenge(1, 31));
    node.recordChallenge(createChallenge(2, 32));

    assertIsAccepted(node, "10 31 32");
    assertIsRefused(node, "10 11 12");
    assertIsRefused(startNode("10 31 32"), "10 11 12");
  }

  @Test
  void copyWithoutAnEditRefusesAClientThatKnowsOfAMove() {
    assertIsRefused(startNode("10 11 12"), "10 +21 12");
  }

  @Test
  void emptyNodeLearnsOfTheRestoreFromAnotherNode() {
    ClusterIdentity node = openIdentity("10 31 32");
    assertIsRefused(node, "10 11 12");

    node.recordOrigin(ClusterOrigin.RESTORED);
    node.recordOrigin(ClusterOrigin.CREATED);
    saveIdentity(node);

    assertIsRefused(startNode("10 31 32"), "10 11 12");
  }

  @Test
  void movedNodeAcceptsOutdatedAndProxiedClientsButNoneOfACopy() {
    var _ = startNode("10 11 12");
    storeMove(0, 10, 20);
    ClusterIdentity node = startNode("+20 11 12");

    assertThat(node.getOrigin()).isEqualTo(ClusterOrigin.CREATED);
    assertIsAccepted(node, "10 11 12");
    assertIsAccepted(node, "90 91 92");
    assertIsRefused(node, "20 31 32");
  }

  @Test
  void startAtTheFormerAddressIsRefusedAndRecordsNoRestore() {
    var _ = startNode("10 11 12");
    storeMove(0, 10, 20);
    var _ = startNode("+20 11 12");

    assertThatThrownBy(() -> startNode("10 11 12")).hasMessageContaining("has been replaced");

    assertThat(startNode("+20 11 12").getOrigin()).isEqualTo(ClusterOrigin.CREATED);
  }

  @Test
  void formerAddressIsRefusedBeforeTheShardMapHasTheMove() {
    var _ = startNode("10 11 12");
    var _ = startNode("+20 11 12");

    assertThatThrownBy(() -> startNode("10 11 12"))
        .hasMessageContainingAll("has been replaced", "node.0.replacement_count=1");

    assertThat(startNode("+20 11 12").getOrigin()).isEqualTo(ClusterOrigin.CREATED);
  }

  @ParameterizedTest
  @CsvSource({"30 31 32", "+30 31 32", "+10 31 32"})
  void copyOfAMovedNodeIsRestoredBeforeTheShardMapHasTheMove(String ports) {
    var _ = startNode("10 11 12");
    var _ = startNode("+20 11 12");

    assertThat(startNode(ports).getOrigin()).isEqualTo(ClusterOrigin.RESTORED);
  }

  @Test
  void emptyReplacementAssumesNoProxyUntilItHasItsMove() {
    ClusterIdentity node = openIdentity("+20 11 12");
    assertIsRefused(node, "20 31 32");
    assertIsRefused(node, "10 31 32");

    node.recordOrigin(ClusterOrigin.CREATED);
    assertIsRefused(node, "20 31 32");
    assertIsRefused(node, "10 31 32");
    assertIsAccepted(node, "+20 11 12");
    assertThat(node.getShardMapEpoch()).isZero();

    storeMove(0, 10, 20);
    ClusterIdentity restartedNode = startNode("+20 11 12");
    assertIsRefused(restartedNode, "10 31 32");
    assertIsAccepted(restartedNode, "90 91 92");
    assertThat(restartedNode.getShardMapEpoch()).isOne();
  }

  @Test
  void emptyReplacementWithoutACountRefusesTheNodesOfAnUpgradedCopy() {
    ClusterIdentity node = openIdentity("20 11 12");
    Hello hello = createUpgradedNodeHello(1, "10 31 32");
    assertIsRefused(node, hello);

    node.recordChallenge(createChallenge(2, 12));
    node.recordOrigin(ClusterOrigin.UPGRADED);
    assertIsRefused(node, hello);
    assertIsAccepted(node, createUpgradedNodeHello(1, "90 11 92"));
  }

  @Test
  void upgradedNodesAcceptEachOtherThroughProxies() {
    ClusterIdentity node = openIdentity("10 81 82");
    node.recordChallenge(createChallenge(2, 12));

    assertIsAccepted(node, createUpgradedNodeHello(1, "90 11 92"));
  }

  @Test
  void copyAcceptsClientsThatPredateItsOwnMove() {
    var _ = startNode("10 11 12");
    storeMove(1, 31, 41);

    assertIsAccepted(startNode("30 +41 32"), "30 31 32");
  }

  @Test
  void copyDoesNotInheritTheAddressesOfAMoveInItsBackup() {
    var _ = startNode("10 11 12");
    storeMove(1, 11, 21);
    ClusterIdentity node = startNode("10 +31 12");

    assertIsRefused(node, "10 11 12");
    assertIsRefused(node, "10 +21 12");
  }

  @Test
  void directoryOfAnEarlierReleaseMayBeACopy() {
    environment.disk().createDirectories(directory.resolve("groups"));
    ClusterIdentity node = startNode("10 31 32");

    assertIsRefused(node, "10 11 12");
    assertIsAccepted(node, "90 91 92");
  }

  @ParameterizedTest
  @CsvSource({"0, RESTORED", "1, UPGRADED"})
  void directoryOfAnEarlierReleaseOnAnotherHostIsRestoredUnlessTheNodeHasMoved(
      int replacementCount, ClusterOrigin expectedOrigin) {
    environment.disk().createDirectories(directory.resolve("groups"));
    ClusterConfig config =
        parseConfig("10 11 12").withAddress(0, new NodeAddress("other", 10), replacementCount);

    assertThat(openIdentity(config).getOrigin()).isEqualTo(expectedOrigin);
  }

  @Test
  void proxyIsNoRestore() {
    var _ = startNode("10 11 12");
    ClusterIdentity node = startNode("10 91 12");
    node.recordChallenge(createChallenge(1, 11));
    saveIdentity(node);

    assertIsAccepted(startNode("10 91 12"), "10 11 12");
    assertIsAccepted(node, "10 81 12");
  }

  @ParameterizedTest
  @CsvSource({"20 21 22 23, true", "20 21 22 13, false", "20 11 22 23, false"})
  void directoryIsACopyIfNoNodeHasKeptItsAddressAlthoughOneWasAdded(String ports, boolean isCopy) {
    var _ = startNode("10 11 12");
    ShardMapChanges.Builder changes = ShardMapChanges.newBuilder().setEpoch(1);
    changes.addNodesBuilder().setNodeId(3).setAddress("host:13");
    new FrameFile(environment.disk(), directory.resolve("shard-map")).writeMessage(changes.build());
    ClusterConfig edited = parseConfig(ports);

    saveIdentity(openIdentity(parseConfig("10 11 12").withNodes(edited.nodes())));

    assertThat(ClusterIdentity.readCopyToken(environment.disk(), directory) != 0).isEqualTo(isCopy);
  }

  @Test
  void directoryAtAddressesThatTheClusterHasLeftIsACopy() {
    var _ = startNode("10 11 12");
    storeMove(1, 11, 31);
    var _ = startNode("20 11 22");
    int firstToken = ClusterIdentity.readCopyToken(environment.disk(), directory);

    var _ = startNode("10 41 12");

    assertThat(firstToken).isNotZero();
    assertThat(ClusterIdentity.readCopyToken(environment.disk(), directory))
        .isNotEqualTo(firstToken);
  }

  private ClusterIdentity startNode(String ports) {
    ClusterIdentity identity = openIdentity(ports);
    identity.recordOrigin(ClusterOrigin.UNCONFIRMED);
    saveIdentity(identity);
    return identity;
  }

  private ClusterIdentity openIdentity(String ports) {
    return openIdentity(parseConfig(ports));
  }

  private ClusterIdentity openIdentity(ClusterConfig config) {
    return new ClusterIdentity(
        environment.disk(),
        directory,
        config,
        new RaftOptions(0, directory.resolve("groups"), false));
  }

  private static void saveIdentity(ClusterIdentity identity) {
    try (Environment process = Environment.createReal()) {
      identity.startSaving(process.scheduler());
    }
  }

  private void storeMove(int nodeId, int formerPort, int port) {
    ShardMapChanges.Builder changes = ShardMapChanges.newBuilder().setEpoch(1);
    changes
        .addAddressesBuilder()
        .setNodeId(nodeId)
        .setAddress("host:" + port)
        .addFormerAddresses("host:" + formerPort);
    new FrameFile(environment.disk(), directory.resolve("shard-map")).writeMessage(changes.build());
  }

  private static void assertIsAccepted(ClusterIdentity node, String ports) {
    assertIsAccepted(node, createHello(ports));
  }

  private static void assertIsAccepted(ClusterIdentity node, Hello hello) {
    assertThatCode(() -> node.checkCaller(hello)).doesNotThrowAnyException();
  }

  private static void assertIsRefused(ClusterIdentity node, String ports) {
    assertIsRefused(node, createHello(ports));
  }

  private static void assertIsRefused(ClusterIdentity node, Hello hello) {
    assertThatThrownBy(() -> node.checkCaller(hello))
        .hasMessageContaining("another copy of the cluster");
  }

  private static Challenge createChallenge(int nodeId, int port) {
    return Challenge.newBuilder()
        .setNodeId(nodeId)
        .setAddressHash(new NodeAddress("host", port).computeHash())
        .build();
  }

  private static Hello createUpgradedNodeHello(int nodeId, String ports) {
    Hello.Builder hello = createHello(ports).toBuilder().setOrigin(ClusterOrigin.UPGRADED);
    hello.getCallerBuilder().setNodeId(nodeId);
    return hello.build();
  }

  private static Hello createHello(String ports) {
    ClusterConfig config = parseConfig(ports);
    Hello.Builder hello = Hello.newBuilder();
    for (int nodeId = 0; nodeId < config.getNodeCount(); nodeId++) {
      hello.getAddressesBuilder().addAddressHashes(config.getNode(nodeId).address().computeHash());
      if (config.getNode(nodeId).replacementCount() > 0) {
        hello.getAddressesBuilder().addMovedNodeIds(nodeId);
      }
    }
    return hello.build();
  }

  private static ClusterConfig parseConfig(String ports) {
    return ClusterConfig.of(
        "test",
        Splitter.on(' ')
            .splitToStream(ports)
            .map(port ->
                new NodeConfig(
                    new NodeAddress("host", Integer.parseInt(port)),
                    "",
                    "host",
                    port.startsWith("+") ? 1 : 0))
            .toList());
  }
}
