package dev.fdrepair.rpc.netty;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import io.netty.handler.ssl.SslContext;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The passwords and TLS contexts of a process, which follow the files of its cluster directory.
 * Open connections are not affected by a change. Thread-safe.
 */
public final class Credentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(Credentials.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXPIRY_WARNING_TIME = Duration.ofDays(30);

  private final ClusterDirectory directory;
  private final List<Role> roles;
  private final boolean isNode;
  private volatile boolean servesTls;
  private volatile Map<Role, List<String>> passwordsByRole;
  private volatile Tls tls;
  private volatile String reloadFailure = "";
  private long lastReloadNanos = System.nanoTime();

  /** The contexts are built on demand, because a client's loopback connection needs none. */
  private record Tls(
      TlsFiles files,
      Supplier<SslContext> client,
      Supplier<SslContext> server,
      Supplier<Instant> expiryTime) {
    Tls(TlsFiles files) {
      this(
          files,
          Suppliers.memoize(files::buildClientContext),
          Suppliers.memoize(files::buildServerContext),
          Suppliers.memoize(files::getExpiryTime));
    }
  }

  private Credentials(
      ClusterDirectory directory, List<Role> roles, boolean isNode, boolean requiresTls) {
    this.directory = directory;
    this.roles = roles;
    this.isNode = isNode;
    this.servesTls = requiresTls;
    this.passwordsByRole = readPasswords();
    adoptFiles(TlsFiles.read(directory));
  }

  static Credentials readForClient(ClusterDirectory directory, Role role) {
    return new Credentials(directory, List.of(role), /* isNode= */ false, /* requiresTls= */ false);
  }

  /**
   * Throws INVALID_INPUT if a node at {@code address} could not serve with the files. One with a
   * loopback address may lack the certificate or the key. If it has both, its SQL port offers TLS
   * with them.
   */
  static Credentials readForNode(ClusterDirectory directory, NodeAddress address) {
    return new Credentials(
        directory, List.of(Role.values()), /* isNode= */ true, address.requiresTls());
  }

  /**
   * Returns the password that this process presents for {@code role}, and then any alternate one.
   */
  public List<String> listPasswords(Role role) {
    return passwordsByRole.getOrDefault(role, List.of());
  }

  /** Returns when the presented certificate expires, unless the process serves without TLS. */
  public Optional<Instant> findExpiryTime() {
    return servesTls ? Optional.of(tls.expiryTime().get()) : Optional.empty();
  }

  /** Describes files that are not in use, or a certificate that has expired or soon will. */
  public Optional<String> describeProblem() {
    if (!reloadFailure.isEmpty()) {
      return Optional.of("the previous credentials stay in use, because " + reloadFailure);
    }
    Instant now = Instant.now();
    return findExpiryTime()
        .filter(time -> time.isBefore(now.plus(EXPIRY_WARNING_TIME)))
        .map(time ->
            "the certificate cluster.crt %s %s; renew it, because SQL and HTTP clients that verify it refuse an expired one"
                .formatted(time.isBefore(now) ? "expired at" : "expires at", time));
  }

  /** Reloads the files periodically, off the network threads, and logs each new problem. */
  public void startReloading(Scheduler scheduler) {
    Executor executor = scheduler.createSerialExecutor("credentials");
    executor.execute(() -> reloadPeriodically(scheduler, executor, Optional.empty()));
  }

  /** Lets a client's new connection use files that have changed. */
  synchronized void reloadIfDue() {
    if (System.nanoTime() - lastReloadNanos > RELOAD_INTERVAL.toNanos()) {
      reloadFiles();
    }
  }

  /** Keeps the previous credentials if the files are incomplete, as they are during a copy. */
  public synchronized void reloadFiles() {
    lastReloadNanos = System.nanoTime();
    try {
      passwordsByRole = readPasswords();
      TlsFiles files = TlsFiles.read(directory);
      if (!files.equals(tls.files())) {
        adoptFiles(files);
        LOGGER.info("Reloaded {}", files);
      }
      reloadFailure = "";
    } catch (FdRepairException | UncheckedIOException failure) {
      reloadFailure = String.valueOf(failure.getMessage());
    }
  }

  SslContext getClientContext() {
    return tls.client().get();
  }

  SslContext getServerContext() {
    return tls.server().get();
  }

  private void reloadPeriodically(
      Scheduler scheduler, Executor executor, Optional<String> loggedProblem) {
    reloadIfDue();
    Optional<String> problem = describeProblem();
    if (!problem.equals(loggedProblem)) {
      problem.ifPresent(text -> LOGGER.warn("Credentials: {}", text));
    }
    scheduler.schedule(
        RELOAD_INTERVAL,
        () -> executor.execute(() -> reloadPeriodically(scheduler, executor, problem)));
  }

  private Map<Role, List<String>> readPasswords() {
    return Maps.toMap(roles, directory::readAcceptedPasswords);
  }

  private void adoptFiles(TlsFiles files) {
    var created = new Tls(files);
    boolean isServed =
        servesTls || (isNode && !files.certificate().isEmpty() && !files.privateKey().isEmpty());
    if (isServed) {
      var _ = created.server().get();
      var _ = created.client().get();
    }
    tls = created;
    servesTls = isServed;
  }
}
