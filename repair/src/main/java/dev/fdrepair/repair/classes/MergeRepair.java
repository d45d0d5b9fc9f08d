package dev.fdrepair.repair.classes;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Policy {@code merge}: repairs each column after its determinants, and merges all groups that
 * share a row. A cycle is swept until it is consistent, and its classes only grow.
 */
public final class MergeRepair {
  static final int MAX_SWEEP_COUNT = 32;

  private final WorkingTable table;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final Protection protection;

  public MergeRepair(WorkingTable table, GroupCounter counter, Exchange exchange) {
    this.table = table;
    this.counter = counter;
    this.exchange = exchange;
    protection = new Protection(table.getSchema(), table.getRuleSet());
  }

  /** Removes every violation of an exact rule, or throws ABORTED on every worker. */
  public void repairTable() {
    protection.getGraph().computeLevels().forEach(this::repairLevel);
  }

  private void repairLevel(List<Integer> columns) {
    Map<Integer, ColumnMerger> cycleMergers = new HashMap<>();
    for (int sweep = 0; ; sweep++) {
      long[] groupCounts =
          counter.findViolations(columns, RowSelection.MINORITY).groupCountsByRule();
      List<Rule> violatedRules =
          table.getRuleSet().rules().stream()
              .filter(rule -> groupCounts[rule.index()] > 0 && !rule.isApproximate())
              .toList();
      if (violatedRules.isEmpty()) {
        return;
      }
      if (sweep == MAX_SWEEP_COUNT) {
        throw new FdRepairException(
            ErrorCode.ABORTED,
            "rule \""
                + violatedRules.getFirst().text()
                + "\" is still violated after "
                + MAX_SWEEP_COUNT
                + " sweeps of its cycle; use policy guarded");
      }
      new ProtectedConflicts(table, counter, exchange).checkDependentsWritable(violatedRules);
      for (int column : violatedRules.stream().map(Rule::dependent).distinct().sorted().toList()) {
        if (protection.getGraph().hasPath(column, column)) {
          cycleMergers.computeIfAbsent(column, this::createMerger).growClasses();
        } else {
          createMerger(column).mergeClasses(CellStates.UNTRACKED);
        }
      }
    }
  }

  private ColumnMerger createMerger(int column) {
    return new ColumnMerger(
        table,
        counter,
        exchange,
        protection.getGraph().getUpstreamRules(column).stream()
            .filter(rule -> !rule.isApproximate())
            .toList());
  }
}
