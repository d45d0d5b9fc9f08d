package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.Value;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import org.jspecify.annotations.Nullable;

/**
 * A value is harder to overwrite the more independent observations it has. Rows count least,
 * because one error is often copied; distinct sources, entities and edits count more.
 */
record SupportTerm(RuleIndex rules, ErrorModel errors) implements CostTerm {
  /** The cost of one error in n rows grows by this multiple of ln n. */
  private static final double ROW_SUPPORT_COST = 1.5;

  /** The same for n sources. */
  private static final double SOURCE_SUPPORT_COST = 2;

  /** The same for n entities. */
  private static final double ENTITY_SUPPORT_COST = 1.5;

  /**
   * The further cost if n sources have each changed an accepted value to the same plausible one.
   */
  private static final double CHANGING_SOURCE_COST = 5;

  /** The cost of n stale rows grows by this multiple of ln n. */
  private static final double STALE_ROW_SUPPORT_COST = 0.7;

  /** The cost of each further row that a repair rewrites. */
  private static final double ROW_REWRITE_COST = 0.003;

  /** n rows of unknown sources count as n to this power. */
  private static final double UNKNOWN_SOURCE_EXPONENT = 0.8;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    double cost = 0;
    for (CellRepair repair : hypothesis.repairs()) {
      if (!DirectiveTerm.isRequired(rules, repair)) {
        cost = Math.max(cost, computeCost(repair));
      }
    }
    return cost;
  }

  private double computeCost(CellRepair repair) {
    Support support = repair.support();
    if (hasSingleSupporter(support)) {
      return 0;
    }
    int column = repair.column();
    if (repair.isStale()
        || (repair.followsLoad() && mayBeChange(column, repair.newValue(), repair.oldValue()))) {
      return computeCost(support, repair.conflict(), true);
    }
    double cost = computeCost(support, repair.conflict(), false);
    if (support.loadedRowCount() == 0
        || !mayBeChange(column, repair.oldValue(), repair.newValue())) {
      return cost;
    }
    double sourceCount =
        support.readRowCount() == support.rowCount()
            ? Math.clamp(Long.bitCount(support.loads().mask()), 1, Math.max(1, support.rowCount()))
            : estimateSourceCount((double) support.rowCount());
    return cost + CHANGING_SOURCE_COST * StrictMath.log(sourceCount);
  }

  /** Whether a load that replaces {@code original} with {@code value} may bring a real change. */
  private boolean mayBeChange(int column, @Nullable Value value, @Nullable Value original) {
    return value != null
        && (original == null || !ValueSimilarity.mayBeTypo(value, original))
        && !errors.getValueModel(column).isMalformed(value);
  }

  private static boolean hasSingleSupporter(Support support) {
    return support.isDegraded()
        || (support.rowCount() <= 1 && support.weight() <= 1 && support.editCount() <= 1);
  }

  /** Returns the cost of all rows of {@code support} being wrong or stale, given that one is. */
  double computeCost(Support support, Conflict conflict, boolean isStale) {
    if (hasSingleSupporter(support)) {
      return 0;
    }
    double rowCount = (double) Math.max(1, support.rowCount() - support.movedRowCount());
    boolean isRead = support.readRowCount() == support.rowCount();
    double entityCount =
        rules.getParent(conflict.group().getDeterminant()) == RuleIndex.NONE
            ? 1
            : isRead
                ? MinEditCount.countElements(support.entityMask(), rowCount)
                : Math.sqrt(rowCount);
    double trust = support.getTrust();
    double cost =
        ROW_REWRITE_COST * (rowCount * trust - 1)
            + ENTITY_SUPPORT_COST * StrictMath.log(entityCount * trust);
    if (conflict.own().support().editCount() + conflict.conflicting().support().editCount()
        > support.editCount()) {
      cost += MinEditCount.computeOverturningCost(entityCount);
    }
    if (isStale) {
      return cost + STALE_ROW_SUPPORT_COST * StrictMath.log(rowCount * trust);
    }
    // The source of an edit is its client.
    double sourceCount =
        support.editCount() > 0
            ? 1
            : isRead && support.sourceMask() != 0
                ? Math.min(rowCount, Long.bitCount(support.sourceMask()))
                : estimateSourceCount(rowCount);
    return cost
        + ROW_SUPPORT_COST
            * StrictMath.log(Math.max(rowCount, (double) support.editCount()) * trust)
        + SOURCE_SUPPORT_COST * StrictMath.log(sourceCount * trust)
        + MinEditCount.computeOverrulingCost(support);
  }

  private double estimateSourceCount(double rowCount) {
    int knownCount = errors.getSources().values().size();
    return Math.min(
        StrictMath.pow(rowCount, UNKNOWN_SOURCE_EXPONENT),
        knownCount == 0 ? Long.SIZE : knownCount);
  }
}
