package dev.fdrepair.repair.count;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** The failure of {@link GroupCounter#recheckTable}, which shows a bug or damaged input. */
public final class RecheckException extends FdRepairException {
  public RecheckException(String message) {
    super(ErrorCode.ABORTED, message);
  }
}
