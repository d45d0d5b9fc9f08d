package dev.fdrepair.server.job;

import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Leadership;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The circumstances of one execution of a job.
 *
 * @param number counts from 1; later attempts tolerate longer pauses of a worker
 * @param phaseListener receives what the job is doing or waiting for, on any thread
 */
public record JobAttempt(
    Leadership leadership,
    int number,
    Availability availability,
    Cancellation cancellation,
    Consumer<String> phaseListener) {
  /**
   * What a job waits for before it starts, and for how long.
   *
   * @param requireAllNodes whether to wait for a lost node instead of using its shards' other
   *     replicas
   */
  public record Availability(boolean requireAllNodes, Duration timeout) {}
}
