package dev.fdrepair.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.objectstore.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Loads from and exports to an S3-compatible server. */
@Timeout(180)
class S3FeedProcessTest {
  @RegisterExtension static final SeaweedServer S3 = new SeaweedServer();
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void loadsPartitionsAndItsOwnExport() throws IOException, InterruptedException {
    putObject("feeds/region=east/a.csv", "id,city\n1,Boston\n");
    putObject("feeds/region=west/a.csv", "id,city\n2,Reno\n3\n");
    putObject("feeds-old/b.csv", "id,city\n9,Ware\n");

    assertThat(runCommand(2, "load cities BUCKET/feeds --key id").stderr())
        .contains("s3://test-bucket/feeds/region=west/a.csv:3");
    runCommand(
        0, "load cities BUCKET/feeds/ --key id --rejects " + CLUSTER.resolvePath("rejects.csv"));
    runCommand(0, "export cities --output BUCKET/exports/1 --format parquet");
    runCommand(0, "load copy BUCKET/exports/1 --key id");

    assertThat(CLUSTER.readOutput("export copy"))
        .containsExactlyInAnyOrder("1,Boston,east", "2,Reno,west");
    assertThat(CLUSTER.runJson("loads cities").at("/loads/0/files/0").asText())
        .isEqualTo("s3://test-bucket/feeds/region=east/a.csv");
    assertThat(runCommand(2, "export cities --output BUCKET/exports/1").stderr())
        .contains("without objects");
  }

  @Test
  void nodesDivideTheObjectsInOrderAndUploadTheirShards() throws IOException, InterruptedException {
    putObject("dms/20270110-1.csv", "Op,id,city\nU,1,Ware\nD,2,\n");
    putObject("dms/20270110-2.csv", "Op,id,city\nU,1,Hull\nI,4\n");
    putObject("dms/LOAD00000001.csv", "Op,id,city\nI,1,Boston\nI,2,Reno\nI,3,Troy\n");
    putObject("dms/_SUCCESS", "x");
    String load = "load towns BUCKET/dms --on-nodes --key id --delete-if Op=D";

    assertThat(runCommand(2, load).stderr()).contains("s3://test-bucket/dms/20270110-2.csv:3");
    runCommand(0, load + " --rejects " + CLUSTER.resolvePath("town-rejects.csv"));
    runCommand(0, "export towns --output BUCKET/exports/2 --on-nodes");
    runCommand(0, "load town_copy BUCKET/exports/2 --on-nodes --key id");
    runCommand(0, "load town_file BUCKET/dms/LOAD00000001.csv --on-nodes --key id");

    assertThat(CLUSTER.readOutput("export town_copy"))
        .containsExactlyInAnyOrder("1,Hull", "3,Troy");
    assertThat(CLUSTER.readOutput("export town_file")).hasSize(3);
    assertThat(CLUSTER.runJson("loads towns").at("/loads/0/files/0").asText())
        .isEqualTo("s3://test-bucket/dms/LOAD00000001.csv");
    assertThat(runCommand(2, "export towns --output BUCKET/exports/2 --on-nodes").stderr())
        .contains("without objects");
    assertThat(runCommand(2, "load towns BUCKET/dms/_SUCCESS DIR/a.csv --on-nodes").stderr())
        .contains("in every PATH");
  }

  @Test
  void refusesAPartitionOfADeltaTable() throws IOException, InterruptedException {
    putObject("delta/_delta_log/0.json", "{}");
    putObject("delta/year=2026/a.csv", "id\n1\n");

    assertThat(runCommand(2, "load delta BUCKET/delta/year=2026 --key id").stderr())
        .contains("Delta table");
    assertThat(runCommand(2, "load delta BUCKET/delta/year=2026 --key id --on-nodes").stderr())
        .contains("Delta table");
  }

  @Test
  void refusesAPartitionOfADeltaTableAtTheRoot() throws IOException, InterruptedException {
    putObject("_delta_log/0.json", "{}");
    putObject("year=2026/a.csv", "id\n1\n");

    assertThat(runCommand(2, "load root BUCKET/year=2026 --key id").stderr())
        .contains("Delta table");
  }

  @Test
  void refusesAnExportThatLacksAPart() throws IOException, InterruptedException {
    putObject("whole.csv", "id,city\n1,Boston\n");
    runCommand(0, "load whole BUCKET/whole.csv --key id");
    runCommand(0, "export whole --output BUCKET/exports/3");
    try (ObjectStore store = ObjectStore.open(SeaweedServer.BUCKET_URI, S3.getOptions())) {
      store.deleteObject(store.listKeys("exports/3").getLast());
    }

    assertThat(runCommand(2, "load partial BUCKET/exports/3 --key id").stderr())
        .contains("lacks 1 of the");
  }

  /** The ETag of an object that was uploaded in parts is no checksum of its content. */
  @Test
  void nodesApplyPartitionsInOrderIncludingAMultipartObject()
      throws IOException, InterruptedException {
    putObject(
        "hours/hour=9/a.csv",
        "id,city\n1,Troy\n2,Troy\n" + " ".repeat(999).concat("\n").repeat(9000));
    putObject("hours/hour=9-late/a.csv", "id,city\n1,Hull\n2,Hull\n");
    putObject("hours/hour=10/a.csv", "id,city\n2,Ware\n");

    runCommand(0, "load hours BUCKET/hours --key id --on-duplicate last --on-nodes");
    runCommand(0, "load hour BUCKET/hours/hour=9/a.csv --key id");

    assertThat(CLUSTER.readOutput("export hours"))
        .containsExactlyInAnyOrder("1,Hull,9-late", "2,Ware,10");
  }

  private static void putObject(String key, String text) throws IOException {
    try (ObjectStore store = ObjectStore.open(SeaweedServer.BUCKET_URI, S3.getOptions())) {
      store.putObject(key, new ByteArrayInputStream(text.getBytes(UTF_8)));
    }
  }

  @CanIgnoreReturnValue
  private static CommandResult runCommand(int expectedExitCode, String arguments)
      throws IOException, InterruptedException {
    return CommandResult.runInProcess(
            arguments.replace("BUCKET", SeaweedServer.BUCKET_URI)
                + " --cluster "
                + CLUSTER.resolvePath("cluster"),
            S3.getVariables(),
            CLUSTER.resolvePath("stderr.txt"))
        .assertExitCode(expectedExitCode);
  }
}
