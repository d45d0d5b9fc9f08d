package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.TlsIdentity;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsTest {
  /** Resolves to 127.0.0.1, but is not a canonical literal, so it requires TLS. */
  private static final NodeAddress ADDRESS = new NodeAddress("127.1", 7400);

  @TempDir Path path;
  private ClusterDirectory directory;
  private ClusterDirectory other;

  @BeforeEach
  void createDirectories() {
    directory =
        ClusterDirectory.create(path.resolve("cluster"), List.of(new NodeConfig(ADDRESS, "")));
    other = ClusterDirectory.create(path.resolve("other"), List.of(new NodeConfig(ADDRESS, "")));
  }

  @Test
  void keyOfAnotherCertificateIsRefusedAtTheStart() throws IOException {
    Files.copy(
        other.getCertificateFile(),
        directory.getCertificateFile(),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> Credentials.readForNode(directory, ADDRESS))
        .hasMessageContainingAll("cluster.key is not the private key", "cluster.crt");
  }

  @Test
  void halfReplacedIdentityIsReportedAndNotUsed() throws IOException {
    Credentials credentials = Credentials.readForNode(directory, ADDRESS);
    SslContext initialContext = credentials.getServerContext();

    Files.copy(
        other.getCertificateFile(),
        directory.getCertificateFile(),
        StandardCopyOption.REPLACE_EXISTING);
    credentials.reloadFiles();
    assertThat(credentials.getServerContext()).isSameAs(initialContext);
    assertThat(credentials.describeProblem().orElseThrow())
        .contains("previous credentials", "cluster.key");

    Files.copy(
        other.getPrivateKeyFile(),
        directory.getPrivateKeyFile(),
        StandardCopyOption.REPLACE_EXISTING);
    credentials.reloadFiles();
    assertThat(credentials.getServerContext()).isNotSameAs(initialContext);
    assertThat(credentials.describeProblem()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-1, expired at", "29, expires at"})
  void expiryIsReported(int remainingDays, String expectedText) throws IOException {
    TlsIdentity identity =
        TlsIdentity.generate(
            List.of(ADDRESS.host()), Instant.now().plus(Duration.ofDays(remainingDays)));
    Files.writeString(directory.getCertificateFile(), identity.certificatePem());
    Files.writeString(directory.getPrivateKeyFile(), identity.privateKeyPem());

    assertThat(Credentials.readForNode(directory, ADDRESS).describeProblem().orElseThrow())
        .contains(expectedText);
  }
}
