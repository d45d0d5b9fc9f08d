package dev.fdrepair.server.controller;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.Pass;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.client.controller.proto.Outcome;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.server.controller.proto.DecideOperation;
import dev.fdrepair.server.controller.proto.OperationRecord;
import dev.fdrepair.server.controller.proto.RulesRecord;
import dev.fdrepair.server.controller.proto.TableRecord;
import dev.fdrepair.server.handler.OperationHandler;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The passes of one table that are in the catalog, and the rules that decide which of them keep
 * their snapshots. {@link PassArchive} has the older ones too.
 */
public record PassHistory(TableRecord table) {
  /**
   * A committed pass's snapshot is released when this many later passes have committed. Repairs
   * without rewrites do not count against other passes, so a schedule on a clean table releases
   * only its own. Reviews likewise count only against reviews.
   */
  public static final int RETAINED_COMMITTED_PASSES = 5;

  private static final int RETAINED_DRY_RUNS = 3;

  /** Older passes keep only their totals, which bounds the size of a controller checkpoint. */
  private static final int DETAILED_PASSES = 256;

  /** Returns pass number {@code number}, or throws NOT_FOUND. */
  public Pass getPass(int number) {
    return findPass(number).orElseThrow(() -> createNotFoundError(number));
  }

  /** Like {@link #getPass}, but throws VERSION_EXPIRED unless the pass's snapshot is readable. */
  public Pass getRetainedPass(int number) {
    boolean isArchived =
        !hasPass(number)
            && number >= Math.max(1, table.getDeletedBeforePass())
            && number < table.getLastPassNumber();
    if (isArchived || !getPass(number).getSnapshotRetained()) {
      throw new FdRepairException(
          ErrorCode.VERSION_EXPIRED,
          "pass %d has no snapshot; a table keeps those of its last %d committed passes and %d dry runs"
              .formatted(number, RETAINED_COMMITTED_PASSES, RETAINED_DRY_RUNS));
    }
    return getPass(number);
  }

  /**
   * Returns the baseline of an incremental pass: the last committed repair, if it used the current
   * rules and the shards still know which rows have changed since its marker. A repair of an
   * earlier release may have left what this one considers a violation.
   */
  public Optional<Pass> findBaseline() {
    return findPass(table.getLastCommittedRepair())
        .filter(pass -> pass.getOperationId() > table.getTable().getRecoveryOperationId())
        .filter(pass -> pass.getOperationId() > table.getTable().getPurgeOperationId())
        .filter(pass -> pass.getRulesVersion() == table.getTable().getRulesVersion())
        .filter(pass -> pass.getStatistics().getDataVersion() == ClusterVersion.LATEST.getNumber())
        .filter(Pass::getSnapshotRetained);
  }

  /** {@code earlierPass} must have its snapshot, which implies that no later undo is archived. */
  public boolean hasUndoAfter(Pass earlierPass) {
    return table.getPassesList().stream()
        .skip(getIndex(earlierPass.getNumber()))
        .anyMatch(pass ->
            pass.getKind() == OperationKind.UNDO && pass.getState() == Pass.State.COMMITTED);
  }

  /** Returns the repair that committed last, even if it has been deleted. */
  public Optional<Pass> findLastCommittedRepair() {
    return table.hasDeletedRepair()
        ? Optional.of(table.getDeletedRepair())
        : findPass(table.getLastCommittedRepair());
  }

  public List<Long> listRetainedOperationIds() {
    return table.getPassesList().stream()
        .filter(Pass::getSnapshotRetained)
        .map(Pass::getOperationId)
        .toList();
  }

  /**
   * Returns the rules of the running pass {@code number}, or the current rules if it is 0. {@link
   * RulesArchive} has those of every pass.
   */
  public RulesVersion getRules(int number) {
    if (number != 0 && getPass(number).getOptions().hasTrialRules()) {
      return TrialRules.toVersion(getPass(number).getOptions().getTrialRules());
    }
    return getRulesVersion(
        number == 0 ? table.getTable().getRulesVersion() : getPass(number).getRulesVersion());
  }

  /** Returns the unarchived rules, marked as if every repair had been removed from the catalog. */
  List<RulesRecord> listRulesRecords() {
    Set<Integer> versions =
        table.getPassesList().stream()
            .filter(PassHistory::isCommittedRepair)
            .map(Pass::getRulesVersion)
            .collect(Collectors.toSet());
    return table.getRulesList().stream()
        .map(rules ->
            versions.contains(rules.getRules().getVersion())
                ? rules.toBuilder().setHasRemovedRepair(true).build()
                : rules)
        .toList();
  }

  /** Returns the unarchived rules under which any repair has committed, even a deleted one. */
  public List<RulesVersion> listRepairedRules() {
    return listRulesRecords().stream()
        .filter(RulesRecord::getHasRemovedRepair)
        .map(RulesRecord::getRules)
        .toList();
  }

  /** Throws FAILED_PRECONDITION unless rules have been set. */
  public void checkRulesExist() {
    if (table.getRulesCount() == 0) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "table \"" + table.getTable().getName() + "\" has no rules; set them with `rules set`");
    }
  }

  /** Returns the seconds from the start of {@code pass} to {@code timeMillis}. */
  public static double getElapsedSeconds(Pass pass, long timeMillis) {
    return Math.max(0, timeMillis - pass.getStartTimeMillis()) / 1e3;
  }

  /** Version 0 has no rules. */
  RulesVersion getRulesVersion(int version) {
    if (version != 0
        && (getRulesIndex(version) < 0 || version > table.getTable().getRulesVersion())) {
      throw new FdRepairException(
          ErrorCode.NOT_FOUND,
          "table \"%s\" has no rules version %d".formatted(table.getTable().getName(), version));
    }
    return version == 0
        ? RulesVersion.getDefaultInstance()
        : table.getRules(getRulesIndex(version)).getRules();
  }

  /** The result is negative for an archived version. */
  int getRulesIndex(int version) {
    return version - 1 - table.getTable().getRulesVersion() + table.getRulesCount();
  }

  FdRepairException createNotFoundError(int number) {
    String message = "table \"%s\" has no pass %d".formatted(table.getTable().getName(), number);
    if (number > 0 && number <= table.getLastPassNumber()) {
      message += "; it was deleted, or has expired as a scheduled pass that changed nothing";
    }
    return new FdRepairException(ErrorCode.NOT_FOUND, message);
  }

  boolean hasPass(int number) {
    return getIndex(number) >= 0;
  }

  TableRecord insertPass(Pass pass) {
    return table.toBuilder().addPasses(-getIndex(pass.getNumber()) - 1, pass).build();
  }

  TableRecord.Builder removePasses(IntPredicate isRemovedNumber) {
    TableRecord.Builder changed = table.toBuilder().clearPasses();
    for (Pass pass : table.getPassesList()) {
      if (!isRemovedNumber.test(pass.getNumber())) {
        changed.addPasses(pass);
      } else if (isCommittedRepair(pass) && getRulesIndex(pass.getRulesVersion()) >= 0) {
        changed.getRulesBuilder(getRulesIndex(pass.getRulesVersion())).setHasRemovedRepair(true);
      }
    }
    return changed;
  }

  TableRecord appendPass(Pass.Builder pass) {
    int number = table.getLastPassNumber() + 1;
    TableRecord.Builder changed =
        table.toBuilder().setLastPassNumber(number).addPasses(pass.setNumber(number));
    int summarizedIndex = table.getPassesCount() - DETAILED_PASSES;
    if (summarizedIndex >= 0) {
      clearDetails(changed.getPassesBuilder(summarizedIndex));
    }
    return changed.build();
  }

  /** Returns an archived pass with the details that the catalog would still have. */
  Pass omitExpiredDetails(Pass pass) {
    return pass.getNumber() > table.getLastPassNumber() - DETAILED_PASSES
        ? pass
        : clearDetails(pass.toBuilder()).build();
  }

  @CanIgnoreReturnValue
  static Pass.Builder clearDetails(Pass.Builder pass) {
    pass.getStatisticsBuilder()
        .clearRewritesByRule()
        .clearRewritesByColumn()
        .clearRewritesBySource()
        .clearRewritesByOrigin()
        .clearSuspectedFalseRules()
        .clearPhases()
        .clearSuggestions();
    return pass;
  }

  TableRecord replacePass(Pass.Builder pass) {
    return table.toBuilder().setPasses(getIndex(pass.getNumber()), pass).build();
  }

  TableRecord recordDecision(
      OperationRecord operation, DecideOperation command, boolean countsReviewsSeparately) {
    Pass.State state = getFinalState(operation);
    Pass.Builder pass =
        endPass(operation.getPassNumber(), operation.getDecision().getTimeMillis())
            .setState(state)
            .setAbortReason(command.getAbortReason())
            .setRetryable(command.getRetryable())
            .setAttemptCount(operation.getAttempt())
            .setSnapshotRetained(state != Pass.State.ABORTED)
            .setCountsPending(
                state == Pass.State.COMMITTED
                    || (state == Pass.State.DRY_RUN && operation.getReview().hasLoadUndo()))
            .mergeStatistics(command.getStatistics().toBuilder().clearRemoved().build());
    TableRecord.Builder changed = replacePass(pass).toBuilder();
    if (state == Pass.State.COMMITTED && pass.getKind() == OperationKind.REPAIR) {
      changed.setLastCommittedRepair(pass.getNumber()).clearDeletedRepair();
    }
    releaseOldSnapshots(
        changed, Pass.State.COMMITTED, RETAINED_COMMITTED_PASSES, countsReviewsSeparately);
    releaseOldSnapshots(changed, Pass.State.DRY_RUN, RETAINED_DRY_RUNS, countsReviewsSeparately);
    return changed.build();
  }

  /**
   * Applies the retention to a checkpoint, in which an earlier release may have listed too much.
   */
  TableRecord releaseOldSnapshots() {
    TableRecord.Builder changed = table.toBuilder();
    releaseOldSnapshots(
        changed,
        Pass.State.COMMITTED,
        RETAINED_COMMITTED_PASSES,
        /* countsReviewsSeparately= */ true);
    return changed.build();
  }

  TableRecord recordCompletion(int number, PassStatistics statistics, long timeMillis) {
    return replacePass(
        endPass(number, timeMillis).clearCountsPending().mergeStatistics(statistics));
  }

  TableRecord deletePassesBefore(int number) {
    Pass oldestRemaining = getPass(number);
    TableRecord.Builder changed = removePasses(removedNumber -> removedNumber < number);
    findPass(table.getLastCommittedRepair())
        .filter(repair -> repair.getNumber() < number)
        .ifPresent(changed::setDeletedRepair);
    return changed
        .setDeletedBeforePass(number)
        .setOldestLoggedOperationId(oldestRemaining.getOperationId())
        .build();
  }

  private Pass.Builder endPass(int number, long timeMillis) {
    Pass pass = getPass(number);
    return pass.toBuilder()
        .setEndTimeMillis(timeMillis)
        .setSeconds(getElapsedSeconds(pass, timeMillis));
  }

  private Optional<Pass> findPass(int number) {
    return hasPass(number) ? Optional.of(table.getPasses(getIndex(number))) : Optional.empty();
  }

  /** Returns the result of a binary search. */
  private int getIndex(int number) {
    return Collections.binarySearch(
        Lists.transform(table.getPassesList(), Pass::getNumber), number);
  }

  private static boolean isCommittedRepair(Pass pass) {
    return pass.getKind() == OperationKind.REPAIR && pass.getState() == Pass.State.COMMITTED;
  }

  /** A dry run whose APPLY aborts is a dry run again, so that it can still be applied. */
  private static Pass.State getFinalState(OperationRecord operation) {
    Outcome outcome = operation.getDecision().getOutcome();
    if (outcome == Outcome.COMMITTED) {
      return Pass.State.COMMITTED;
    }
    boolean isDryRun =
        outcome == Outcome.DRY_RUN || OperationHandler.of(operation).continuesDryRun();
    return isDryRun ? Pass.State.DRY_RUN : Pass.State.ABORTED;
  }

  /** An undo's counts are unknown when it commits, so every undo counts as a change. */
  static boolean hasChangedCells(Pass pass) {
    return pass.getState() == Pass.State.COMMITTED
        && (pass.getKind() == OperationKind.UNDO || pass.getStatistics().getRewrites() > 0);
  }

  private static void releaseOldSnapshots(
      TableRecord.Builder table,
      Pass.State state,
      int maxRetainedCount,
      boolean countsReviewsSeparately) {
    // Until the first repair that has a data version, a release may have run under which reviews
    // counted against every pass, and the shards may have released those snapshots.
    int firstVersionedIndex =
        (int)
            table.getPassesList().stream()
                .takeWhile(pass -> pass.getStatistics().getDataVersion() == 0)
                .count();
    int laterCount = 0;
    int laterChangeCount = 0;
    int laterReviewCount = 0;
    // Only reviews and repairs without rewrites can commit between a dry run and its APPLY, so the
    // other changes are in commit order.
    for (int index = table.getPassesCount() - 1; index >= 0; index--) {
      Pass pass = table.getPasses(index);
      if (pass.getState() != state || !pass.getSnapshotRetained()) {
        continue;
      }
      boolean isChange = hasChangedCells(pass);
      boolean isReview = countsReviewsSeparately && PassKind.of(pass).isReview();
      int age =
          (isChange ? laterChangeCount : laterCount)
              + (isReview || index < firstVersionedIndex ? laterReviewCount : 0);
      if (age >= maxRetainedCount) {
        table.setPasses(index, pass.toBuilder().setSnapshotRetained(false));
      }
      if (isReview) {
        laterReviewCount++;
      } else {
        laterCount++;
        laterChangeCount += isChange ? 1 : 0;
      }
    }
  }
}
