package dev.fdrepair.server.load;

import dev.fdrepair.client.load.proto.SourcePart;
import dev.fdrepair.core.env.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The parts that this node has described to a load, and has yet to be asked for. A client needs
 * seconds to start 30 loads on hundreds of nodes, and the node sends their rows together.
 * Thread-safe.
 */
final class ExpectedParts {
  /** A load that fails or repeats an earlier one never asks for its part. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** With fewer nodes, a call to each for every load costs less than a wrong expectation. */
  private static final int MIN_PART_COUNT = 16;

  private final Scheduler scheduler;
  private final Map<SourcePart, Long> expiryNanosByPart = new HashMap<>();

  ExpectedParts(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void addPart(SourcePart part) {
    if (!part.getPerShard() && part.getPartCount() >= MIN_PART_COUNT) {
      long expiryNanos = scheduler.getNanoTime() + TIMEOUT.toNanos();
      expiryNanosByPart.put(part, expiryNanos);
      scheduler.schedule(TIMEOUT, () -> expirePart(part, expiryNanos));
    }
  }

  synchronized void removePart(SourcePart part) {
    expiryNanosByPart.remove(part);
  }

  synchronized boolean hasParts() {
    return !expiryNanosByPart.isEmpty();
  }

  private synchronized void expirePart(SourcePart part, long expiryNanos) {
    expiryNanosByPart.remove(part, expiryNanos);
  }
}
