package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import dev.fdrepair.client.admin.AdminMethods;
import dev.fdrepair.client.admin.LoadOperation;
import dev.fdrepair.client.controller.proto.OperationId;
import dev.fdrepair.client.load.LoadMethods;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.client.load.proto.OpenShardRequest;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A client's pins and loads last for as long as that client holds them. */
class ClientLifetimeTest {
  /** Enough for a complete segment in each of two shards. */
  private static final int ROW_COUNT = 1_400_000;

  @Test
  void deposedLeaderThatResumesReleasesNoPinnedVersion() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadRows(List.of("id", "city"), List.of(List.of("1", "old")));
      TableView view = fixture.client.openTable(TABLE).pinVersion();
      fixture.loadRows(List.of("id", "city"), List.of(List.of("1", "new")));

      fixture.cluster.getProcess(0).getScheduler().pause();
      fixture.simulation.getNetwork().isolateEndpoint(0);
      fixture.simulation.runFor(Duration.ofSeconds(35));
      fixture.simulation.getNetwork().healPartition();
      fixture.cluster.getProcess(0).getScheduler().resume();
      fixture.simulation.runFor(Duration.ofSeconds(10));

      assertThat(view.get(Key.of("1")).orElseThrow().getText("city")).isEqualTo("old");
      assertThat(view.count(Filter.ALL)).isOne();
    }
  }

  @Test
  void operationIdDoesNotSufficeToEndALoad() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(1);
      LoadOperation load = fixture.admin.beginLoad(TABLE);
      OperationId id = OperationId.newBuilder().setId(load.getOperationId()).build();

      for (String name :
          List.of(
              AdminMethods.COMMIT_LOAD.name(),
              AdminMethods.ABORT_LOAD.name(),
              AdminMethods.RENEW_LOAD.name())) {
        Method<OperationId, Empty> method =
            Method.of(name, Role.WRITER, OperationId.parser(), Empty.parser());
        assertThatThrownBy(() ->
                fixture
                    .client
                    .getEnvironment()
                    .scheduler()
                    .await(fixture.client.getControllerClient().callLeader(method, id)))
            .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
      }

      OpenShardRequest.Builder request = OpenShardRequest.newBuilder();
      request
          .getPlanBuilder()
          .setSchema(load.getTable().getSchema())
          .addColumns(0)
          .getIdBuilder()
          .setTableId(load.getTable().getTableId())
          .setOperationId(id.getId())
          .setAttempt(1);
      assertThatThrownBy(() ->
              fixture
                  .client
                  .getEnvironment()
                  .scheduler()
                  .await(
                      fixture
                          .client
                          .getTransport()
                          .call(0, LoadMethods.OPEN_SHARD, request.build(), Duration.ofSeconds(1))))
          .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);

      assertThat(load.commit().getVersion()).isEqualTo(2);
    }
  }

  @Test
  void loadThatTakesOverAnHourKeepsItsSegments() {
    try (var fixture = new ClusterFixture(1, 1)) {
      var source = new SlowSource(fixture.client.getEnvironment().scheduler(), new AtomicInteger());

      var _ =
          fixture
              .client
              .getLoader()
              .loadRows(LoadRequest.of(TABLE, List.of("id"), List.of()), source, _ -> {});

      assertThat(source.readCount()).hasValue(1);
      assertThat(fixture.client.openTable(TABLE).count(Filter.ALL)).isEqualTo(ROW_COUNT);
    }
  }

  private record SlowSource(Scheduler scheduler, AtomicInteger readCount) implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return List.of("id");
    }

    @Override
    public int getSplitCount() {
      return 1;
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      readCount.incrementAndGet();
      var builder = new RowBuilder(1);
      for (int row = 1; row <= ROW_COUNT; row++) {
        builder.addCell(Value.of(Integer.toString(row)));
        builder.emitRow(sink, row);
      }
      scheduler.sleep(Duration.ofMinutes(62));
    }
  }
}
