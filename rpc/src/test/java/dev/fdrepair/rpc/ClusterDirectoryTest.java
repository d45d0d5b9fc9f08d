package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
  private ClusterDirectory cluster;
  private Path pgpassFile;

  @BeforeEach
  void createCluster(@TempDir Path path) {
    cluster =
        ClusterDirectory.create(path, List.of(new NodeConfig(NodeAddress.parse("db1:7400"), "")));
    pgpassFile = path.resolve("pgpass");
  }

  @Test
  void rewrittenFilesKeepTheirOwnerGroupAndMode() throws IOException {
    List<Path> files = List.of(cluster.path().resolve("cluster.properties"), pgpassFile);
    boolean isRoot = Files.getAttribute(pgpassFile, "unix:uid").equals(0);
    for (Path file : files) {
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
      if (isRoot) {
        Files.setAttribute(file, "unix:uid", 1);
        Files.setAttribute(file, "unix:gid", 1);
      }
    }
    var expectedAttributes = Files.readAttributes(files.getFirst(), "unix:uid,gid,mode");

    cluster.writeConfig(cluster.readConfig());

    for (Path file : files) {
      assertThat(Files.readAttributes(file, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
    }
  }

  @Test
  void pgpassMatchesOnlyTheCurrentNodes() throws IOException {
    assertThat(Files.readAllLines(pgpassFile))
        .hasSize(3)
        .allMatch(line -> line.startsWith("db1:7401:"));

    cluster.writeConfig(cluster.readConfig().withAddress(0, NodeAddress.parse("[fd00::1]:7500")));

    assertThat(Files.readAllLines(pgpassFile))
        .hasSize(3)
        .contains("fd00\\:\\:1:7501:*:admin:" + cluster.readPassword(Role.ADMIN));
  }

  @Test
  void migrationRemovesTheWildcardHost() throws IOException {
    Files.writeString(cluster.path().resolve("reader.password"), "a1");
    Files.writeString(cluster.path().resolve("admin.password"), "b2");
    Files.writeString(pgpassFile, "*:*:*:reader:a1\n*:*:*:admin:b2\n");

    cluster.migratePgpass();

    assertThat(Files.readAllLines(pgpassFile))
        .containsExactly("db1:7401:*:reader:a1", "db1:7401:*:admin:b2");
  }

  @Test
  void readErrorIsNoInvalidInput(@TempDir Path unreadable) throws IOException {
    Files.createDirectory(unreadable.resolve("cluster.properties"));

    assertThatThrownBy(() -> new ClusterDirectory(unreadable).readConfig())
        .isInstanceOfSatisfying(
            FdRepairException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.IO_ERROR));
  }

  @Test
  void pgpassFollowsAnEditedAddressAndOtherwiseKeepsAddedLines() throws IOException {
    String extended =
        Files.readString(pgpassFile)
            + "# comment\nbalancer:5432:*:reader:"
            + cluster.readPassword(Role.READER)
            + "\n";
    Files.writeString(pgpassFile, extended);
    cluster.migratePgpass();
    assertThat(pgpassFile).hasContent(extended);

    Path configFile = cluster.path().resolve("cluster.properties");
    Files.writeString(configFile, Files.readString(configFile).replace("node.0=db1", "node.0=db2"));
    cluster.migratePgpass();

    assertThat(Files.readAllLines(pgpassFile))
        .hasSize(5)
        .filteredOn(line -> !line.startsWith("db2:7401:"))
        .containsExactly(
            "# comment", "balancer:5432:*:reader:" + cluster.readPassword(Role.READER));
  }

  @Test
  void pgpassKeepsTheWildcardLinesOfOtherServers() throws IOException {
    String expected = Files.readString(pgpassFile) + "*:5432:*:admin:secret\n*:*:*:reader:secret\n";
    Files.writeString(pgpassFile, expected);

    cluster.migratePgpass();
    assertThat(pgpassFile).hasContent(expected);

    Files.delete(cluster.path().resolve("admin.password"));
    cluster.writeConfig(cluster.readConfig());
    assertThat(pgpassFile).hasContent(expected);
  }

  @Test
  void roleWithoutPasswordFileTakesOnlyLinesAtTheClustersAddresses() throws IOException {
    String readerSuffix = ":7401:*:reader:" + cluster.readPassword(Role.READER);
    String otherLine = "other:5432:*:admin:secret";
    Files.delete(cluster.path().resolve("admin.password"));
    Files.delete(cluster.path().resolve("writer.password"));
    Files.write(pgpassFile, List.of(otherLine, "db0" + readerSuffix, "db0:7401:*:writer:w1"));
    cluster.migratePgpass();
    assertThat(Files.readAllLines(pgpassFile))
        .containsExactly("db1" + readerSuffix, "db1:7401:*:writer:w1", otherLine);
  }

  @ParameterizedTest
  @CsvSource({"db1:7401,false", "db1:7401,true", "*:*,false", "*:*,true"})
  void pgpassKeepsAWildcardLineOfARoleThatHasNoOtherLine(
      String readerAddress, boolean hasPasswordFile) throws IOException {
    String readerSuffix = ":*:reader:" + cluster.readPassword(Role.READER);
    String otherLine = "*:*:*:admin:" + "ab".repeat(24);
    if (!hasPasswordFile) {
      Files.delete(cluster.path().resolve("admin.password"));
    }
    Files.write(pgpassFile, List.of(readerAddress + readerSuffix, otherLine));

    cluster.migratePgpass();

    assertThat(Files.readAllLines(pgpassFile))
        .containsExactly("db1:7401" + readerSuffix, otherLine);
  }

  @Test
  void onePasswordIdentifiesAllThreeGeneratedWildcardLines() throws IOException {
    String expected = Files.readString(pgpassFile) + "*:*:*:admin:secret\n";
    Files.writeString(pgpassFile, expected.replace("db1:7401", "*:*"));
    Files.delete(cluster.path().resolve("reader.password"));
    Files.delete(cluster.path().resolve("admin.password"));

    cluster.migratePgpass();

    assertThat(pgpassFile).hasContent(expected);
  }

  @ParameterizedTest
  @CsvSource({"*:*", "*:5432", "other:5432"})
  void pgpassKeepsTheLineOfAServerWithTheSamePassword(String address) throws IOException {
    String otherLine = address + ":*:admin:" + cluster.readPassword(Role.ADMIN);
    Files.write(pgpassFile, List.of(otherLine), StandardOpenOption.APPEND);

    cluster.writeConfig(cluster.readConfig().withAddress(0, NodeAddress.parse("db2:7400")));

    assertThat(Files.readAllLines(pgpassFile)).hasSize(4).endsWith(otherLine);
  }

  @Test
  void serverThatSharesOnePasswordKeepsItsOtherPasswords() throws IOException {
    String readerSuffix = ":*:reader:" + cluster.readPassword(Role.READER);
    List<String> expected =
        List.of(
            "db1:7401" + readerSuffix, "other:5432" + readerSuffix, "other:5432:*:admin:secret");
    Files.delete(cluster.path().resolve("admin.password"));
    Files.write(pgpassFile, expected);

    cluster.migratePgpass();

    assertThat(Files.readAllLines(pgpassFile)).isEqualTo(expected);
  }

  @Test
  void changedPasswordKeepsTheLinesOfOtherAddresses() throws IOException {
    String otherLines = Files.readString(pgpassFile).replace("db1:", "copy:");
    Files.writeString(pgpassFile, otherLines, StandardOpenOption.APPEND);
    Files.writeString(cluster.path().resolve("admin.password"), "changed");

    cluster.migratePgpass();

    assertThat(pgpassFile).content().endsWith("db1:7401:*:admin:changed\n" + otherLines);
  }

  @Test
  void pgpassFollowsAChangedPassword() throws IOException {
    Files.writeString(cluster.path().resolve("admin.password"), "a:b\\c\n");

    cluster.migratePgpass();

    assertThat(Files.readAllLines(pgpassFile)).hasSize(3).contains("db1:7401:*:admin:a\\:b\\\\c");
  }

  @Test
  void pgpassKeepsTheLinesOfOtherServers() throws IOException {
    List<String> otherLines =
        List.of("# comment", "other:5432:*:admin:secret", "other:5432:sales:ann:secret");
    Files.write(pgpassFile, otherLines, StandardOpenOption.APPEND);

    cluster.writeConfig(cluster.readConfig().withAddress(0, NodeAddress.parse("db2:7400")));

    assertThat(Files.readAllLines(pgpassFile)).hasSize(6).containsAll(otherLines);
  }
}
