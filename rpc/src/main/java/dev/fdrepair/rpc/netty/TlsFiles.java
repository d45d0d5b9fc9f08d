package dev.fdrepair.rpc.netty;

import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.ClusterDirectory;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * One version of a cluster directory's certificates and private key. An unreadable file is empty.
 */
record TlsFiles(
    ClusterDirectory directory,
    ByteString certificate,
    ByteString alternateCertificate,
    ByteString privateKey) {
  private static final int MAX_HANDSHAKE_ROUNDS = 4;

  /** The TLS library completes no handshake with another type of key, such as Ed25519. */
  private static final List<String> KEY_ALGORITHMS = List.of("RSA", "EC");

  static TlsFiles read(ClusterDirectory directory) {
    return new TlsFiles(
        directory,
        readIfReadable(directory.getCertificateFile()),
        readIfReadable(directory.getAlternateCertificateFile()),
        readIfReadable(directory.getPrivateKeyFile()));
  }

  /**
   * Only the cluster's own certificates are trusted, and the RPC handshake identifies the node, so
   * host names are not checked. A replacement node can therefore have any address.
   */
  SslContext buildClientContext() {
    ByteString trusted =
        certificate.concat(ByteString.copyFromUtf8("\n")).concat(alternateCertificate);
    return buildContext(() ->
        SslContextBuilder.forClient()
            .trustManager(trusted.newInput())
            .endpointIdentificationAlgorithm(null));
  }

  /** Throws INVALID_INPUT if the key is not that of the certificate. */
  SslContext buildServerContext() {
    checkKeyAlgorithm(certificate, directory.getCertificateFile());
    if (!alternateCertificate.isEmpty()) {
      // This reports an unusable certificate in the first step of a renewal.
      checkKeyAlgorithm(alternateCertificate, directory.getAlternateCertificateFile());
    }
    SslContext context =
        buildContext(
            () -> SslContextBuilder.forServer(certificate.newInput(), privateKey.newInput()));
    checkHandshake(context);
    return context;
  }

  Instant getExpiryTime() {
    return parseCertificate(certificate).getNotAfter().toInstant();
  }

  private void checkKeyAlgorithm(ByteString content, Path file) {
    String algorithm = parseCertificate(content).getPublicKey().getAlgorithm();
    if (!KEY_ALGORITHMS.contains(algorithm)) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "the certificate %s has a key of type %s; expected one of %s"
              .formatted(file, algorithm, KEY_ALGORITHMS));
    }
  }

  private X509Certificate parseCertificate(ByteString content) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509").generateCertificate(content.newInput());
    } catch (CertificateException failure) {
      throw createError(failure);
    }
  }

  /** A handshake in memory checks every type of key. */
  private void checkHandshake(SslContext serverContext) {
    SslHandler clientHandler = buildClientContext().newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(clientHandler);
    try {
      for (int round = 0;
          round < MAX_HANDSHAKE_ROUNDS && !clientHandler.handshakeFuture().isDone();
          round++) {
        transferMessages(client, server);
        transferMessages(server, client);
      }
    } catch (DecoderException failure) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "%s is not the private key of the certificate %s; replace both files together"
              .formatted(directory.getPrivateKeyFile(), directory.getCertificateFile()),
          failure);
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        var _ = channel.close();
        channel.releaseOutbound();
      }
    }
  }

  private static void transferMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.<Object>readOutbound());
    }
  }

  private SslContext buildContext(Supplier<SslContextBuilder> builder) {
    try {
      return builder.get().protocols("TLSv1.3").build();
    } catch (SSLException | IllegalArgumentException failure) {
      throw createError(failure);
    }
  }

  private FdRepairException createError(Exception cause) {
    return new FdRepairException(
        ErrorCode.INVALID_INPUT,
        "cluster.crt, cluster.key or alternate.crt in %s is missing, unreadable or invalid: %s"
            .formatted(directory.path(), cause.getMessage()),
        cause);
  }

  private static ByteString readIfReadable(Path file) {
    try {
      return Files.isReadable(file)
          ? ByteString.copyFrom(Files.readAllBytes(file))
          : ByteString.EMPTY;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "the TLS files of " + directory.path();
  }
}
