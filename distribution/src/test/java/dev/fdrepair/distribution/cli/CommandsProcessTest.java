package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Key;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.client.table.proto.RowMutation;
import dev.fdrepair.client.table.proto.WriteRequest;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.client.table.wire.RowMethods;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.FileSystemDisk;
import dev.fdrepair.core.rules.RulesParser;
import dev.fdrepair.rpc.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class CommandsProcessTest {
  private static final String DIRTY_CSV =
      "id,zip,city\n1,02134,Boston\n2,02134,Boston\n3,02134,Bostn\n";
  private static final List<String> DIRTY_ROWS = DIRTY_CSV.lines().skip(1).toList();
  private static final List<String> REPAIRED_ROWS =
      List.of("1,02134,Boston", "2,02134,Boston", "3,02134,Boston");

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void exportKeepsAByteOrderMarkInTheFirstColumnName() throws IOException {
    CLUSTER.writeFile("marked.csv", "\"\uFEFFid\",city\n1,Ulm\n");
    CLUSTER.runJson("load marked DIR/marked.csv --key \uFEFFid");

    CLUSTER.runJson("export marked --output DIR/marked_export.csv");
    CLUSTER.runJson("load marked_copy DIR/marked_export.csv --key \uFEFFid");

    assertThat(CLUSTER.readOutput("export marked_copy")).containsExactly("1,Ulm");
  }

  @Test
  void previewsAppliesExplainsAndUndoesARepair() throws IOException {
    CLUSTER.createTable("reviewed", DIRTY_CSV, "zip -> city");
    assertThat(CLUSTER.runCommand(1, "check reviewed").stdout())
        .contains("'02134' -> 'Boston' (2), 'Bostn' (1)");

    assertThat(CLUSTER.runJson("repair reviewed --dry-run").get("state").asText())
        .isEqualTo("dry_run");
    assertThat(
            CLUSTER.runCommand(1, "verify reviewed --json").parseJson().get("violations").asInt())
        .isEqualTo(1);
    assertThat(CLUSTER.readOutput("log reviewed --pass 1"))
        .singleElement()
        .asString()
        .startsWith("3,city,Bostn,Boston,");

    CLUSTER.runJson("repair reviewed --apply 1");
    CLUSTER.runJson("verify reviewed --pass 1");
    assertThat(CLUSTER.readOutput("export reviewed --before-pass 1")).isEqualTo(DIRTY_ROWS);
    assertThat(CLUSTER.readOutput("export reviewed --after-pass 1")).isEqualTo(REPAIRED_ROWS);

    CLUSTER.runJson("undo reviewed --pass 1");
    assertThat(CLUSTER.readOutput("export reviewed")).isEqualTo(DIRTY_ROWS);
    assertThat(CLUSTER.runJson("explain reviewed 3 --column city").findValuesAsText("reason"))
        .containsExactly("vote", "undo");
    assertThat(CLUSTER.runJson("passes reviewed").findValuesAsText("kind"))
        .containsExactly("repair", "undo");
  }

  @Test
  void listsAndRejectsADecisionAndDeletesItsException() throws IOException {
    CLUSTER.createTable("rejected", DIRTY_CSV.replace("Bostn", "Boston\u00A0"), "zip -> city");
    assertThat(CLUSTER.runCommand(1, "check rejected").stdout()).contains("'Boston\\u00a0' (1)");
    CLUSTER.runJson("repair rejected");

    JsonNode decision = CLUSTER.runJson("decisions rejected --pass 1").at("/decisions/0");
    String id = decision.get("id").asText();
    assertThat(decision.at("/chosen/city").asText()).isEqualTo("Boston");
    assertThat(decision.get("rewrites").asInt()).isEqualTo(1);
    assertThat(CLUSTER.readOutput("log rejected --pass 1").getFirst())
        .endsWith(id + "," + decision.get("confidence"));
    assertThat(CLUSTER.readOutput("decisions rejected --pass 1").getFirst()).startsWith(id);
    CLUSTER.runJson("report rejected --pass 1 --output DIR/rejected.html");
    String reject = "reject rejected --pass 1 --decision " + id;
    assertThat(Files.readString(CLUSTER.resolvePath("rejected.html"))).contains(reject);

    assertThat(CLUSTER.runJson(reject).get("kind").asText()).isEqualTo("reject");
    assertThat(CLUSTER.runJson("verify rejected").get("exceptions").asInt()).isEqualTo(1);
    assertThat(CLUSTER.runJson("exceptions rejected").findValuesAsText("id")).containsExactly(id);
    assertThat(CLUSTER.runJson("exceptions rejected --delete " + id).get("exceptions")).isEmpty();
    CLUSTER.runCommand(1, "verify rejected");
  }

  @Test
  void keepsTableRulesAndLogAfterAllNodesAreKilled() throws IOException {
    CLUSTER.createTable("durable", DIRTY_CSV, "zip -> city");
    CLUSTER.runJson("repair durable");
    CLUSTER.runJson("put durable id=4 zip=78701 city=Austin");
    List<String> log = CLUSTER.readOutput("log durable --pass 1");

    LocalCluster.open(CLUSTER.resolvePath("cluster")).kill();
    assertThat(CLUSTER.runCommand(3, "cluster status --json").parseJson().findValuesAsText("state"))
        .containsExactly("down", "down", "down");
    CLUSTER.runJson("cluster start");

    assertThat(readJvmOptions(0)).contains("-Xmx384m");

    assertThat(CLUSTER.readOutput("export durable"))
        .hasSize(4)
        .containsAll(REPAIRED_ROWS)
        .contains("4,78701,Austin");
    assertThat(CLUSTER.runCommand(0, "rules show durable").stdout()).isEqualTo("zip -> city\n");
    assertThat(CLUSTER.readOutput("log durable --pass 1")).hasSize(1).isEqualTo(log);
  }

  @Test
  void exportRefusesAStoredCellThatIsNotUtf8() throws IOException {
    CLUSTER.createTable("latin1", DIRTY_CSV, "zip -> city");
    try (var client = FdRepairClient.connect(CLUSTER.resolvePath("cluster"), Role.WRITER)) {
      Table table = client.openTable("latin1");
      Key key = Key.of("1");
      // The request of an earlier release's client, which did not check its bytes.
      var request =
          WriteRequest.newBuilder()
              .setShard(table.getShard(key))
              .setTableId(table.getDescriptor().getTableId());
      request.getIdBuilder().setClientId(1);
      request
          .addMutationsBuilder()
          .setKind(RowMutation.Kind.PUT)
          .setKey(CellWriter.encodeCells(key.values()))
          .addColumns(2)
          .setCells(
              CellWriter.encodeCells(
                  List.of(Value.wrap("Köln".getBytes(StandardCharsets.ISO_8859_1)))));
      client
          .getControllerClient()
          .getRouter()
          .callLeader(
              request.getShard(), RowMethods.WRITE_ROWS, request.build(), Duration.ofMinutes(1))
          .join();
    }

    assertThat(CLUSTER.runCommand(2, "export latin1 --output DIR/latin1.csv").stderr())
        .contains("\"city\" of the row with the key ['1'] is not valid UTF-8");
    CLUSTER.writeFile("zips.csv", "zip,city\nnew,Ulm\n");
    CLUSTER.runJson("load latin1_zips DIR/zips.csv --key zip");
    CLUSTER.runJson("put latin1 id=1 zip=new");
    CLUSTER.writeFile("latin1.fd", "zip -> city from latin1_zips\nprotect zip");
    CLUSTER.runJson("rules set latin1 DIR/latin1.fd");
    CLUSTER.runJson("repair latin1");
    assertThat(CLUSTER.runCommand(0, "log latin1 --pass 1 --output DIR/latin1.csv").stderr())
        .containsOnlyOnce("of the row with the key ['1'] is not valid UTF-8");
    assertThat(CLUSTER.resolvePath("latin1.csv"))
        .binaryContent()
        .containsSequence("K\uFFFDln,Ulm".getBytes(StandardCharsets.UTF_8));
    // The CSV writer replaces such bytes by itself, but the Parquet writer copies them.
    CLUSTER.runCommand(0, "log latin1 --pass 1 --output DIR/latin1.parquet");
    CLUSTER.runJson("load latin1_log DIR/latin1.parquet --key id");
    assertThat(CLUSTER.runCommand(0, "get latin1_log 1").stdout()).contains("K\uFFFDln");
  }

  @Test
  void backupOfTheLongestRulesStaysWithinTheLimit() throws IOException {
    CLUSTER.createTable(
        "long_rules", DIRTY_CSV, Strings.padEnd("zip -> city ", RulesParser.MAX_TEXT_LENGTH, '#'));

    assertThat(CLUSTER.runCommand(0, "rules show long_rules").stdout().length())
        .isEqualTo(RulesParser.MAX_TEXT_LENGTH);
  }

  @Test
  void redirectedRulesAreExact() throws IOException {
    String rules = "zip -> city\nignore zip = '\u202A000\u202C\032'\n";
    CLUSTER.createTable("backed_up", DIRTY_CSV, rules);

    assertThat(CLUSTER.runCommand(0, "rules show backed_up").stdout()).isEqualTo(rules);
  }

  @Test
  void refusesToReplaceARunningNode() {
    assertThat(CLUSTER.runCommand(2, "cluster replace-node 1").stderr())
        .contains("node 1 is running");
  }

  @Test
  void onlyTheOwnerCanReadADataDirectory() throws IOException {
    assertThat(Files.getPosixFilePermissions(CLUSTER.resolvePath("cluster/node-0")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void rebuildsANodeThatLostItsDisk() throws IOException {
    CLUSTER.createTable("rebuilt", DIRTY_CSV, "zip -> city");
    LocalNode node = LocalCluster.open(CLUSTER.resolvePath("cluster")).getNode(2);
    node.kill();
    new FileSystemDisk().deleteRecursively(node.getDataDirectory());

    assertThat(CLUSTER.runJson("cluster replace-node 2").get("rebuilt").asBoolean()).isTrue();

    JsonNode status = CLUSTER.runJson("cluster status").at("/nodes/2");
    assertThat(status.get("state").asText()).isEqualTo("up");
    assertThat(status.get("pid").asLong()).isEqualTo(node.findProcess().orElseThrow().pid());
    assertThat(readJvmOptions(2)).contains("-Xmx384m");
    assertThat(CLUSTER.readOutput("export rebuilt")).isEqualTo(DIRTY_ROWS);
  }

  @Test
  void stopsAFalseRuleAtTheRewriteLimit() throws IOException {
    String rows =
        IntStream.range(0, 1000)
            .mapToObj(id -> id + ",TX," + (id < 600 ? "Houston" : "Austin") + "\n")
            .collect(joining());
    CLUSTER.createTable("limited", "id,state,city\n" + rows, "state -> city");

    JsonNode pass = CLUSTER.runCommand(3, "repair limited --json").parseJson();

    assertThat(pass.get("state").asText()).isEqualTo("aborted");
    assertThat(pass.get("abort_reason").asText()).contains("state -> city");
    assertThat(CLUSTER.runCommand(1, "check limited").stdout())
        .contains("`state -> city` looks false");
    assertThat(CLUSTER.readOutput("export limited")).isEqualTo(rows.lines().sorted().toList());
  }

  @Test
  void showsMarkupAndControlCharactersAsText() throws IOException {
    CLUSTER.createTable("escaped", DIRTY_CSV.replace("Bostn", "<b>\033[31m"), "zip -> city");
    assertThat(CLUSTER.runCommand(0, "get escaped 3").stdout()).contains("<b>\\u001b[31m");
    CLUSTER.runJson("repair escaped");

    CLUSTER.runJson("report escaped --pass 1 --output DIR/report.html");

    assertThat(CLUSTER.runCommand(0, "explain escaped 3").stdout())
        .contains("<b>\\u001b[31m")
        .doesNotContain("\033");
    assertThat(Files.readString(CLUSTER.resolvePath("report.html")))
        .contains("&lt;b&gt;\\u001b[31m", "zip -&gt; city");
  }

  /** Each customer has three rows from a regional feed, and one from PORTAL. */
  @Test
  void namesTheFeedWhoseValuesAPassSpread() throws IOException {
    var rows = new StringBuilder("id,feed,customer,street\n");
    var wrongRows = new StringBuilder(rows);
    for (int id = 0; id < 4000; id++) {
      String feed = id % 4 == 3 ? "PORTAL" : "F" + id / 4 % 10;
      rows.append("%d,%s,C%d,%3$d Oak Street\n".formatted(id, feed, id / 4));
      if (feed.equals("F7")) {
        wrongRows.append("%d,F7,C%d,%d Juniper Avenue\n".formatted(id, id / 4, 9000 - id / 4));
      }
    }
    CLUSTER.createTable("spread", rows.toString(), "customer -> street");
    CLUSTER.runJson("repair spread");
    Files.writeString(CLUSTER.resolvePath("wrong.csv"), wrongRows);
    CLUSTER.runJson("load spread DIR/wrong.csv");

    JsonNode pass = CLUSTER.runJson("repair spread");
    CLUSTER.runJson("report spread --pass 2 --output DIR/spread.html");

    assertThat(pass.get("rewrites_by_source")).hasToString("{\"PORTAL\":100}");
    assertThat(pass.get("rewrites_by_origin")).hasToString("{\"F7\":100}");
    assertThat(Files.readString(CLUSTER.resolvePath("spread.html")))
        .containsPattern("(?s)Overwritten cells by feed.*PORTAL.*one feed alone spread.*F7");
  }

  @Test
  void printsTheRuleDifferenceAndTurnsTheScheduleOff() throws IOException {
    CLUSTER.createTable("scheduled", DIRTY_CSV, "zip -> city");
    CLUSTER.runJson("schedule scheduled --every 1h");
    assertThat(CLUSTER.runJson("passes scheduled").at("/schedule/every_seconds").asInt())
        .isEqualTo(3600);
    CLUSTER.writeFile("reversed.fd", "city -> zip");

    assertThat(CLUSTER.runCommand(0, "rules set scheduled DIR/reversed.fd").stdout())
        .contains("- zip -> city\n+ city -> zip\n", "The schedule is now off");
    assertThat(CLUSTER.runJson("passes scheduled").at("/schedule/every_seconds").isNull()).isTrue();
  }

  @Test
  void runsTheJavaExample() throws IOException, InterruptedException {
    Process example =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                "../examples/ClientExample.java",
                CLUSTER.resolvePath("cluster").toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(example.getInputStream().readAllBytes(), UTF_8))
        .contains("COMMITTED, rewrites: 1", "3 Boston");
    assertThat(example.waitFor()).isZero();
  }

  private static String[] readJvmOptions(int nodeId) {
    LocalNode node = LocalCluster.open(CLUSTER.resolvePath("cluster")).getNode(nodeId);
    return node.findProcess().orElseThrow().info().arguments().orElseThrow();
  }
}
