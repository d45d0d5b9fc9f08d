package dev.fdrepair.repair.check;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.repair.WorkerContext;
import java.util.List;

/** Reports each rule's violations without changing anything. Every worker calls it. */
@SuppressWarnings("DoNotCallSuggester")
public final class RuleChecker {
  private RuleChecker() {}

  /** Returns one report per rule, in rule order, equal on all workers. */
  public static List<RuleReport> checkTable(WorkerContext context, long seed) {
    throw new FdRepairException(ErrorCode.UNSUPPORTED, "check is not implemented yet");
  }
}
