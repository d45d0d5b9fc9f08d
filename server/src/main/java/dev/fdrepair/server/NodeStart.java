package dev.fdrepair.server;

import dev.fdrepair.client.admin.proto.NodeStatus;
import dev.fdrepair.client.admin.proto.ReplicaStatus;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.raft.RaftService;
import dev.fdrepair.server.warmup.ReadWarmUp;
import dev.fdrepair.storage.TableStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps requests fast around a restart. The node takes its leaderships back only once its read path
 * is warm, and its long warm-up waits for the elections of a rolling restart to end. Thread-safe.
 */
final class NodeStart {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** One blocked group must not keep the leaders of all others away. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than the time between two nodes of a rolling restart. */
  private static final Duration ELECTION_QUIET_TIME = Duration.ofSeconds(20);

  private final Environment environment;
  private final RaftService raft;
  private volatile boolean isStarting;

  /** The first pass of a new node must not wait for its warm-up any longer than necessary. */
  private volatile boolean hadTables;

  private long termSum;
  private long electionNanos;

  NodeStart(Environment environment, RaftService raft) {
    this.environment = environment;
    this.raft = raft;
    electionNanos = environment.scheduler().getNanoTime();
  }

  /** Reads rows of {@code stores} in the background, once {@code areReplicasActive} holds. */
  void warmUpReads(BooleanSupplier areReplicasActive, Supplier<List<TableStore>> stores) {
    isStarting = true;
    raft.setStartDetector(() -> isStarting);
    Scheduler scheduler = environment.scheduler();
    Runnable task =
        () -> {
          try {
            long startNanos = scheduler.getNanoTime();
            while (!areReplicasActive.getAsBoolean()
                && scheduler.getNanoTime() - startNanos < RECOVERY_TIMEOUT.toNanos()) {
              scheduler.sleep(POLL_INTERVAL);
            }
            hadTables = !stores.get().isEmpty();
            ReadWarmUp.readRows(environment, stores.get(), () -> false);
          } finally {
            isStarting = false;
          }
        };
    Futures.logFailure(
        "Warming up the reads", scheduler.startTask("read-warm-up", Executors.callable(task)));
  }

  /**
   * Keeps a rolling restart from stopping the next node, whose leaders would come here. Every
   * heartbeat calls it, which is how elections are noticed.
   */
  NodeStatus applyState(NodeStatus status) {
    recordTerms(status.getReplicasList());
    return isStarting && status.getState() == NodeStatus.State.UP
        ? status.toBuilder()
            .setState(NodeStatus.State.RECOVERING)
            .setDetail("warming up its reads")
            .build()
        : status;
  }

  synchronized boolean hasRecentElection() {
    return hadTables
        && environment.scheduler().getNanoTime() - electionNanos < ELECTION_QUIET_TIME.toNanos();
  }

  private synchronized void recordTerms(List<ReplicaStatus> replicas) {
    long sum = replicas.stream().mapToLong(ReplicaStatus::getTerm).sum();
    if (sum != termSum) {
      termSum = sum;
      electionNanos = environment.scheduler().getNanoTime();
    }
  }
}
