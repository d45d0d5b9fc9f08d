package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class LoadProcessTest {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.runJson("cluster stop");
  }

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
    cluster.writeFile("good.csv", "id,city\n1,Kiel\n");
    cluster.writeFile("bad.csv", lines.replace('/', '\n'));
    cluster.runJson("load guarded DIR/good.csv --key id");

    assertThat(cluster.runCommand(2, "load guarded DIR/bad.csv").stderr())
        .contains(expectedMessage);
    assertThat(cluster.readOutput("export guarded")).containsExactly("1,Kiel");
  }

  @Test
  void resolvesDuplicatesInFileOrderOnlyOnRequest() throws IOException {
    cluster.writeFile("duplicates/a.csv", "id,city\n1,Bonn\n1,Ulm\n");
    cluster.writeFile("duplicates/b.csv", "id,city\n1,Jena\n");

    assertThat(cluster.runCommand(2, "load duplicates DIR/duplicates --key id").stderr())
        .contains("--on-duplicate");
    assertThat(cluster.runJson("tables").findValuesAsText("name")).doesNotContain("duplicates");
    assertThat(
            cluster
                .runJson("load duplicates DIR/duplicates --key id --on-duplicate first")
                .get("duplicates")
                .asInt())
        .isEqualTo(2);
    assertThat(cluster.readOutput("export duplicates")).containsExactly("1,Bonn");
    cluster.runJson("load duplicates DIR/duplicates --on-duplicate last");
    assertThat(cluster.readOutput("export duplicates")).containsExactly("1,Jena");
  }

  @Test
  void upsertsOnlyNewerRowsAndOnlyTheFilesColumns() throws IOException {
    cluster.writeFile(
        "old.csv", "id,name,city,updated\n1,Ana,Bonn,2026-05-01\n2,Tom,Ulm,2026-05-01\n");
    cluster.writeFile(
        "new.csv", "Updated;City;ID\n2026-06-01;Jena;1\n2026-04-01;Kiel;2\n2026-04-01;Hof;3\n");
    cluster.writeFile("local-date.csv", "id,updated\n1,01/07/2026\n");
    cluster.runJson("load upserts DIR/old.csv --key id");

    cluster.runJson("load upserts DIR/new.csv --if-newer updated");

    assertThat(cluster.runCommand(2, "load upserts DIR/local-date.csv --if-newer updated").stderr())
        .contains("local-date.csv:2: expected an ISO 8601 time");
    assertThat(cluster.readOutput("export upserts"))
        .containsExactly("1,Ana,Jena,2026-06-01", "2,Tom,Ulm,2026-05-01", "3,,Hof,2026-04-01");
  }

  @Test
  void addressesLoadedRowsByACompositeKey() throws IOException {
    cluster.writeFile("lines.csv", "note,line,invoice\nfirst,1,\"A,7\"\nsecond,2,\"A,7\"\n");
    cluster.runJson("load lines DIR/lines.csv --key invoice,line --partition-by invoice");

    assertThat(cluster.runJson("get lines \"A,7\",2").at("/row/note").asText()).isEqualTo("second");
    cluster.runJson("delete lines \"A,7\",2");
    cluster.runJson("put lines invoice=A,7 line=1 note=");
    cluster.runJson("put lines invoice=B line=1 note=\"\"");

    cluster.runCommand(2, "get lines \"A,7\",2");
    assertThat(cluster.readOutput("export lines")).containsExactly("\"\",1,B", ",1,\"A,7\"");
  }

  @Test
  void loadsAndExportsOnTheNodes() throws IOException {
    cluster.writeFile("feed-0.csv", "id,city\n1,Bonn\n2,\n");
    cluster.writeFile("feed-1.csv", "CITY,ID\nUlm,3\n");
    cluster.writeFile("feed-2.csv", "id,city\n3,Jena\n");
    assertThat(cluster.runCommand(2, "load feeds DIR/feed-{node}.csv --key id --on-nodes").stderr())
        .contains("node 2: ", "feed-2.csv:2: duplicate key", "feed-1.csv:2");
    cluster.writeFile("feed-2.csv", "id,city\n4,\"\"\n");

    cluster.runJson("load feeds DIR/feed-{node}.csv --key id --on-nodes");
    cluster.runJson("export feeds --on-nodes --format parquet --output DIR/parts");
    cluster.runJson("load copy DIR/parts --key id --on-nodes");

    assertThat(cluster.readOutput("export copy"))
        .containsExactly("1,Bonn", "2,", "3,Ulm", "4,\"\"");
    assertThat(cluster.runCommand(2, "export feeds --on-nodes --output DIR/parts").stderr())
        .contains("new or empty directory");
  }
}
