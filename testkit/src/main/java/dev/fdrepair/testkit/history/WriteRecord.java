package dev.fdrepair.testkit.history;

import dev.fdrepair.core.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * A write and its response.
 *
 * @param isApplied the response, if {@code error} is null
 */
public record WriteRecord(
    Interval interval, RowWrite write, boolean isApplied, @Nullable ErrorCode error) {
  /** Whether the write may take effect at any time after it was sent, or never. */
  boolean isOutcomeUnknown() {
    return error == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Whether the client was told that the write was not executed. */
  boolean isRefused() {
    return error != null && !isOutcomeUnknown();
  }
}
