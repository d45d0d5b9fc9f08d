package dev.fdrepair.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.Schema;
import dev.fdrepair.server.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads that overlap with the application of a write, on real threads of a node in this process.
 */
@Timeout(120)
class ConcurrentReadProcessTest {
  private static final int READER_COUNT = 3;
  private static final int WRITE_COUNT = 500;
  private static final Key KEY = Key.of("key");

  /** A point read fetches this many columns from the store in several calls. */
  private static final List<String> VALUE_COLUMNS =
      IntStream.range(0, 100).mapToObj(index -> "column" + index).toList();

  @AutoClose private static NodeProcess node;
  private static Table table;

  private volatile int acknowledgedValue;
  private volatile boolean isWriterFinished;

  @BeforeAll
  static void startNode(@TempDir Path directory) {
    var cluster = LocalCluster.create(directory, 1, OptionalInt.empty()).getDirectory();
    node = NodeProcess.start(cluster, 0, directory.resolve("data"), false);
    var schema =
        Schema.of(
            Stream.concat(Stream.of("id"), VALUE_COLUMNS.stream()).toList(),
            List.of("id"),
            List.of());
    FdRepairClient client = node.getClient();
    table = client.openTable(client.getAdminClient().createTable("counters", schema));
  }

  @Test
  void pointReadIsNeitherTornNorStale() {
    checkReadsDuringWrites(() -> table.get(KEY).stream().toList());
  }

  @Test
  void indexLookupIsNeitherTornNorStale() {
    Scan scan = Scan.ALL.withFilter(Filter.equalTo("id", "key"));
    checkReadsDuringWrites(() -> table.tryIndexLookup(scan).orElseThrow());
  }

  private void checkReadsDuringWrites(Supplier<List<Row>> reader) {
    replaceRow(0);
    List<CompletableFuture<Void>> readerTasks = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
      for (int i = 0; i < READER_COUNT; i++) {
        readerTasks.add(CompletableFuture.runAsync(() -> checkReads(reader), executor));
      }
      try {
        IntStream.rangeClosed(1, WRITE_COUNT).forEach(this::replaceRow);
      } finally {
        isWriterFinished = true;
      }
    }
    readerTasks.forEach(CompletableFuture::join);
  }

  /** The row is absent or has mixed values only while this one command is being applied. */
  private void replaceRow(int value) {
    Mutation put = Mutation.put(KEY);
    VALUE_COLUMNS.forEach(column -> put.set(column, Integer.toString(value)));
    assertThat(table.writeAll(List.of(Mutation.delete(KEY).orSkip(), put)).isApplied()).isTrue();
    acknowledgedValue = value;
  }

  private void checkReads(Supplier<List<Row>> reader) {
    int value = 0;
    do {
      int minValue = Math.max(value, acknowledgedValue);
      List<Row> rows = reader.get();
      assertThat(rows).hasSize(1);
      var distinctCells = VALUE_COLUMNS.stream().map(rows.getFirst()::getText).distinct().toList();
      assertThat(distinctCells).hasSize(1);
      value = Integer.parseInt(distinctCells.getFirst());
      assertThat(value).isGreaterThanOrEqualTo(minValue);
    } while (!isWriterFinished);
  }
}
