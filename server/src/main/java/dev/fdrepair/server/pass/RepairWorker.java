package dev.fdrepair.server.pass;

import com.google.common.base.Ascii;
import dev.fdrepair.client.admin.proto.PassStatistics;
import dev.fdrepair.core.ClusterVersion;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.repair.RepairOptions;
import dev.fdrepair.repair.RepairResult;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountPlan;
import dev.fdrepair.repair.count.RecheckException;
import dev.fdrepair.repair.pass.RepairPass;
import dev.fdrepair.repair.table.ChangeLogReader;
import dev.fdrepair.repair.table.TouchedCells;
import dev.fdrepair.server.balance.PartPlacement;
import dev.fdrepair.server.balance.PartSurvey;
import dev.fdrepair.server.balance.WorkerShare;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.pass.proto.RepairParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part of one repair attempt: computes its shards' patches and stages them. */
public final class RepairWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairWorker.class);

  static final JobType<RepairParameters, PassStatistics> JOB =
      new JobType<>(
          "repair", RepairParameters.parser(), PassStatistics.parser(), JobType.Kind.ANY_REPLICA);

  private final Scheduler scheduler;
  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;
  private final PatchStager stager;

  public RepairWorker(
      Scheduler scheduler,
      LocalSnapshots snapshots,
      RetainedIndexStore indexes,
      PatchStager stager) {
    this.scheduler = scheduler;
    this.snapshots = snapshots;
    this.indexes = indexes;
    this.stager = stager;
  }

  public void registerFunction(WorkerService workers) {
    workers.registerFunction(
        JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(),
                lease ->
                    snapshots.openAssignedShards(
                        job,
                        parameters.getInput(),
                        parts -> repairShards(job, parameters, parts, lease))));
  }

  /**
   * Runs the logical workers of the retained index, or new ones if the pass is large, or else one
   * worker. Throws OVERLOADED if logical workers exceed the memory, because one worker may fit.
   */
  private Optional<PassStatistics> repairShards(
      JobContext job,
      RepairParameters parameters,
      List<WorkerShare.Part> assignedParts,
      RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    if (!parameters.getHasOneWorkerPerNode()) {
      List<PartCopy> copies =
          parameters.getOptions().getFull() ? List.of() : lease.describeCopies();
      Optional<PartSurvey> survey =
          snapshots.surveyPartsIfAny(
              job,
              copies,
              isWorthBalancing(parameters, assignedParts, !copies.isEmpty(), job.cancellation()));
      if (survey.isPresent()) {
        // A follower that gets a logical worker must know that the marker has committed.
        assignedParts.forEach(part -> part.shard().updateFollowers());
      }
      if (!EngineOptions.usesCpuShares(parameters.getOptions())) {
        survey = survey.map(PartSurvey::withoutCpuShares);
      }
      Optional<PartPlacement> placement = survey.flatMap(PartSurvey::placeIndex);
      if (placement.isPresent()) {
        return repairIndexedParts(job, parameters, placement.get(), lease);
      }
      if (survey.isPresent() && survey.get().isLarge()) {
        return repairParts(job, parameters, survey.get().placeNewParts(input.getSeed()), _ -> null);
      }
    }
    return Optional.of(
        snapshots.readOwnShare(
            job, input, assignedParts, local -> repairShare(parameters, local, null)));
  }

  private Optional<PassStatistics> repairIndexedParts(
      JobContext job,
      RepairParameters parameters,
      PartPlacement placement,
      RetainedIndexStore.Lease lease) {
    try {
      return repairParts(job, parameters, placement, lease::getPart);
    } catch (RecheckException failure) {
      // Every node then deletes its parts, so that the next attempt runs without them.
      String message = "a pass with a retained index failed its recheck";
      LOGGER.error(message);
      throw new FdRepairException(ErrorCode.CORRUPT_DATA, message, failure);
    }
  }

  /** A warm node compiles only code that is rarely called, which can wait for the barriers. */
  private Optional<PassStatistics> repairParts(
      JobContext job,
      RepairParameters parameters,
      PartPlacement placement,
      Function<PartDescriptor, @Nullable IndexPart> indexFinder) {
    Supplier<Optional<PassStatistics>> pass =
        () -> runLogicalWorkers(job, parameters, placement, indexFinder);
    return placement.getSurvey().isWarm(job.exchange().getWorkerIndex())
        ? scheduler.callWithDeferredCompilation(pass)
        : pass.get();
  }

  private Optional<PassStatistics> runLogicalWorkers(
      JobContext job,
      RepairParameters parameters,
      PartPlacement placement,
      Function<PartDescriptor, @Nullable IndexPart> indexFinder) {
    try {
      return snapshots.readParts(
          job,
          parameters.getInput(),
          placement,
          new LocalSnapshots.PartJob<>(
              PassStatistics.parser(),
              (left, right) -> RewriteStatistics.addCounts(List.of(left, right)).build(),
              /* isReplayable= */ !parameters.getOptions().getRequireAllNodes(),
              // A replay can fail, and would then end one attempt after another.
              /* hedges= */ parameters.getOperation().getAttempt() == 1
                  && EngineOptions.allowsMoves(parameters.getOptions())),
          (part, local) -> repairShare(parameters, local, indexFinder.apply(part)));
    } catch (FdRepairException failure) {
      throw MemoryBudget.isJobFailure(failure)
          ? new FdRepairException(ErrorCode.OVERLOADED, failure.getMessage(), failure)
          : failure;
    }
  }

  /** A table with an index is large, but its scheduled passes can take only milliseconds. */
  private static boolean isWorthBalancing(
      RepairParameters parameters,
      List<WorkerShare.Part> parts,
      boolean hasIndex,
      Cancellation cancellation) {
    return EngineOptions.findBalanceChoice(parameters.getOptions())
        .orElseGet(() ->
            (hasIndex && !parameters.getIsScheduled())
                || BaselineChanges.estimateEquivalentRowCount(parameters, parts, cancellation)
                    >= LocalSnapshots.MIN_BALANCED_ROW_COUNT);
  }

  private PassStatistics repairShare(
      RepairParameters parameters, LocalSnapshots.WorkerInput input, @Nullable IndexPart index) {
    WorkerContext context = input.context();
    RepairOptions options =
        EngineOptions.createOptions(
                parameters.getOptions(),
                parameters.getInput().getSeed(),
                context.memoryBudgetBytes())
            .withGuardedRules(parameters.getInput().getGuardedRulesList())
            .withClusterVersion(
                ClusterVersion.toRunnable(parameters.getInput().getClusterVersion()));
    TouchedCells touchedCells =
        BaselineChanges.findTouchedCells(parameters, input, index != null).orElse(null);
    // The keep-alive has opened the connections while the index was built.
    if (touchedCells == null && index == null) {
      input.prepareFullExchange();
    }
    PatchStager.Staging staging = stager.createStaging(parameters, input);
    RepairResult result =
        index == null
            ? RepairPass.runPass(context, options, touchedCells, null, staging)
            : runIndexedPass(context, options, touchedCells, index, staging);
    PassStatistics.Builder statistics = staging.awaitStatistics();
    if (context.exchange().getWorkerIndex() == 0) {
      statistics.addAllSuspectedFalseRules(result.suspectedRules());
    }
    return statistics
        .setIncremental(result.plan() != CountPlan.FULL)
        .setPlan(Ascii.toLowerCase(result.plan().name()))
        .setReferenceFingerprint(input.referenceFingerprint())
        .build();
  }

  /** Throws CORRUPT_DATA if the part is damaged. */
  private static RepairResult runIndexedPass(
      WorkerContext context,
      RepairOptions options,
      @Nullable TouchedCells touchedCells,
      IndexPart index,
      PatchStager.Staging staging) {
    var listener =
        new RepairPass.ResultListener() {
          boolean needsVerification = true;

          @Override
          public boolean tryPrepareChanges(ChangeLogReader changes) {
            return staging.tryPrepareChanges(changes);
          }

          @Override
          public boolean tryVerifyReads() {
            return staging.tryVerifyReads();
          }

          @Override
          public void acceptResult(RepairResult result) {
            staging.acceptResult(result);
            needsVerification = result.plan() == CountPlan.INDEXED;
          }

          @Override
          public void finishReads() {
            verifyIndex();
            staging.finishReads();
          }

          void verifyIndex() {
            if (needsVerification) {
              index.verifyReads();
              needsVerification = false;
            }
          }
        };
    try {
      return RepairPass.runPass(context, options, touchedCells, index.getIndex(context), listener);
    } finally {
      listener.verifyIndex();
    }
  }
}
