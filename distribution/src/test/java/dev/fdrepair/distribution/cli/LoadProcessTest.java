package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LoadProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      value = {
        "id,city/1,Bonn/2/ => bad.csv:3: expected 2 fields",
        "id,city/1,Bonn/,Ulm/ => bad.csv:3: the key column \"id\" has no value",
        "id,city/1,Bonn/2,Ulm/1,Jena/ => bad.csv:4: duplicate key '1', first seen at",
        "id,cty/1,Bonn/ => bad.csv:1: unknown column \"cty\"; the nearest name is \"city\"",
        "city/Bonn/ => bad.csv:1: the key column \"id\" is missing"
      })
  void leavesTheTableUnchangedAfterBadInput(String lines, String expectedMessage)
      throws IOException {
    CLUSTER.writeFile("good.csv", "id,city\n1,Kiel\n");
    CLUSTER.writeFile("bad.csv", lines.replace('/', '\n'));
    CLUSTER.runJson("load guarded DIR/good.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load guarded DIR/bad.csv").stderr())
        .contains(expectedMessage);
    assertThat(CLUSTER.readOutput("export guarded")).containsExactly("1,Kiel");
  }

  @Test
  void resolvesDuplicatesInFileOrderOnlyOnRequest() throws IOException {
    CLUSTER.writeFile("duplicates/a.csv", "id,city\n1,Bonn\n1,Ulm\n");
    CLUSTER.writeFile("duplicates/b.csv", "id,city\n1,Jena\n");

    assertThat(CLUSTER.runCommand(2, "load duplicates DIR/duplicates --key id").stderr())
        .contains("--on-duplicate");
    assertThat(CLUSTER.runJson("tables").findValuesAsText("name")).doesNotContain("duplicates");
    assertThat(
            CLUSTER
                .runJson("load duplicates DIR/duplicates --key id --on-duplicate first")
                .get("duplicates")
                .asInt())
        .isEqualTo(2);
    assertThat(CLUSTER.readOutput("export duplicates")).containsExactly("1,Bonn");
    CLUSTER.runJson("load duplicates DIR/duplicates --on-duplicate last");
    assertThat(CLUSTER.readOutput("export duplicates")).containsExactly("1,Jena");
  }

  @Test
  void upsertsOnlyNewerRowsAndOnlyTheFilesColumns() throws IOException {
    CLUSTER.writeFile(
        "old.csv", "id,name,city,updated\n1,Ana,Bonn,2026-05-01\n2,Tom,Ulm,2026-05-01\n");
    CLUSTER.writeFile(
        "new.csv", "Updated;City;ID\n2026-06-01;Jena;1\n2026-04-01;Kiel;2\n2026-04-01;Hof;3\n");
    CLUSTER.writeFile("local-date.csv", "id,updated\n1,01/07/2026\n");
    CLUSTER.runJson("load upserts DIR/old.csv --key id");

    assertThat(
            CLUSTER.runJson("load upserts DIR/new.csv --if-newer updated").get("skipped").asInt())
        .isEqualTo(1);

    assertThat(CLUSTER.runCommand(2, "load upserts DIR/local-date.csv --if-newer updated").stderr())
        .contains("local-date.csv:2: expected an ISO 8601 time");
    assertThat(CLUSTER.readOutput("export upserts"))
        .containsExactly("1,Ana,Jena,2026-06-01", "2,Tom,Ulm,2026-05-01", "3,,Hof,2026-04-01");
    CLUSTER.runJson("put upserts id=2 updated=soon");
    assertThat(CLUSTER.runCommand(2, "load upserts DIR/new.csv --if-newer updated").stderr())
        .contains("'soon' of the stored row with the key [2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-duplicate newest", " --on-duplicate last"})
  void ifNewerKeepsTheNewerOfTwoFilesRows(String option) throws IOException {
    CLUSTER.writeFile("late/a.csv", "id,city,updated\n1,Bonn,2026-06-01\n");
    CLUSTER.writeFile("late/b.csv", "id,city,updated\n1,Ulm,2026-05-01\n");
    assertThat(CLUSTER.runCommand(2, "load late DIR/late --key id --on-duplicate newest").stderr())
        .contains("needs --if-newer");

    CLUSTER.runJson("load late DIR/late --key id --if-newer updated" + option);

    assertThat(CLUSTER.readOutput("export late")).containsExactly("1,Bonn,2026-06-01");
    CLUSTER.runJson("drop late --yes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --on-nodes"})
  void refusesAKeyTypeThatSpellsStoredKeysDifferently(String option)
      throws IOException, SQLException {
    CLUSTER.writeFile("typed/stored.csv", "id,plan\n1,basic\n");
    Path feed = CLUSTER.resolvePath("typed");
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      for (String type : List.of("DOUBLE", "INTEGER")) {
        statement.execute(
            "COPY (SELECT 1::%s AS id, 'gold' AS plan) TO '%s/%s.parquet'"
                .formatted(type, feed, type));
      }
    }
    CLUSTER.runJson("load typed DIR/typed/stored.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load typed DIR/typed/DOUBLE.parquet" + option).stderr())
        .contains("'1' in the key column \"id\"", "'1.0'");
    CLUSTER.runJson("load typed DIR/typed/INTEGER.parquet" + option);

    assertThat(CLUSTER.readOutput("export typed")).containsExactly("1,gold");
    CLUSTER.runJson("drop typed --yes");
  }

  @ParameterizedTest
  @CsvSource({"'', .0, ''", ".0, '', ''", "'', .0, ' --on-nodes'"})
  void refusesACsvFeedWithAnotherNotationOfIntegerKeys(
      String storedSuffix, String feedSuffix, String option) throws IOException {
    CLUSTER.writeFile("notation/stored.csv", "id,plan\n1" + storedSuffix + ",basic\n");
    CLUSTER.writeFile("notation/feed.csv", "plan,id\ngold,1" + feedSuffix + "\n");
    CLUSTER.writeFile("notation/both.csv", "id,plan\n2.0,gold\n2,silver\n");
    CLUSTER.runJson("load notation DIR/notation/stored.csv --key id");

    assertThat(CLUSTER.runCommand(2, "load notation DIR/notation/feed.csv" + option).stderr())
        .contains("feed.csv:2", "'1'", "'1.0'", "key column \"id\"");
    CLUSTER.runJson("load notation DIR/notation/both.csv" + option);

    assertThat(CLUSTER.readOutput("export notation"))
        .containsExactlyInAnyOrder("1" + storedSuffix + ",basic", "2.0,gold", "2,silver");
    CLUSTER.runJson("drop notation --yes");
  }

  @Test
  void addressesLoadedRowsByACompositeKey() throws IOException {
    CLUSTER.writeFile("lines.csv", "note,line,invoice\nfirst,1,\"A,7\"\nsecond,2,\"A,7\"\n");
    CLUSTER.runJson("load lines DIR/lines.csv --key invoice,line --partition-by invoice");

    assertThat(CLUSTER.runJson("get lines \"A,7\",2").at("/row/note").asText()).isEqualTo("second");
    CLUSTER.runJson("delete lines \"A,7\",2");
    CLUSTER.runJson("put lines invoice=A,7 line=1 note=");
    CLUSTER.runJson("put lines invoice=B line=1 note=\"\"");

    CLUSTER.runCommand(2, "get lines \"A,7\",2");
    assertThat(CLUSTER.readOutput("export lines")).containsExactly("\"\",1,B", ",1,\"A,7\"");
  }

  @Test
  void loadsTheRowIndexOfPandasOnlyIfTheTableHasIt() throws IOException {
    CLUSTER.writeFile("pandas.csv", ",id,city\n0,7,Bonn\n");

    CLUSTER.runJson("load unindexed DIR/pandas.csv --key id");
    CLUSTER.runJson("load indexed DIR/pandas.csv --key column_1");
    CLUSTER.runJson("load indexed DIR/pandas.csv");

    assertThat(CLUSTER.readOutput("export unindexed")).containsExactly("7,Bonn");
    assertThat(CLUSTER.readOutput("export indexed")).containsExactly("0,7,Bonn");
  }

  @Test
  void passesTheDialectToTheNodes() throws IOException {
    CLUSTER.writeFile("dump.csv", "1,NA\n2,\"a^\"b\"\n");

    CLUSTER.runJson(
        "load dump DIR/dump.csv --key id --on-nodes --columns id,note --null-value NA --escape ^");

    assertThat(CLUSTER.readOutput("export dump")).containsExactly("1,", "2,\"a\"\"b\"");
  }

  @Test
  void loadsAndExportsOnTheNodes() throws IOException {
    CLUSTER.writeFile("feed-0.csv", "id,city\n1,Bonn\n2,\n");
    CLUSTER.writeFile("feed-1.csv", "CITY,ID\nUlm,3\n");
    CLUSTER.writeFile("feed-2.csv", "id,city\n3,Jena\n");
    assertThat(CLUSTER.runCommand(2, "load feeds DIR/feed-{node}.csv --key id --on-nodes").stderr())
        .contains("node 2: ", "feed-2.csv:2: duplicate key", "feed-1.csv:2");
    CLUSTER.writeFile("feed-2.csv", "id,city\n4,\"\"\n");

    CLUSTER.runJson("load feeds DIR/feed-{node}.csv --key id --on-nodes");
    CLUSTER.runJson("export feeds --on-nodes --format parquet --output DIR/parts");
    CLUSTER.runJson("load copy DIR/parts --key id --on-nodes");

    assertThat(CLUSTER.readOutput("export copy"))
        .containsExactly("1,Bonn", "2,", "3,Ulm", "4,\"\"");
    assertThat(CLUSTER.runCommand(2, "export feeds --on-nodes --output DIR/parts").stderr())
        .contains("new or empty directory");
  }
}
