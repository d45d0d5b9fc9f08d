package dev.fdrepair.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.netty.Credentials;
import dev.fdrepair.rpc.netty.Listeners;
import dev.fdrepair.rpc.netty.NettyTransport;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deletes the key and the certificate between the start and the first connection. */
class TlsFilesTest {
  /** Resolves to 127.0.0.1, but is not a canonical literal, so it requires TLS. */
  private static final String TLS_HOST = "127.1";

  private static final Method<Empty, Empty> PING =
      Method.of("test.ping", Role.READER, Empty.parser(), Empty.parser());
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path path;

  @Test
  void transportReadsTheFilesAtItsStart() throws IOException {
    try (var cluster = new LoopbackCluster(path, TLS_HOST, 2)) {
      cluster.dispatchers.get(1).register(PING, CompletableFuture::completedFuture);
      deleteTlsFiles(cluster.directory);

      assertThat(cluster.transports.getFirst().call(1, PING, Empty.getDefaultInstance(), TIMEOUT))
          .succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void listenersReadTheFilesAtTheirStart() throws IOException {
    var address = new NodeAddress(TLS_HOST, 7400);
    var directory = ClusterDirectory.create(path, List.of(new NodeConfig(address, "")));
    try (var listeners = new Listeners(directory, address)) {
      deleteTlsFiles(directory);
      var channel = new EmbeddedChannel();

      listeners.startTls(channel);

      assertThat(channel.pipeline().removeFirst()).isInstanceOf(SslHandler.class);
    }
  }

  @Test
  void clientWithBothCredentialsConnectsBeforeAndAfterTheNodeChangesThem() throws IOException {
    try (var cluster = new LoopbackCluster(path, TLS_HOST, 1)) {
      cluster.dispatchers.getFirst().register(PING, CompletableFuture::completedFuture);
      ClusterDirectory directory = cluster.directory;
      Credentials nodeCredentials =
          ((NettyTransport) cluster.transports.getFirst()).getCredentials();
      TlsIdentity identity = TlsIdentity.generate(List.of(TLS_HOST));
      Files.writeString(
          directory.getAlternateCertificateFile(),
          Files.readString(directory.getCertificateFile()));
      Files.writeString(directory.getCertificateFile(), identity.certificatePem());
      Files.writeString(directory.getPrivateKeyFile(), identity.privateKeyPem());
      assertThat(
              cluster.connectClient(Role.READER).call(0, PING, Empty.getDefaultInstance(), TIMEOUT))
          .succeedsWithin(TIMEOUT);

      Files.writeString(path.resolve("reader.alternate.password"), "changed");
      nodeCredentials.reloadFiles();
      Files.delete(directory.getAlternateCertificateFile());
      Files.move(
          path.resolve("reader.alternate.password"),
          path.resolve("reader.password"),
          StandardCopyOption.REPLACE_EXISTING);

      assertThat(
              cluster.connectClient(Role.READER).call(0, PING, Empty.getDefaultInstance(), TIMEOUT))
          .succeedsWithin(TIMEOUT);
    }
  }

  private static void deleteTlsFiles(ClusterDirectory directory) throws IOException {
    Files.delete(directory.getPrivateKeyFile());
    Files.delete(directory.getCertificateFile());
  }
}
