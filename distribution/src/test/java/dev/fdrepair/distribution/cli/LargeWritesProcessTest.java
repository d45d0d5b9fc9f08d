package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeWritesProcessTest {
  private static final NodeOptions OPTIONS = NodeOptions.TEMPORARY.withHeapBytes(128 << 20);
  private static final List<String> COLUMNS =
      IntStream.range(0, 140).mapToObj(column -> "c" + column).toList();
  private static final int CLIENT_COUNT = 8;
  private static final int WRITE_COUNT = 24;
  private static final int ROWS_PER_WRITE = 10_000;

  @Test
  void concurrentWritesOfTheMostCellsEndNoNodeAndSurviveARestart(@TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster = LocalCluster.create(directory, 3, OptionalInt.empty())) {
      cluster.start(OPTIONS);
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        client
            .getAdminClient()
            .createTable("t", Schema.of(COLUMNS, COLUMNS.subList(0, 2), COLUMNS.subList(0, 1)));
        Table table = client.openTable("t").withTimeout(Duration.ofMinutes(3));

        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(writer ->
                CompletableFuture.runAsync(
                    () -> {
                      for (int partition = writer;
                          partition < WRITE_COUNT;
                          partition += CLIENT_COUNT) {
                        writePartition(table, partition);
                      }
                    },
                    Thread::startVirtualThread))
            .toList()
            .forEach(CompletableFuture::join);
        cluster.getNodes().forEach(LocalNode::kill);
        cluster.start(OPTIONS);

        assertThat(table.count(Filter.ALL)).isEqualTo((long) WRITE_COUNT * ROWS_PER_WRITE);
      }
      cluster
          .getNodes()
          .forEach(
              node -> assertThat(node.getLogFile()).content().doesNotContain("OutOfMemoryError"));
    }
  }

  private static void writePartition(Table table, int partition) {
    List<Mutation> mutations =
        IntStream.range(0, ROWS_PER_WRITE)
            .mapToObj(row ->
                Mutation.put(Key.of(Integer.toString(partition, Character.MAX_RADIX), "" + row)))
            .toList();
    mutations.forEach(
        mutation -> COLUMNS.stream().skip(2).forEach(column -> mutation.set(column, null)));
    assertThat(table.writeAll(mutations).isApplied()).isTrue();
  }
}
