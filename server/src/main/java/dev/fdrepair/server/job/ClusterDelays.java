package dev.fdrepair.server.job;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * How late the workers of one job answer their coordinator. A busy process cannot be told from a
 * paused one, so the time for which a running machine's worker may be silent follows the delays of
 * the others. Thread-safe.
 */
final class ClusterDelays {
  /** The timeout while all other workers answer in time. */
  static final Duration MIN_TIMEOUT = Duration.ofSeconds(8);

  static final Duration MAX_TIMEOUT = Duration.ofSeconds(32);

  /** So many processes rarely pause at once, unless the coordinator or the machines are busy. */
  private static final int MIN_CORRELATED_NODE_COUNT = 3;

  private static final int TIMEOUT_PER_DELAY = 8;

  /** A recorded delay shrinks by one second in this many. */
  private static final int DECAY_DIVISOR = 16;

  private final LongSupplier nanoClock;
  private final Set<Integer> silentNodes = new HashSet<>();

  /** The time at which all recorded delays have decayed to zero. */
  private long decayEndNanos;

  ClusterDelays(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    decayEndNanos = nanoClock.getAsLong();
  }

  /** Records a response that was {@code delay} late. Returns whether that extends the timeout. */
  synchronized boolean recordDelay(Duration delay) {
    Duration oldTimeout = computeDelayTimeout();
    long endNanos =
        nanoClock.getAsLong() + DECAY_DIVISOR * Comparators.min(delay, MIN_TIMEOUT).toNanos();
    decayEndNanos += Math.max(0, endNanos - decayEndNanos);
    return computeDelayTimeout().compareTo(oldTimeout) > 0;
  }

  /** Records whether {@code nodeId} has missed a call although its machine may be running. */
  synchronized void setSilent(int nodeId, boolean isSilent) {
    if (isSilent) {
      silentNodes.add(nodeId);
    } else {
      silentNodes.remove(nodeId);
    }
  }

  synchronized int getSilentNodeCount() {
    return silentNodes.size();
  }

  synchronized Duration getTimeout() {
    return silentNodes.size() >= MIN_CORRELATED_NODE_COUNT ? MAX_TIMEOUT : computeDelayTimeout();
  }

  boolean isClusterBusy() {
    return getTimeout().compareTo(MIN_TIMEOUT) > 0;
  }

  private Duration computeDelayTimeout() {
    long delayNanos = (decayEndNanos - nanoClock.getAsLong()) / DECAY_DIVISOR;
    return Duration.ofNanos(
        Math.clamp(TIMEOUT_PER_DELAY * delayNanos, MIN_TIMEOUT.toNanos(), MAX_TIMEOUT.toNanos()));
  }
}
