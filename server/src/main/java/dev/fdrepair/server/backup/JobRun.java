package dev.fdrepair.server.backup;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.backup.proto.BackupJobRequest;
import dev.fdrepair.client.backup.proto.BackupJobStatus;
import dev.fdrepair.client.backup.proto.BackupLocation;
import dev.fdrepair.client.controller.ControllerClient;
import dev.fdrepair.client.controller.ShardMap;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.server.backup.proto.TransferRequest;
import dev.fdrepair.server.backup.proto.TransferStatus;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.controller.Catalog;
import dev.fdrepair.server.controller.proto.BackupCommand;
import dev.fdrepair.server.controller.proto.BackupJob;
import dev.fdrepair.server.controller.proto.CatalogCommand;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's run of a backup or restore job. One task calls the blocking methods, which throw
 * once the run is cancelled; the others are thread-safe.
 */
final class JobRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRun.class);
  private static final Duration CATALOG_WAIT_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(2);

  /** Covers the rebuild of a lost node's replicas. */
  private static final Duration SHARD_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_TRANSFER_FAILURES = 8;

  private final BackupContext context;
  private final BackupJob job;
  private final Cancellation cancellation;
  private final AtomicLong transferredBytes = new AtomicLong();
  private final CompletableFuture<BackupLocation> location = new CompletableFuture<>();
  private volatile String phase = "starting";

  JobRun(BackupContext context, BackupJob job) {
    this.context = context;
    this.job = job;
    this.cancellation = new Cancellation(context.scheduler());
    if (!job.getRequest().getLocation().hasS3Credentials()) {
      location.complete(job.getRequest().getLocation());
    }
  }

  BackupContext getContext() {
    return context;
  }

  BackupJob getJob() {
    return job;
  }

  /** Returns the job's record in the local catalog. */
  BackupJob getCurrentJob() {
    return context.controller().getLocalCatalog().state().getBackup().getRunningJob();
  }

  /**
   * Throws unless this node still led the controller, with this job, at some time after the call.
   */
  @CanIgnoreReturnValue
  Catalog confirmRunning() {
    Catalog catalog = cancellation.await(context.controller().readCatalog());
    cancellation.throwIfCancelled();
    if (catalog.state().getBackup().getRunningJob().getId() != job.getId()) {
      throw new FdRepairException(ErrorCode.FENCED, "job " + job.getId() + " has finished");
    }
    return catalog;
  }

  Cancellation getCancellation() {
    return cancellation;
  }

  void setPhase(String newPhase) {
    phase = newPhase;
  }

  BackupJobStatus.Builder getStatus() {
    return BackupJobStatus.newBuilder().setPhase(phase).setTransferredBytes(transferredBytes.get());
  }

  /** Takes the credentials, which the catalog lacks, from a request of the job's client. */
  void offerCredentials(BackupJobRequest request) {
    if (request.getRequestId() == job.getRequest().getRequestId()) {
      location.complete(request.getLocation());
    }
  }

  BackupLocation awaitLocation() {
    return cancellation.await(
        context
            .scheduler()
            .withTimeout(
                location,
                ControllerClient.DEFAULT_TIMEOUT,
                "waiting for the client to send its S3 credentials to the controller's new leader"));
  }

  /** Executes {@code command} for this job, and repeats it after a retryable failure. */
  @CanIgnoreReturnValue
  Catalog executeCommand(BackupCommand.Builder command, List<String> files) {
    while (true) {
      cancellation.throwIfCancelled();
      try {
        CatalogCommand.Builder catalogCommand =
            CatalogCommand.newBuilder().setBackup(command.setJobId(job.getId()));
        return cancellation.await(
            command.hasBeginCut()
                ? context
                    .controller()
                    .executeWhenUnlocked(command.getBeginCut().getTable(), catalogCommand)
                : context.controller().executeCommand(catalogCommand, files));
      } catch (FdRepairException failure) {
        if (!failure.getCode().isRetryable()) {
          throw failure;
        }
        phase = "waiting: " + failure.getMessage();
        if (failure.getCode() != ErrorCode.TABLE_LOCKED) {
          cancellation.sleep(RETRY_DELAY);
        }
      }
    }
  }

  @CanIgnoreReturnValue
  Catalog awaitCatalog(Predicate<Catalog> condition) {
    while (true) {
      Catalog catalog =
          cancellation.await(context.controller().awaitCatalog(condition, CATALOG_WAIT_TIMEOUT));
      if (condition.test(catalog)) {
        return catalog;
      }
    }
  }

  GroupTransfer createControllerTransfer(BackupRepository repository, String clusterId) {
    return new GroupTransfer(
        context.environment().disk(),
        context.queue(),
        context.controller().getReplica(),
        repository.getGroup(clusterId, ShardMap.CONTROLLER_GROUP),
        byteCount -> {
          transferredBytes.addAndGet(byteCount);
          cancellation.throwIfCancelled();
        });
  }

  /** Runs {@code requests} on their shards' leaders in parallel, and returns the results. */
  @CanIgnoreReturnValue
  List<TransferStatus> runTransfers(List<TransferRequest> requests) {
    List<ShardPoller> pollers = requests.stream().map(ShardPoller::new).toList();
    try {
      pollers.forEach(ShardPoller::pollTransfer);
      return cancellation.awaitAll(pollers.stream().map(poller -> poller.result).toList());
    } finally {
      pollers.forEach(poller -> poller.result.cancel(false));
    }
  }

  /** Follows one shard's transfer across changes of its leader. One callback runs at a time. */
  private final class ShardPoller {
    private final TransferRequest request;
    private final CompletableFuture<TransferStatus> result = new CompletableFuture<>();
    private final long startNanos = context.scheduler().getNanoTime();
    private long reportedBytes;
    private int failureCount;

    ShardPoller(TransferRequest request) {
      this.request = request;
    }

    void pollTransfer() {
      if (result.isDone()) {
        return;
      }
      Futures.onCompletion(
          context
              .router()
              .callLeader(
                  request.getShard(), TransferService.TRANSFER_SHARD, request, SHARD_TIMEOUT),
          (status, failure) -> {
            if (failure == null) {
              handleStatus(status);
            } else {
              result.completeExceptionally(failure);
            }
          });
    }

    private void handleStatus(TransferStatus status) {
      // The count starts again on another leader.
      transferredBytes.addAndGet(Math.max(0, status.getTransferredBytes() - reportedBytes));
      reportedBytes = status.getTransferredBytes();
      if (!status.getFinished()) {
        Duration elapsed = Duration.ofNanos(context.scheduler().getNanoTime() - startNanos);
        context
            .scheduler()
            .schedule(Comparators.min(elapsed.dividedBy(20), MAX_POLL_DELAY), this::pollTransfer);
      } else if (status.getErrorCode().isEmpty()) {
        result.complete(status);
      } else {
        handleFailure(ErrorCode.valueOf(status.getErrorCode()), status.getErrorMessage());
      }
    }

    private void handleFailure(ErrorCode code, String message) {
      reportedBytes = 0;
      if ((code.isRetryable() || code == ErrorCode.OUTCOME_UNKNOWN)
          && ++failureCount < MAX_TRANSFER_FAILURES) {
        LOGGER.info("Repeating the transfer of shard {}: {}", request.getShard(), message);
        context
            .scheduler()
            .schedule(RETRY_DELAY.multipliedBy(1L << (failureCount - 1)), this::pollTransfer);
      } else {
        result.completeExceptionally(
            new FdRepairException(
                code == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : code, message));
      }
    }
  }
}
