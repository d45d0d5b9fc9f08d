package dev.fdrepair.repair.decision;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.repair.collective.ReductionBatch;
import dev.fdrepair.repair.decision.model.Conflict;
import dev.fdrepair.repair.decision.model.Group;
import dev.fdrepair.repair.decision.model.ViolatingRow;
import dev.fdrepair.repair.decision.model.Violation;
import dev.fdrepair.repair.table.DecisionList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One iteration over the violations that remain. It makes three passes over the batches of selected
 * rows: to add up the support, to search and vote, and to repair. The third repeats the searches of
 * the losing rows, unless every worker has only one batch. The pass task owns an instance, and
 * every method but the accessors is collective.
 */
final class VotingIteration implements AutoCloseable {
  /** A repair names a group that it violates if the group has at most so many rows. */
  private static final int MAX_PREFETCHED_ROW_COUNT = 64;

  /**
   * In so many iterations, a close column waits for a clearer one, and a row that wins one
   * violation gives up no key and no edit in another.
   */
  static final int DEFERRING_ITERATION_COUNT = 2;

  /**
   * In so many iterations, a value can advance to a further group of its class. Without this bound,
   * one wrong key could make a class take the value of another.
   */
  private static final int PROPAGATING_ITERATION_COUNT = 3;

  /** The support of so many selected rows nearly always fits into one reduction. */
  private static final int MAX_GATHERED_ROW_COUNT = 256;

  /**
   * The state of all workers at the start of the iteration.
   *
   * @param progress that of the previous iteration
   * @param hasNewChange whether a selected row has changed since the last pass
   * @param rulesWithNewValues the indexes of the rules under which a new value is conflicting
   */
  record Status(
      IterationProgress progress,
      boolean hasViolation,
      boolean hasExactViolation,
      boolean hasNewChange,
      BitSet rulesWithNewValues,
      int batchCount,
      long[] editFilter,
      Map<MajoritySamples.Majority, Long> sampledMajorities) {}

  /** This worker's result, besides its rewrites. */
  static final class Result {
    final GroupKeySet groupsToLoad;
    final DecisionList withheldDecisions;
    boolean hasDeferredRow;

    Result(EngineContext context) {
      groupsToLoad = new GroupKeySet(context);
      withheldDecisions = new DecisionList(context.getTable());
    }

    void addAffectedGroup(Group group) {
      if (group.getRowCount() <= MAX_PREFETCHED_ROW_COUNT) {
        groupsToLoad.addKey(group.getKey());
      }
    }
  }

  /** A batch with one evaluation for each row. */
  private record EvaluatedBatch(ViolationSet violations, List<RowEvaluation> evaluations) {}

  private final EngineContext context;
  private final DecisionModel model;
  private final int iteration;
  private final SelectedRows rows;

  /** That of all workers. */
  private final long selectedRowCount;

  private final SupportAggregator supports;
  private final MajoritySamples samples;
  private final SearchRunner searches;

  VotingIteration(
      EngineContext context,
      DecisionModel model,
      int iteration,
      SelectedRows rows,
      long selectedRowCount) {
    this.selectedRowCount = selectedRowCount;
    this.context = context;
    this.model = model;
    this.iteration = iteration;
    this.rows = rows;
    supports = new SupportAggregator(context);
    samples = new MajoritySamples(context, model.costs().getErrorModel());
    searches = new SearchRunner(context, selectedRowCount);
  }

  int getIndex() {
    return iteration;
  }

  DecisionModel getModel() {
    return model;
  }

  /** Reads the selected rows, and returns the status after the first round of the support. */
  Status shareStatus(IterationProgress progress) {
    long[] editFilter = new long[OverruledEdits.FILTER_LENGTH];
    boolean hasViolation = false;
    boolean hasExactViolation = false;
    boolean hasNewChange = false;
    long[] changeCounts = iteration == 0 ? model.misplacedRows().createChangeCounts() : new long[0];
    for (int batch = 0; batch < rows.getBatchCount(); batch++) {
      ViolationSet violations = loadBatch(batch);
      if (changeCounts.length > 0) {
        violations.getRows().forEach(row -> model.misplacedRows().countChanges(row, changeCounts));
      }
      context
          .exchange()
          .getTrace()
          .addCount(RoundTrace.Counter.SELECTED_ROWS, violations.getRows().size());
      supports.addBatch(violations);
      samples.addBatch(violations);
      OverruledEdits.addConflictingEdits(violations, editFilter);
      hasViolation |= !violations.getViolations().isEmpty();
      hasExactViolation |=
          Iterables.any(
              violations.getViolations(), violation -> !violation.getRule().isApproximate());
      hasNewChange |= Iterables.any(violations.getRows(), row -> row.getTimeline().hasNewChange());
    }
    var reduction = new ReductionBatch();
    Supplier<IterationProgress> anyProgress = progress.shareProgress(reduction);
    Supplier<Boolean> anyViolation = reduction.addDisjunction(hasViolation);
    Supplier<Boolean> anyExactViolation = reduction.addDisjunction(hasExactViolation);
    Supplier<Boolean> anyNewChange = reduction.addDisjunction(hasNewChange);
    Supplier<BitSet> rulesWithNewValues = supports.shareRulesWithNewValues(reduction);
    Supplier<long[]> batchCount = reduction.addMaximums(rows.getBatchCount());
    Supplier<long[]> sharedFilter = reduction.addMaximums(editFilter);
    Supplier<Map<MajoritySamples.Majority, Long>> majorities = samples.shareMajorities(reduction);
    Supplier<long[]> changeSums =
        changeCounts.length == 0 ? () -> changeCounts : reduction.addSums(changeCounts);
    supports.getAggregation().sendRequests(reduction, selectedRowCount <= MAX_GATHERED_ROW_COUNT);
    model.misplacedRows().setChangeCounts(changeSums.get());
    return new Status(
        anyProgress.get(),
        anyViolation.get(),
        anyExactViolation.get(),
        anyNewChange.get(),
        rulesWithNewValues.get(),
        (int) batchCount.get()[0],
        sharedFilter.get(),
        majorities.get());
  }

  /** Searches, votes and rewrites. Without {@code appliesRepairs}, it withholds every repair. */
  Result decideViolations(
      Status status,
      ProtectedDetachLimit detachLimit,
      SharedKeyLimit sharedKeyLimit,
      boolean appliesRepairs) {
    var reduction = new ReductionBatch();
    samples.drawSamples(status.sampledMajorities, reduction);
    aggregateSupport(status, reduction);
    startPhase("search");
    var result = new Result(context);
    try (var votes =
            new VoteAggregator(context, status.batchCount, supports.getAggregation().isGathered());
        var pending = new PendingRewrites(context)) {
      var voters = new VoterSample(iteration);
      EvaluatedBatch onlyBatch = null;
      for (int batch = 0; batch < status.batchCount; batch++) {
        if (batch == status.batchCount - 1) {
          searches.setRoundListener(votes::attachVotes);
        }
        EvaluatedBatch evaluated =
            searchRows(
                loadSides(batch, result),
                status,
                voters::containsRow,
                complete -> votes.addBatch(complete.violations, complete.evaluations));
        onlyBatch = status.batchCount == 1 ? evaluated : null;
      }
      searches.setRoundListener(() -> {});
      startPhase("vote");
      rows.releaseBatch();
      votes.countVotes();
      boolean defersColumns = appliesRepairs && iteration < DEFERRING_ITERATION_COUNT;
      for (int batch = 0; batch < status.batchCount; batch++) {
        ViolationSet violations =
            onlyBatch != null ? onlyBatch.violations : loadSides(batch, result);
        Violation.@Nullable Verdict[] verdicts =
            votes.listVerdicts(batch, violations, defersColumns);
        EvaluatedBatch evaluated =
            onlyBatch != null
                ? onlyBatch
                : searchRows(
                    violations,
                    status,
                    row -> voters.containsRow(row) && hasLost(row, verdicts),
                    _ -> {});
        if (votes.hasAnyNonVoter()) {
          searches.serveLookups();
          List<RowEvaluation> losers =
              selectRows(evaluated.evaluations, row -> hasLost(row, verdicts));
          searches.advanceSearches(losers, _ -> {});
          searches.completeSearches(losers, _ -> {});
        }
        for (Violation violation : violations.getViolations()) {
          violation.setVerdict(verdicts[violation.getIndex()]);
          detachLimit.addLosingSides(violation);
          if (violation.getVerdict() == null) {
            result.groupsToLoad.addKey(violation.getGroup().getKey());
          }
        }
        chooseRepairs(evaluated.evaluations, appliesRepairs, pending, sharedKeyLimit, result);
      }
      rows.close();
      pending.applyRewrites();
    }
    return result;
  }

  /** Removes violations without a vote. */
  Result applyFallback(Status status, DetachFallback fallback) {
    startPhase("fallback");
    aggregateSupport(status, new ReductionBatch());
    var result = new Result(context);
    try (FallbackConstraints constraints = fallback.startStep(status.progress);
        var pending = new PendingRewrites(context)) {
      for (int batch = 0; batch < status.batchCount; batch++) {
        constraints.addBatch(loadBatch(batch), fallback::isConstraint);
      }
      rows.releaseBatch();
      constraints.shareConstraints(supports.getAggregation().isGathered());
      for (int batch = 0; batch < status.batchCount; batch++) {
        fallback.detachMinorities(
            loadSides(batch, result),
            constraints.getConstraints(batch),
            searches,
            iteration,
            pending,
            result);
      }
      pending.applyRewrites();
    }
    return result;
  }

  private void startPhase(String name) {
    context.timer().startPhase(name + iteration);
  }

  @Override
  public void close() {
    supports.close();
    rows.close();
  }

  /** Adds the overruled edits to the support, aggregates it, and runs {@code reduction}. */
  private void aggregateSupport(Status status, ReductionBatch reduction) {
    KeyedAggregation<Violation.Side> aggregation = supports.getAggregation();
    if (Longs.max(status.editFilter) != 0) {
      aggregation.addUnbatchedRecords(consumer ->
          OverruledEdits.emitEdits(
              context.rules(), context.rewrites(), status.editFilter, consumer));
      aggregation.sendRequests(new ReductionBatch(), aggregation.isGathered());
    }
    rows.releaseBatch();
    aggregation.receiveReplies(reduction);
  }

  private ViolationSet loadBatch(int batch) {
    return rows.loadBatch(batch, model.costs().getErrorModel().getSources());
  }

  /** Gives each violation its sides, and decides those in which one side is a detached NULL. */
  private ViolationSet loadSides(int batch, Result result) {
    ViolationSet violations = loadBatch(batch);
    supports.setSides(batch, violations);
    samples.setSamples(violations);
    var cut = new DetachCut(context.rules(), model.losses());
    for (Violation violation : violations.getViolations()) {
      cut.prescribeValue(violation);
      violation.clearIgnoredValues();
      if (violation.hasUnreadMajority()
          && violation.isLostBy(violation.getGroup().getPluralityValue(violation.getColumn()))) {
        result.groupsToLoad.addKey(violation.getGroup().getKey());
      }
    }
    return violations;
  }

  /**
   * Completes the searches of the rows that {@code filter} accepts. Their first lookups share their
   * rounds with those of {@link SharedValues}, whose evidence then reopens a search that it
   * affects.
   *
   * @param completionListener runs before this worker waits for the searches of the others
   */
  private EvaluatedBatch searchRows(
      ViolationSet violations,
      Status status,
      Predicate<ViolatingRow> filter,
      Consumer<EvaluatedBatch> completionListener) {
    searches.serveLookups();
    if (iteration >= PROPAGATING_ITERATION_COUNT) {
      violations.getRows().forEach(ViolatingRow::stopPropagation);
    }
    var loadedChanges = new LoadedChanges(context.rules(), model.costs().getErrorModel());
    List<Violation> violationList = violations.getViolations();
    context.runInParallel(
        violationList.size(), index -> loadedChanges.markDegradedCopies(violationList.get(index)));
    var recordChanges = new RecordChanges(context.rules(), model.costs().getErrorModel());
    List<List<Violation>> groups = violations.getViolationsByGroup();
    context.runInParallel(groups.size(), index -> recordChanges.linkChanges(groups.get(index)));
    List<RowEvaluation> evaluations =
        context.mapInParallel(
            violations.getRows().size(),
            index ->
                new RowEvaluation(
                    context,
                    model,
                    violations.getRows().get(index),
                    true,
                    context.getMaxLookupBatchCount()));
    List<RowEvaluation> waiting = selectRows(evaluations, filter);
    context.exchange().getTrace().addCount(RoundTrace.Counter.ROWS, waiting.size());
    searches.advanceSearches(waiting, _ -> {});
    var selectedValues = new SelectedValues(context.rules(), model.costs().getErrorModel());
    boolean hasDirective = selectedValues.hasDirective();
    if (status.hasNewChange || (hasDirective && !status.rulesWithNewValues.isEmpty())) {
      var sharedValues = new SharedValues(context.rules(), model.sharingCosts(), selectedValues);
      searches.lookUpGroups(
          sharedValues.listLookups(violationList, status.rulesWithNewValues), waiting);
      sharedValues.markNewValues();
      context.runInParallel(
          groups.size(), index -> recordChanges.judgeUnexplainedKeys(groups.get(index)));
    }
    if (hasDirective) {
      rejectSelectedValues(selectedValues, violations, waiting);
    }
    if (status.hasNewChange) {
      context.runInParallel(
          violationList.size(),
          index -> loadedChanges.markMajorityChange(violationList.get(index)));
    }
    if (status.hasNewChange || hasDirective) {
      context.runInParallel(evaluations.size(), index -> evaluations.get(index).refreshConflicts());
    }
    var batch = new EvaluatedBatch(violations, evaluations);
    var isReported = new AtomicBoolean();
    searches.completeSearches(
        waiting,
        _ -> {},
        () -> {
          if (waiting.isEmpty() && !isReported.getAndSet(true)) {
            completionListener.accept(batch);
          }
        });
    return batch;
  }

  /** Few rows need a test of related entities, so only their workers look up further groups. */
  private void rejectSelectedValues(
      SelectedValues selectedValues, ViolationSet violations, List<RowEvaluation> waiting) {
    List<List<Violation>> groups = violations.getViolationsByGroup();
    List<RelatedEntities> tests = new ArrayList<>();
    context
        .mapInParallel(groups.size(), index -> selectedValues.rejectValues(groups.get(index)))
        .forEach(tests::addAll);
    var newcomers = new Newcomers(context.rules(), model.costs().getErrorModel());
    List<ViolatingRow> rowList = violations.getRows();
    context
        .<@Nullable RelatedEntities>mapInParallel(
            rowList.size(), index -> newcomers.findTest(rowList.get(index)))
        .stream()
        .filter(Objects::nonNull)
        .forEach(tests::add);
    if (!tests.isEmpty()) {
      searches.lookUpGroups(
          tests.stream().flatMap(test -> test.lookups().stream()).toList(), waiting);
      tests.forEach(RelatedEntities::rejectIfUnrelated);
    }
  }

  private void chooseRepairs(
      List<RowEvaluation> evaluations,
      boolean appliesRepairs,
      PendingRewrites pending,
      SharedKeyLimit sharedKeyLimit,
      Result result) {
    DecisionWriter writer = model.writer();
    List<byte @Nullable []> rewrites =
        context.<byte @Nullable []>mapInParallel(
            evaluations.size(),
            index -> {
              RowEvaluation evaluation = evaluations.get(index);
              evaluation.chooseRepair(appliesRepairs && iteration < DEFERRING_ITERATION_COUNT);
              RowEvaluation.Choice choice = evaluation.getChoice();
              return choice == null ? null : writer.encodeRewrites(choice);
            });
    for (int index = 0; index < evaluations.size(); index++) {
      RowEvaluation evaluation = evaluations.get(index);
      result.hasDeferredRow |= evaluation.isDeferred();
      RowEvaluation.Choice choice = evaluation.getChoice();
      RowEvaluation.Choice withheld =
          choice == null || appliesRepairs ? evaluation.getWithheldChoice() : choice;
      if (choice == null || !appliesRepairs) {
        result.withheldDecisions.addAll(
            writer.listWithheldDecisions(evaluation.getRow(), withheld));
      } else {
        Conflict merging = evaluation.findMergingConflict(choice.plan().repairs());
        if (merging != null) {
          sharedKeyLimit.addMergedRow(evaluation.getRow().getIndex(), merging);
        }
        writer.recordStates(choice, iteration);
        pending.addRow(Objects.requireNonNull(rewrites.get(index)));
        choice.plan().affectedGroups().forEach(result::addAffectedGroup);
      }
    }
  }

  private static boolean hasLost(ViolatingRow row, Violation.@Nullable Verdict[] verdicts) {
    for (Violation violation : row.getViolations()) {
      Violation.Verdict verdict = verdicts[violation.getIndex()];
      if (verdict != null
          && !Objects.equals(verdict.value(), row.getValue(violation.getColumn()))) {
        return true;
      }
    }
    return false;
  }

  private static List<RowEvaluation> selectRows(
      List<RowEvaluation> evaluations, Predicate<ViolatingRow> filter) {
    return Lists.newArrayList(
        Iterables.filter(evaluations, evaluation -> filter.test(evaluation.getRow())));
  }
}
