package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.netty.NettyTransport;
import dev.fdrepair.testkit.fault.DiskDamage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 has moved. DIR/former is a copy of the cluster before that, and DIR/backup one after. */
class ReplacedNodeProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static final NodeOptions NODE_OPTIONS = NodeOptions.SHORT_LIVED.withHeapBytes(256L << 20);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @BeforeAll
  static void replaceNode() throws IOException {
    var _ = LocalCluster.create(CLUSTER.resolvePath("spare"), 4, OptionalInt.empty());
    CLUSTER.createTable("contacts", "id,zip,city\n1,2,3\n", "zip -> city\n");
    CLUSTER.runJson("cluster stop");
    DiskDamage.copyDirectory(CLUSTER.resolvePath("cluster"), CLUSTER.resolvePath("former"));
    DiskDamage.copyDirectory(CLUSTER.resolvePath("cluster"), CLUSTER.resolvePath("earlier-backup"));
    CLUSTER.runJson("cluster start");
    LocalCluster.open(CLUSTER.resolvePath("cluster")).getNode(2).kill();
    CLUSTER.runJson("cluster replace-node 2 --address " + getSpareAddress(2));
    CLUSTER.runJson("cluster stop");
    DiskDamage.copyDirectory(CLUSTER.resolvePath("cluster"), CLUSTER.resolvePath("backup"));
    CLUSTER.runJson("cluster start");
  }

  @Test
  void formerProcessEnds() {
    try (var former = LocalCluster.open(CLUSTER.resolvePath("former"))) {
      former.startNode(2, NODE_OPTIONS);

      former
          .getNode(2)
          .findProcess()
          .ifPresent(process -> assertThat(process.onExit()).succeedsWithin(TIMEOUT));
      assertThat(former.getNode(2).getLogFile()).content().contains("node 2 has been replaced");
    }
  }

  @Test
  void requestsOfTheFormerProcessAreRefused() {
    try (Transport former =
        NettyTransport.startNode(
            getFormerDirectory(), 2, new Dispatcher(), MemoryBudget.createForProcess())) {
      assertCallIsRefused(former, 0, "node 2 has moved");
    }
  }

  @Test
  void copyAtTheRetiredAddressIsSeparateFromTheOriginal() throws IOException {
    try (LocalCluster copy = restoreBackup("copy", "backup");
        Transport outdatedClient = NettyTransport.connect(getFormerDirectory(), Role.ADMIN)) {
      copy.start(NODE_OPTIONS);

      CommandResult.runCommand(copy.getDirectory().path(), "drop contacts --yes --cluster DIR")
          .assertExitCode(0);

      assertThat(CLUSTER.readOutput("export contacts")).containsExactly("1,2,3");
      assertClientIsRefused(outdatedClient);
    }
  }

  @Test
  void copyWithAnOutdatedClusterDirectoryNamesTheMissingProperty() throws IOException {
    try (LocalCluster copy = restoreBackup("ambiguous-copy", "former")) {
      assertThatThrownBy(() -> copy.start(NODE_OPTIONS))
          .hasMessageContaining("node.2.replacement_count=1");
    }
  }

  @Test
  void replacementWithAnOutdatedClusterDirectoryKeepsTheCurrentAddress() throws IOException {
    Path outdated = CLUSTER.resolvePath("outdated");
    DiskDamage.copyDirectory(CLUSTER.resolvePath("former"), outdated);
    Files.delete(outdated.resolve("node-2.pid"));

    CommandResult.runCommand(outdated, "cluster replace-node 2 --cluster DIR").assertExitCode(0);

    assertThat(new ClusterDirectory(outdated).readConfig())
        .isEqualTo(new ClusterDirectory(CLUSTER.resolvePath("cluster")).readConfig());
  }

  @Test
  void copyThatPredatesTheMoveRefusesOutdatedClients() throws IOException {
    var directory = new ClusterDirectory(CLUSTER.resolvePath("earlier-backup"));
    ClusterConfig config = directory.readConfig();
    directory.writeConfig(
        config.withAddress(0, getSpareAddress(0)).withAddress(1, getSpareAddress(1)));

    try (var copy = LocalCluster.open(directory.path());
        Transport outdatedClient = NettyTransport.connect(getFormerDirectory(), Role.ADMIN)) {
      copy.start(NODE_OPTIONS);

      assertClientIsRefused(outdatedClient);
    }
  }

  @Test
  void copyThatMovesToTheRetiredAddressRefusesOutdatedClients() throws IOException {
    Path path = CLUSTER.resolvePath("moved-copy");
    DiskDamage.copyDirectory(CLUSTER.resolvePath("backup"), path);
    var directory = new ClusterDirectory(path);
    directory.writeConfig(
        directory
            .readConfig()
            .withAddress(0, getSpareAddress(0))
            .withAddress(1, getSpareAddress(1))
            .withAddress(2, getSpareAddress(3)));
    NodeAddress retiredAddress = getFormerDirectory().readConfig().getNode(2).address();

    try (var copy = LocalCluster.open(path);
        Transport outdatedClient = NettyTransport.connect(getFormerDirectory(), Role.ADMIN)) {
      copy.start(NODE_OPTIONS);
      copy.getNode(2).kill();
      CommandResult.runCommand(
              path, "cluster replace-node 2 --cluster DIR --address " + retiredAddress)
          .assertExitCode(0);

      assertClientIsRefused(outdatedClient);
    }
  }

  /** The replacement runs alone, so it never receives the shard map with its former address. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void copyOnAnotherHostCannotFollowTheMoveToAnEmptyReplacement(int replacementCount)
      throws IOException, InterruptedException {
    Path path = CLUSTER.resolvePath("empty-" + replacementCount);
    var copy = new ClusterDirectory(CLUSTER.resolvePath("other-host-" + replacementCount));
    ClusterDirectory directory = LocalCluster.create(path, 3, OptionalInt.empty()).getDirectory();
    DiskDamage.copyDirectory(path, copy.path());
    ClusterConfig config = directory.readConfig();
    NodeAddress movedAddress = config.getNode(2).address();
    directory.writeConfig(config.withAddress(2, movedAddress, replacementCount));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      config =
          config.withAddress(
              nodeId, new NodeAddress("127.0.0.2", config.getNode(nodeId).address().port()));
    }
    copy.writeConfig(config);

    try (var original = LocalCluster.open(path);
        Transport originalClient = NettyTransport.connect(directory, Role.ADMIN);
        Transport copyClient = NettyTransport.connect(copy, Role.ADMIN)) {
      original.startNode(2, NODE_OPTIONS);
      awaitNodeStatus(originalClient, 2);
      copyClient.setAddress(2, movedAddress);

      for (int attempt = 0; attempt < 3; attempt++) {
        assertCallIsRefused(copyClient, 2, "another copy of the cluster");
      }
    }
  }

  /** Restores nodes 0 and 1 at new addresses, and node 2 at its retired one. */
  private static LocalCluster restoreBackup(String name, String configSource) throws IOException {
    Path path = CLUSTER.resolvePath(name);
    DiskDamage.copyDirectory(CLUSTER.resolvePath("backup"), path);
    ClusterConfig config = new ClusterDirectory(CLUSTER.resolvePath(configSource)).readConfig();
    new ClusterDirectory(path)
        .writeConfig(
            config
                .withAddress(0, getSpareAddress(0))
                .withAddress(1, getSpareAddress(1))
                .withAddress(2, getFormerDirectory().readConfig().getNode(2).address()));
    return LocalCluster.open(path);
  }

  private static void awaitNodeStatus(Transport client, int nodeId) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (client
        .call(nodeId, AdminMethods.GET_NODE_STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .handle((_, failure) -> failure != null)
        .join()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(100);
    }
  }

  private static void assertClientIsRefused(Transport outdatedClient) {
    assertCallIsRefused(outdatedClient, 2, "cluster directory is outdated");
  }

  private static void assertCallIsRefused(Transport transport, int nodeId, String expectedMessage) {
    assertThatThrownBy(
            transport.call(
                    nodeId, AdminMethods.GET_NODE_STATUS, Empty.getDefaultInstance(), TIMEOUT)
                ::join)
        .hasMessageContaining(expectedMessage);
  }

  private static ClusterDirectory getFormerDirectory() {
    return new ClusterDirectory(CLUSTER.resolvePath("former"));
  }

  private static NodeAddress getSpareAddress(int nodeId) {
    return new ClusterDirectory(CLUSTER.resolvePath("spare"))
        .readConfig()
        .getNode(nodeId)
        .address();
  }
}
