package dev.fdrepair.server.raft.transport;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.raft.group.GroupContext;
import dev.fdrepair.server.raft.group.RaftTiming;
import io.microraft.exception.RaftNodeFatalException;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs a MicroRaft node's tasks on the group's executor, and records the node's first failure.
 * MicroRaft would log most failures and continue.
 */
public final class InstanceExecutor implements RaftNodeExecutor {
  private final GroupContext context;
  private final ElectionTimer electionTimer;
  private final Runnable tickListener;
  private final Consumer<FdRepairException> failureListener;
  private volatile boolean isStopped;

  public InstanceExecutor(
      GroupContext context,
      ElectionTimer electionTimer,
      Runnable tickListener,
      Consumer<FdRepairException> failureListener) {
    this.electionTimer = electionTimer;
    this.tickListener = tickListener;
    this.context = context;
    this.failureListener = failureListener;
  }

  /** Whether the node must no longer send, receive or apply anything. Thread-safe. */
  public boolean isStopped() {
    return isStopped;
  }

  public void stop() {
    isStopped = true;
  }

  /** Stops the node at once, and notifies the listener after the current action. */
  public void reportFailure(Throwable failure) {
    if (!isStopped) {
      stop();
      context.executor().execute(() -> failureListener.accept(FdRepairException.from(failure)));
    }
  }

  /** Runs {@code task} inline: the adapter calls MicroRaft only from the group's executor. */
  @Override
  public void execute(Runnable task) {
    try {
      task.run();
    } catch (RaftNodeFatalException failure) {
      reportFailure(Objects.requireNonNullElse(failure.getCause(), failure));
    }
  }

  @Override
  public void submit(Runnable task) {
    context.executor().execute(() -> executeUnlessStopped(task));
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    Runnable action = () -> executeUnlessStopped(task);
    if (task instanceof HeartbeatTask) {
      context.scheduleTick(
          RaftTiming.HEARTBEAT_PERIOD,
          () -> {
            executeUnlessStopped(tickListener);
            action.run();
          });
    } else if (task instanceof LeaderElectionTimeoutTask) {
      electionTimer.scheduleTimeout(action);
    } else {
      context.schedule(RaftTiming.fromRaftMillis(unit.toMillis(delay)), action);
    }
  }

  private void executeUnlessStopped(Runnable task) {
    if (!isStopped) {
      execute(task);
    }
  }
}
