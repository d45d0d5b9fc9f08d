package dev.fdrepair.repair.decision;

import dev.fdrepair.core.exchange.Exchange;
import dev.fdrepair.core.rules.Rule;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.table.WorkingTable;
import java.util.List;
import java.util.Locale;

/**
 * Stops a pass that would detach many agreeing rows because their dependent is protected. They are
 * a half-finished change and not errors. The pass task owns it.
 */
final class ProtectedDetachLimit {
  private static final int MAX_DETACHED_ROW_COUNT = 200;

  private final WorkingTable table;
  private final List<Rule> rules;
  private final long[] maxRowCountsByRule;

  ProtectedDetachLimit(WorkingTable table) {
    this.table = table;
    rules = table.getRuleSet().rules();
    maxRowCountsByRule = new long[rules.size()];
  }

  void addLosingSides(Violation violation) {
    int index = violation.getRule().index();
    for (Violation.Side side : violation.getSides()) {
      if (isLimited(violation.getRule()) && violation.isLostBy(side.value())) {
        maxRowCountsByRule[index] = Math.max(maxRowCountsByRule[index], side.support().rowCount());
      }
    }
  }

  /** Returns a message for each rule over the limit. Collective. */
  List<String> findBreaches(Exchange exchange) {
    if (rules.stream().noneMatch(this::isLimited)) {
      return List.of();
    }
    long[] rowCounts = exchange.reduceLongs(maxRowCountsByRule, Math::max);
    return rules.stream()
        .filter(rule -> rowCounts[rule.index()] > MAX_DETACHED_ROW_COUNT)
        .map(rule ->
            String.format(
                Locale.ROOT,
                "%s would set the determinant to NULL in %,d rows that agree on a protected value;"
                    + " finish or revert the change of that value, or pass --max-rewrite-share 1",
                rule.toMessageSubject(),
                rowCounts[rule.index()]))
        .toList();
  }

  private boolean isLimited(Rule rule) {
    return !rule.isApproximate() && !table.isRewritable(rule.dependent());
  }
}
