package dev.fdrepair.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.ClusterConfig.NodeConfig;
import dev.fdrepair.rpc.ClusterDirectory;
import dev.fdrepair.rpc.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectWriterTest {
  private static final int FRAME_BYTES = 9_000;
  private static final int SOCKET_BUFFER_BYTES = 32 << 10;

  private final EventLoopGroup group = ChannelResources.createGroup("test");
  private final DirectWriter writer = new DirectWriter(Duration.ZERO);
  private final CompletableFuture<Channel> receiver = new CompletableFuture<>();
  private final BlockingQueue<ByteBuf> receivedFrames = new LinkedBlockingQueue<>();

  @TempDir Path directory;
  private Channel sender;

  @AfterEach
  void closeGroup() {
    group.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void frameThatAFullSocketSplitsPrecedesTheLaterOnes(boolean usesTls) throws InterruptedException {
    connect(usesTls);
    receiver.join().config().setAutoRead(false);

    int directCount = 0;
    while (writer.tryWriteFrame(createFrame(directCount))) {
      directCount++;
    }
    var _ = sender.writeAndFlush(createFrame(directCount));
    receiver.join().config().setAutoRead(true);

    assertThat(directCount).isGreaterThan(1);
    for (int index = 0; index <= directCount; index++) {
      assertThat(takeFrameIndex()).isEqualTo(index);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directWritesOfManyThreadsMixWithThoseOfThePipeline(boolean usesTls)
      throws InterruptedException {
    connect(usesTls);
    int frameCount = 3_000;

    IntStream.range(0, frameCount)
        .parallel()
        .forEach(index -> {
          if (index % 20 == 0 || !writer.tryWriteFrame(createFrame(index))) {
            sender.writeAndFlush(createFrame(index)).syncUninterruptibly();
          }
        });

    int[] indexes = new int[frameCount];
    for (int i = 0; i < frameCount; i++) {
      indexes[i] = takeFrameIndex();
    }
    Arrays.sort(indexes);
    assertThat(indexes).isEqualTo(IntStream.range(0, frameCount).toArray());
  }

  @Test
  void largeFrameBackgroundTaskAndClosedChannelUseThePipeline() throws InterruptedException {
    connect(/* usesTls= */ true);

    assertThat(writer.tryWriteFrame(Unpooled.wrappedBuffer(new byte[20_000]))).isFalse();
    try (Environment environment = Environment.createReal()) {
      assertThat(
              environment
                  .scheduler()
                  .startBackgroundTask("test", () -> writer.tryWriteFrame(createFrame(0)))
                  .join())
          .isFalse();
    }
    assertThat(writer.tryWriteFrame(createFrame(1))).isTrue();
    sender.close().syncUninterruptibly();
    assertThat(writer.tryWriteFrame(createFrame(2))).isFalse();

    assertThat(takeFrameIndex()).isEqualTo(1);
  }

  private void connect(boolean usesTls) throws InterruptedException {
    TlsFiles files =
        TlsFiles.read(
            ClusterDirectory.create(
                directory, List.of(new NodeConfig(NodeAddress.parse("db1:7400"), ""))));
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .childHandler(
                createInitializer(channel -> {
                  if (usesTls) {
                    ChannelResources.addTlsHandler(channel, files.buildServerContext());
                  }
                  channel
                      .pipeline()
                      .addLast(new FixedLengthFrameDecoder(FRAME_BYTES), new FrameCollector());
                  receiver.complete(channel);
                }))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    sender =
        new Bootstrap()
            .group(group)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .handler(
                createInitializer(channel -> {
                  channel.pipeline().addLast(new TrafficCounter());
                  if (usesTls) {
                    ChannelResources.addTlsHandler(channel, files.buildClientContext());
                  }
                  channel.pipeline().addLast(writer);
                }))
            .connect(listener.localAddress())
            .sync()
            .channel();
    var _ = sender.writeAndFlush(createFrame(-1));
    assertThat(takeFrameIndex()).isEqualTo(-1);
    sender.eventLoop().submit(() -> writer.start(sender)).sync();
  }

  private int takeFrameIndex() throws InterruptedException {
    ByteBuf frame = receivedFrames.poll(1, TimeUnit.MINUTES);
    assertThat(frame).isNotNull().isEqualTo(createFrame(frame.getInt(0)));
    return frame.getInt(0);
  }

  private static ByteBuf createFrame(int index) {
    ByteBuf frame = Unpooled.buffer(FRAME_BYTES);
    for (int offset = 0; offset < FRAME_BYTES; offset += Integer.BYTES) {
      frame.writeInt(index + offset);
    }
    return frame;
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> action) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        action.accept(channel);
      }
    };
  }

  private final class FrameCollector extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      receivedFrames.add(Unpooled.copiedBuffer(frame));
    }
  }
}
