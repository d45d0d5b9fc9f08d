package dev.fdrepair.server.backup;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import dev.fdrepair.client.backup.BackupClient;
import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupList;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.backup.proto.BackupSchedule;
import dev.fdrepair.client.backup.proto.S3Credentials;
import dev.fdrepair.client.routing.LeaderRouter;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.server.controller.BackupTransitions;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.Controller;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.BackupState;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import dev.fdrepair.server.membership.SplitScheduler;
import dev.fdrepair.server.shard.state.ShardReplica;
import dev.fdrepair.server.time.LogicalClock;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Serves the requests of {@link BackupClient}. Handlers run on network threads. */
public final class BackupService {
  private final BackupContext context;
  private final Controller controller;
  private final BackupCoordinator coordinator;

  /** See {@link BackupContext} for the last parameters. */
  public BackupService(
      Environment environment,
      Controller controller,
      LeaderRouter router,
      LogicalClock clock,
      SplitScheduler splitScheduler,
      String clusterId,
      int copyToken,
      long rowHashSecret) {
    this.context =
        new BackupContext(
            environment,
            controller,
            router,
            clock,
            splitScheduler,
            new TransferQueue(environment),
            clusterId,
            copyToken,
            rowHashSecret);
    this.controller = controller;
    this.coordinator = new BackupCoordinator(context);
  }

  /** Registers the handlers of the controller and of the shards, and the leader task. */
  public void start(Dispatcher dispatcher, IntFunction<ShardReplica> replicas) {
    new TransferService(context.environment(), context.queue(), replicas)
        .registerHandlers(dispatcher);
    dispatcher.register(BackupClient.START_JOB, this::startJob);
    dispatcher.register(BackupClient.POLL_JOB, this::pollJob);
    dispatcher.register(BackupClient.ABORT_JOB, _ -> abortJob());
    dispatcher.register(BackupClient.LIST_BACKUPS, this::listBackups);
    dispatcher.register(BackupClient.SET_SCHEDULE, this::setSchedule);
    dispatcher.register(
        BackupClient.GET_STATUS,
        _ ->
            controller.readCatalog().thenApply(catalog -> catalog.state().getBackup().getStatus()));
    controller.addLeaderTask("backups", coordinator::runJobs);
  }

  /** Yields false if another job is still running after a short wait. */
  private CompletableFuture<BoolValue> startJob(BackupJobRequest request) {
    if (request.getActionCase() == BackupJobRequest.ActionCase.ACTION_NOT_SET) {
      throw new FdRepairException(ErrorCode.INVALID_INPUT, "expected a backup or a restore");
    }
    BackupRepository.checkLocation(request.getLocation());
    BackupJobRequest.Builder storedRequest = request.toBuilder();
    if (request.getLocation().hasS3Credentials()) {
      storedRequest.getLocationBuilder().setS3Credentials(S3Credentials.getDefaultInstance());
    }
    coordinator.recordWaitingClient();
    coordinator.offerCredentials(request);
    return controller
        .pollCatalog(catalog ->
            !catalog.state().getBackup().hasRunningJob() || findJob(catalog, request).isPresent())
        .thenCompose(catalog ->
            catalog.state().getBackup().hasRunningJob()
                ? CompletableFuture.completedFuture(catalog)
                : executeCommand(BackupCommand.newBuilder().setStartJob(storedRequest)))
        .thenApply(catalog -> BoolValue.of(findJob(catalog, request).isPresent()));
  }

  private CompletableFuture<BackupJobStatus> pollJob(BackupJobRequest request) {
    coordinator.offerCredentials(request);
    return controller
        .pollCatalog(catalog -> getJob(catalog, request).getStatus().getFinished())
        .thenApply(catalog -> {
          BackupJob job = getJob(catalog, request);
          return job.getStatus().getFinished()
              ? job.getStatus()
              : coordinator.getStatus(job.getId()).build();
        });
  }

  /** Yields whether a job was running. */
  private CompletableFuture<BoolValue> abortJob() {
    return controller
        .readCatalog()
        .thenCompose(catalog -> {
          BackupState state = catalog.state().getBackup();
          if (!state.hasRunningJob()) {
            return CompletableFuture.completedFuture(BoolValue.of(false));
          }
          BackupCommand.Builder command =
              BackupCommand.newBuilder().setJobId(state.getRunningJob().getId());
          command
              .getFinishJobBuilder()
              .setErrorCode(ErrorCode.ABORTED.name())
              .setErrorMessage("an operator aborted the job");
          return executeCommand(command).thenApply(_ -> BoolValue.of(true));
        });
  }

  private CompletableFuture<BackupList> listBackups(BackupLocation location) {
    return context
        .scheduler()
        .startTask(
            "list-backups",
            () -> {
              try (var repository = new BackupRepository(location)) {
                return BackupList.newBuilder().addAllBackups(repository.listBackups()).build();
              }
            });
  }

  private CompletableFuture<Empty> setSchedule(BackupSchedule schedule) {
    if (schedule.getIntervalMillis() < 0 || schedule.getLocation().hasS3Credentials()) {
      throw new FdRepairException(
          ErrorCode.INVALID_INPUT,
          "a schedule needs an interval of at least 0 and uses the nodes' own S3 credentials");
    }
    BackupRepository.checkLocation(schedule.getLocation());
    // A node that has replaced another one in a copy has no token.
    int copyToken =
        context.copyToken() != 0
            ? context.copyToken()
            : controller
                .getLocalCatalog()
                .state()
                .getBackup()
                .getStatus()
                .getSchedule()
                .getCopyToken();
    return executeCommand(
            BackupCommand.newBuilder().setSetSchedule(schedule.toBuilder().setCopyToken(copyToken)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Catalog> executeCommand(BackupCommand.Builder command) {
    return controller.executeCommand(CatalogCommand.newBuilder().setBackup(command));
  }

  private static Optional<BackupJob> findJob(Catalog catalog, BackupJobRequest request) {
    return BackupTransitions.findJob(catalog, request.getRequestId());
  }

  private static BackupJob getJob(Catalog catalog, BackupJobRequest request) {
    return findJob(catalog, request)
        .orElseThrow(() ->
            new FdRepairException(ErrorCode.NOT_FOUND, "the controller has no record of the job"));
  }
}
