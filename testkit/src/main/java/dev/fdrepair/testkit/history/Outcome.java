package dev.fdrepair.testkit.history;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** What a response says about a change. */
public enum Outcome {
  APPLIED,
  REFUSED,
  UNKNOWN;

  public static Outcome runChange(Runnable change) {
    try {
      change.run();
      return APPLIED;
    } catch (FdRepairException failure) {
      if (failure.getCode() == ErrorCode.INTERNAL) {
        throw failure;
      }
      return failure.getCode() == ErrorCode.OUTCOME_UNKNOWN ? UNKNOWN : REFUSED;
    }
  }
}
