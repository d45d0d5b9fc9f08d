package dev.fdrepair.rpc;

import com.google.common.base.Throwables;
import java.security.cert.CertificateException;

/** Tells a node whose certificate the caller does not trust from one that is down. */
public final class CertificateErrors {
  private CertificateErrors() {}

  public static boolean isCertificateError(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(CertificateException.class::isInstance);
  }
}
