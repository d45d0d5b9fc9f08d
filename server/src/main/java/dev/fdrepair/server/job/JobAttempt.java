package dev.fdrepair.server.job;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Progress;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Leadership;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The circumstances of one execution of a job.
 *
 * @param seriesId unique in the cluster, and shared by all attempts of the same work
 * @param number counts from 1
 * @param lockedTableId present if {@code seriesId} is the operation that has the lock of that table
 * @param shardCount that of the job's table
 * @param progressListener receives what the job is doing or waiting for, on any thread
 */
public record JobAttempt(
    Leadership leadership,
    long seriesId,
    int number,
    OptionalLong lockedTableId,
    int shardCount,
    Availability availability,
    Cancellation cancellation,
    Consumer<Progress> progressListener) {
  /** Any coordinator can derive the id, and so find the workers of its predecessor. */
  long getJobId() {
    return Hashes.combineHashes(Hashes.mixBits(seriesId), number);
  }

  /**
   * What a job waits for before it starts, and for how long.
   *
   * @param requireAllNodes whether to wait for a lost node instead of using its shards' other
   *     replicas
   */
  public record Availability(boolean requireAllNodes, Duration timeout) {}
}
