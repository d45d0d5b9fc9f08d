package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import java.util.List;

/** One batch of a worker's selected rows, ascending, with their violations. */
final class ViolationSet {
  private final List<List<Violation>> violationsByGroup;
  private final List<Violation> violations;
  private final List<ViolatingRow> rows;

  private ViolationSet(
      List<List<Violation>> violationsByGroup,
      List<Violation> violations,
      List<ViolatingRow> rows) {
    this.violationsByGroup = violationsByGroup;
    this.violations = violations;
    this.rows = rows;
  }

  /** Gives each violation its index in {@link #getViolations}. */
  static ViolationSet numberViolations(
      List<List<Violation>> violationsByGroup, List<ViolatingRow> rows) {
    List<Violation> violations = Lists.newArrayList(Iterables.concat(violationsByGroup));
    for (int index = 0; index < violations.size(); index++) {
      violations.get(index).setIndex(index);
    }
    return new ViolationSet(violationsByGroup, violations, rows);
  }

  List<List<Violation>> getViolationsByGroup() {
    return violationsByGroup;
  }

  List<Violation> getViolations() {
    return violations;
  }

  List<ViolatingRow> getRows() {
    return rows;
  }
}
