package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class HostResolverTest {
  @Test
  void failedThreadCreationFailsOnlyTheLookupOfAnUnknownHost() {
    var isAtThreadLimit = new AtomicBoolean(true);
    var resolver =
        new HostResolver(task -> {
          if (isAtThreadLimit.get()) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          task.run();
        });
    assertThat(resolver.resolveHost("localhost")).isCompletedExceptionally();

    isAtThreadLimit.set(false);
    InetAddress expected = resolver.resolveHost("localhost").join();

    isAtThreadLimit.set(true);
    assertThat(resolver.resolveHost("localhost")).isCompletedWithValue(expected);
  }
}
