package dev.fdrepair.rpc;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** The self-signed certificate that all nodes of a cluster present, and its private key. */
public record TlsIdentity(String certificatePem, String privateKeyPem) {
  private static final Duration VALIDITY = Duration.ofDays(3_650);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);

  /** Generates an identity whose certificate names {@code hosts}, for SQL clients that check it. */
  static TlsIdentity generate(List<String> hosts) {
    return generate(hosts, Instant.now().plus(VALIDITY));
  }

  public static TlsIdentity generate(List<String> hosts, Instant expiryTime) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      var subject = new X500Name("CN=fdrepair");
      Instant now = Instant.now();
      GeneralName[] names =
          hosts.stream().map(TlsIdentity::toGeneralName).toArray(GeneralName[]::new);
      byte[] certificate =
          new JcaX509v3CertificateBuilder(
                  subject,
                  BigInteger.valueOf(now.toEpochMilli()),
                  Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                  Date.from(expiryTime),
                  subject,
                  keyPair.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()))
              .getEncoded();
      return new TlsIdentity(
          encodePem("CERTIFICATE", certificate),
          encodePem("PRIVATE KEY", keyPair.getPrivate().getEncoded()));
    } catch (GeneralSecurityException | OperatorCreationException | IOException failure) {
      throw new IllegalStateException("cannot generate the TLS certificate", failure);
    }
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static String encodePem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
