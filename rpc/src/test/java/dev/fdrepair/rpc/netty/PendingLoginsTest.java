package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingLoginsTest {
  private final PendingLogins logins = new PendingLogins(4, 16 << 20);

  @Test
  void hostWithTheMostConnectionsLosesItsOldest() {
    EmbeddedChannel client = openChannel("192.0.2.1");
    List<EmbeddedChannel> flood = Stream.generate(() -> openChannel("192.0.2.2")).limit(5).toList();

    assertThat(client.isOpen()).isTrue();
    assertThat(flood).map(EmbeddedChannel::isOpen).containsExactly(false, false, true, true, true);
  }

  @Test
  void largeLoginsDisplaceOnlyEachOther() {
    List<EmbeddedChannel> channels =
        Stream.generate(() -> openChannel("192.0.2.1")).limit(4).toList();
    channels.subList(1, 4).forEach(channel -> sendBytes(channel, 60_000));

    assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
  }

  @Test
  void limitsEndWithTheLogin() {
    EmbeddedChannel authenticated = openChannel("192.0.2.1");
    PendingLogins.completeLogin(authenticated);
    EmbeddedChannel sending = openChannel("192.0.2.1");
    EmbeddedChannel idle = openChannel("192.0.2.1");

    sendBytes(authenticated, 1 << 20);
    sendBytes(sending, 1 << 20);
    assertThat(sending.isOpen()).isFalse();
    for (EmbeddedChannel channel : List.of(authenticated, idle)) {
      channel.advanceTimeBy(21, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }

    assertThat(idle.isOpen()).isFalse();
    assertThat(authenticated.isOpen()).isTrue();
  }

  private static void sendBytes(EmbeddedChannel channel, int byteCount) {
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[byteCount]));
  }

  private EmbeddedChannel openChannel(String host) {
    var channel =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddresses.forString(host), 1);
          }
        };
    channel.freezeTime();
    logins.addChannel(channel);
    return channel;
  }
}
