package dev.fdrepair.distribution.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads change files as Debezium and DMS write them, from the client and on the nodes. */
@Timeout(120)
class ChangeFileProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final AtomicInteger TABLE_COUNT = new AtomicInteger();
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private final String table = "table_" + TABLE_COUNT.incrementAndGet();

  @BeforeEach
  void createTable() throws IOException {
    writeFile("stored.csv", "id,city,note,lsn\n1,Boston,one,10\n2,Salem,two,10\n3,Lynn,three,10\n");
    CLUSTER.runJson(formatLoad("stored.csv --key id"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void appliesTheEventsOfAKeyInOrder(String option) throws IOException {
    writeFile(
        "events.csv",
        """
        op,id,city,note,lsn,ts_ms
        u,1,Quincy,?,13,0
        u,1,Newton,uno,12,0
        u,1,Dover,stale,9,0
        d,2,,,14,0
        u,3,Acton,?,15,0
        c,4,Ware,four,16,0
        u,4,Hull,?,17,0
        d,5,,,18,0
        """
            .replace("?", PLACEHOLDER));
    String load =
        formatLoad("events.csv --delete-if op=d --if-newer lsn --ignore-columns ts_ms" + option);

    assertThat(CLUSTER.runCommand(2, load).stderr())
        .contains("events.csv:2", "events.csv:8", "--unchanged-value " + PLACEHOLDER);
    JsonNode result = CLUSTER.runJson(load + " --unchanged-value " + PLACEHOLDER);

    assertThat(exportRows())
        .containsExactlyInAnyOrder("1,Quincy,uno,13", "3,Acton,three,15", "4,Hull,four,17");
    assertThat(listCounts(result))
        .isEqualTo(
            "load=2 rows=8 inserted=1 updated=2 deleted=1 skipped=1 rejected=0 duplicates=3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void appliesTheFullLoadOfDmsBeforeItsChanges(String option) throws IOException {
    writeFile("dms/LOAD0000000A.csv", "id,city\n1,Dover\n2,Dover\n3,Dover\n");
    writeFile("dms/20270110-113401000.csv", "Op,id,city\nU,1,Ware\nD,2,\n");
    writeFile("dms/20270110-113501000.csv", "Op,id,city\nU,1,Hull\n");

    CLUSTER.runJson(formatLoad("dms --delete-if Op=D" + option));

    assertThat(exportRows()).containsExactlyInAnyOrder("1,Hull,one,10", "3,Dover,three,10");
  }

  @Test
  void deletionsAreOrderedAgainstStoredRowsAndLateEvents() throws IOException {
    writeFile("deletions.csv", "op,id,lsn\nd,1,10\nd,2,9\nd,3,20\nd,4,20\n");
    writeFile("late.csv", "op,id,lsn\nu,1,10\nu,3,15\nc,4,15\nd,5,\n");
    String options = " --delete-if op=d --if-newer lsn --rejects DIR/" + table + "/rejects.csv";

    assertThat(listCounts(CLUSTER.runJson(formatLoad("deletions.csv" + options))))
        .contains("deleted=2 skipped=2");
    assertThat(listCounts(CLUSTER.runJson(formatLoad("late.csv" + options))))
        .contains("skipped=3 rejected=1");
    assertThat(exportRows()).containsExactly("2,Salem,two,10");
  }

  @Test
  void rowThatIsDeletedAndInsertedAgainKeepsNoCell() throws IOException {
    writeFile("dms.csv", "Op,id,city\nD,1,Boston\nI,1,Quincy\nU,2,Dover\nI,7,Ware\nD,7,Ware\n");

    assertThat(CLUSTER.runCommand(2, formatLoad("dms.csv --delete-if op=d")).stderr())
        .contains("dms.csv:2", "'D'");
    CLUSTER.runJson(formatLoad("dms.csv --delete-if op=D"));

    assertThat(exportRows())
        .containsExactlyInAnyOrder("1,Quincy,,", "2,Dover,two,10", "3,Lynn,three,10");
  }

  @Test
  void refusesTheTypedFormsOfAPlaceholderUnlessTheyAreData() throws IOException {
    writeFile(
        "typed.csv",
        "id,note\n1,X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==\n2,unchanged-toast-datum\n3,see %s\n"
            .formatted(PLACEHOLDER));

    assertThat(CLUSTER.runCommand(2, formatLoad("typed.csv")).stderr())
        .contains("typed.csv:2", "typed.csv:3")
        .doesNotContain("typed.csv:4");
    CLUSTER.runJson(formatLoad("typed.csv --store-placeholders --unchanged-value " + PLACEHOLDER));

    assertThat(exportRows()).contains("1,Boston,one,10", "2,Salem,unchanged-toast-datum,10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void filesMayHaveDifferentColumns(String option) throws IOException, SQLException {
    writeFile("feeds/a.csv", "id,city\n1,Quincy\n2,Dover\n8,Ware\n");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (FROM (VALUES ('uno', 1, 'U'), (NULL, 3, 'D'), ('nine', 9, 'I')) AS t(note, id, op)) TO '%s'"
              .formatted(CLUSTER.resolvePath(table + "/feeds/b.parquet")));
    }

    CLUSTER.runJson(formatLoad("feeds --delete-if op=D --on-duplicate error" + option));

    assertThat(exportRows())
        .containsExactlyInAnyOrder("1,Quincy,uno,10", "2,Dover,two,10", "8,Ware,,", "9,,nine,");
    writeFile("feeds/c.csv", "id,city,lsn\n2,Hull,11\n");
    assertThat(CLUSTER.runCommand(2, formatLoad("feeds --ignore-columns op" + option)).stderr())
        .contains("c.csv:2: duplicate key '2'", "a.csv:3");
    assertThat(CLUSTER.runCommand(2, formatLoad("feeds" + option)).stderr())
        .contains("b.parquet: unknown column \"op\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void listsOrRejectsEveryBadRow(String option) throws IOException {
    writeFile(
        "bad.csv",
        "id,city,lsn\n1,Quincy,11\n,Dover,11\n2,Hull\n3,Ware,11,extra\n4,Acton,soon\n5,Avon,11\n");
    String load = formatLoad("bad.csv --if-newer lsn" + option);
    String rejects = " --rejects DIR/" + table + "/rejects.csv";

    JsonNode error = new JsonMapper().readTree(CLUSTER.runCommand(2, load + " --json").stdout());
    assertThat(error.get("bad_rows"))
        .map(row -> row.get("line").asInt())
        .containsExactly(3, 4, 5, 6);
    assertThat(CLUSTER.runCommand(2, load + rejects + " --max-rejects 3").stderr())
        .contains("more than 3 bad rows");
    assertThat(exportRows()).hasSize(3).contains("1,Boston,one,10");

    assertThat(listCounts(CLUSTER.runJson(load + rejects)))
        .contains("rows=6 inserted=1 updated=1", "rejected=4");
    assertThat(Files.readAllLines(CLUSTER.resolvePath(table + "/rejects.csv")))
        .hasSize(5)
        .startsWith("file,line,cause,row")
        .anyMatch(line ->
            line.matches(".*/bad.csv,5,\"expected 3 fields, but got 4.*\",\"3,Ware,11,extra\""));
    assertThat(exportRows()).hasSize(4).contains("1,Quincy,one,11", "5,Avon,,11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void addsColumnsAndUndoesOneFile(String option) throws IOException {
    writeFile("night/east.csv", "op,id,city\nu,1,Quincy\nd,3,\nc,8,Ware\nc,9,Hull\n");
    writeFile("night/west.csv", "id,tier\n1,gold\n2,gold\n8,gold\n");
    CLUSTER.runJson(formatLoad("night --delete-if op=d --add-columns" + option));
    assertThat(exportRows())
        .containsExactlyInAnyOrder(
            "1,Quincy,one,10,gold", "2,Salem,two,10,gold", "8,Ware,,,gold", "9,Hull,,,");

    JsonNode undo = CLUSTER.runJson("undo " + table + " --load 2 --file east.csv");

    assertThat(exportRows())
        .containsExactlyInAnyOrder(
            "1,Boston,one,10,gold", "2,Salem,two,10,gold", "3,Lynn,three,10,", "8,,,,gold");
    assertThat(Stream.of("cells_restored", "rows_deleted", "rows_restored"))
        .map(name -> undo.get(name).asInt())
        .containsExactly(2, 1, 1);
    assertThat(CLUSTER.readOutput("log " + table + " --pass 1"))
        .anyMatch(line -> line.matches("1,city,Quincy,Boston,.*undo_update.*"));
    CLUSTER.runJson("undo " + table + " --load 2");
    assertThat(exportRows())
        .containsExactlyInAnyOrder("1,Boston,one,10,", "2,Salem,two,10,", "3,Lynn,three,10,");
    assertThat(CLUSTER.runJson("loads " + table).get("loads").get(1).get("undos")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void changesHasEachChangedRowOnce(String option) throws IOException {
    String output = " --output DIR/" + table;
    String cursor = CLUSTER.runJson("export " + table + output + "/all.csv").get("cursor").asText();
    CLUSTER.runJson("put " + table + " id=1 city=Edited");
    writeFile("night.csv", "op,id,note\nu,1,uno\nd,2,\nu,3,three\n");
    CLUSTER.runJson(formatLoad("night.csv --delete-if op=d"));

    JsonNode changes =
        CLUSTER.runJson("changes " + table + " --since " + cursor + output + "/changes" + option);

    List<String> lines = new ArrayList<>();
    try (Stream<Path> parts = Files.list(CLUSTER.resolvePath(table + "/changes"))) {
      for (Path part : parts.toList()) {
        lines.addAll(Files.readAllLines(part));
      }
    }
    assertThat(lines)
        .containsOnly("operation,id,city,note,lsn", "upsert,1,Edited,uno,10", "delete,2,,,");
    assertThat(changes.get("rows").asInt()).isEqualTo(2);
    String next =
        "changes " + table + " --since " + changes.get("cursor").asText() + output + "/none.csv";
    assertThat(CLUSTER.runJson(next).get("rows").asInt()).isZero();
    CLUSTER.runJson("drop " + table + " --yes");
    createTable();
    assertThat(CLUSTER.runCommand(2, next).stderr()).contains("start again from an export");
  }

  @Test
  void exportsSomeColumns() throws IOException {
    assertThat(CLUSTER.readOutput("export " + table + " --select NOTE,city"))
        .containsExactlyInAnyOrder("one,Boston", "two,Salem", "three,Lynn");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void exportsTheRowsThatMatchACondition(String option) throws IOException {
    Path output = CLUSTER.resolvePath(table + "/part");
    String export = "export " + table + " --select note --output " + output + option + " --where ";

    assertThat(CLUSTER.runCommand(2, export + "town='Lynn'").stderr()).contains("--where", "town");
    assertThat(CLUSTER.runJson(export + "(id>1)AND(city<>'Lynn')").get("rows").asInt()).isOne();

    try (Stream<Path> files = Files.list(output)) {
      List<String> lines = new ArrayList<>();
      for (Path file : files.toList()) {
        lines.addAll(Files.readAllLines(file));
      }
      assertThat(lines).containsOnly("note", "two");
    }
  }

  @Test
  void errorListsTheFirstTwentyBadRows() throws IOException {
    writeFile("short.csv", "id,city\n" + "1\n".repeat(1000));

    assertThat(CLUSTER.runCommand(2, formatLoad("short.csv")).stderr())
        .contains("short.csv:21:", "there are more")
        .doesNotContain("short.csv:22:");
  }

  @Test
  void repeatedLoadIdDoesNothingAndTheHistoryHasOneLoad() throws IOException {
    CLUSTER.runJson("put " + table + " id=1 city=Edited");
    writeFile("night.csv", "id,city\n1,Quincy\n9,Ware\n");
    String load = formatLoad("night.csv --update-only --load-id night-1");
    JsonNode first = CLUSTER.runJson(load);
    CLUSTER.runJson("put " + table + " id=1 city=Later");
    Files.delete(CLUSTER.resolvePath(table + "/night.csv"));

    JsonNode second = CLUSTER.runJson(load);

    assertThat(first.get("edits_overwritten").asInt()).isEqualTo(1);
    assertThat(second.get("repeated").asBoolean()).isTrue();
    assertThat(exportRows()).hasSize(3).contains("1,Later,one,10");
    JsonNode loads = CLUSTER.runJson("loads " + table).get("loads");
    assertThat(loads).hasSize(2);
    assertThat(loads.get(1).get("files").get(0).asText()).endsWith("night.csv");
    assertThat(List.of(first, second, loads.get(1)))
        .map(ChangeFileProcessTest::listCounts)
        .containsOnly(
            "load=2 rows=2 inserted=0 updated=1 deleted=0 skipped=1 rejected=0 duplicates=0");
  }

  @Test
  void dryRunShowsTheChangesThatAMaximumShareRefuses() throws IOException {
    writeFile("shares/east.csv", "id,city,note\n1,Boston,x\n2,Salem,y\n");
    writeFile("shares/west.csv", "id,city,note\n3,Hull,three\n4,Ware,four\n");

    JsonNode dryRun = CLUSTER.runJson(formatLoad("shares --dry-run"));

    assertThat(dryRun.get("changes"))
        .map(change ->
            Path.of(change.get("file").asText()).getFileName()
                + " "
                + change.get("column").asText()
                + " "
                + change.get("share"))
        .containsExactly("east.csv note 1.0", "west.csv city 0.5");
    assertThat(CLUSTER.runCommand(2, formatLoad("shares --max-change-share 0.5")).stderr())
        .contains("east.csv: 2 of its 2 cells in the column \"note\"")
        .doesNotContain("west.csv");
    assertThat(exportRows()).hasSize(3).contains("1,Boston,one,10");
  }

  @Test
  void oneFileOfManyHasNearDuplicates() throws IOException {
    writeFile(
        "many/a.csv",
        IntStream.range(10, 100).mapToObj(id -> id + "\n").collect(joining("", "id\n", "")));
    writeFile("many/b.csv", "id\n1.0\n2.0\n3.0\n");

    assertThat(CLUSTER.runCommand(2, formatLoad("many")).stderr()).contains("b.csv:2", "3 of 3");
    CLUSTER.runJson("alter " + table + " --near-duplicates allow");
    assertThat(CLUSTER.runJson(formatLoad("many")).get("inserted").asInt()).isEqualTo(93);
  }

  private static String listCounts(JsonNode load) {
    return Stream.of(
            "load", "rows", "inserted", "updated", "deleted", "skipped", "rejected", "duplicates")
        .map(name -> name + "=" + load.get(name))
        .collect(joining(" "));
  }

  private String formatLoad(String arguments) {
    return "load %s DIR/%s/%s".formatted(table, table, arguments);
  }

  private void writeFile(String name, String text) throws IOException {
    CLUSTER.writeFile(table + "/" + name, text);
  }

  private List<String> exportRows() throws IOException {
    return CLUSTER.readOutput("export " + table);
  }
}
