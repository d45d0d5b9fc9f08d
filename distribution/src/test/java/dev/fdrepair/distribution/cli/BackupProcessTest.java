package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup commands on real nodes, with a directory and with a real S3-compatible server. */
class BackupProcessTest {
  @RegisterExtension static final SeaweedServer S3 = new SeaweedServer();
  @RegisterExtension static final TestCluster ORIGINAL = new TestCluster();

  private static final String ROWS = "id,zip,city\n1,1,Salem\n2,1,Salem\n3,1,Salem\n4,1,Salm\n";

  @BeforeAll
  static void repairTable() throws IOException {
    ORIGINAL.createTable("contacts", ROWS, "zip -> city");
    ORIGINAL.runJson("repair contacts --max-rewrite-share 1");
  }

  @Test
  void restoresFromS3IntoANewCluster(@TempDir Path directory) throws Exception {
    String uri = SeaweedServer.BUCKET_URI + "/nightly";
    String id =
        runWithS3("backup --output " + uri + " --cluster " + ORIGINAL.resolvePath("cluster"))
            .get("id")
            .asText();
    Path cluster = directory.resolve("cluster");
    try {
      CommandResult.runCommand(
              directory, "cluster start --nodes 3 --memory 256m --cluster DIR/cluster")
          .assertExitCode(0);

      assertThat(runWithS3("backups --verify --input " + uri).findValuesAsText("id"))
          .containsExactly(id);
      assertThat(runWithS3("restore --input " + uri + " --cluster " + cluster).get("id").asText())
          .isEqualTo(id);

      CommandResult.runCommand(directory, "verify contacts --cluster DIR/cluster")
          .assertExitCode(0);
      CommandResult.runCommand(directory, "undo contacts --pass 1 --cluster DIR/cluster")
          .assertExitCode(0);
      CommandResult.runCommand(
              directory, "export contacts --output DIR/rows.csv --cluster DIR/cluster")
          .assertExitCode(0);
      assertThat(Files.readAllLines(directory.resolve("rows.csv")))
          .hasSameElementsAs(ROWS.lines().toList());
    } finally {
      CommandResult.runCommand(directory, "cluster stop --cluster DIR/cluster").assertExitCode(0);
    }
    try (Stream<Path> files = Files.walk(ORIGINAL.resolvePath("cluster"))) {
      assertThat(files.filter(file -> file.toString().contains("log")))
          .as("files with the S3 secret")
          .isNotEmpty()
          .noneMatch(file -> containsText(file, S3.getOptions().secretAccessKey()));
    }
  }

  @Test
  void restoresATableBesideTheLiveOne() throws IOException {
    String id = ORIGINAL.runJson("backup --output DIR/beside").get("id").asText();
    String restore = "restore --input DIR/beside --backup " + id + " --table contacts";

    assertThat(ORIGINAL.runCommand(2, restore).stderr()).contains("already exists", "--as");
    ORIGINAL.runJson(restore + " --as contacts_before");

    assertThat(ORIGINAL.readOutput("export contacts_before"))
        .isEqualTo(ORIGINAL.readOutput("export contacts"));
  }

  @Test
  void verificationNamesADamagedObject() throws IOException {
    ORIGINAL.runJson("backup --output DIR/damaged");
    Path segment;
    try (Stream<Path> files = Files.walk(ORIGINAL.resolvePath("damaged"))) {
      segment = files.filter(file -> file.toString().endsWith(".segment")).findAny().orElseThrow();
    }
    Files.write(segment, new byte[(int) Files.size(segment)]);

    assertThat(ORIGINAL.runCommand(2, "backups --verify --input DIR/damaged").stdout())
        .contains(segment + " fails its checksum");
    assertThat(ORIGINAL.runCommand(2, "backups --verify --input DIR/mistyped").stdout())
        .contains("No backups");
  }

  @Test
  void scheduleStartsWithABackupAndCanBeTurnedOff() {
    ORIGINAL.runJson("backup --output DIR/scheduled");

    assertThat(
            ORIGINAL
                .runJson("backup --output DIR/scheduled --every 1h --keep 1")
                .get("deleted_backups")
                .asInt())
        .isEqualTo(1);

    assertThat(ORIGINAL.runCommand(0, "backup --status").stdout())
        .contains("every 1h", "keeps the latest 1");
    assertThat(ORIGINAL.runJson("backup --off").get("every_seconds").asDouble()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "backup|pass one of",
        "backup --output DIR/b --keep 0|--keep of at least 1",
        "backup --output gs://bucket|expected a directory or s3://",
        "backup --output DIR/contacts.csv|but got a file",
        "restore --input DIR/absent|has no complete backup"
      })
  void refusesBadArguments(String arguments, String expectedMessage) {
    assertThat(ORIGINAL.runCommand(2, arguments).stderr()).contains(expectedMessage);
  }

  /** Runs a command in a process whose environment has the server's endpoint and credentials. */
  private static JsonNode runWithS3(String arguments) throws IOException, InterruptedException {
    return CommandResult.runInProcess(
            arguments + " --json", S3.getVariables(), ORIGINAL.resolvePath("stderr.txt"))
        .assertExitCode(0)
        .parseJson();
  }

  private static boolean containsText(Path file, String text) {
    try {
      return Files.isRegularFile(file)
          && Bytes.indexOf(Files.readAllBytes(file), text.getBytes(UTF_8)) >= 0;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
