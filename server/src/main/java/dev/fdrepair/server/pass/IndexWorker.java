package dev.fdrepair.server.pass;

import com.google.protobuf.Empty;
import dev.fdrepair.core.env.DiskReserve;
import dev.fdrepair.repair.WorkerContext;
import dev.fdrepair.repair.count.CountOptions;
import dev.fdrepair.server.balance.PartPlacement;
import dev.fdrepair.server.balance.PartSurvey;
import dev.fdrepair.server.job.JobContext;
import dev.fdrepair.server.job.JobType;
import dev.fdrepair.server.job.WorkerService;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.IndexCheck;
import dev.fdrepair.server.pass.proto.IndexParameters;
import dev.fdrepair.server.pass.proto.TableInput;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part of the jobs that check a table's retained index, and that rebuild it. */
public final class IndexWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexWorker.class);

  /** All nodes that return a result return the same one. */
  static final JobType<IndexParameters, IndexCheck> CHECK_JOB =
      new JobType<>(
          "index-check", IndexParameters.parser(), IndexCheck.parser(), JobType.Kind.BACKGROUND);

  static final JobType<IndexParameters, Empty> BUILD_JOB =
      new JobType<>("index", IndexParameters.parser(), Empty.parser(), JobType.Kind.BACKGROUND);

  private final LocalSnapshots snapshots;
  private final RetainedIndexStore indexes;

  public IndexWorker(LocalSnapshots snapshots, RetainedIndexStore indexes) {
    this.snapshots = snapshots;
    this.indexes = indexes;
  }

  public void registerFunctions(WorkerService workers) {
    workers.registerFunction(
        CHECK_JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(), lease -> checkIndex(job, parameters.getInput(), lease)));
    workers.registerFunction(
        BUILD_JOB,
        (job, parameters) ->
            indexes.borrowIndex(
                parameters.getInput(), lease -> buildIndex(job, parameters, lease)));
  }

  private Optional<IndexCheck> checkIndex(
      JobContext job, TableInput input, RetainedIndexStore.Lease lease) {
    PartSurvey survey = snapshots.surveyParts(job, lease.describeCopies(), false);
    Optional<PartPlacement> placement = survey.placeIndex();
    if (placement.isEmpty()) {
      return Optional.of(describeState(survey.getIndexState()));
    }
    return snapshots.readParts(
        job,
        input,
        placement.get(),
        LocalSnapshots.PartJob.ofEqualResults(IndexCheck.parser()),
        (part, local) -> describeState(checkPart(lease.getPart(part), input, local)));
  }

  private static IndexCheck describeState(IndexCheck.State state) {
    return IndexCheck.newBuilder().setState(state).build();
  }

  private static IndexCheck.State checkPart(IndexPart part, TableInput input, WorkerInput local) {
    WorkerContext context = local.context();
    if (!context.isIndexCurrent(
        part.getIndex(context), CountOptions.createDefault(input.getSeed()))) {
      return IndexCheck.State.STALE;
    }
    saveIndex(part, local);
    return IndexCheck.State.CURRENT;
  }

  private Optional<Empty> buildIndex(
      JobContext job, IndexParameters parameters, RetainedIndexStore.Lease lease) {
    TableInput input = parameters.getInput();
    PartPlacement placement =
        snapshots.surveyParts(job, List.of(), /* isLarge= */ true).placeNewParts(input.getSeed());
    return snapshots.readParts(
        job,
        input,
        placement,
        LocalSnapshots.PartJob.ofEqualResults(Empty.parser()),
        (part, local) -> {
          local.prepareFullExchange();
          saveIndex(lease.buildPart(input, part, local), local);
          return Empty.getDefaultInstance();
        });
  }

  /** A part that a full disk or a cancellation keeps in scratch files is saved by a later check. */
  private static void saveIndex(IndexPart part, WorkerInput local) {
    try {
      part.saveIndex(local.cancellation());
    } catch (DiskReserve.DiskFullException | UncheckedIOException failure) {
      LOGGER.warn("The retained index will not survive a restart: {}", failure.getMessage());
    }
    var _ = part.getIndex(local.context());
  }
}
