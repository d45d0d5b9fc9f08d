package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;

/** Ends a node's part of a job, because other nodes would replay and finish it sooner. */
public final class SlowHostException extends FdRepairException {
  SlowHostException(int node) {
    super(ErrorCode.UNAVAILABLE, "node " + node + " has become too slow for its part of the job");
  }
}
