package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.cli.report.HtmlReport;
import dev.fdrepair.client.PassLog;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.operation.proto.StepRequest;
import dev.fdrepair.server.shard.proto.OperationCounts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The shards have released a snapshot that the catalog lists, as they can while a report is
 * written.
 */
class ReleasedSnapshotTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Method<StepRequest, OperationCounts> RUN_STEP =
      Method.of("operation.runStep", Role.NODE, StepRequest.parser(), OperationCounts.parser());

  private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private Table table;

  @BeforeEach
  void releaseSnapshotOnShards() {
    fixture.loadDirtyTable(12);
    var _ = fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());
    table = fixture.client.openTable(TABLE);
    var request = StepRequest.newBuilder().setTimeoutMillis(TIMEOUT.toMillis());
    IntStream.range(0, table.getShardCount()).forEach(request::addShards);
    request
        .getCommandBuilder()
        .getRetainBuilder()
        .setTableId(table.getDescriptor().getTableId())
        .getRetentionBuilder()
        .setSequence(Long.MAX_VALUE);
    var process = fixture.cluster.getProcess(0);
    var _ =
        fixture
            .client
            .getEnvironment()
            .scheduler()
            .await(process.getTransport().call(0, RUN_STEP, request.build(), TIMEOUT));
    assertThatThrownBy(() -> table.openBeforePass(1).get(Key.of("0")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_EXPIRED);
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void reportShowsTheLiveRows(@TempDir Path directory) {
    Path file = directory.resolve("report.html");

    HtmlReport.writeReport(
        fixture.client, PassLog.openLog(fixture.client, table, 1), file, /* showsCommands= */ true);

    assertThat(file).content().contains("unchanged cells are shown as they are now");
  }
}
