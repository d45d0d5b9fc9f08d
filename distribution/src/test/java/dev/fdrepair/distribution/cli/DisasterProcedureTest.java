package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.cli.cluster.NodeOptions;
import dev.fdrepair.cli.cluster.NodeOptionsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads the procedures in "Disasters" of docs/operators/operations.md, and runs their commands on
 * five real nodes. Each procedure must leave the cluster ready, with all rows.
 */
class DisasterProcedureTest {
  private static final int NODE_COUNT = 5;

  private static final List<String> ROWS =
      IntStream.range(0, 200).mapToObj(id -> id + ",Bern").toList();
  private static final Pattern COMMAND = Pattern.compile("`fdrepair ([^`]+)`");
  private static final Pattern PLACEHOLDER = Pattern.compile("\\b[A-Z]+(\\.\\.\\.)?");

  @TempDir static Path directory;
  private static LocalCluster cluster;

  private final Deque<String> commands = new ArrayDeque<>();
  private final Map<String, String> valuesByPlaceholder =
      new HashMap<>(
          Map.of(
              "TABLE",
              "contacts",
              "COPY",
              "contacts_before",
              "FILE",
              "DIR/partial.csv",
              "URI",
              "DIR/backups"));
  private String clusterPath = "DIR/cluster";

  @BeforeAll
  static void startCluster() throws IOException {
    Files.write(
        directory.resolve("rows.csv"), Stream.concat(Stream.of("id,city"), ROWS.stream()).toList());
    for (String command :
        List.of(
            "cluster start --nodes 5 --memory 192m",
            "load contacts DIR/rows.csv --key id",
            "backup --output DIR/backups")) {
      CommandResult.runCommand(directory, command + " --cluster DIR/cluster").assertExitCode(0);
    }
    cluster = LocalCluster.open(directory.resolve("cluster"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkProcedureIsComplete() {
    assertThat(commands).as("the commands that were not run").isEmpty();
  }

  @Test
  void oneMachineIsLost() throws IOException {
    readProcedure("One machine is lost");
    destroyNodes(2);

    replaceNodes(2);

    assertRecovered();
  }

  @Test
  void nodesHaveRestartedBesideADeadOne() throws IOException {
    readProcedure("Nodes have restarted beside dead ones");
    IntStream.range(1, NODE_COUNT).forEach(node -> cluster.getNode(node).kill());
    destroyNodes(0);
    NodeOptions options = new NodeOptionsFile(cluster.getNode(0).directory()).readOptions();
    IntStream.range(1, NODE_COUNT).forEach(node -> cluster.startNode(node, options));
    waitForStatus(
        status -> status.findValuesAsText("state").stream().filter("down"::equals).count() == 1);
    valuesByPlaceholder.put("K...", "0");

    assertThat(runNextCommand(0).stdout())
        .contains("controller", "no loss", "all shards have a leader")
        .doesNotContain("AT RISK");
    replaceNodes(0);

    assertRecovered();
  }

  @Test
  void severalDisksAreLost() throws IOException {
    readProcedure("Several disks are lost");
    destroyNodes(3, 4);

    assertThat(runNextCommand(2).stdout()).contains("AT RISK", "Nothing was changed");
    JsonNode plan = runCommand(2, "cluster recover --json").parseJson();
    CommandResult partialExport = runCommand(0, fillPlaceholders(commands.remove()) + " --json");
    assertThat(partialExport.stderr()).contains("omits the unavailable shards");
    assertThat(partialExport.parseJson().get("skipped_shards"))
        .isNotEmpty()
        .isEqualTo(plan.get("shards_at_risk"));
    assertThat(runNextCommand(0).stdout()).contains("AT RISK", "all shards have a leader");
    runCommand(0, "load contacts DIR/rows.csv --update-only");
    replaceNodes(3, 4);

    assertThat(readRows("partial.csv")).isNotEmpty().hasSizeLessThan(ROWS.size()).isSubsetOf(ROWS);
    assertRecovered();
  }

  @Test
  void tableWasDamaged() throws IOException {
    readProcedure("A table was damaged or dropped");
    runCommand(0, "delete contacts 7");

    chooseFirstBackup();
    runNextCommand(0);
    assertThat(runCommand(0, "get contacts_before 7").stdout()).contains("Bern");
    runNextCommand(0);
    runNextCommand(0);

    assertRecovered();
  }

  @Test
  void wholeClusterIsLost() throws IOException {
    readProcedure("The whole cluster is lost");
    clusterPath = "DIR/new-cluster";

    chooseFirstBackup();
    try {
      runCommand(0, "cluster start --nodes 3 --memory 192m");
      runNextCommand(0);
      runNextCommand(0);

      assertThat(runCommand(0, "backup --status").stdout()).contains("every 1h");
      assertRecovered();
    } finally {
      runCommand(0, "cluster stop");
    }
  }

  private void readProcedure(String title) throws IOException {
    Matcher section =
        Pattern.compile("### " + title + "\n(.*?)\n##", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/operators/operations.md")));
    assertThat(section.find()).as(title).isTrue();
    COMMAND.matcher(section.group(1)).results().forEach(command -> commands.add(command.group(1)));
  }

  @CanIgnoreReturnValue
  private CommandResult runNextCommand(int expectedExitCode) {
    return runCommand(expectedExitCode, fillPlaceholders(commands.remove()));
  }

  /** Runs the next command, which lists the backups. */
  private void chooseFirstBackup() {
    valuesByPlaceholder.put(
        "ID",
        runCommand(0, fillPlaceholders(commands.remove()) + " --json")
            .parseJson()
            .findValuesAsText("id")
            .stream()
            .sorted()
            .findFirst()
            .orElseThrow());
  }

  /** Runs the next command for each node. */
  private void replaceNodes(int... nodes) {
    String command = commands.remove();
    for (int node : nodes) {
      valuesByPlaceholder.put("K", Integer.toString(node));
      runCommand(0, fillPlaceholders(command));
    }
  }

  private String fillPlaceholders(String command) {
    return PLACEHOLDER
        .matcher(command)
        .replaceAll(placeholder -> valuesByPlaceholder.get(placeholder.group()));
  }

  private static void destroyNodes(int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.getNode(node).kill();
      MoreFiles.deleteRecursively(
          cluster.getNode(node).getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void assertRecovered() throws IOException {
    waitForStatus(status -> status.get("ready").asBoolean());
    runCommand(0, "export contacts --output DIR/export.csv");
    assertThat(readRows("export.csv")).containsExactlyInAnyOrderElementsOf(ROWS);
  }

  private void waitForStatus(Predicate<JsonNode> condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      JsonNode status =
          CommandResult.runCommand(directory, "cluster status --json --cluster " + clusterPath)
              .parseJson();
      if (condition.test(status)) {
        return;
      }
      assertThat(stopwatch.elapsed())
          .as("the time until the expected status, after %s", status)
          .isLessThan(Duration.ofMinutes(1));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
    }
  }

  private static List<String> readRows(String fileName) throws IOException {
    return Files.readAllLines(directory.resolve(fileName)).stream().skip(1).toList();
  }

  @CanIgnoreReturnValue
  private CommandResult runCommand(int expectedExitCode, String arguments) {
    return CommandResult.runCommand(directory, arguments + " --cluster " + clusterPath)
        .assertExitCode(expectedExitCode);
  }
}
