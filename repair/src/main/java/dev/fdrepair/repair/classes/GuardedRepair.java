package dev.fdrepair.repair.classes;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.count.GroupCounter;
import dev.fdrepair.repair.count.RowSelection;
import dev.fdrepair.repair.count.Violations;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;

/**
 * Policy {@code guarded}: votes, merges groups where that is cheap, and detaches the other bridge
 * rows. Every iteration handles all columns in the same rounds and touches only dissenting rows.
 *
 * <p>The voting iterations are limited in number. The iterations after them first give each class
 * of the rigid rules one value and then only set cells to NULL, so the stage terminates.
 */
public final class GuardedRepair {

  private final WorkingTable table;
  private final GroupCounter counter;
  private final Exchange exchange;
  private final Protection protection;
  private final Election election;
  private final RowResolver resolver;
  private final List<Integer> dependents;

  public GuardedRepair(
      WorkingTable table, GroupCounter counter, Exchange exchange, long memoryBudgetBytes) {
    this.table = table;
    this.counter = counter;
    this.exchange = exchange;
    protection = new Protection(table.getSchema(), table.getRuleSet());
    election = new Election(table, protection.getGraph(), counter, exchange, memoryBudgetBytes);
    resolver = new RowResolver(table, protection);
    dependents =
        table.getRuleSet().rules().stream().map(Rule::dependent).distinct().sorted().toList();
  }

  /**
   * Removes every violation. {@link ProtectedConflicts#checkRepairExists} must have passed.
   *
   * @param initialGroupCount the number of violating groups in the snapshot
   * @param isInferenceComplete whether the previous stage has examined every violation
   * @return the count of all rules after the last rewrite
   */
  public Violations repairTable(long initialGroupCount, boolean isInferenceComplete) {
    Violations violations =
        runVotingIterations(
            new VotingBudget(dependents.size(), initialGroupCount, isInferenceComplete));
    while (!violations.isTableConsistent()) {
      int previousVersion = table.getChangeLog().getVersion();
      if (!mergeRigidClasses(violations)) {
        election.collectVotes(violations, (_, _) -> true, resolver::detachRow);
        resolver.applyWrites();
      }
      checkProgress(previousVersion, violations);
      violations = findViolations();
    }
    return violations;
  }

  /** Throws unless a cell has changed. Only counts that disagree with the rows can cause that. */
  private void checkProgress(int previousVersion, Violations violations) {
    if (exchange.sumLongs(table.getChangeLog().getVersion() - previousVersion)[0] == 0) {
      throw new FdRepairException(
          ErrorCode.INTERNAL,
          "the class stage found no rewrite for %d violating groups"
              .formatted(violations.countGroups()));
    }
  }

  /** Returns the violations that are left. */
  private Violations runVotingIterations(VotingBudget budget) {
    Violations violations = findViolations();

    while (!violations.isTableConsistent()
        && budget.tryStartIteration(violations.groupCountsByRule())) {
      election.collectVotes(violations, resolver::mayDetach, resolver::resolveRow);
      resolver.applyWrites();
      violations = findViolations();
    }
    return violations;
  }

  /** Returns whether a rigid rule was violated. */
  private boolean mergeRigidClasses(Violations violations) {
    boolean merged = false;
    for (int column : dependents) {
      List<Rule> rules = protection.getRigidRules(column);
      if (rules.stream().anyMatch(rule -> violations.groupCountsByRule()[rule.index()] > 0)) {
        new ColumnMerger(table, counter, exchange, rules)
            .mergeClasses(row -> resolver.isDetached(row, column));
        merged = true;
      }
    }
    return merged;
  }

  private Violations findViolations() {
    return counter.findViolations(dependents, RowSelection.DISSENTING);
  }
}
