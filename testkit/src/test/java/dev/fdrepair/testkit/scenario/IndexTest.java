package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.file.FileKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexTest {
  /** Each of the two shards gets a segment that is large enough for an index file. */
  private static final int ROW_COUNT = 18_000;

  @Test
  void rulesAndCreatedIndexesGetFilesAndLookupsSeeLaterWrites() {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadRows(
          List.of("id", "phone", "city", "policy"),
          IntStream.range(0, ROW_COUNT)
              .mapToObj(row ->
                  List.of(
                      Integer.toString(row), "phone" + row / 2, "city" + row / 2 % 3, "P" + row))
              .toList());
      fixture.admin.setRules(TABLE, "phone -> city");
      assertThat(countIndexFiles(fixture, Duration.ofSeconds(1))).isEqualTo(2);
      String name = fixture.admin.createIndex(TABLE, "policy");
      assertThat(countIndexFiles(fixture, Duration.ofSeconds(1))).isEqualTo(4);

      Table table = fixture.client.openTable(TABLE);
      table.put(Key.of("10"), Map.of("phone", "phone7"));
      table.put(Key.of("new"), Map.of("phone", "phone7"));
      table.delete(Key.of("14"));

      assertThat(findIds(table, Filter.equalTo("phone", "phone7")))
          .containsExactly("10", "15", "new");
      assertThat(
              findIds(table, Filter.equalTo("phone", "phone5").or(Filter.equalTo("policy", "P3"))))
          .containsExactly("11", "3");
      assertThat(
              findIds(
                  table, Filter.equalTo("city", "city2").and(Filter.equalTo("phone", "phone7"))))
          .containsExactly("10");
      assertThat(table.count(Filter.equalTo("policy", "P3").or(Filter.equalTo("city", "city0"))))
          .isEqualTo(ROW_COUNT / 3 + 1);

      assertThat(table.tryIndexLookup(Scan.ALL.withFilter(Filter.equalTo("policy", "P3"))))
          .hasValueSatisfying(rows -> assertThat(rows).hasSize(1));
      Scan frequentValueScan = Scan.ALL.withFilter(Filter.equalTo("city", "city0"));
      assertThat(table.tryIndexLookup(frequentValueScan)).isEmpty();
      assertThat(table.scan(frequentValueScan).toList()).hasSize(ROW_COUNT / 3);

      fixture.admin.dropIndex(TABLE, name);
      assertThat(countIndexFiles(fixture, Duration.ofMinutes(3))).isEqualTo(2);
    }
  }

  @Test
  void lookupSendsOneRequestPerNodeAndSeesEachLoadWholeOrNotAtAll() {
    try (var fixture = new ClusterFixture(1, 3)) {
      IntConsumer load =
          version ->
              fixture.loadRows(
                  List.of("id", "phone", "version"),
                  IntStream.range(0, 30)
                      .mapToObj(row -> List.of("id" + row, "phone", Integer.toString(version)))
                      .toList());
      load.accept(0);
      Table table = fixture.client.openTable(TABLE);
      Scan scan = Scan.ALL.withFilter(Filter.equalTo("phone", "phone"));
      List<String> methodNames = new ArrayList<>();
      fixture.simulation.getNetwork().setRequestListener(methodNames::add);
      assertThat(table.scan(scan).toList()).hasSize(30);
      assertThat(methodNames)
          .filteredOn(name -> name.startsWith("rows.") || name.contains("pinVersion"))
          .containsExactly("rows.lookUp", "rows.lookUp", "rows.lookUp");

      Scheduler scheduler = fixture.client.getEnvironment().scheduler();
      CompletableFuture<?> loads =
          scheduler.startTask(
              "loads", Executors.callable(() -> IntStream.range(1, 10).forEach(load)));
      List<CompletableFuture<Optional<List<Row>>>> lookups = new ArrayList<>();
      while (!loads.isDone()) {
        lookups.add(scheduler.startTask("lookup", () -> table.tryIndexLookup(scan)));
        fixture.simulation.runFor(Duration.ofMillis(1));
      }

      List<Optional<List<Row>>> results = scheduler.await(Futures.collectResults(lookups));
      assertThat(loads).isCompleted();
      assertThat(results).as("lookups that span a commit").contains(Optional.empty());
      assertThat(results.stream().flatMap(Optional::stream))
          .allMatch(rows ->
              rows.size() == 30
                  && rows.stream().map(row -> row.getText("version")).distinct().count() == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lookupFollowsEveryShardWhoseLeaderHasChanged(int restartedNode) {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.loadRows(
          List.of("id", "phone"),
          IntStream.range(0, 30).mapToObj(row -> List.of("id" + row, "phone")).toList());
      Table table = fixture.client.openTable(TABLE);
      Scan scan = Scan.ALL.withFilter(Filter.equalTo("phone", "phone"));
      assertThat(table.tryIndexLookup(scan).orElseThrow()).hasSize(30);

      fixture.cluster.getProcess(restartedNode).kill();
      fixture.simulation.runFor(Duration.ofSeconds(10));
      assertThat(table.tryIndexLookup(scan).orElseThrow()).hasSize(30);

      fixture.cluster.startNode(restartedNode);
      fixture.simulation.runFor(Duration.ofSeconds(60));
      assertThat(table.tryIndexLookup(scan).orElseThrow()).hasSize(30);
    }
  }

  private static long countIndexFiles(ClusterFixture fixture, Duration delay) {
    fixture.simulation.runFor(delay);
    return fixture.cluster.getDisk(0).listFiles().stream()
        .filter(file -> FileKind.INDEX.matchesName(file.toString()))
        .count();
  }

  private static List<String> findIds(Table table, Filter filter) {
    return table.scan(Scan.ALL.withFilter(filter)).toList().stream()
        .map(row -> row.getText("id"))
        .sorted()
        .toList();
  }
}
