package dev.fdrepair.testkit.reference;

import dev.fdrepair.core.Schema;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.core.table.Rewrite;
import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;

/** Repairs a table that is one batch under policy {@code merge}. */
public final class ReferenceRepair {
  private ReferenceRepair() {}

  /**
   * Returns the rewrites, ordered by row and column, without explanations and confidences.
   *
   * @throws dev.fdrepair.core.FdRepairException ABORTED if the policy finds no repair
   */
  public static List<Rewrite> mergeClasses(Schema schema, RuleSet rules, RowBatch rows) {
    var table = new ReferenceTable(new WorkingTable(schema, rules, List.of(rows)));
    table.abortIfProtectedDependentIsViolated(
        rules.rules().stream().filter(table::isRigid).toList());
    new MergeReference(table).repairTable();
    return table.cells().getRewrites().getFirst();
  }
}
