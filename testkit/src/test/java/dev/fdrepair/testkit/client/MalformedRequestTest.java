package dev.fdrepair.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.FilterExpression;
import dev.fdrepair.client.table.proto.GetRequest;
import dev.fdrepair.client.table.proto.LookupRequest;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.client.table.proto.WriteId;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Sends randomly damaged row requests to a simulated node. */
class MalformedRequestTest {
  private static final int REQUEST_COUNT = 1_500;
  private static final Schema SCHEMA = Schema.of(List.of("id", "city"), List.of("id"), List.of());
  private static final Key KEY = Key.of("1");
  private static final ByteString CELLS = CellWriter.encodeCells(KEY.values());
  private static final FilterExpression FILTER =
      FilterExpression.newBuilder()
          .addOperands(
              FilterExpression.newBuilder()
                  .setOperator(FilterExpression.Operator.LESS)
                  .setColumn(1)
                  .setNumeric(true)
                  .addValues(ByteString.copyFromUtf8("1e9")))
          .build();

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 1, 100);
  private final FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
  private final Table table =
      client.openTable(client.getAdminClient().createTable("contacts", SCHEMA));
  private final ViewSelector view =
      ViewSelector.newBuilder()
          .setTableId(table.getDescriptor().getTableId())
          .setVersion(1)
          .build();

  @AfterEach
  void checkThatTheShardStillServes() {
    try (simulation) {
      table.put(KEY, Map.of("city", "Boston"));
      assertThat(table.get(KEY).orElseThrow().getText("city")).isEqualTo("Boston");
    }
  }

  @Test
  void aDamagedWriteIsExecutedOrRefused() {
    var mutation =
        RowMutation.newBuilder().setKey(CELLS).addColumns(1).setCells(CELLS).setCondition(FILTER);
    var request =
        WriteRequest.newBuilder()
            .setShard(table.getShard(KEY))
            .setTableId(view.getTableId())
            .addMutations(mutation)
            .addMutations(mutation.setKind(RowMutation.Kind.UPDATE));
    sendDamagedRequests(
        RowMethods.WRITE_ROWS,
        index -> request.setId(WriteId.newBuilder().setClientId(index)).build());
  }

  @Test
  void aDamagedReadIsExecutedOrRefused() {
    table.put(KEY, Map.of("city", "5"));
    int shard = table.getShard(KEY);
    sendDamagedRequests(
        RowMethods.GET_ROWS,
        _ ->
            GetRequest.newBuilder()
                .setShard(shard)
                .setView(view)
                .addKeys(CELLS)
                .addColumns(1)
                .build());
    sendDamagedRequests(
        RowMethods.LOOK_UP_ROWS,
        _ ->
            LookupRequest.newBuilder()
                .setScan(
                    ScanRequest.newBuilder()
                        .setShard(shard)
                        .setView(view)
                        .addColumns(1)
                        .setFilter(FILTER)
                        .setLimit(9))
                .addOtherShards(shard)
                .build());
    sendDamagedRequests(
        RowMethods.START_SCAN,
        _ ->
            ScanRequest.newBuilder()
                .setShard(shard)
                .setView(view)
                .addColumns(1)
                .setFilter(FILTER)
                .setLimit(9)
                .build());
  }

  private <Q extends MessageLite> void sendDamagedRequests(
      Method<Q, ?> method, IntFunction<Q> requests) {
    int refusalCount = 0;
    for (int index = 0; index < REQUEST_COUNT; index++) {
      byte[] bytes = requests.apply(index).toByteArray();
      int offset = random.nextInt(bytes.length);
      bytes[offset] = (byte) (bytes[offset] ^ (1 << random.nextInt(Byte.SIZE)));
      try {
        client
            .getEnvironment()
            .scheduler()
            .await(
                cluster
                    .getProcess(0)
                    .getDispatcher()
                    .dispatch(method.id(), Role.WRITER, ByteString.copyFrom(bytes)));
      } catch (FdRepairException refusal) {
        assertThat(refusal.getCode())
            .as(refusal.getMessage())
            .isIn(
                ErrorCode.INVALID_INPUT,
                ErrorCode.TABLE_NOT_FOUND,
                ErrorCode.VERSION_EXPIRED,
                ErrorCode.NOT_LEADER);
        refusalCount++;
      }
    }
    assertThat(refusalCount).isStrictlyBetween(0, REQUEST_COUNT);
  }
}
