package dev.fdrepair.server.raft.group;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.TimedExecutor;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.server.raft.GroupId;
import dev.fdrepair.server.raft.MembershipView;
import dev.fdrepair.server.raft.Placement;
import dev.fdrepair.server.raft.RaftOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one group share on one node. */
public record GroupContext(
    Environment environment,
    Transport transport,
    RaftOptions options,
    FenceServices fencing,
    MembershipView membership,
    BooleanSupplier isDiskHung,
    BooleanSupplier isDraining,
    BooleanSupplier isSlow,
    BooleanSupplier isStarting,
    GroupId group,
    Placement initialPlacement,
    TimedExecutor executor) {

  public int localNode() {
    return options.nodeId();
  }

  public Disk disk() {
    return environment.disk();
  }

  public long getNanoTime() {
    return environment.scheduler().getNanoTime();
  }

  /** Whether {@code duration} has passed since {@code startNanos}. */
  public boolean hasElapsed(long startNanos, Duration duration) {
    return getNanoTime() - startNanos >= duration.toNanos();
  }

  /** Runs {@code action} on the group's executor after {@code delay}. */
  public void schedule(Duration delay, Runnable action) {
    executor.schedule(delay, action);
  }

  /**
   * Runs {@code action} at the next multiple of {@code period}. All of a node's groups then wake up
   * together, which is cheaper. Each node has its own phase, so that candidates rarely collide.
   */
  public void scheduleTick(Duration period, Runnable action) {
    long phaseNanos = getNanoTime() + localNode() * RaftTiming.PHASE_SHIFT_PER_NODE.toNanos();
    schedule(period.minusNanos(Math.floorMod(phaseNanos, period.toNanos())), action);
  }

  /** Runs {@code callback} on the group's executor once {@code future} has completed. */
  public <T extends @Nullable Object> void onCompletion(
      CompletableFuture<T> future, BiConsumer<T, @Nullable FdRepairException> callback) {
    Futures.onCompletion(
        future, (result, failure) -> executor.execute(() -> callback.accept(result, failure)));
  }

  public FdRepairException createNotLeaderError() {
    return new FdRepairException(
        ErrorCode.NOT_LEADER, "node " + localNode() + " does not lead " + group);
  }
}
