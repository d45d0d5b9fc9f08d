package dev.fdrepair.rpc.netty;

import dev.fdrepair.core.memory.MemoryAccount;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes the connection of a client that neither sends nor reads while it holds scarce memory. */
public final class IdleClientHandler extends IdleStateHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdleClientHandler.class);
  private static final long IDLE_SECONDS = 30;
  private static final long MAX_IDLE_BYTES = 64 << 10;

  private final MemoryAccount memory;
  private final BooleanSupplier isAwaitingInput;

  public IdleClientHandler(MemoryAccount memory, BooleanSupplier isAwaitingInput) {
    super(0, 0, IDLE_SECONDS, TimeUnit.SECONDS);
    this.memory = memory;
    this.isAwaitingInput = isAwaitingInput;
  }

  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    boolean isAwaitingClient = isAwaitingInput.getAsBoolean() || !context.channel().isWritable();
    if (isAwaitingClient
        && memory.getReservedBytes() > MAX_IDLE_BYTES
        && memory.isPoolNearlyFull()) {
      LOGGER.warn(
          "Closing the connection from {}: it has been idle for {} s and holds {} KiB of a nearly exhausted memory budget",
          context.channel().remoteAddress(),
          IDLE_SECONDS,
          memory.getReservedBytes() >> 10);
      var _ = context.close();
    }
  }
}
