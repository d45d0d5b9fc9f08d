package dev.fdrepair.rpc.netty;

import dev.fdrepair.rpc.Role;
import dev.fdrepair.rpc.proto.Acceptance;
import dev.fdrepair.rpc.proto.Challenge;
import dev.fdrepair.rpc.proto.Hello;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import org.jspecify.annotations.Nullable;

/** The caller's side of the handshake. It leaves the pipeline once the node is authenticated. */
final class CallerHandshake extends SimpleChannelInboundHandler<Frame> {
  private final Authenticator authenticator;
  private final Route route;
  private final Role role;
  private final Runnable completionAction;
  private @Nullable Challenge challenge;
  private @Nullable Hello hello;

  CallerHandshake(Authenticator authenticator, Route route, Role role, Runnable completionAction) {
    this.authenticator = authenticator;
    this.route = route;
    this.role = role;
    this.completionAction = completionAction;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (challenge == null || hello == null) {
      challenge = frame.parsePayload(Challenge.parser());
      hello = authenticator.createHello(challenge, route, role);
      context
          .writeAndFlush(Frame.encodeHandshake(hello))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      return;
    }
    authenticator.checkAcceptance(challenge, hello, frame.parsePayload(Acceptance.parser()));
    context.pipeline().get(FrameDecoder.class).allowLargeFrames();
    context.pipeline().remove(this);
    completionAction.run();
  }
}
