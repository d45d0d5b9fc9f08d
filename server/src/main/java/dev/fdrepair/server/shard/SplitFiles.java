package dev.fdrepair.server.shard;

import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.raft.ReplicaState;
import dev.fdrepair.server.shard.proto.OperationAttempt;
import dev.fdrepair.server.shard.state.ShardReplica;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Keeps the files that a split has written or received on one replica from the garbage collector,
 * and releases them once the split has ended there. Thread-safe.
 */
final class SplitFiles {
  /** Shorter than the lease of a file that an earlier attempt had staged. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private final ShardReplica replica;
  private final OperationAttempt split;
  private final Set<String> names = new ConcurrentSkipListSet<>();

  SplitFiles(Scheduler scheduler, ShardReplica replica, OperationAttempt split) {
    this.scheduler = scheduler;
    this.replica = replica;
    this.split = split;
  }

  void addFile(String name) {
    names.add(name);
  }

  /** Runs {@code endListener} after the release. */
  void keepUntilEnd(Runnable endListener) {
    scheduler.schedule(
        CHECK_INTERVAL,
        () ->
            Futures.onCompletion(
                replica.readLocalTable(
                    split.getTableId(), table -> Optional.of(table.participant().isCurrent(split))),
                (isOpen, failure) -> {
                  ReplicatedFiles files = replica.getGroup().getFiles();
                  if (failure == null
                      && isOpen.orElse(false)
                      && replica.getGroup().getStatus().state() != ReplicaState.CLOSED) {
                    files.extendLeases(List.copyOf(names));
                    keepUntilEnd(endListener);
                  } else {
                    files.release(List.copyOf(names));
                    endListener.run();
                  }
                }));
  }
}
