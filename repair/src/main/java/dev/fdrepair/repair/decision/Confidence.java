package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.count.ValueAggregate;
import dev.fdrepair.repair.decision.cost.CostFunction;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import dev.fdrepair.repair.table.ValueDomain;

/**
 * Estimates how probably the values that a repair overwrites were right. The cost gaps assume that
 * the model has every kind of error, so each kind of repair also has least odds of being wrong,
 * which no gap lowers. Thread-safe.
 */
record Confidence(RuleIndex rules, CostFunction costs) {
  /** The least odds against spreading a single edit. They fall with up to 4 edits. */
  private static final double MIN_SPREAD_EDIT_ERROR_ODDS = 0.06;

  private static final int MAX_COUNTED_EDIT_COUNT = 4;

  /** Even a mistaken edit shows that the value has changed. */
  private static final double MIN_REVERTED_EDIT_ERROR_ODDS = 0.5;

  /** A plausible value may be right, and either the key or the other dependents wrong instead. */
  private static final double MIN_UNCONFIRMED_KEY_ERROR_ODDS = 0.08;

  /** Dependents that share so much information with the group confirm its key. */
  private static final double MIN_CONFIRMING_INFORMATION = 4;

  /** A plausible value that a load has written may be a real change. */
  private static final double MIN_LOADED_VALUE_ERROR_ODDS = 0.03;

  /** The other rows may repeat one error. The odds are this multiple of the ratio of the rows. */
  private static final double MIN_REPEATED_ERROR_ODDS = 0.06;

  /** A directive selects typos and lossy copies as readily as real changes. */
  private static final double MIN_SELECTED_VARIANT_ERROR_ODDS = 0.5;

  /**
   * Returns the probability that {@code row} was right, instead of or beside the other rows.
   *
   * @param margin the log odds by which the row lost the closest violation that {@code best}
   *     resolves
   */
  double estimateOldValueProbability(ViolatingRow row, RepairPlan best, double margin) {
    double odds = 0;
    Conflict lastBounded = null;
    for (CellRepair repair : best.repairs()) {
      odds = Math.max(odds, boundThirdValueOdds(repair));
      odds = Math.max(odds, boundDirectiveOdds(row, repair));
      odds = Math.max(odds, boundLinkedVariantOdds(repair));
      odds = Math.max(odds, boundConsequenceOdds(row, best, repair));
      if (repair.time() != Recency.NONE
          && rules.getTable().hasUnknownTime(row.getIndex(), repair.column())) {
        // The row may as well be the newer one.
        odds = Math.max(odds, 1);
      }
      if (repair.overrulesEdit() && repair.getNewSupport().time() == Recency.NONE) {
        odds = Math.max(odds, MIN_REVERTED_EDIT_ERROR_ODDS);
      } else if (repair.isStale()) {
        odds = Math.max(odds, boundSpreadEditOdds(best, repair));
      } else if (erasesValue(repair)) {
        // Omissions are seldom independent, so a few NULLs say little against a value.
        odds = Math.max(odds, 1.0 / Math.max(1, repair.getNewSupport().rowCount()));
      } else if ((lastBounded == null || lastBounded.group() != repair.conflict().group())
          && replacesPlausibleValue(repair)) {
        lastBounded = repair.conflict();
        odds = Math.max(odds, boundPlausibleValueOdds(row, repair));
      }
    }
    if (margin != Double.POSITIVE_INFINITY) {
      odds +=
          StrictMath.exp(-margin)
              + (mayBeException(best) ? StrictMath.exp(best.exceptionGap()) : 0);
    }
    return 1 - 1 / (1 + odds);
  }

  /**
   * Brings a decision into review if it overrules a directive, or if only a directive speaks for
   * it.
   */
  private double boundDirectiveOdds(ViolatingRow row, CellRepair repair) {
    int column = repair.column();
    Value oldValue = repair.oldValue();
    Value newValue = repair.newValue();
    if (row.isRejected(column) && !NullMarkers.isAbsent(rules.getTable(), column, oldValue)) {
      return 1;
    }
    if (overrulesTrust(repair)) {
      return 1;
    }
    boolean isTrusted = repair.getNewSupport().isMoreTrustedThan(repair.support());
    if (!(isTrusted || rules.prefersNewest(column))
        || oldValue == null
        || NullMarkers.isAbsent(rules.getTable(), column, oldValue)
        || rules.findReferenceValue(repair.conflict().group(), repair.conflict().column())
            != null) {
      return 0;
    }
    if (rules.prefersNewest(column)
        && (((repair.time() == Recency.NONE || repair.support().isDegraded())
                && Iterables.any(
                    row.getViolations(),
                    violation -> rules.isPreferredValue(violation.getGroup(), column, oldValue)))
            || NullMarkers.isMissingValue(rules.getTable(), column, oldValue))) {
      return 1;
    }
    boolean isSelected =
        isTrusted
            ? repair.getNewSupport().rowCount() <= repair.support().rowCount()
            : repair.time() != Recency.NONE && rules.prefersLatest(column);
    // One row is one observation, however much it is trusted.
    boolean isSingleTrustedRow =
        isTrusted && repair.getNewSupport().rowCount() == 1 && !rules.prefersNewest(column);
    if (!isSelected || newValue == null) {
      return 0;
    }
    if (isSingleTrustedRow
        || mayBeDamagedCopy(column, newValue, oldValue)
        || mayBeMarker(column, newValue)
        || mayBeOtherEntitysValue(row, repair)) {
      return MIN_SELECTED_VARIANT_ERROR_ODDS;
    }
    return repair.getNewSupport().rowCount() == 1 ? MIN_SPREAD_EDIT_ERROR_ODDS : 0;
  }

  /** Whether a real value loses a vote that its weight alone would have won. */
  private boolean overrulesTrust(CellRepair repair) {
    Violation violation = repair.conflict().violation();
    return repair.support().isMoreTrustedThan(repair.getNewSupport())
        && repair.reason() == RewriteReason.VOTE
        && violation != null
        && !violation.isPrescribed()
        && !repair.isStale()
        && !rules.prefersNewest(repair.column())
        && !NullMarkers.isMissingValue(rules.getTable(), repair.column(), repair.oldValue());
  }

  /** Only a dictionary tells a marker from a rare text among numbers, streets or categories. */
  private boolean mayBeMarker(int column, Value value) {
    ValueModel values = costs.getErrorModel().getValueModel(column);
    ValueDomain domain = values.getDomain();
    return !values.isEstablished(value)
        && (domain.lacksUsualDigit(value)
            || domain.lacksNumber(value)
            || (domain.isFreeText()
                && (domain.hasFrequentValues() || !values.hasSharedShape(value))));
  }

  /**
   * Whether one row has brought a value that other keys have, or one row's changeable key, such as
   * a phone, joins two entities that no pass has seen together.
   */
  private boolean mayBeOtherEntitysValue(ViolatingRow row, CellRepair repair) {
    Support own = repair.support();
    Support selected = repair.getNewSupport();
    int key = rules.getKeyColumns(repair.conflict().group().getDeterminant())[0];
    return (selected.rowCount() == 1 && selected.sharingEvidence() > 0)
        || (rules.prefersLatest(key)
            && own.entityMask() != 0
            && (own.entityMask() & selected.entityMask()) == 0
            && Math.min(own.rowCount(), selected.rowCount()) == 1
            && (row.getTimeline().getHistory(key).isNew() || selected.loads().insertTime() != 0));
  }

  /** A possible typo that wins together with another cell of its write may still be a typo. */
  private static double boundLinkedVariantOdds(CellRepair repair) {
    Violation violation = repair.conflict().violation();
    Value oldValue = repair.oldValue();
    Value newValue = repair.newValue();
    return violation != null
            && oldValue != null
            && newValue != null
            && violation.findLeadingChange(newValue) != null
            && ValueSimilarity.mayBeTypo(newValue, oldValue)
        ? MIN_SELECTED_VARIANT_ERROR_ODDS
        : 0;
  }

  /** Whether {@code value} may be an error made from {@code original}, and not the reverse. */
  private boolean mayBeDamagedCopy(int column, Value value, Value original) {
    ValueModel values = costs.getErrorModel().getValueModel(column);
    return values.isMalformed(value)
        || ((values.getDomain().isFreeText() || rules.getDeterminantsWithInput(column).length > 0)
            && ValueSimilarity.isOneKeystrokeApart(value, original)
            && !values.isEstablished(value))
        || costs.getErrorModel().getLossyCopies().isCopyOfOlderValue(column, value, original)
        || (ValueSimilarity.isSpellingVariant(value, original)
            && !ValueSimilarity.isReformatted(value, original)
            && (values.getAnomalyCost(value, true) > values.getAnomalyCost(original, true)
                || (ValueSimilarity.mayBeTypo(value, original)
                    && values.getAnomalyCost(original, true) == 0
                    && !values.isEstablished(value))));
  }

  /**
   * A certain repair of a key does not show that a plausible value which follows from it was wrong.
   */
  private double boundConsequenceOdds(ViolatingRow row, RepairPlan best, CellRepair repair) {
    if (repair.conflict().violation() != null || repair.isStale()) {
      return 0;
    }
    CellRepair first = best.repairs().getFirst();
    boolean isIndependent =
        NullMarkers.isAbsent(rules.getTable(), first.column(), first.oldValue())
            || row.getTimeline().findPreviousValue(repair.column()) != null;
    return isIndependent && hasPlausibleOldValue(repair, true) ? MIN_LOADED_VALUE_ERROR_ODDS : 0;
  }

  /** An edit explains the violation of an exact rule, however many rows have yet to follow it. */
  private boolean mayBeException(RepairPlan best) {
    return best.repairs().getFirst().time() == Recency.NONE
        || rules.getRule(best.getCause()).isApproximate();
  }

  private double boundSpreadEditOdds(RepairPlan best, CellRepair repair) {
    long editCount = best.repairs().getFirst().getNewSupport().editCount();
    return rules.prefersNewest(repair.column())
        ? 0
        : MIN_SPREAD_EDIT_ERROR_ODDS / Math.clamp(editCount, 1, MAX_COUNTED_EDIT_COUNT);
  }

  /** However surely the old value is wrong, a third value of the group may be the right one. */
  private double boundThirdValueOdds(CellRepair repair) {
    Violation violation = repair.conflict().violation();
    if (violation == null
        || violation.isPrescribed()
        || repair.isStale()
        || repair.reason() != RewriteReason.VOTE) {
      return 0;
    }
    long rowCount = 0;
    for (ValueAggregate aggregate :
        violation.getGroup().getSummary().getColumn(repair.column()).topValues()) {
      if (aggregate.rowCount() > Math.max(1, rowCount)
          && !aggregate.value().equals(repair.oldValue())
          && !aggregate.value().equals(repair.newValue())
          && NullMarkers.isRealValue(rules.getTable(), repair.column(), aggregate.value())) {
        rowCount = aggregate.rowCount();
      }
    }
    return MIN_REPEATED_ERROR_ODDS
        * Math.min(1, (double) rowCount / Math.max(1, repair.getNewSupport().rowCount()));
  }

  private boolean erasesValue(CellRepair repair) {
    return repair.reason() == RewriteReason.VOTE
        && repair.newValue() == null
        && NullMarkers.isRealValue(rules.getTable(), repair.column(), repair.oldValue());
  }

  /** Whether only the other rows, and nothing about the old value itself, show that it is wrong. */
  private boolean replacesPlausibleValue(CellRepair repair) {
    return repair.conflict().violation() != null
        && !repair.conflict().getViolation().isPrescribed()
        && hasPlausibleOldValue(repair, repair.support().loadedRowCount() > 0);
  }

  /** A value that {@code mayBeNew} is plausible even with a trait that no sampled value has. */
  private boolean hasPlausibleOldValue(CellRepair repair, boolean mayBeNew) {
    Value oldValue = repair.oldValue();
    Value newValue = repair.newValue();
    if (oldValue == null
        || newValue == null
        || repair.support().isDegraded()
        || !NullMarkers.isRealValue(rules.getTable(), repair.column(), oldValue)) {
      return false;
    }
    if (repair.reason() == RewriteReason.KEY_RECOVERY) {
      // The other rows have the old key too.
      return true;
    }
    ValueModel values = costs.getErrorModel().getValueModel(repair.column());
    return values.getSimilarityCost(oldValue, newValue) < ValueSimilarity.MIN_VARIANT_SIMILARITY
        && (mayBeNew || values.getAnomalyCost(oldValue) == 0);
  }

  private double boundPlausibleValueOdds(ViolatingRow row, CellRepair repair) {
    Conflict conflict = repair.conflict();
    if (repair.reason() != RewriteReason.VOTE
        || !costs.hasAgreement(row, conflict, MIN_CONFIRMING_INFORMATION)) {
      return MIN_UNCONFIRMED_KEY_ERROR_ODDS;
    }
    double rowRatio =
        (double) repair.support().rowCount() / Math.max(1, repair.getNewSupport().rowCount());
    return Math.max(
        repair.support().loadedRowCount() > 0 ? MIN_LOADED_VALUE_ERROR_ODDS : 0,
        MIN_REPEATED_ERROR_ODDS * Math.min(1, rowRatio));
  }
}
