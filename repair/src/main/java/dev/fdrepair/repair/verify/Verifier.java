package dev.fdrepair.repair.verify;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.WorkerContext;
import java.util.List;

/** The exact distributed full scan. Every worker calls it, from one task. */
@SuppressWarnings("DoNotCallSuggester")
public final class Verifier {
  private Verifier() {}

  /** Returns one entry per rule, in rule order, equal on all workers. */
  public static List<RuleViolations> verifyTable(WorkerContext context) {
    throw new FdRepairException(ErrorCode.UNSUPPORTED, "verify is not implemented yet");
  }
}
