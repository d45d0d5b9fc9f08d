package dev.fdrepair.testkit.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSink;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.testkit.local.HeapRowBatch;
import dev.fdrepair.testkit.scenario.SimulatedCluster;
import dev.fdrepair.testkit.sim.Simulation;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the rewrite log of a simulated cluster, with real storage and Raft, with the reference.
 */
class ClusterRepairPropertyTest {
  private static final String TABLE_NAME = "random";
  private static final int SNAPSHOT_INTERVAL = 200;
  private static final int MAX_NODE_COUNT = 7;

  private record TableSource(RandomTable table) implements RowSource {
    @Override
    public List<String> getColumnNames() {
      return table.schema().columnNames();
    }

    @Override
    public int getSplitCount() {
      return 1;
    }

    @Override
    public void readSplit(int split, RowSink sink) {
      var builder = new RowBuilder(table.schema().getColumnCount());
      for (int row = 0; row < table.rows().size(); row++) {
        Stream.of(table.rows().get(row)).forEach(builder::addCell);
        builder.emitRow(sink, row + 1L);
      }
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, RepairPropertyTest.SEED_COUNT / 5);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void committedLogEqualsReference(int seed) {
    RandomTable table = RandomTable.generateTable(seed).removeRules("protect|-> c0|prefer edits");
    RepairPolicy policy = seed % 3 == 0 ? RepairPolicy.MERGE : RepairPolicy.GUARDED;
    Set<LogLine> expected;
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      expected =
          table.computeExpectedLog(
              HeapRowBatch.of(table.schema().getColumnCount(), table.rows()), policy, scheduler);
    }

    try (var simulation = new Simulation(seed)) {
      var cluster = new SimulatedCluster(simulation, 1 + seed % MAX_NODE_COUNT, SNAPSHOT_INTERVAL);
      cluster.awaitReady();
      FdRepairClient client = cluster.connectClient(cluster.startClientProcess());
      var _ =
          client
              .getLoader()
              .loadRows(
                  LoadRequest.of(TABLE_NAME, List.of("c0"), List.of()),
                  new TableSource(table),
                  _ -> {});
      client.getAdminClient().setRules(TABLE_NAME, table.rulesText());

      Pass pass =
          client
              .getPassClient()
              .repairTable(
                  TABLE_NAME,
                  PassOptions.newBuilder()
                      .putTuning("balance", Boolean.toString(seed % 4 > 0))
                      .setPolicy(PassOptions.Policy.valueOf(policy.name()))
                      .build());

      assertThat(pass.getState()).isEqualTo(Pass.State.COMMITTED);
      assertThat(
              Streams.stream(
                      client.openTable(TABLE_NAME).getRewriteLog().readPass(pass.getNumber()))
                  .map(LogLine::new))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(
              client
                  .getPassClient()
                  .verifyTable(TABLE_NAME, pass.getNumber(), _ -> {})
                  .getViolations())
          .isZero();
    }
  }
}
