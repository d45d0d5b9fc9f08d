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
  /** A node with this address uses TLS only on its SQL port. */
  private static final NodeAddress ADDRESS = new NodeAddress("127.0.0.1", 7400);

  private static final String ED25519_CERTIFICATE =
      """
      -----BEGIN CERTIFICATE-----
      MIIBLjCB4aADAgECAhR7+NDH3kCD5plfBcCQfaiJwMCIXzAFBgMrZXAwDDEKMAgG
      A1UEAwwBeDAgFw0yNzAxMTAxNTA2NTVaGA8yMTI2MTIxNzE1MDY1NVowDDEKMAgG
      A1UEAwwBeDAqMAUGAytlcAMhADX4MbuS8lGpQDsoPx6+wwMc+dcnz4skal64OYL1
      ml8yo1MwUTAdBgNVHQ4EFgQUe/UwMvFTuYpAeHix8kAjzmyKqPcwHwYDVR0jBBgw
      FoAUe/UwMvFTuYpAeHix8kAjzmyKqPcwDwYDVR0TAQH/BAUwAwEB/zAFBgMrZXAD
      QQB3E36IX0SuHKs4LOzAHyb+OIll8/qkZ7HQHdzGDBiuP+kYiXxWJSJfLpd+PGBg
      qp6jG1RSYexs/RUxA7Ruof4P
      -----END CERTIFICATE-----
      """;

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
  void onlyALoopbackNodeStartsWithoutTheFiles() throws IOException {
    Files.delete(directory.getCertificateFile());
    Files.delete(directory.getPrivateKeyFile());

    assertThatThrownBy(() -> Credentials.readForNode(directory, new NodeAddress("127.1", 7400)))
        .hasMessageContaining("missing");
    Credentials credentials = Credentials.readForNode(directory, ADDRESS);
    assertThat(credentials.describeProblem()).isEmpty();

    Files.copy(other.getCertificateFile(), directory.getCertificateFile());
    Files.copy(other.getPrivateKeyFile(), directory.getPrivateKeyFile());
    credentials.reloadFiles();
    assertThat(credentials.findExpiryTime()).isPresent();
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

  @Test
  void unsupportedKeyTypeIsReportedInTheFirstStepOfARenewal() throws IOException {
    Credentials credentials = Credentials.readForNode(directory, ADDRESS);

    Files.writeString(directory.getAlternateCertificateFile(), ED25519_CERTIFICATE);
    credentials.reloadFiles();

    assertThat(credentials.describeProblem().orElseThrow()).contains("alternate.crt", "[RSA, EC]");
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
