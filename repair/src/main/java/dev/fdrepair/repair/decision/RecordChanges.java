package dev.fdrepair.repair.decision;

import com.google.common.primitives.Ints;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.rules.RuleSet;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.similarity.ValueSimilarity;
import dev.fdrepair.repair.table.NullMarkers;
import dev.fdrepair.repair.table.Recency;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Links the cells that one write has changed in one row. A new zip that resembles the old one is a
 * typo by itself, but part of a move beside a new street. Deciding the two separately would leave
 * an address that no row had. Thread-safe.
 */
record RecordChanges(RuleIndex rules, ErrorModel errors) {
  /**
   * From this similarity cost, a new key is not next to the old one by chance. Phone numbers have
   * it, and sequential ids do not.
   */
  private static final double MIN_SPARSE_KEY_SIMILARITY = 13;

  /**
   * Gives each well-formed new value in the violations of one group the first violation in which
   * its write has brought an unrelated one that explains it.
   */
  void linkChanges(List<Violation> violations) {
    if (violations.size() == 1 && !hasViolatedDependent(violations.getFirst())) {
      return;
    }
    for (Violation violation : violations) {
      if (fillsExclusiveGap(violation)) {
        violation.markIndependent();
      }
      for (Violation.Side side : violation.getSides()) {
        Value value = side.value();
        if (value != null && isWellFormedChange(violation, side)) {
          Violation leading = findLeadingChange(violations, violation, side);
          if (leading != null && leading != violation) {
            violation.setLeadingChange(value, leading);
          } else if (leading == null && isSimilarKeyBesideChange(violations, violation, side)) {
            violation.setUnexplainedKey(value);
          }
        }
      }
    }
  }

  /**
   * Judges each {@linkplain Violation#getUnexplainedKey unexplained key} of one group, once it has
   * its sharing evidence. One that other rows have can follow the change, and any other is a typo.
   */
  void judgeUnexplainedKeys(List<Violation> violations) {
    for (Violation violation : violations) {
      Value key = violation.getUnexplainedKey();
      Violation.Side side = key == null ? null : violation.findSide(key);
      if (key == null || side == null) {
        continue;
      }
      Violation leading = findLeadingChange(violations, violation, side);
      if (leading != null) {
        violation.setLeadingChange(key, leading);
      } else if (side.support().sharingEvidence() < 0) {
        violation.rejectSide(side);
      }
    }
  }

  private boolean isSimilarKeyBesideChange(
      List<Violation> violations, Violation violation, Violation.Side side) {
    Value replaced = findReplacedValue(violation, side);
    return replaced != null
        && side.support().rowCount() == 1
        && rules.getDeterminantsWithInput(violation.getColumn()).length > 0
        && errors.getValueModel(violation.getColumn()).getDomain().isFixedWidthCode(replaced)
        && ValueSimilarity.isOneKeystrokeApart(side.getValue(), replaced)
        && (violations.stream()
                .anyMatch(leading -> leading != violation && hasUnrelatedChange(leading, side))
            || (hasViolatedDependent(violation)
                && errors
                        .getValueModel(violation.getColumn())
                        .getSimilarityCost(side.getValue(), replaced)
                    >= MIN_SPARSE_KEY_SIMILARITY));
  }

  /** Such a column waits for the vote on its key, so it has no violation yet. */
  private boolean hasViolatedDependent(Violation violation) {
    Group group = violation.getGroup();
    return rules.getDeterminantsWithInput(violation.getColumn()).length > 0
        && Arrays.stream(rules.getDependents(group.getDeterminant()))
            .anyMatch(column ->
                column != violation.getColumn()
                    && rules.hasPath(violation.getColumn(), column)
                    && group.getSummary().isViolated(column));
  }

  /** Whether the write of {@code side} has brought an unrelated value into {@code leading}. */
  private boolean hasUnrelatedChange(Violation leading, Violation.Side side) {
    for (Violation.Side other : leading.getSides()) {
      if (isSameWrite(side, other)
          && isWellFormedChange(leading, other)
          && isUnrelated(leading, other)) {
        return true;
      }
    }
    return false;
  }

  /** A first unit number is part of an address, but a first email identifies its owner alone. */
  private boolean fillsExclusiveGap(Violation violation) {
    int column = violation.getColumn();
    int key = rules.getKeyColumns(violation.getGroup().getDeterminant())[0];
    return violation.getSides().stream()
            .anyMatch(side -> NullMarkers.isAbsent(rules.getTable(), column, side.value()))
        && SharedValues.mayBeExclusive(errors.getValueModel(column), errors.getValueModel(key));
  }

  /**
   * Whether one write since the last pass has brought the values of both sides. One of several
   * loaded rows may have a typo in either.
   */
  static boolean isSameWrite(Violation.@Nullable Side left, Violation.@Nullable Side right) {
    return left != null
        && right != null
        && (left.support().minRowHash() == right.support().minRowHash()
            || Math.min(left.support().loadedRowCount(), right.support().loadedRowCount()) > 1)
        && getWriteTime(left.support()) != Recency.NONE
        && getWriteTime(left.support()) == getWriteTime(right.support());
  }

  /** Like {@link #isSameWrite}, but {@code winner} may be the value of only one of several rows. */
  static boolean includesWrite(Violation.@Nullable Side side, Violation.@Nullable Side winner) {
    return isSameWrite(side, winner)
        || (side != null
            && winner != null
            && side.support().loadedRowCount() > 1
            && winner.support().loadedRowCount() > 0
            && getWriteTime(side.support()) == getWriteTime(winner.support()));
  }

  private @Nullable Violation findLeadingChange(
      List<Violation> violations, Violation violation, Violation.Side side) {
    for (Violation leading : violations) {
      if (hasUnrelatedChange(leading, side) && canFollowChange(violation, side, leading)) {
        return leading;
      }
    }
    return null;
  }

  /**
   * Whether a change in {@code leading} explains the value of {@code side}. A write can mistype one
   * cell while it changes another, so a value that resembles the replaced one must be a code that
   * belongs with that column: neighboring addresses have similar zips, but a new email explains no
   * similar surname or date of birth.
   */
  private boolean canFollowChange(Violation violation, Violation.Side side, Violation leading) {
    int leadingColumn = leading.getColumn();
    Value value = side.value();
    Value replaced = findReplacedValue(violation, side);
    if (value == null || isUnrelated(violation, side)) {
      // An inserted row has all its cells from one write, so that says nothing about a wrong key.
      return side.support().editCount() > 0 || hasReloadedCell(side.support());
    }
    int column = violation.getColumn();
    ValueModel values = errors.getValueModel(column);
    if (replaced == null) {
      return !violation.isIndependent();
    }
    if (values.getDomain().isFreeText() || ValueSimilarity.isLossyCopy(value, replaced)) {
      return false;
    }
    return sharesNarrowerDeterminant(rules, column, leadingColumn)
        || ((values.isEstablished(value)
                || mayBeNewKey(violation, side, leading)
                || (side.support().sharingEvidence() > 0
                    && !SelectedValues.isOtherEntitysValue(side.support())))
            && (rules.hasPath(column, leadingColumn)
                || Arrays.equals(
                    rules.getDeterminantsOf(column), rules.getDeterminantsOf(leadingColumn))));
  }

  /**
   * Whether a zip that no other row has may belong to the more specific value in {@code leading}.
   * Its row must be trusted, or entities must often share such values, as they do streets and do
   * not emails.
   */
  private boolean mayBeNewKey(Violation violation, Violation.Side side, Violation leading) {
    Violation.Side other = violation.findConflictingSide(side.value());
    ValueModel leadingValues = errors.getValueModel(leading.getColumn());
    int key = rules.getKeyColumns(violation.getGroup().getDeterminant())[0];
    return other != null
        && rules.getDeterminantsWithInput(violation.getColumn()).length > 0
        && !SharedValues.mayBeExclusive(errors.getValueModel(violation.getColumn()), leadingValues)
        && (side.support().isMoreTrustedThan(other.support())
            || !SharedValues.mayBeExclusive(leadingValues, errors.getValueModel(key))
            || leading.getSides().stream()
                .anyMatch(change ->
                    isSameWrite(side, change) && SelectedValues.isOftenShared(change.support())));
  }

  /** Whether both columns depend on two determinants, of which one determines fewer columns. */
  static boolean sharesNarrowerDeterminant(RuleIndex rules, int column, int otherColumn) {
    return Arrays.stream(rules.getDeterminantsOf(column))
            .filter(determinant -> Ints.contains(rules.getDependents(determinant), otherColumn))
            .map(rules::getDescendantCount)
            .distinct()
            .count()
        > 1;
  }

  private static long getWriteTime(Support support) {
    if (support.states().acceptedCount() > 0 || support.hasOnlyMovedRows()) {
      return Recency.NONE;
    }
    if (support.editCount() > 0) {
      return support.time();
    }
    // The insert of a trusted row can overrule other rows, as a change does.
    return hasReloadedCell(support) || (support.rowCount() == 1 && support.weight() > 1)
        ? support.loads().time()
        : Recency.NONE;
  }

  /**
   * Under a preference, no row counts as loaded. A write that is later than every insert then shows
   * a change.
   */
  static boolean hasReloadedCell(Support support) {
    return support.loadedRowCount() > 0 || support.loads().time() > support.loads().insertTime();
  }

  private boolean isWellFormedChange(Violation violation, Violation.Side side) {
    Value value = side.value();
    int column = violation.getColumn();
    ValueModel values = errors.getValueModel(column);
    return value != null
        && getWriteTime(side.support()) != Recency.NONE
        && (rules.getPreference(column) == null
            || rules.getPreference(column) instanceof RuleSet.PreferEdits)
        && violation.getSides().stream()
            .noneMatch(other ->
                other.support().time() > getWriteTime(side.support())
                    && other.support().states().acceptedCount() == 0)
        && !violation.isPrescribed()
        && NullMarkers.isRealValue(rules.getTable(), column, value)
        && !values.isMalformed(value)
        && (values.getDomain().isFreeText() || !values.hasUnknownFormat(value));
  }

  /** Whether {@code side} has replaced a real value that it does not resemble. */
  private boolean isUnrelated(Violation violation, Violation.Side side) {
    Value value = side.value();
    Value replaced = findReplacedValue(violation, side);
    return value != null && replaced != null && areUnrelated(value, replaced);
  }

  /** Whether {@code value} is no typo, other format or lossy copy of {@code replaced}. */
  static boolean areUnrelated(Value value, Value replaced) {
    return !ValueSimilarity.isSpellingVariant(value, replaced)
        || ValueSimilarity.isRevision(value, replaced);
  }

  /** Returns the real value with which {@code side} conflicts, or null. */
  private @Nullable Value findReplacedValue(Violation violation, Violation.Side side) {
    Violation.Side other = violation.findConflictingSide(side.value());
    Value replaced = other == null ? null : other.value();
    return NullMarkers.isRealValue(rules.getTable(), violation.getColumn(), replaced)
        ? replaced
        : null;
  }
}
