package dev.fdrepair.distribution.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.relay.RelayingTransport;
import dev.fdrepair.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose session's node is lost, or cut off from a shard's leader. */
@Timeout(180)
class LostReaderProcessTest {
  private static final int ROW_COUNT = 4_000;

  @Test
  void fragmentEndsWithItsReadersNodeButOutlivesAnIdleReader(@TempDir Path path) throws Exception {
    try (LocalCluster cluster = SharedCluster.startCluster(path);
        SqlClient admin = SqlClient.connect(cluster.getDirectory(), 0, Role.ADMIN)) {
      admin.execute(
          "CREATE TABLE notes (region text, id text, note text, PRIMARY KEY (region, id)) PARTITION BY HASH (region)");
      admin.copyIn(
          "COPY notes FROM STDIN CSV",
          IntStream.range(0, ROW_COUNT)
              .mapToObj(id -> "east,%d,%01000d\n".formatted(id, id))
              .collect(Collectors.joining()));
      try (SqlClient first = openCursor(cluster, 0);
          SqlClient second = openCursor(cluster, 1)) {
        int lostNodeId = countFragments(cluster, 1) == 0 ? 1 : 0;
        // The idle reader's fragment is older, so it would end first if nothing renewed it.
        try (var _ = openCursor(cluster, lostNodeId)) {
          assertThat(countFragments(cluster)).isEqualTo(3);
          cluster.getNode(lostNodeId).kill();
          while (countFragments(cluster) > 1) {
            Thread.sleep(200);
          }
        }

        assertThat((lostNodeId == 0 ? second : first).selectRows("FETCH ALL FROM notes"))
            .hasSize(ROW_COUNT - 1);
      }
      cluster.kill();
    }
  }

  @Test
  void sessionsUseTheNodesRelays(@TempDir Path path) throws Exception {
    ClusterDirectory cluster = LocalCluster.create(path, 1, OptionalInt.empty()).getDirectory();
    try (var node = NodeProcess.start(cluster, 0, path.resolve("data"), false)) {
      assertThat(node.getClient().getTransport()).isInstanceOf(RelayingTransport.class);
    }
  }

  private static SqlClient openCursor(LocalCluster cluster, int nodeId) throws SQLException {
    SqlClient sql = SqlClient.connect(cluster.getDirectory(), nodeId, Role.READER);
    sql.execute("BEGIN");
    sql.execute(
        "DECLARE notes CURSOR FOR SELECT upper(note) FROM notes WHERE region = 'east' AND id::int >= 0");
    assertThat(sql.selectRows("FETCH 1 FROM notes")).hasSize(1);
    return sql;
  }

  private static int countFragments(LocalCluster cluster) throws IOException {
    return countFragments(cluster, 0) + countFragments(cluster, 1) + countFragments(cluster, 2);
  }

  private static int countFragments(LocalCluster cluster, int nodeId) throws IOException {
    var process = cluster.getNode(nodeId).findProcess();
    if (process.isEmpty()) {
      return 0;
    }
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.get().pid(), "task"))) {
      return (int) threads.filter(LostReaderProcessTest::isFragmentThread).count();
    }
  }

  private static boolean isFragmentThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"), UTF_8).startsWith("sql-fragment");
    } catch (IOException _) {
      return false;
    }
  }
}
