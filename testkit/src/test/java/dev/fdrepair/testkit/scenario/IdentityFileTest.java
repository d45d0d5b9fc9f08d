package dev.fdrepair.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.server.membership.TimelineMarkers;
import dev.fdrepair.testkit.sim.SimulatedDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityFileTest {
  private static final Path IDENTITY_FILE = SimulatedCluster.DATA_DIRECTORY.resolve("identity");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedFileFailsTheStartWithARemedyThatKeepsTheData(boolean isReadable) {
    try (var fixture = new ClusterFixture(1, 1)) {
      fixture.loadDirtyTable(3);
      fixture.cluster.getProcess(0).kill();
      SimulatedDisk disk = fixture.cluster.getDisk(0);
      if (isReadable) {
        disk.mount().writeFileAtomically(IDENTITY_FILE, new byte[32]);
      } else {
        disk.markUnreadable(IDENTITY_FILE);
      }

      assertThatThrownBy(() -> fixture.cluster.startNode(0))
          .hasMessageContainingAll(
              IDENTITY_FILE.toString(), "cluster simulated node 0", "delete that file");

      fixture.cluster.getProcess(0).kill();
      disk.mount().deleteRecursively(IDENTITY_FILE);
      fixture.cluster.startNode(0);
      fixture.cluster.awaitReady();
      assertThat(fixture.countViolations()).isEqualTo(3);
    }
  }

  @Test
  void nodeRaisesAnEarlierFormatVersionAndRefusesALaterOne() {
    try (var fixture = new ClusterFixture(1, 1)) {
      int current = FormatVersion.DATA_DIRECTORY.getCurrent();
      restartWithFormatVersion(fixture, 1);
      assertThat(fixture.cluster.getDisk(0).mount().readFile(IDENTITY_FILE))
          .asString(UTF_8)
          .isEqualTo("format " + current + " cluster simulated node 0\n")
          .doesNotStartWith("format 1 ");

      assertThatThrownBy(() -> restartWithFormatVersion(fixture, current + 1))
          .hasMessageContainingAll("format version " + (current + 1), "reads 1 to " + current);
    }
  }

  private static void restartWithFormatVersion(ClusterFixture fixture, int version) {
    fixture.cluster.getProcess(0).kill();
    Disk disk = fixture.cluster.getDisk(0).mount();
    new TimelineMarkers(disk, IDENTITY_FILE.getParent())
        .listFileNames()
        .forEach(name -> disk.deleteRecursively(IDENTITY_FILE.resolveSibling(name)));
    String identity = "format " + version + " cluster simulated node 0\n";
    disk.writeFileAtomically(IDENTITY_FILE, identity.getBytes(UTF_8));
    fixture.cluster.startNode(0);
  }

  @Test
  void nodeRefusesTheDirectoryOfAnotherNode() {
    try (var fixture = new ClusterFixture(1, 3)) {
      fixture.cluster.getProcess(0).kill();
      fixture.cluster.replaceDisk(0, fixture.cluster.getDisk(1).copy());

      assertThatThrownBy(() -> fixture.cluster.startNode(0))
          .hasMessageContaining("belongs to \"cluster simulated node 1\"");
    }
  }
}
