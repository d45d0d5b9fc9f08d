package dev.fdrepair.testkit.scenario;

import static dev.fdrepair.testkit.scenario.ClusterFixture.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.fdrepair.client.admin.proto.PassOptions;
import dev.fdrepair.client.table.ChangeCursor;
import dev.fdrepair.client.table.ChangeScan;
import dev.fdrepair.client.table.Filter;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Mutation;
import dev.fdrepair.client.table.Row;
import dev.fdrepair.client.table.RowCursor;
import dev.fdrepair.client.table.Scan;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.TableView;
import dev.fdrepair.client.table.WriteBatch;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.testkit.lifecycle.EmbeddedSessionPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that take several requests, beside writes, splits and new columns. */
class ReadConsistencyTest {
  private static final int GROUP_COUNT = 10;
  private static final int ROW_COUNT = 5 * GROUP_COUNT;

  @AutoClose private final ClusterFixture fixture = new ClusterFixture(1, 3);
  private final Table table = createTable();

  @Test
  void changesHaveAllOrNothingOfAWriteOfOneShard() {
    List<Key> keys = listKeysOfFirstShard(3);
    ChangeCursor cursor = table.fetchCursor();
    table.writeAll(
        List.of(Mutation.delete(keys.get(0)), Mutation.put(keys.get(1)).set("city", "earlier")));
    try (TableView version = table.pinVersion();
        ChangeScan allChanges = version.scanChanges(cursor);
        ChangeScan shardChanges = version.scanShardChanges(0, cursor)) {
      assertThat(allChanges.next().isDeleted()).isTrue();
      assertThat(shardChanges.next().isDeleted()).isTrue();
      table.writeAll(
          List.of(Mutation.delete(keys.get(1)), Mutation.put(keys.get(2)).set("city", "later")));

      for (ChangeScan changes : List.of(allChanges, shardChanges)) {
        assertThat(
                Streams.stream(changes)
                    .filter(change -> !change.isDeleted())
                    .map(change -> change.row().getText("city")))
            .contains("earlier")
            .doesNotContain("later");
      }
    }
  }

  @Test
  void getAllOfSeveralRequestsHasAllOrNothingOfAWriteOfOneShard() {
    List<Key> keys = listKeysOfFirstShard(2_001);
    List<Key> writtenKeys = List.of(keys.getFirst(), keys.getLast());
    var isDelayed = new AtomicBoolean();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method ->
            Duration.ofMillis(method.equals("rows.get") && !isDelayed.getAndSet(true) ? 200 : 0));
    writeCity(writtenKeys, "initial");

    Map<Key, Row> rows =
        readBesideWrites(city -> writeCity(writtenKeys, city), () -> table.getAll(keys));

    assertThat(rows.get(keys.getFirst()).getText("city"))
        .isEqualTo(rows.get(keys.getLast()).getText("city"));
  }

  @Test
  void verifyHasAllOrNothingOfATransactionThatAlsoWritesAReferenceTable() {
    Table zips =
        fixture.client.openTable(
            fixture.admin.createTable(
                "zips", Schema.of(List.of("zip", "city"), List.of("zip"), List.of())));
    fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance());
    fixture.admin.setRules(TABLE, "zip -> city from zips");
    Consumer<String> writer =
        city ->
            new WriteBatch()
                .addAll(zips, List.of(Mutation.put(Key.of("zip0")).set("city", city)))
                .addAll(
                    table,
                    IntStream.range(0, 5)
                        .mapToObj(row -> Mutation.update(Key.of("" + row)).set("city", city))
                        .toList())
                .commit();

    assertThat(
            readBesideWrites(
                writer, () -> Stream.generate(fixture::countViolations).limit(20).toList()))
        .containsOnly(0L);
  }

  @Test
  void secondReadOfACutHasTheSameRowsOrFails() {
    List<Key> keys = listKeysOfFirstShard(2);
    writeCity(keys, "earlier");
    try (TableView version = table.pinVersion();
        TableView cut = version.openCut(Filter.ALL)) {
      assertThat(cut.get(keys.getFirst()).orElseThrow().getText("city")).isEqualTo("earlier");
      writeCity(keys, "later");

      assertThat(cut.get(keys.getLast()).orElseThrow().getText("city")).isEqualTo("earlier");
      assertThat(cut.count(Filter.equalTo("city", "earlier"))).isEqualTo(2);

      fixture
          .cluster
          .getProcess(fixture.client.getControllerClient().getRouter().getPresumedLeader(0))
          .losePower();

      assertAborted(() -> cut.get(keys.getLast()));
      assertAborted(() -> cut.scanShard(0, Scan.ALL).toList());
      assertThat(table.openView(cut.getSelector()).count(Filter.equalTo("city", "later")))
          .as("a first read on the new leader")
          .isEqualTo(2);
    }
  }

  @Test
  void shortReadsDoNotEvictTheCutOfALongOne() {
    List<Key> keys = IntStream.range(0, 8).mapToObj(row -> Key.of("" + row)).toList();
    writeCity(keys, "earlier");
    try (TableView version = table.pinVersion();
        RowCursor scan = version.scan(Scan.ALL.withFilter(Filter.equalTo("city", "earlier")))) {
      fixture
          .simulation
          .getNetwork()
          .setRequestDelays(method -> Duration.ofHours(method.equals("rows.renewCut") ? 1 : 0));
      for (int index = 0; index < 260; index++) {
        writeCity(keys, "later" + index);
        assertThat(version.getAll(keys)).hasSameSizeAs(keys);
      }

      assertThat(scan.toList()).hasSameSizeAs(keys);
    }
  }

  @Test
  void cutRefusesOnlyTheColumnsThatItsRowsLack() {
    try (TableView version = table.pinVersion();
        TableView cut = version.openCut(Filter.ALL)) {
      writeCity(IntStream.range(0, ROW_COUNT).mapToObj(row -> Key.of("" + row)).toList(), "later");
      fixture.admin.addColumns(TABLE, List.of("email", "fax"));
      TableView wider = fixture.client.openTable(TABLE).openView(cut.getSelector());

      assertThat(wider.count(Filter.equalTo("city", "wrong"))).isEqualTo(GROUP_COUNT);
      assertThat(wider.get(Key.of("0"), "city").orElseThrow().getText("city")).isEqualTo("wrong");
      assertAborted(() -> wider.count(Filter.isNull("email")));
      assertAborted(() -> wider.scan(Scan.ALL).toList());
      assertAborted(() -> wider.get(Key.of("0"), "fax"));
    }
  }

  @Test
  void viewOfAPassFollowsSplits() {
    int pass = fixture.passes.repairTable(TABLE, PassOptions.getDefaultInstance()).getNumber();
    TableView before = table.openBeforePass(pass);
    TableView after = table.openAfterPass(pass);
    List<Key> keys = IntStream.range(0, ROW_COUNT).mapToObj(row -> Key.of("" + row)).toList();
    List<Row> firstShardRows = before.scanShard(0, Scan.ALL).toList();
    try (RowCursor earlierScan = after.scan(Scan.ALL)) {
      fixture.splitShards(2 * table.getShardCount());

      assertThat(earlierScan.toList()).hasSize(ROW_COUNT);
    }
    assertThat(before.scanShard(0, Scan.ALL).toList())
        .containsExactlyInAnyOrderElementsOf(firstShardRows);
    assertThat(before.withoutShard(0).count(Filter.ALL))
        .isEqualTo(ROW_COUNT - firstShardRows.size());
    assertThat(before.count(Filter.equalTo("city", "wrong"))).isEqualTo(GROUP_COUNT);
    assertThat(after.get(Key.of("0")).orElseThrow().getText("city")).isEqualTo("city0");
    assertThat(after.getAll(keys)).hasSize(ROW_COUNT);
  }

  @Test
  void shardOfAnEarlierHandleHasAllOrNothingOfAWrite() {
    List<Key> keys =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> Key.of("" + row))
            .filter(key -> table.getShard(key) == 0)
            .toList();
    writeCity(keys, "earlier");
    fixture.splitShards(8 * table.getShardCount());
    try (TableView version = table.pinVersion();
        RowCursor rows = version.scanShard(0, Scan.ALL)) {
      writeCity(keys, "later");

      assertThat(rows.toList())
          .extracting(row -> row.getText("city"))
          .hasSameSizeAs(keys)
          .containsOnly("earlier");
    }
  }

  @Test
  void updateAfterALookupLiesOnOneSideOfALoad() {
    executeAcrossLoad(
        "UPDATE contacts SET city = 'updated' WHERE zip = 'zip0'",
        List.of(List.of("0", "zip0", "loaded"), List.of("new", "zip0", "loaded")));

    assertThat(table.scan(Scan.ALL.withFilter(Filter.equalTo("zip", "zip0"))).toList())
        .extracting(row -> row.getText("city"))
        .hasSize(6)
        .containsOnly("updated");
  }

  @Test
  void insertAfterAReadByKeyLiesOnOneSideOfALoad() {
    executeAcrossLoad(
        "INSERT INTO contacts (id, city) SELECT '1', city FROM contacts WHERE id = '0' ON CONFLICT (id) DO UPDATE SET city = excluded.city",
        List.of(List.of("0", "zip0", "source"), List.of("1", "zip0", "target")));

    assertThat(table.get(Key.of("1")).orElseThrow().getText("city")).isEqualTo("source");
  }

  @Test
  void deleteByKeyReadsItsRowInTheCutOfItsSubquery() {
    List<Key> keys = List.of(Key.of("1"), Key.of("2"));
    writeCity(keys, "initial");

    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("rows.get") ? 100 : 0));
    fixture.runOnNextRequest(
        "rows.get",
        () -> {
          var _ =
              table.writeAllAsync(
                  Lists.transform(keys, key -> Mutation.update(key).set("city", "later")));
        });

    new EmbeddedSessionPool(fixture.client)
        .executeStatements(
            List.of(
                "DELETE FROM contacts WHERE id = '1' AND city <> (SELECT city FROM contacts WHERE id = '2')"));

    assertThat(table.getAll(keys).values())
        .extracting(row -> row.getText("city"))
        .containsExactly("later", "later");
  }

  @Test
  void upsertReadsAllOfItsRowsAtOnce() {
    List<Key> keys = IntStream.range(0, 10).mapToObj(row -> Key.of("" + row)).toList();
    String upsert =
        "INSERT INTO contacts (id) VALUES ('%s') ON CONFLICT (id) DO UPDATE SET zip = 'upserted' WHERE contacts.city = 'open' RETURNING id"
            .formatted(
                keys.stream()
                    .map(key -> key.values().getFirst().toString())
                    .collect(Collectors.joining("'), ('")));
    writeCity(keys, "open");
    var readCount = new AtomicInteger();
    fixture
        .simulation
        .getNetwork()
        .setRequestListener(method -> {
          if (method.equals("rows.get")) {
            readCount.incrementAndGet();
          }
        });

    new EmbeddedSessionPool(fixture.client).executeStatements(List.of(upsert));

    assertThat(readCount).hasValueLessThanOrEqualTo(table.getShardCount());
    assertThat(table.count(Filter.equalTo("zip", "upserted"))).isEqualTo(keys.size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DO NOTHING",
        "DO UPDATE SET zip = 'upserted' WHERE contacts.city <> excluded.city"
      })
  void upsertReadsItsSourceAndItsTargetInOneCut(String action) {
    Key key = Key.of("1");
    Table sources =
        fixture.client.openTable(
            fixture.admin.createTable(
                "sources", Schema.of(List.of("id", "city"), List.of("id"), List.of())));
    sources.put(key, Map.of("city", "city0"));
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofMillis(method.equals("rows.get") ? 100 : 0));
    // The transaction commits while the second read, which is that of the target, is in flight.
    fixture.runOnNextRequest(
        "rows.get",
        () ->
            fixture.runOnNextRequest(
                "rows.get",
                () -> {
                  var _ =
                      new WriteBatch()
                          .addAll(sources, List.of(Mutation.delete(key)))
                          .addAll(table, List.of(Mutation.delete(key)))
                          .commitAsync();
                }));

    new EmbeddedSessionPool(fixture.client)
        .executeStatements(
            List.of(
                "INSERT INTO contacts (id, city) SELECT id, city FROM sources WHERE id = '1' ON CONFLICT (id) "
                    + action));

    assertThat(sources.get(key)).isEmpty();
    assertThat(table.get(key)).isEmpty();
  }

  /** Commits a load of {@code rows} between the reads of {@code statement} and its write. */
  private void executeAcrossLoad(String statement, List<List<String>> rows) {
    Scheduler scheduler = fixture.client.getEnvironment().scheduler();
    fixture
        .simulation
        .getNetwork()
        .setRequestDelays(method -> Duration.ofSeconds(method.equals("rows.write") ? 2 : 0));
    var execution =
        scheduler.startTask(
            "statement",
            Executors.callable(() ->
                new EmbeddedSessionPool(fixture.client).executeStatements(List.of(statement))));
    fixture.simulation.runFor(Duration.ofMillis(200));
    fixture.loadRows(List.of("id", "zip", "city"), rows);
    fixture.simulation.getNetwork().setRequestDelays(_ -> Duration.ZERO);
    assertThat(execution).isNotDone();
    scheduler.await(execution);
  }

  private Table createTable() {
    fixture.loadDirtyTable(GROUP_COUNT);
    return fixture.client.openTable(TABLE);
  }

  private List<Key> listKeysOfFirstShard(int keyCount) {
    return IntStream.iterate(0, row -> row + 1)
        .mapToObj(row -> Key.of("" + row))
        .filter(key -> table.getShard(key) == 0)
        .limit(keyCount)
        .toList();
  }

  private void writeCity(List<Key> keys, String city) {
    table.writeAll(Lists.transform(keys, key -> Mutation.put(key).set("city", city)));
  }

  /** Calls {@code reader} while a task passes one new city after another to {@code writer}. */
  private <T> T readBesideWrites(Consumer<String> writer, Supplier<T> reader) {
    Scheduler scheduler = fixture.client.getEnvironment().scheduler();
    var isStopping = new AtomicBoolean();
    var writes =
        scheduler.startTask(
            "writes",
            () -> {
              int writeCount = 0;
              while (!isStopping.get()) {
                writer.accept("written" + writeCount++);
              }
              return writeCount;
            });
    T result = reader.get();
    isStopping.set(true);
    assertThat(scheduler.await(writes)).isGreaterThan(1);
    return result;
  }

  private static void assertAborted(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.ABORTED));
  }
}
