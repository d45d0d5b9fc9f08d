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
  void refusesAPartitionOfADeltaTable() throws IOException, InterruptedException {
    putObject("delta/_delta_log/0.json", "{}");
    putObject("delta/year=2026/a.csv", "id\n1\n");

    assertThat(runCommand(2, "load delta BUCKET/delta/year=2026 --key id").stderr())
        .contains("Delta table");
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
