package dev.fdrepair.rpc;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Blocks the lookup of {@link #BLOCKED_HOST} until it is released, and then fails it. */
public final class BlockingResolverProvider extends InetAddressResolverProvider {
  static final String BLOCKED_HOST = "blocked.invalid";
  static final CompletableFuture<Boolean> LOOKUP_STARTED = new CompletableFuture<>();
  static final CompletableFuture<Boolean> LOOKUP_RELEASED = new CompletableFuture<>();

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (!host.equals(BLOCKED_HOST)) {
          return configuration.builtinResolver().lookupByName(host, policy);
        }
        LOOKUP_STARTED.complete(true);
        LOOKUP_RELEASED.join();
        throw new UnknownHostException(host);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "blocking";
  }
}
