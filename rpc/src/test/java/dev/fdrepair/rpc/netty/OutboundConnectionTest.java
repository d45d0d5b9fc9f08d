package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.fdrepair.rpc.ClusterConfig;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutboundConnectionTest {
  @ParameterizedTest
  @CsvSource({
    "PASS, true, 36",
    "PASS, false, 11",
    "INTERACTIVE, true, 11",
    "BULK, true, 91",
    "BULK, false, 11"
  })
  void silentConnectionOfAPassStaysLongerIfItsMachineAnswers(
      TrafficClass trafficClass, boolean isHostRunning, int expectedSeconds) {
    var config =
        new ClusterConfig("cluster", 2, List.of(new NodeConfig(NodeAddress.parse("db1:7400"), "")));
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    var connection =
        new OutboundConnection(
            new Route(0, trafficClass),
            new NodeAddresses(config),
            _ -> isHostRunning ? CompletableFuture.allOf() : new CompletableFuture<>(),
            channel.eventLoop(),
            _ -> {});
    connection.sendFrame(Frame.encodePing());

    int seconds = 0;
    for (; !connection.isClosed(); seconds++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    assertThat(seconds).isEqualTo(expectedSeconds);
  }

  @Test
  void tlsHandshakeHasNoShorterTimeoutThanItsConnection() throws SSLException {
    var channel = new EmbeddedChannel();
    channel.freezeTime();
    ChannelResources.addTlsHandler(channel, SslContextBuilder.forClient().build());

    channel.advanceTimeBy(90, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(channel.isOpen()).isTrue();
    var _ = channel.finishAndReleaseAll();
  }

  @Test
  void callAfterAFailedHandshakeGetsItsCause() {
    var method = Method.of("test.ping", Role.READER, Empty.parser(), Empty.parser());
    var config =
        new ClusterConfig("cluster", 2, List.of(new NodeConfig(NodeAddress.parse("db1:7400"), "")));
    var connection =
        new OutboundConnection(
            new Route(0, method.trafficClass()),
            new NodeAddresses(config),
            _ -> new CompletableFuture<>(),
            new EmbeddedChannel().eventLoop(),
            _ -> {});
    var call = new PendingCall<Empty>(1, method, new CompletableFuture<>());

    connection.close("wrong certificate");
    connection.close("the connection closed");
    connection.sendCall(Unpooled.EMPTY_BUFFER, call, Duration.ofSeconds(1));

    assertThat(call.response().exceptionNow()).hasMessageContaining("wrong certificate");
  }
}
