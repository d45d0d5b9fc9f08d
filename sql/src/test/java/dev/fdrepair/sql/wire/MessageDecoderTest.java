package dev.fdrepair.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import dev.fdrepair.rpc.netty.Listeners;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MessageDecoderTest {
  @Test
  void messageThatExceedsTheMemoryBudgetKeepsItsPrefix(@TempDir Path directory) {
    var address = new NodeAddress("127.0.0.1", 7400);
    var cluster = ClusterDirectory.create(directory, List.of(new NodeConfig(address, "")));
    byte[] query = ("BEGIN;" + " ".repeat(1_000_000)).getBytes(UTF_8);
    try (var listeners = new Listeners(cluster, address)) {
      var channel =
          new EmbeddedChannel(
              new MessageDecoder(listeners, new MemoryBudget(1 << 20).openAccount(MemoryPool.SQL)));
      channel.pipeline().get(MessageDecoder.class).allowLargeMessages();
      channel.writeInbound(Unpooled.copyInt(8, 3 << 16));
      assertThat(channel.<Message>readInbound().type()).isEqualTo(Message.STARTUP);

      channel.writeInbound(Unpooled.buffer().writeByte('Q').writeInt(Integer.BYTES + query.length));
      for (int offset = 0; offset < query.length; offset += 1_000) {
        channel.writeInbound(
            Unpooled.copiedBuffer(query, offset, Math.min(1_000, query.length - offset)));
      }
      channel.writeInbound(Unpooled.buffer().writeByte('S').writeInt(Integer.BYTES));

      Message message = channel.readInbound();
      assertThatThrownBy(message::body).isInstanceOf(FdRepairException.class);
      assertThat(message.decodePrefix(6)).isEqualTo("BEGIN;");
      assertThat(channel.<Message>readInbound().type()).isEqualTo(Message.SYNC);
      assertThat(channel.finish()).isFalse();
    }
  }
}
