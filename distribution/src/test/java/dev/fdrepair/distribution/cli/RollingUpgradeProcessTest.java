package dev.fdrepair.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.cli.cluster.LocalCluster;
import dev.fdrepair.core.ClusterVersion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Upgrades this build to a second one, which differs in having one more cluster version. */
@Timeout(180)
class RollingUpgradeProcessTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final int VERSION = ClusterVersion.LATEST.getNumber();
  private static final int NEXT_VERSION = VERSION + 1;

  @Test
  void nodeCanReturnToThePreviousBuildUntilTheUpgradeIsFinalized() throws Exception {
    compileNextBuild();
    LocalCluster cluster = LocalCluster.open(CLUSTER.resolvePath("cluster"));
    CLUSTER.createTable("contacts", "id,zip,city\n1,2,a\n2,2,a\n", "zip -> city\n");
    assertStatus(CLUSTER.runJson("cluster upgrade status"), "current", VERSION);

    runNextBuild("cluster restart");
    assertStatus(CLUSTER.runJson("cluster upgrade status"), "ready_to_finalize", VERSION);
    CLUSTER.writeFile("more.csv", "id,zip,city\n3,2,b\n4,5,c\n5,6,d\n");
    CLUSTER.runJson("load contacts DIR/more.csv");
    CLUSTER.runJson("delete contacts 5");

    // This build opens the files and log entries that the next one has written.
    cluster.getNode(0).kill();
    CLUSTER.runJson("cluster start");
    assertStatus(CLUSTER.runJson("cluster upgrade status"), "in_progress", VERSION);
    assertThat(CLUSTER.runCommand(2, "cluster upgrade finalize").stderr())
        .contains("nodes [0] run");
    CLUSTER.runJson("repair contacts");
    assertThat(CLUSTER.readOutput("export contacts"))
        .containsExactly("1,2,a", "2,2,a", "3,2,a", "4,5,c");

    cluster.getNode(0).kill();
    runNextBuild("cluster start");
    assertStatus(runNextBuild("cluster upgrade finalize"), "current", NEXT_VERSION);
    runNextBuild("put contacts id=5 zip=5 city=c");
    assertThat(CLUSTER.runCommand(2, "get contacts 5").stderr()).contains("protocol version");

    cluster.kill();
    assertThat(CLUSTER.runCommand(3, "cluster start").stderr()).contains("version " + NEXT_VERSION);
    cluster.kill();
    runNextBuild("cluster start");
    assertThat(runNextBuild("verify contacts").get("rows").asInt()).isEqualTo(5);
  }

  private static void compileNextBuild() throws IOException {
    String source =
        Files.readString(Path.of("../core/src/main/java/dev/fdrepair/core/ClusterVersion.java"));
    CLUSTER.writeFile(
        "next/ClusterVersion.java",
        source
            .replace("(%d);".formatted(VERSION), "(%d), NEXT(%d);".formatted(VERSION, NEXT_VERSION))
            .replace("LATEST = " + ClusterVersion.LATEST, "LATEST = NEXT")
            .replace("MINIMUM = " + ClusterVersion.MINIMUM, "MINIMUM = " + ClusterVersion.LATEST));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    CLUSTER.resolvePath("next").toString(),
                    CLUSTER.resolvePath("next/ClusterVersion.java").toString()))
        .isZero();
  }

  @CanIgnoreReturnValue
  private static JsonNode runNextBuild(String arguments) throws IOException, InterruptedException {
    String classPath =
        CLUSTER.resolvePath("next") + File.pathSeparator + System.getProperty("java.class.path");
    return CommandResult.runBuild(
            classPath,
            arguments + " --json --cluster " + CLUSTER.resolvePath("cluster"),
            Map.of(),
            CLUSTER.resolvePath("stderr"))
        .assertExitCode(0)
        .parseJson();
  }

  private static void assertStatus(JsonNode status, String expectedState, int expectedVersion) {
    assertThat(status.get("state").asText()).isEqualTo(expectedState);
    assertThat(status.get("active_version").asInt()).isEqualTo(expectedVersion);
  }
}
