package dev.fdrepair.server.pass;

import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.admin.PassKind;
import dev.fdrepair.client.admin.proto.InspectRequest;
import dev.fdrepair.client.admin.proto.InspectResponse;
import dev.fdrepair.client.admin.proto.RulesVersion;
import dev.fdrepair.client.admin.proto.ViolationReport;
import dev.fdrepair.client.controller.proto.TableDescriptor;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.Leadership;
import dev.fdrepair.server.controller.PassHistory;
import dev.fdrepair.server.controller.TrialRules;
import dev.fdrepair.server.job.JobAttempt;
import dev.fdrepair.server.job.JobCoordinator;
import dev.fdrepair.server.job.PollLease;
import dev.fdrepair.server.pass.proto.TableInput;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The coordinator's side of one verify or check. Thread-safe. */
final class Inspection {
  private static final int MAX_ATTEMPTS = 5;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final JobAttempt.Availability AVAILABILITY =
      new JobAttempt.Availability(false, Duration.ofSeconds(5));

  private final FdRepairClient client;
  private final Scheduler scheduler;
  private final Leadership leadership;
  private final InspectRequest request;
  private final long seed;
  private final Cancellation cancellation;
  private final PollLease lease;
  private volatile CompletableFuture<ViolationReport> report = new CompletableFuture<>();
  private volatile Progress progress = Phase.START;

  /** A check over the memory budget is repeated without its forecast, then without samples. */
  private boolean omitsForecast;

  private boolean omitsSamples;

  Inspection(FdRepairClient client, Leadership leadership, InspectRequest request) {
    this.client = client;
    this.scheduler = client.getEnvironment().scheduler();
    this.leadership = leadership;
    this.request = request;
    this.seed = client.getEnvironment().random().nextLong();
    this.lease = new PollLease(scheduler, LEASE_CHECK_INTERVAL);
    this.cancellation = new Cancellation(scheduler);
  }

  void start(Controller controller, JobCoordinator jobs) {
    report = scheduler.startTask("inspection", () -> runAttempts(controller, jobs));
  }

  boolean belongsTo(Leadership current) {
    return leadership.getTerm() == current.getTerm();
  }

  boolean isRunning() {
    return !report.isDone();
  }

  /** Responds with the report as soon as it exists, or else after a short time with the phase. */
  CompletableFuture<InspectResponse> pollResponse() {
    lease.renew();
    CompletableFuture<InspectResponse> response =
        report.thenApply(result -> InspectResponse.newBuilder().setReport(result).build());
    scheduler.schedule(
        Controller.LONG_POLL_TIMEOUT,
        () ->
            response.complete(InspectResponse.newBuilder().setPhase(progress.getLabel()).build()));
    return response;
  }

  PollLease getLease() {
    return lease;
  }

  void cancel() {
    cancellation.cancel(new FdRepairException(ErrorCode.ABORTED, "the client has stopped polling"));
  }

  private ViolationReport runAttempts(Controller controller, JobCoordinator jobs) {
    long startNanos = scheduler.getNanoTime();
    var type =
        request.getKind() == InspectRequest.Kind.CHECK
            ? InspectionWorker.CHECK_JOB
            : InspectionWorker.VERIFY_JOB;
    for (int number = 1; ; number++) {
      try {
        Catalog catalog = cancellation.await(controller.readCatalog());
        TableDescriptor table = pinTable(controller, catalog);
        TableInput input = createParameters(controller, catalog, table);
        var attempt =
            new JobAttempt(
                leadership,
                seed,
                number,
                OptionalLong.empty(),
                input.getView().getShardCount(),
                AVAILABILITY,
                cancellation,
                update -> progress = update);
        var job = type;
        return InspectionCut.runInCut(client, table, input, cut -> jobs.runJob(job, cut, attempt))
            .workerResults()
            .getFirst()
            .toBuilder()
            .setOmitsForecast(omitsForecast)
            .setOmitsSamples(omitsSamples)
            .setSeconds((scheduler.getNanoTime() - startNanos) / 1e9)
            .build();
      } catch (FdRepairException failure) {
        if (type.equals(InspectionWorker.CHECK_JOB) && MemoryBudget.isJobFailure(failure)) {
          omitsSamples = omitsForecast;
          omitsForecast = true;
          type = omitsSamples ? InspectionWorker.VERIFY_JOB : type;
          continue;
        }
        // A shard's new leader answers ABORTED if it lacks the rows of the cut.
        if (!failure.getCode().isRetryable() && failure.getCode() != ErrorCode.ABORTED) {
          throw failure;
        }
        if (number >= MAX_ATTEMPTS) {
          leadership.getCancellation().throwIfCancelled();
          throw new FdRepairException(ErrorCode.ABORTED, failure.getMessage(), failure);
        }
      }
      cancellation.sleep(RETRY_DELAY);
    }
  }

  private TableDescriptor pinTable(Controller controller, Catalog catalog) {
    var _ = catalog.getTable(request.getTable(), request.getTableId());
    return leadership
        .getVersionPins()
        .pinCurrentVersion(controller::getLocalCatalog, request.getTable());
  }

  private TableInput createParameters(
      Controller controller, Catalog catalog, TableDescriptor table) {
    var history = new PassHistory(catalog.getTable(request.getTable(), request.getTableId()));
    if (request.hasTrialRules()) {
      TrialRules.checkRules(catalog, history.table().getTable(), request.getTrialRules());
    } else if (request.getPass() == 0) {
      history.checkRulesExist();
    }
    int pass = request.getPass();
    ViewSelector.Builder view =
        ViewSelector.newBuilder()
            .setTableId(table.getTableId())
            .setShardCount(controller.getShardMap().getShardCount(table));
    TableInput.Builder input =
        TableInput.newBuilder().setClusterVersion(Release.getActiveVersion().getNumber());
    if (pass == 0) {
      view.setVersion(table.getVersion());
      input.addAllGuardedRules(
          GuardedRules.listRuleIndexes(
              readRules(controller, history), history, controller, cancellation));
    } else {
      view.setAfterOperationId(history.getRetainedPass(pass).getOperationId())
          .setOpenedVersion(table.getVersion());
      // No other kind of pass reads the reference tables.
      if (PassKind.of(history.getPass(pass)) == PassKind.REPAIR) {
        input.setReferenceFingerprint(
            history.getPass(pass).getStatistics().getReferenceFingerprint());
      }
    }
    return input
        .setView(view)
        .setSchema(table.getSchema())
        .setRulesText(readRules(controller, history).getText())
        .setSeed(seed)
        .setOmitsForecast(omitsForecast)
        .setOnlyCounts(request.getOnlyCounts())
        .build();
  }

  private RulesVersion readRules(Controller controller, PassHistory history) {
    if (request.hasTrialRules()) {
      return TrialRules.toVersion(request.getTrialRules());
    }
    if (request.getPass() == 0 || history.getPass(request.getPass()).getOptions().hasTrialRules()) {
      return history.getRules(request.getPass());
    }
    int version = history.getPass(request.getPass()).getRulesVersion();
    return cancellation.await(
        controller.readPasses(
            request.getTable(),
            history.table().getTable().getTableId(),
            passes -> passes.getRules().getVersion(version)));
  }
}
