package dev.fdrepair.rpc.netty;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Resolves host names on threads of its own, because a lookup can block for many seconds. Once a
 * name is known, no connection waits for a name server or fails with it. Thread-safe.
 */
final class HostResolver {
  private static final Executor LOOKUP_EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("dns-lookup").factory());

  private final Map<String, CompletableFuture<InetAddress>> lookupsByHost =
      new ConcurrentHashMap<>();
  private final Map<String, InetAddress> addressesByHost = new ConcurrentHashMap<>();
  private final Executor lookupExecutor;

  HostResolver() {
    this(LOOKUP_EXECUTOR);
  }

  HostResolver(Executor lookupExecutor) {
    this.lookupExecutor = lookupExecutor;
  }

  /** Yields the last known address of {@code host}, and refreshes it for the next call. */
  CompletableFuture<InetAddress> resolveHost(String host) {
    if (InetAddresses.isInetAddress(host)) {
      return CompletableFuture.completedFuture(InetAddresses.forString(host));
    }
    CompletableFuture<InetAddress> lookup =
        lookupsByHost.compute(
            host,
            (_, previous) -> previous == null || previous.isDone() ? startLookup(host) : previous);
    InetAddress knownAddress = addressesByHost.get(host);
    return knownAddress == null ? lookup : CompletableFuture.completedFuture(knownAddress);
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    try {
      return CompletableFuture.supplyAsync(() -> lookUpHost(host), lookupExecutor);
    } catch (OutOfMemoryError failure) {
      // The JVM throws this at the operating system's limit on threads, and keeps running.
      return CompletableFuture.failedFuture(
          new IOException("cannot start a thread to resolve the host " + host, failure));
    }
  }

  @SuppressWarnings("AddressSelection") // A node has one address.
  private InetAddress lookUpHost(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      addressesByHost.put(host, address);
      return address;
    } catch (UnknownHostException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
