package dev.fdrepair.repair.decision.cost;

import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.repair.decision.model.Candidate;
import dev.fdrepair.repair.decision.model.CellRepair;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.RuleIndex;
import dev.fdrepair.repair.decision.model.Support;
import dev.fdrepair.repair.decision.statistics.ErrorModel;
import dev.fdrepair.repair.decision.statistics.ValueModel;
import dev.fdrepair.repair.table.Recency;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Independent rows that share a key and rare dependents with the row confirm that key. A repair
 * pays for the confirmations that it loses, and is credited with those that it gains.
 */
record KeyLikelihoodTerm(
    RuleIndex rules, ErrorModel errors, PriorBound priors, KeyAgreement agreement)
    implements CostTerm {
  /** Scales the information of a key's agreeing dependents, which are not independent. */
  private static final double INFORMATION_FACTOR = 0.8;

  /** The most evidence that one group gives for a key. */
  private static final double MAX_CONFIRMATION = 8;

  /** The most evidence that a group gives for a key that was found by searching for agreement. */
  private static final double MAX_RECOVERY_CONFIRMATION = 2;

  /** A key that n other rows have is more probable by ln n, up to this. */
  private static final double MAX_KEY_FREQUENCY_EVIDENCE = 3;

  /** The evidence for a record that no other row has, against one that others have. */
  private static final double UNIQUE_RECORD_EVIDENCE = 2;

  @Override
  public double computeCost(ErrorHypothesis hypothesis) {
    Candidate candidate = hypothesis.candidate();
    double cost = 0;
    for (int index = 0; hypothesis.isOwn() && index < candidate.getMoves().size(); index++) {
      Candidate.Move move = candidate.getMoves().get(index);
      // The search prunes by this cost, so it must not overestimate before the lookup.
      if (move.target() == null || move.target().isKnown()) {
        cost += computeMoveCost(candidate, move);
      }
    }
    // Keys that confirm each other are often copied together.
    return Math.clamp(cost, -MAX_CONFIRMATION, MAX_CONFIRMATION);
  }

  private double computeMoveCost(Candidate candidate, Candidate.Move move) {
    CellRepair keyRepair = candidate.getKeyRepair(move.determinant());
    if (isRenamed(keyRepair, move)) {
      return 0;
    }
    Group source = move.source();
    Group target = move.target();
    boolean isVote = keyRepair.reason() == RewriteReason.VOTE;
    // The rows that the key was copied from do not confirm it.
    long donorRowCount = isVote ? countDonorRows(keyRepair.conflict()) : 0;
    double lost = computeConfirmation(candidate, source, candidate.getMaxCorrelatedRowCount());
    if (source != null && lost > 0 && !isVote) {
      lost *= agreement.estimateIndependence(candidate, source);
    }
    double gained = computeConfirmation(candidate, target, donorRowCount);
    if (keyRepair.reason() == RewriteReason.KEY_RECOVERY
        && keyRepair.conflict().group().getDeterminant() == move.determinant()) {
      gained = Math.min(gained, lost + MAX_RECOVERY_CONFIRMATION);
    }
    if (source == null
        || target == null
        || !source.isKnown()
        || (!isVote && restoresKey(candidate, keyRepair))
        || rules.getKeyColumns(move.determinant()).length > 1) {
      return lost - gained;
    }
    boolean isTargetShared = target.getRowCount() > donorRowCount;
    double frequencyCost =
        compareFrequencies(
            source,
            source.getRowCount() > candidate.getCorrelatedRowCount(),
            target,
            isTargetShared);
    double recordShare = measureReplacedRecord(candidate, keyRepair, move.determinant());
    return lost
        - gained
        - priors.boundEvidence(keyRepair, -(1 - recordShare) * frequencyCost)
        + recordShare * compareRecords(candidate, keyRepair, source, isTargetShared);
  }

  /** Includes the rows that the side's support disregards as a coincidence. */
  private static long countDonorRows(Conflict conflict) {
    return Math.max(
        conflict.conflicting().support().rowCount(),
        conflict.group().countRows(conflict.column(), conflict.conflicting().value()));
  }

  /** A key that the row has had is no typo, even if a write has taken it from all its rows. */
  private static boolean restoresKey(Candidate candidate, CellRepair keyRepair) {
    return Objects.equals(
        keyRepair.newValue(),
        candidate.getRow().getTimeline().findPreviousValue(keyRepair.column()));
  }

  private double computeConfirmation(
      Candidate candidate, @Nullable Group group, long excludedRowCount) {
    return group == null || group.getRowCount() <= excludedRowCount
        ? 0
        : Math.min(
            MAX_CONFIRMATION,
            INFORMATION_FACTOR
                * agreement.measureInformation(
                    candidate.getRow(), candidate, group, excludedRowCount));
  }

  /**
   * Whether the repair spreads or reverts an edit to a well-formed key that no other row has. The
   * old key's confirmations are then no evidence, because it was right before the edit either way.
   */
  private boolean isRenamed(CellRepair repair, Candidate.Move move) {
    if (repair.reason() != RewriteReason.VOTE
        || repair.oldValue() == null
        || repair.newValue() == null) {
      return false;
    }
    boolean isSpread = repair.isStale();
    Support edited = isSpread ? repair.getNewSupport() : repair.support();
    Group group = isSpread ? move.target() : move.source();
    ValueModel values = errors.getValueModel(repair.column());
    return (edited.editCount() > 0 || Recency.toEditTime(edited.time()) != 0)
        && group != null
        && group.getRowCount() <= edited.rowCount()
        && rules.getKeyColumns(move.determinant()).length == 1
        && values.getSimilarityCost(repair.oldValue(), repair.newValue()) == 0
        && values.getAnomalyCost(isSpread ? repair.newValue() : repair.oldValue(), true) == 0;
  }

  /** Returns 1 if a vote replaces a key together with an identifier, and 0 if only the key. */
  private double measureReplacedRecord(Candidate candidate, CellRepair keyRepair, int determinant) {
    if (keyRepair.reason() != RewriteReason.VOTE
        || keyRepair.conflict().violation() == null
        || keyRepair.conflict().getViolation().isPrescribed()) {
      return 0;
    }
    double identifierCount = 0;
    for (int column : rules.getDependents(determinant)) {
      CellRepair repair = candidate.findRepair(column);
      if (repair != null
          && repair.oldValue() != null
          && repair.newValue() != null
          && !rules.isImplied(determinant, column)) {
        identifierCount += agreement.getIdentifierWeight(determinant, column);
      }
    }
    return Math.min(1, identifierCount);
  }

  /**
   * Errors copy records and do not invent them, so of two records the one that no other row has is
   * more probably right. That says nothing about a record that a write has superseded.
   */
  private double compareRecords(
      Candidate candidate, CellRepair keyRepair, Group source, boolean isTargetShared) {
    if (isTargetShared == (source.getRowCount() > candidate.getMaxCorrelatedRowCount())) {
      return 0;
    }
    int cause = keyRepair.conflict().group().getDeterminant();
    if (!isTargetShared) {
      // Under equivalent keys, the rows with the same record may be the row's own entity.
      return keyRepair.support().hasWriteHistory()
              || rules.hasPath(keyRepair.column(), rules.getKeyColumns(cause)[0])
          ? 0
          : -UNIQUE_RECORD_EVIDENCE;
    }
    return keyRepair.isStale()
            || candidate.getRow().getTimeline().wasConsistent(cause, keyRepair.column())
        ? 0
        : UNIQUE_RECORD_EVIDENCE;
  }

  /** A mistyped key is one that no other row has, so it is probably wrong beside a frequent one. */
  private static double compareFrequencies(
      Group source, boolean isSourceShared, Group target, boolean isTargetShared) {
    if (isSourceShared == isTargetShared) {
      return 0;
    }
    double evidence = StrictMath.log((source.getRowCount() + 1.0) / (target.getRowCount() + 1));
    return isSourceShared
        ? Math.clamp(evidence, 0, MAX_KEY_FREQUENCY_EVIDENCE)
        : Math.clamp(evidence, -MAX_KEY_FREQUENCY_EVIDENCE, 0);
  }
}
