package dev.fdrepair.rpc.netty;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.PeerCheck;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.proto.AddressList;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.ClusterOrigin;
import dev.fdrepair.rpc.proto.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The node's side of one connection: authenticates the caller, then dispatches its requests. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class InboundConnection extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  /** Nearly all callers have equal lists, whose size is proportional to the node count. */
  private static final Interner<AddressList> ADDRESS_LISTS = Interners.newWeakInterner();

  /** A refused caller connects again for every retry, and must not fill the disk with warnings. */
  private static final Cache<String, Boolean> LOGGED_REFUSALS =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).build();

  private static final int MAX_LOGGED_REFUSALS = 100;

  private final ChannelResources resources;
  private final Authenticator authenticator;
  private final PeerCheck peerCheck;
  private final Dispatcher dispatcher;
  private final Challenge challenge;

  /** Bounds the connections of clients. Those of other nodes are never refused. */
  private final Semaphore clientPermits;

  /** Holds a client's incomplete request and its unsent responses. */
  private final MemoryAccount memory;

  /** Null before the caller is accepted, and if the channel has closed by then. */
  private @Nullable DirectWriter directWriter;

  private @Nullable Role role;
  private Hello callerHello = Hello.getDefaultInstance();
  private @Nullable ClusterOrigin checkedOrigin;
  private long checkedEpoch;

  /** False for the traffic between nodes that a window bounds and that serves no client. */
  private boolean chargesResponses;

  InboundConnection(
      ChannelResources resources,
      Authenticator authenticator,
      PeerCheck peerCheck,
      Dispatcher dispatcher,
      int nodeId,
      Semaphore clientPermits,
      MemoryAccount memory) {
    this.clientPermits = clientPermits;
    this.memory = memory;
    this.resources = resources;
    this.authenticator = authenticator;
    this.peerCheck = peerCheck;
    this.dispatcher = dispatcher;
    this.challenge = authenticator.createChallenge(nodeId);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.channel().closeFuture().addListener(_ -> memory.close());
    context.writeAndFlush(Frame.encodeHandshake(challenge));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (role == null) {
      authenticateCaller(context.channel(), frame.parsePayload(Hello.parser()));
    } else if (frame.kind() == Frame.Kind.PING) {
      context.writeAndFlush(Frame.encodePing());
    } else {
      recheckCaller();
      int callId = frame.callId();
      var response =
          dispatcher.dispatchRemoteRequest(callerHello, frame.methodId(), role, frame.payload());
      if (callId != Frame.NO_CALL_ID) {
        response
            .thenApply(message -> Frame.encodeResponse(callId, message))
            .exceptionally(failure -> Frame.encodeError(callId, logInternalFailure(failure)))
            .thenAccept(encoded -> sendResponse(context, encoded));
      }
    }
  }

  /** Stops reading requests from a caller that does not read its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof FdRepairException failure) {
      String refusal =
          failure.getCode() == ErrorCode.UNAVAILABLE
              ? failure.toString()
              : failure + " " + context.channel().remoteAddress();
      LOGGED_REFUSALS.cleanUp();
      boolean isRepeated =
          LOGGED_REFUSALS.size() >= MAX_LOGGED_REFUSALS
              || LOGGED_REFUSALS.asMap().putIfAbsent(refusal, true) != null;
      LOGGER
          .atLevel(isRepeated ? Level.DEBUG : Level.WARN)
          .log(
              "Refused the connection from {}: {}",
              context.channel().remoteAddress(),
              failure.getMessage());
      context.writeAndFlush(Frame.encodeError(Frame.NO_CALL_ID, failure));
    } else {
      LOGGER.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  private void sendResponse(ChannelHandlerContext context, ByteBuf response) {
    if (directWriter != null && directWriter.tryWriteFrame(response)) {
      return;
    }
    int byteCount = chargesResponses ? response.readableBytes() : 0;
    memory.forceReserveBytes(byteCount);
    context.writeAndFlush(response).addListener(_ -> memory.releaseBytes(byteCount));
  }

  /**
   * A node can learn of a restore, or of its former addresses, after it has accepted the caller.
   */
  private void recheckCaller() {
    ClusterOrigin origin = peerCheck.getOrigin();
    long epoch = peerCheck.getShardMapEpoch();
    if (origin != checkedOrigin || epoch != checkedEpoch) {
      peerCheck.checkCaller(callerHello);
      checkedOrigin = origin;
      checkedEpoch = epoch;
    }
  }

  private void authenticateCaller(Channel channel, Hello hello) {
    checkedOrigin = peerCheck.getOrigin();
    checkedEpoch = peerCheck.getShardMapEpoch();
    ByteBuf acceptance = Frame.encodeHandshake(authenticator.acceptHello(challenge, hello));
    TrafficClass trafficClass = TrafficClass.valueOf(hello.getTrafficClass());
    if (!hello.getRole().equals(Role.NODE.name())) {
      admitClient(channel);
    }
    role = Role.valueOf(hello.getRole());
    callerHello =
        hello.toBuilder().setAddresses(ADDRESS_LISTS.intern(hello.getAddresses())).build();
    chargesResponses = role != Role.NODE || trafficClass == TrafficClass.INTERACTIVE;
    PendingLogins.completeLogin(channel);
    channel.pipeline().get(FrameDecoder.class).allowLargeFrames();
    if (role != Role.NODE) {
      channel.pipeline().get(FrameDecoder.class).setMemory(memory.openChild());
    }
    TrafficCounter counter = resources.getCounter(trafficClass);
    counter.addCount(channel.pipeline().replace(TrafficCounter.class, null, counter));
    // The caller sends nothing until it is accepted, so the channel can change its thread now.
    channel
        .deregister()
        .addListener(_ ->
            resources
                .getGroup(trafficClass)
                .register(channel)
                .addListener(_ -> {
                  if (chargesResponses) {
                    channel.pipeline().addFirst(new IdleClientHandler(memory, () -> true));
                  }
                  channel.writeAndFlush(acceptance);
                  directWriter = channel.pipeline().get(DirectWriter.class);
                  if (directWriter != null) {
                    directWriter.start(channel);
                  }
                }));
  }

  private void admitClient(Channel channel) {
    if (!clientPermits.tryAcquire()) {
      throw new FdRepairException(
          ErrorCode.OVERLOADED,
          "node %d has reached its limit on the connections of clients; share one client in each process"
              .formatted(challenge.getNodeId()));
    }
    channel.closeFuture().addListener(_ -> clientPermits.release());
  }

  private static FdRepairException logInternalFailure(Throwable cause) {
    FdRepairException failure = FdRepairException.from(cause);
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LOGGER.error("A request failed", failure);
    }
    return failure;
  }
}
