package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.report.ReviewPage;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.NodeProcess;
import dev.fdrepair.testkit.history.JdbcConnections;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.DriverManager;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP endpoint, and how both endpoints behave with TLS and without a quorum. */
@Timeout(120)
class EndpointsProcessTest {
  @RegisterExtension static final SharedCluster CLUSTER = new SharedCluster();

  /** Resolves to 127.0.0.1, but is not a canonical literal, so it requires TLS. */
  private static final String TLS_HOST = "127.1";

  @Test
  void metricsReportLatencyReplicasAndPassesWithoutCellValues() throws Exception {
    CLUSTER.createDirtyTable("measured");
    CLUSTER.repairTable("measured");

    assertThat(requestAsReader(CLUSTER.getDirectory(), "/metrics"))
        .contains(
            "fdrepair_request_latency_seconds_bucket{method=\"sql.execute\",outcome=\"success\"",
            "fdrepair_replica_active{group=\"shard-0\"} 1",
            "fdrepair_pass_phase{phase=\"idle\",table=\"measured\"} 1",
            "fdrepair_last_committed_pass_age_seconds{table=\"measured\"}",
            "fdrepair_last_committed_pass_rewrites{table=\"measured\"} 1",
            "fdrepair_last_committed_pass_decisions{table=\"measured\"} 1")
        .doesNotContain("Bost");
  }

  @Test
  void dryRunsAndDeletionsDoNotHideAMissingRepair() throws Exception {
    CLUSTER.createDirtyTable("failing");
    CLUSTER.repairTable("failing");
    try (var client = FdRepairClient.connect(CLUSTER.getDirectory().path(), Role.ADMIN)) {
      PassClient passes = client.getPassClient();
      client.getAdminClient().setRules("failing", "zip -> id\nprotect zip");
      assertThat(passes.repairTable("failing", PassOptions.getDefaultInstance()).getState())
          .isEqualTo(Pass.State.ABORTED);
      client.getAdminClient().setRules("failing", "zip -> city");
      var _ = passes.repairTable("failing", PassOptions.newBuilder().setDryRun(true).build());
      passes.deletePassesBefore("failing", 2);
    }

    assertThat(requestAsReader(CLUSTER.getDirectory(), "/metrics"))
        .contains(
            "fdrepair_last_committed_pass_age_seconds{table=\"failing\"}",
            "fdrepair_last_pass_aborted{table=\"failing\"} 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/metrics", "/health"})
  void httpRequiresAPassword(String path) throws IOException {
    assertThat(sendRequest(openHttpSocket(CLUSTER.getDirectory()), path, "wrong"))
        .startsWith("HTTP/1.1 401");
    assertThat(requestAsReader(CLUSTER.getDirectory(), path)).startsWith("HTTP/1.1 200");
  }

  @Test
  void pipelinedExpectationsGetOneResponse() throws IOException {
    try (Socket socket = openHttpSocket(CLUSTER.getDirectory())) {
      socket
          .getOutputStream()
          .write("POST /health HTTP/1.1\r\nExpect: x\r\n\r\n".repeat(10).getBytes(UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsOnlyOnce("HTTP/1.1 417");
    }
  }

  @Test
  void idleSocketsWithoutAPasswordExcludeNoClient() throws Exception {
    NodeAddress address = CLUSTER.getDirectory().readConfig().getNode(0).address();
    try (var sockets = Closer.create()) {
      for (int index = 0; index < 600; index++) {
        sockets.register(new Socket(InetAddress.getLoopbackAddress(), address.getHttpPort()));
        sockets.register(new Socket(InetAddress.getLoopbackAddress(), address.getSqlPort()));
      }

      assertThat(requestAsReader(CLUSTER.getDirectory(), "/health")).startsWith("HTTP/1.1 200");
      try (SqlClient sql = SqlClient.connect(CLUSTER.getDirectory(), 0, Role.READER)) {
        assertThat(sql.selectRows("SELECT current_user")).containsExactly("reader");
      }
    }
  }

  /** One failed thread creation would disable the scheduler of virtual threads until a restart. */
  @Test
  void neitherEndpointStartsTheVirtualThreadScheduler(@TempDir Path path) throws Exception {
    try (LocalCluster cluster = SharedCluster.startCluster(path);
        SqlClient sql = SqlClient.connect(cluster.getDirectory(), 0, Role.READER)) {
      assertThat(sql.selectRows("SELECT current_user")).containsExactly("reader");
      assertThat(requestAsReader(cluster.getDirectory(), "/metrics")).startsWith("HTTP/1.1 200");

      Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
      long pid = cluster.getNode(0).findProcess().orElseThrow().pid();
      Process threadDump =
          new ProcessBuilder(jcmd.toString(), Long.toString(pid), "Thread.print").start();

      assertThat(new String(threadDump.getInputStream().readAllBytes(), UTF_8))
          .contains("sql-session")
          .doesNotContain("VirtualThread-unblocker");
    }
  }

  @Test
  void bothEndpointsRequireTlsBeyondLoopback(@TempDir Path path) throws Exception {
    ClusterDirectory cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    String url = JdbcConnections.getUrl(cluster, 0);
    ClusterConfig config = cluster.readConfig();
    cluster.writeConfig(
        config.withAddress(0, new NodeAddress(TLS_HOST, config.getNode(0).address().port())));
    SSLContext tls =
        ((JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(cluster.getCertificateFile().toFile())
                    .build())
            .context();

    try (NodeProcess node = startAndDeletePrivateKey(cluster);
        var sql =
            new SqlClient(
                JdbcConnections.connect(
                    cluster,
                    url + "?sslmode=verify-full&sslrootcert=" + cluster.getCertificateFile(),
                    Role.READER))) {
      assertThat(sql.selectRows("SELECT current_user")).containsExactly("reader");
      SqlClient.assertSqlState(
          "28000", () -> JdbcConnections.connect(cluster, url + "?sslmode=disable", Role.READER));
      assertThat(requestAsReader(cluster, "/metrics")).doesNotContain("HTTP");
      Socket tlsSocket =
          tls.getSocketFactory().createSocket(openHttpSocket(cluster), null, 0, true);
      assertThat(sendRequest(tlsSocket, "/metrics", cluster.readPassword(Role.READER)))
          .startsWith("HTTP/1.1 200");
      node.registerPage("/review", new ReviewPage(node.getClient()));
      assertDecisionCanBeAccepted(cluster, tls);
    }
  }

  private static void assertDecisionCanBeAccepted(ClusterDirectory cluster, SSLContext tls)
      throws IOException {
    try (var client = FdRepairClient.connect(cluster.path(), Role.ADMIN)) {
      Table table =
          client.openTable(
              client
                  .getAdminClient()
                  .createTable(
                      "towns", Schema.of(List.of("id", "zip", "city"), List.of("id"), List.of())));
      for (String id : List.of("1", "2", "3")) {
        table.put(Key.of(id), Map.of("zip", "02134", "city", id.equals("3") ? "Bostn" : "Boston"));
      }
      client.getAdminClient().setRules("towns", "zip -> city");
      var _ = client.getPassClient().repairTable("towns", PassOptions.getDefaultInstance());
      String form =
          ReviewPageProcessTest.readForm(
              requestAsAdmin(cluster, tls, "GET /review?table=towns", ""));

      assertThat(requestAsAdmin(cluster, tls, "POST /review", form + "&action=accept"))
          .startsWith("HTTP/1.1 303")
          .containsIgnoringCase("location: /review?table=towns");
      assertThat(client.getPassClient().getReviewState("towns", 1).getAcceptedDecisionIdsList())
          .hasSize(1);
    }
  }

  private static String requestAsAdmin(
      ClusterDirectory cluster, SSLContext tls, String methodAndPath, String body)
      throws IOException {
    try (Socket socket =
        tls.getSocketFactory().createSocket(openHttpSocket(cluster), null, 0, true)) {
      String credentials =
          Base64.getEncoder()
              .encodeToString(("admin:" + cluster.readPassword(Role.ADMIN)).getBytes(UTF_8));
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(methodAndPath, credentials, body.length(), body)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void passwordChangesOnBothEndpointsWithoutARestart(@TempDir Path path) throws Exception {
    ClusterDirectory cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    String oldPassword = cluster.readPassword(Role.READER);
    String url = JdbcConnections.getUrl(cluster, 0);

    try (var _ = NodeProcess.start(cluster, 0, path.resolve("data"), false)) {
      DriverManager.getConnection(url, "reader", oldPassword).close();
      Files.writeString(path.resolve("reader.alternate.password"), "changed");
      awaitHttpStatus(cluster, "changed", 200);
      DriverManager.getConnection(url, "reader", oldPassword).close();
      DriverManager.getConnection(url, "reader", "changed").close();

      Files.move(
          path.resolve("reader.alternate.password"),
          path.resolve("reader.password"),
          StandardCopyOption.REPLACE_EXISTING);
      awaitHttpStatus(cluster, oldPassword, 401);
      assertThatThrownBy(() -> DriverManager.getConnection(url, "reader", oldPassword))
          .hasMessageContaining("password authentication failed");
      DriverManager.getConnection(url, "reader", "changed").close();
    }
  }

  private static void awaitHttpStatus(ClusterDirectory cluster, String password, int status)
      throws Exception {
    while (!sendRequest(openHttpSocket(cluster), "/metrics", password)
        .startsWith("HTTP/1.1 " + status)) {
      Thread.sleep(50);
    }
  }

  @Test
  void clusterStatusNamesACertificateThatTheNodeDoesNotHave(
      @TempDir Path path, @TempDir Path otherPath) throws Exception {
    ClusterDirectory cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    ClusterConfig config = cluster.readConfig();
    cluster.writeConfig(
        config.withAddress(0, new NodeAddress(TLS_HOST, config.getNode(0).address().port())));
    ClusterDirectory other = ClusterDirectory.create(otherPath, config.nodes());

    try (var _ = NodeProcess.start(cluster, 0, path.resolve("data"), false)) {
      Files.writeString(cluster.getCertificateFile(), Files.readString(other.getCertificateFile()));

      try (var client = FdRepairClient.connect(path, Role.READER)) {
        assertThatThrownBy(client.getAdminClient()::getClusterStatus)
            .hasMessageContaining("cluster.crt");
      }
    }
  }

  @Test
  void withoutAQuorumHealthFailsAndAWriteHasAnUnknownOutcome(@TempDir Path path) throws Exception {
    try (LocalCluster cluster = SharedCluster.startCluster(path);
        SqlClient sql = SqlClient.connect(cluster.getDirectory(), 0, Role.ADMIN)) {
      sql.execute("CREATE TABLE notes (id text PRIMARY KEY)");
      sql.execute("INSERT INTO notes VALUES (1)");
      // A stopped process keeps its connections, so the write is sent whichever node leads.
      for (int nodeId = 1; nodeId <= 2; nodeId++) {
        long pid = cluster.getNode(nodeId).findProcess().orElseThrow().pid();
        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor()).isZero();
      }

      sql.assertFailure("40003", "DELETE FROM notes WHERE id = 1");
      assertThat(requestAsReader(cluster.getDirectory(), "/health")).startsWith("HTTP/1.1 503");
      cluster.kill();
    }
  }

  /** The node must have read the key at start-up. */
  private static NodeProcess startAndDeletePrivateKey(ClusterDirectory cluster) throws IOException {
    NodeProcess node = NodeProcess.start(cluster, 0, cluster.path().resolve("data"), false);
    Files.delete(cluster.getPrivateKeyFile());
    return node;
  }

  private static String requestAsReader(ClusterDirectory cluster, String path) throws IOException {
    return sendRequest(openHttpSocket(cluster), path, cluster.readPassword(Role.READER));
  }

  private static Socket openHttpSocket(ClusterDirectory cluster) throws IOException {
    return new Socket(
        InetAddress.getLoopbackAddress(), cluster.readConfig().getNode(0).address().getHttpPort());
  }

  private static String sendRequest(Socket socket, String path, String password)
      throws IOException {
    try (socket) {
      String credentials =
          Base64.getEncoder().encodeToString(("reader:" + password).getBytes(UTF_8));
      socket
          .getOutputStream()
          .write(
              "GET %s HTTP/1.1\r\nAuthorization: Basic %s\r\n\r\n"
                  .formatted(path, credentials)
                  .getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
