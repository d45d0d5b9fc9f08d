package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.RepairPolicy;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.inference.InferenceContext;
import dev.fdrepair.repair.inference.InferenceResult;
import dev.fdrepair.repair.inference.InferenceStage;
import dev.fdrepair.repair.local.HashMapGroupCounter;
import dev.fdrepair.repair.local.InMemoryCluster;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;

/** Repairs a table that is one batch. */
public final class ReferenceRepair {
  private ReferenceRepair() {}

  /**
   * Returns the rewrites, ordered by row and column. Their explanations may be empty.
   *
   * @throws FdRepairException ABORTED if {@code policy} finds no repair
   */
  public static List<Rewrite> repairTable(
      Schema schema, RuleSet rules, RowBatch rows, RepairPolicy policy) {
    var table = new ReferenceTable(new WorkingTable(schema, rules, List.of(rows)));
    table.abortIfProtectedDependentIsViolated(
        rules.rules().stream().filter(table::isRigid).toList());
    switch (policy) {
      case GUARDED -> {
        long initialGroupCount =
            rules.rules().stream().mapToLong(table::countViolatingGroups).sum();
        InferenceResult inference = runInference(table.cells());
        new GuardedReference(table).repairTable(initialGroupCount, inference.isComplete());
      }
      case MERGE -> new MergeReference(table).repairTable();
    }
    return table.cells().getRewrites().getFirst();
  }

  private static InferenceResult runInference(WorkingTable table) {
    var counter = new HashMapGroupCounter(table);
    List<Integer> dependents = table.getRuleSet().rules().stream().map(Rule::dependent).toList();
    Violations violations =
        counter.findViolations(dependents, RowSelection.DISSENTING_OR_DISPERSED);
    try (Scheduler scheduler = Environment.createReal().scheduler()) {
      return new InMemoryCluster(scheduler, 1)
          .runJob(exchange ->
              InferenceStage.repairRows(
                  new InferenceContext(table, counter, exchange, scheduler, Long.MAX_VALUE),
                  violations))
          .getFirst();
    }
  }
}
