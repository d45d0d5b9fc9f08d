package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.load.LoadRequest;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.distribution.cli.LimitRequests.Request;
import dev.fdrepair.distribution.cli.LimitTable.Shape;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends every kind of request and job, at the documented limits, to nodes with small heaps. A node
 * may refuse any of them, but must not end. {@code -Dfuzz.seed} selects the data and the order, and
 * {@code -Dheap.shapes} the tables: {@code all}, or names separated by commas.
 */
class HeapLimitProcessTest {
  private static final String DONE = "succeeded";
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final long HEAP_BYTES = Long.getLong("heap.mebibytes", 128) << 20;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;
  private final List<String> outcomes = new ArrayList<>();

  static Stream<Shape> listShapes() {
    String names = System.getProperty("heap.shapes", "SHARED_DEPENDENT");
    return names.equals("all")
        ? Stream.of(Shape.values())
        : Splitter.on(',').splitToStream(names).map(Shape::valueOf);
  }

  @ParameterizedTest
  @MethodSource("listShapes")
  void noRequestEndsANode(Shape shape) throws IOException {
    var random = new Random(SEED + shape.name().hashCode());
    LimitTable data = LimitTable.createTable(shape, SEED);
    Path clusterPath = directory.resolve("cluster");
    try (LocalCluster cluster = LocalCluster.create(clusterPath, 3, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(clusterPath, Role.ADMIN)) {
        runRequests(cluster, List.of(new Request("load", 1, () -> createTable(client, data))));
        assertThat(client.getAdminClient().getRules(LimitRequests.TABLE).getText())
            .as("the rules after %s", outcomes)
            .isEqualTo(data.rules());

        var requests = new LimitRequests(directory, client, data, random);
        List<Request> otherRequests = new ArrayList<>(requests.listOtherRequests());
        Collections.shuffle(otherRequests, random);
        for (Request request : Iterables.concat(requests.listPassRequests(), otherRequests)) {
          runRequests(cluster, List.of(request));
        }
        // The pools share the heap, so their consumers must also fit together.
        runRequests(cluster, otherRequests);

        Table table = client.openTable(LimitRequests.TABLE);
        table.put(Key.of("last"), Map.of("c1", "served"));
        assertThat(table.get(Key.of("last"), "c1").orElseThrow().getText("c1")).isEqualTo("served");
        assertThat(outcomes)
            .filteredOn(outcome -> outcome.contains(DONE))
            .hasSizeGreaterThan(outcomes.size() / 4);
        checkNodes(cluster);
      }
    } finally {
      System.out.println(shape + ":\n" + String.join("\n", outcomes));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LONG_VALUE_WINS_A_LARGE_GROUP", "LARGEST_REFERENCE"})
  void passWhoseRewritesOutgrowTheHeapEndsNoNode(Shape shape) throws IOException {
    LimitTable data = LimitTable.createTable(shape, SEED);
    Path clusterPath = directory.resolve("cluster");
    try (LocalCluster cluster = LocalCluster.create(clusterPath, 3, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(clusterPath, Role.ADMIN)) {
        createTable(client, data);
        var requests = new LimitRequests(directory, client, data, new Random(SEED));

        runRequests(cluster, List.of(requests.listPassRequests().getFirst()));

        assertThat(outcomes.getLast()).containsAnyOf(DONE, "memory budget", "timeout");
      }
    }
  }

  /** Each of the node's rows is in 40 groups, and has a dispute in about 30 columns of each. */
  @Test
  void checkOfVeryDirtyRowsUnderTheMostRulesEndsNoNode() throws IOException {
    var data =
        new LimitTable(
            667,
            91,
            LimitTable.createTable(Shape.MOST_RULES, SEED).rules(),
            (row, column) ->
                column > 1 && Math.floorMod(Hashes.mixBits(SEED + 4_099L * row + column), 5) == 0
                    ? "wrong" + row
                    : "v" + row / 4);
    try (LocalCluster cluster = LocalCluster.create(directory, 1, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        createTable(client, data);

        runRequests(
            cluster,
            List.of(
                new Request(
                    "check",
                    1,
                    () -> client.getPassClient().checkTable(LimitRequests.TABLE, _ -> {}))));

        assertThat(outcomes.getLast()).contains(DONE);
      }
    }
  }

  /** The rewrites of the one group have 100 MiB. */
  @Test
  void mergeThatCopiesALongValueIntoALargeGroupCommits() throws IOException {
    LimitTable shape = LimitTable.createTable(Shape.LONG_VALUE_WINS_A_LARGE_GROUP, SEED);
    try (LocalCluster cluster = LocalCluster.create(directory, 1, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        createTable(client, new LimitTable(100, shape.columnCount(), shape.rules(), shape.cells()));

        Pass pass =
            client
                .getPassClient()
                .repairTable(
                    LimitRequests.TABLE,
                    PassOptions.newBuilder()
                        .setPolicy(PassOptions.Policy.MERGE)
                        .setMaxRewriteShare(1)
                        .build());

        assertThat(pass.getAbortReason()).isEmpty();
        assertThat(pass.getStatistics().getRewrites()).isEqualTo(99);
      }
    }
  }

  /** Each rewrite has 1 MiB in its old value, its new value and each of three top values. */
  @Test
  void mergeOfManyDistinctValuesOfTheMaximumLengthEndsNoNode() throws IOException {
    var data =
        new LimitTable(
            9_110,
            3,
            "c1 -> c2",
            (row, column) ->
                row < 9_000
                    ? "v" + row / 3
                    : column == 1 ? "key" : Integer.toString(row).repeat(1 << 18));
    PassOptions options =
        PassOptions.newBuilder()
            .setPolicy(PassOptions.Policy.MERGE)
            .setDryRun(true)
            .setMaxRewriteShare(1)
            .build();
    try (LocalCluster cluster = LocalCluster.create(directory, 3, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        createTable(client, data);

        Pass pass = client.getPassClient().repairTable(LimitRequests.TABLE, options);

        assertThat(pass.getAbortReason()).matches("|.*exceeds the memory budget.*");
        outcomes.add("merge");
        checkNodes(cluster);
      }
    }
  }

  @Test
  void mergeOfValuesOfTheMaximumLengthCommitsWithOneNodeDown() throws IOException {
    var data =
        new LimitTable(
            3_070,
            3,
            "c1 -> c2",
            (row, column) ->
                row < 3_000 ? "v" + row / 5 : column == 1 ? "key" : createRandomCell(row));
    PassOptions options =
        PassOptions.newBuilder().setPolicy(PassOptions.Policy.MERGE).setMaxRewriteShare(1).build();
    try (LocalCluster cluster = LocalCluster.create(directory, 3, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        createTable(client, data);
        cluster.getNodes().getLast().kill();

        Pass pass = client.getPassClient().repairTable(LimitRequests.TABLE, options);

        assertThat(pass.getAbortReason()).isEmpty();
      }
    }
  }

  private static String createRandomCell(int seed) {
    byte[] bytes = new byte[1 << 19];
    new Random(seed).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  @Test
  void verificationOfWideRowsOnManyCoresSucceeds() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(directory, 1, OptionalInt.empty())) {
      cluster.start(
          NodeOptions.TEMPORARY
              .withHeapBytes(HEAP_BYTES)
              .withJvmOptions(List.of("-XX:ActiveProcessorCount=16")));
      try (var client = FdRepairClient.connect(directory, Role.ADMIN)) {
        createTable(client, LimitTable.createTable(Shape.WIDE_ROWS, SEED));

        runRequests(
            cluster,
            List.of(
                new Request(
                    "verify",
                    1,
                    () -> client.getPassClient().verifyTable(LimitRequests.TABLE, 0, _ -> {}))));

        assertThat(outcomes.getLast()).contains(DONE);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"check, 3, 50", "files on nodes, 1, 110"})
  void requestOnWideRowsSucceeds(String requestName, int nodeCount, int rowCount)
      throws IOException {
    LimitTable shape = LimitTable.createTable(Shape.WIDE_ROWS, SEED);
    var data = new LimitTable(rowCount, shape.columnCount(), shape.rules(), shape.cells());
    Path clusterPath = directory.resolve("cluster");
    try (LocalCluster cluster = LocalCluster.create(clusterPath, nodeCount, OptionalInt.empty())) {
      cluster.start(NodeOptions.TEMPORARY.withHeapBytes(HEAP_BYTES));
      try (var client = FdRepairClient.connect(clusterPath, Role.ADMIN)) {
        createTable(client, data);
        var requests = new LimitRequests(directory, client, data, new Random(SEED));

        runRequests(
            cluster,
            requests.listOtherRequests().stream()
                .filter(request -> request.name().equals(requestName))
                .toList());

        assertThat(outcomes.getLast()).contains(DONE);
      }
    }
  }

  private static void createTable(FdRepairClient client, LimitTable data) {
    if (data.rules().contains(" from ")) {
      loadTable(client, LimitTable.REFERENCE_NAME, LimitTable.REFERENCE);
    }
    loadTable(client, LimitRequests.TABLE, data);
    client.getAdminClient().setRules(LimitRequests.TABLE, data.rules());
  }

  private static void loadTable(FdRepairClient client, String name, LimitTable data) {
    client.getLoader().loadRows(LoadRequest.of(name, List.of("id"), List.of()), data, _ -> {});
  }

  private void runRequests(LocalCluster cluster, List<Request> requests) throws IOException {
    String name = requests.size() == 1 ? requests.getFirst().name() : "all requests at once";
    long startNanos = System.nanoTime();
    List<CompletableFuture<String>> clients =
        requests.stream()
            .flatMap(request ->
                Collections.nCopies(requests.size() == 1 ? request.clientCount() : 1, request)
                    .stream())
            .map(request ->
                CompletableFuture.supplyAsync(
                    () -> describeOutcome(request), Thread::startVirtualThread))
            .toList();
    CompletableFuture<?> all = CompletableFuture.allOf(clients.toArray(CompletableFuture[]::new));
    outcomes.add(name);
    while (!all.isDone()) {
      all.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
      checkNodes(cluster);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as(name)
          .isLessThan(REQUEST_TIMEOUT);
    }
    outcomes.add(
        "%s, %d ms: %s"
            .formatted(
                outcomes.removeLast(),
                (System.nanoTime() - startNanos) / 1_000_000,
                clients.stream().map(CompletableFuture::join).distinct().toList()));
  }

  private static String describeOutcome(Request request) {
    try {
      request.action().run();
      return DONE;
    } catch (FdRepairException | SQLException | IOException refusal) {
      if (refusal instanceof FdRepairException failure && failure.getCode() == ErrorCode.INTERNAL) {
        throw failure;
      }
      return Ascii.truncate(refusal.getMessage(), 200, "...");
    }
  }

  private void checkNodes(LocalCluster cluster) throws IOException {
    for (LocalNode node : cluster.getNodes()) {
      String log = Files.readString(node.getLogFile());
      assertThat(node.isRunning() && !log.contains("OutOfMemoryError"))
          .as(
              "node %d during %s; its log: %s",
              node.nodeId(), outcomes.getLast(), log.substring(Math.max(0, log.length() - 3_000)))
          .isTrue();
    }
  }
}
