package dev.fdrepair.repair;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import java.util.BitSet;
import java.util.List;

/** The entry point of a repair pass. Every worker calls the same method, from one task. */
@SuppressWarnings("DoNotCallSuggester")
public final class RepairPass {
  private RepairPass() {}

  public static RepairResult runFullPass(WorkerContext context, RepairOptions options) {
    throw new FdRepairException(ErrorCode.UNSUPPORTED, "the pass is not implemented yet");
  }

  public static RepairResult runIncrementalPass(
      WorkerContext context, RepairOptions options, List<BitSet> touchedRowsByBatch) {
    return runFullPass(context, options);
  }
}
