package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.LocalNode;
import dev.fdrepair.core.env.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CommandsProcessTest {
  private static final String DIRTY_CSV =
      "id,zip,city\n1,02134,Boston\n2,02134,Boston\n3,02134,Bostn\n";
  private static final List<String> DIRTY_ROWS = DIRTY_CSV.lines().skip(1).toList();
  private static final List<String> REPAIRED_ROWS =
      List.of("1,02134,Boston", "2,02134,Boston", "3,02134,Boston");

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

  @Test
  void previewsAppliesExplainsAndUndoesARepair() throws IOException {
    cluster.createTable("reviewed", DIRTY_CSV, "zip -> city");
    assertThat(cluster.runCommand(1, "check reviewed").stdout())
        .contains("'02134' -> 'Boston' (2), 'Bostn' (1)");

    assertThat(cluster.runJson("repair reviewed --dry-run").get("state").asText())
        .isEqualTo("dry_run");
    assertThat(
            cluster.runCommand(1, "verify reviewed --json").parseJson().get("violations").asInt())
        .isEqualTo(1);
    assertThat(cluster.readOutput("log reviewed --pass 1"))
        .singleElement()
        .asString()
        .startsWith("3,city,Bostn,Boston,");

    cluster.runJson("repair reviewed --apply 1");
    cluster.runJson("verify reviewed --pass 1");
    assertThat(cluster.readOutput("export reviewed --before-pass 1")).isEqualTo(DIRTY_ROWS);
    assertThat(cluster.readOutput("export reviewed --after-pass 1")).isEqualTo(REPAIRED_ROWS);

    cluster.runJson("undo reviewed --pass 1");
    assertThat(cluster.readOutput("export reviewed")).isEqualTo(DIRTY_ROWS);
    assertThat(cluster.runJson("explain reviewed 3 --column city").findValuesAsText("reason"))
        .containsExactly("vote", "undo");
    assertThat(cluster.runJson("passes reviewed").findValuesAsText("kind"))
        .containsExactly("repair", "undo");
  }

  @Test
  void keepsTableRulesAndLogAfterAllNodesAreKilled() throws IOException {
    cluster.createTable("durable", DIRTY_CSV, "zip -> city");
    cluster.runJson("repair durable");
    cluster.runJson("put durable id=4 zip=78701 city=Austin");
    List<String> log = cluster.readOutput("log durable --pass 1");

    LocalCluster.open(directory.resolve("cluster")).kill();
    assertThat(cluster.runCommand(3, "cluster status --json").parseJson().findValuesAsText("state"))
        .containsExactly("down", "down", "down");
    cluster.start();

    assertThat(cluster.readOutput("export durable"))
        .hasSize(4)
        .containsAll(REPAIRED_ROWS)
        .contains("4,78701,Austin");
    assertThat(cluster.runCommand(0, "rules show durable").stdout()).isEqualTo("zip -> city\n");
    assertThat(cluster.readOutput("log durable --pass 1")).hasSize(1).isEqualTo(log);
  }

  @Test
  void refusesToReplaceARunningNode() {
    assertThat(cluster.runCommand(2, "cluster replace-node 1").stderr())
        .contains("node 1 is running");
  }

  @Test
  void onlyTheOwnerCanReadADataDirectory() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("cluster/node-0")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void rebuildsANodeThatLostItsDisk() throws IOException {
    cluster.createTable("rebuilt", DIRTY_CSV, "zip -> city");
    LocalNode node = LocalCluster.open(directory.resolve("cluster")).getNode(2);
    node.kill();
    new FileSystemDisk().deleteRecursively(node.getDataDirectory());

    assertThat(cluster.runJson("cluster replace-node 2").get("rebuilt").asBoolean()).isTrue();

    JsonNode status = cluster.runJson("cluster status").at("/nodes/2");
    assertThat(status.get("state").asText()).isEqualTo("up");
    assertThat(status.get("pid").asLong()).isEqualTo(node.findProcess().orElseThrow().pid());
    assertThat(cluster.readOutput("export rebuilt")).isEqualTo(DIRTY_ROWS);
  }

  @Test
  void stopsAFalseRuleAtTheRewriteLimit() throws IOException {
    String rows =
        IntStream.range(0, 1000)
            .mapToObj(id -> id + ",TX," + (id < 600 ? "Houston" : "Austin") + "\n")
            .collect(joining());
    cluster.createTable("limited", "id,state,city\n" + rows, "state -> city");

    JsonNode pass = cluster.runCommand(3, "repair limited --json").parseJson();

    assertThat(pass.get("state").asText()).isEqualTo("aborted");
    assertThat(pass.get("abort_reason").asText()).contains("state -> city");
    assertThat(cluster.runCommand(1, "check limited").stdout())
        .contains("`state -> city` looks false");
    assertThat(cluster.readOutput("export limited")).isEqualTo(rows.lines().sorted().toList());
  }

  @Test
  void showsMarkupAndControlCharactersAsText() throws IOException {
    cluster.createTable("escaped", DIRTY_CSV.replace("Bostn", "<b>\033[31m"), "zip -> city");
    assertThat(cluster.runCommand(0, "get escaped 3").stdout()).contains("<b>\\u001b[31m");
    cluster.runJson("repair escaped");

    cluster.runJson("report escaped --pass 1 --output DIR/report.html");

    assertThat(cluster.runCommand(0, "explain escaped 3").stdout())
        .contains("<b>\\u001b[31m")
        .doesNotContain("\033");
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("&lt;b&gt;\\u001b[31m", "zip -&gt; city");
  }

  @Test
  void printsTheRuleDifferenceAndTurnsTheScheduleOff() throws IOException {
    cluster.createTable("scheduled", DIRTY_CSV, "zip -> city");
    cluster.runJson("schedule scheduled --every 1h");
    assertThat(cluster.runJson("passes scheduled").at("/schedule/every_seconds").asInt())
        .isEqualTo(3600);
    cluster.writeFile("reversed.fd", "city -> zip");

    assertThat(cluster.runCommand(0, "rules set scheduled DIR/reversed.fd").stdout())
        .contains("- zip -> city\n+ city -> zip\n", "The schedule is now off");
    assertThat(cluster.runJson("passes scheduled").at("/schedule/every_seconds").isNull()).isTrue();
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
                directory.resolve("cluster").toString())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(example.getInputStream().readAllBytes(), UTF_8))
        .contains("COMMITTED, rewrites: 1", "3 Boston");
    assertThat(example.waitFor()).isZero();
  }
}
