package dev.fdrepair.server.pass;

import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairPass;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.review.PassDecisions;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.RepairParameters;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One node's part of one repair attempt: computes its shards' patches and stages them. */
public final class RepairWorker {
  static final JobType<RepairParameters, PassStatistics> JOB =
      new JobType<>(
          "repair",
          RepairParameters.parser(),
          PassStatistics.parser(),
          /* canReadFollowers= */ true);

  /** For fewer rows per worker, measuring the speeds costs more than balancing usually gains. */
  private static final long MIN_BALANCED_ROW_COUNT = 2_000_000;

  private RepairWorker() {}

  public static void registerFunction(
      WorkerService workers, LocalSnapshots snapshots, PatchStager stager) {
    workers.registerFunction(
        JOB,
        (job, parameters) ->
            snapshots.readBalancedShare(
                job,
                parameters.getInput(),
                parts -> isWorthBalancing(parameters, parts, job.cancellation()),
                input -> repairShards(parameters, input, stager)));
  }

  private static boolean isWorthBalancing(
      RepairParameters parameters, List<WorkerShare.Part> parts, Cancellation cancellation) {
    return EngineOptions.findBalanceChoice(parameters.getOptions())
        .orElseGet(() ->
            BaselineChanges.estimateEquivalentRowCount(parameters, parts, cancellation)
                >= MIN_BALANCED_ROW_COUNT);
  }

  private static PassStatistics repairShards(
      RepairParameters parameters, LocalSnapshots.WorkerInput input, PatchStager stager) {
    WorkerContext context = input.context();
    RepairOptions options =
        EngineOptions.createOptions(
                parameters.getOptions(),
                parameters.getInput().getSeed(),
                context.memoryBudgetBytes())
            .withGuardedRules(parameters.getInput().getGuardedRulesList());
    Optional<TouchedCells> touchedCells = BaselineChanges.findTouchedCells(parameters, input);
    if (touchedCells.isEmpty()) {
      input.prepareFullExchange();
    }
    RepairResult result =
        touchedCells.isPresent()
            ? RepairPass.runIncrementalPass(context, options, touchedCells.get())
            : RepairPass.runFullPass(context, options);
    context.phaseListener().accept(Phase.STAGE);
    PassDecisions decisions = PassDecisions.combineDecisions(result, context.exchange());
    var counts = new RewriteStatistics(context.schema(), context.rules().rules());
    DecisionRecords records = collectDecisions(parameters, decisions, counts);
    boolean passesGuards = result.suspectedRules().isEmpty() && result.limitBreaches().isEmpty();
    boolean willAbort = !passesGuards && !parameters.getOptions().getDryRun();
    CompletableFuture<?> staging =
        willAbort
            ? CompletableFuture.allOf()
            : stager.stagePatches(input, parameters.getOperation(), result, decisions, records);
    PassStatistics.Builder statistics = counts.describeResult(context, result);
    input.cancellation().await(staging);
    if (context.exchange().getWorkerIndex() == 0) {
      statistics.addAllSuspectedFalseRules(result.suspectedRules());
    }
    return statistics
        .setIncremental(touchedCells.isPresent())
        .setReferenceFingerprint(input.referenceFingerprint())
        .build();
  }

  private static DecisionRecords collectDecisions(
      RepairParameters parameters, PassDecisions decisions, RewriteStatistics counts) {
    var records = new DecisionRecords();
    decisions
        .streamOwnDecisions()
        .map(DecisionRecords::encodeDecision)
        .forEach(decision -> {
          counts.countDecision(decision);
          if (decision.getRewrites() > 0 || !parameters.getOmitsWithheldDecisions()) {
            records.addDecision(decision);
          }
        });
    return records;
  }
}
