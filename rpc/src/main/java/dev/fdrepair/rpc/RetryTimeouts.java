package dev.fdrepair.rpc;

import java.time.Duration;

/**
 * The timeouts of a call that is repeated until it succeeds. The first ones are short, so that a
 * broken link is soon relayed. Then they double, because the response to an expired call is
 * discarded, and each repetition adds to the load that has delayed it.
 */
public final class RetryTimeouts {
  public static final Duration FIRST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_TIMEOUT = Duration.ofSeconds(24);

  private RetryTimeouts() {}

  /** Returns the timeout of a call that starts {@code elapsedNanos} after the first one. */
  public static Duration computeTimeout(long elapsedNanos) {
    return Duration.ofNanos(
        Math.clamp(elapsedNanos, FIRST_TIMEOUT.toNanos(), MAX_TIMEOUT.toNanos()));
  }
}
