package dev.fdrepair.repair.decision.cost;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.repair.count.ColumnSummary;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.table.NullMarkers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key is <em>shared</em> by several entities if its group has more than two unrelated,
 * well-formed values of a dependent, none has most votes, and the rule holds for most other keys. A
 * row that took another value of such a group would claim that all but one of them are independent
 * errors.
 */
record SharedKeyTerm(RuleIndex rules, ErrorModel errors, KeyAgreement agreement)
    implements CostTerm {
  /** Exceeds the cost of a detach, even if the key is the dependent of another rule. */
  private static final double SHARED_KEY_COST = 20;

  /** A dependent with a greater share of minority cells often has three values by chance. */
  static final double MAX_MINORITY_SHARE = 0.3;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    for (int index = 0; hypothesis.isOwn() && index < hypothesis.repairs().size(); index++) {
      CellRepair repair = hypothesis.repairs().get(index);
      if (hasSharedKey(repair.conflict())
          && EntityTerm.replacesEntity(rules, repair)
          && !isVariant(repair.column(), repair.oldValue(), repair.newValue())
          && !isSameEntity(hypothesis, repair.conflict().group())) {
        return SHARED_KEY_COST;
      }
    }
    return 0;
  }

  private boolean hasSharedKey(Conflict conflict) {
    if (conflict.violation() == null) {
      return false;
    }
    ColumnSummary counts = conflict.group().getSummary().getColumn(conflict.column());
    return counts.isContested()
        && 2 * counts.nullWeight() <= counts.weight()
        && !conflict.getViolation().isPrescribed()
        && !rules.listDetachableInputs(conflict.group().getDeterminant()).isEmpty()
        && holdsForOtherKeys(counts)
        && countUnrelatedValues(counts) > 2;
  }

  /** Disregards the cells of the group itself, which can be most of a small table. */
  private boolean holdsForOtherKeys(ColumnSummary counts) {
    ValueModel values = errors.getValueModel(counts.column());
    int cellCount = values.getSampledCellCount();
    long otherCellCount = cellCount - counts.rowCount();
    return otherCellCount > 0
        && values.getMinorityCellShare() * cellCount - counts.rowCount()
            < MAX_MINORITY_SHARE * otherCellCount;
  }

  /** The values beyond the top values are unknown, and count as unrelated. */
  private long countUnrelatedValues(ColumnSummary counts) {
    int column = counts.column();
    long count = counts.distinctCount();
    List<ValueAggregate> aggregates = counts.topValues();
    for (int index = 0; index < aggregates.size(); index++) {
      Value value = aggregates.get(index).value();
      if (!NullMarkers.isRealValue(rules.getTable(), column, value)
          || errors.getValueModel(column).isMalformed(value)
          || Iterables.any(
              aggregates.subList(0, index), other -> isVariant(column, value, other.value()))) {
        count--;
      }
    }
    return count;
  }

  private boolean isVariant(int column, @Nullable Value value, @Nullable Value other) {
    return value != null
        && other != null
        && errors.getValueModel(column).getSimilarityCost(value, other) > 0;
  }

  /** Whether the row has more identifiers in common with {@code group} than values to give up. */
  private boolean isSameEntity(ErrorHypothesis hypothesis, Group group) {
    return agreement.countAgreeingIdentifiers(hypothesis.candidate(), group)
        > hypothesis.repairs().stream()
            .filter(repair -> repair.conflict().group() == group)
            .count();
  }
}
