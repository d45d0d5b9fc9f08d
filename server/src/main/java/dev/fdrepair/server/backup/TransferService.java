package dev.fdrepair.server.backup;

import dev.fdrepair.client.controller.proto.OperationKind;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Method;
import dev.fdrepair.rpc.Role;
import dev.fdrepair.server.backup.proto.GroupBackup;
import dev.fdrepair.server.backup.proto.TransferRequest;
import dev.fdrepair.server.backup.proto.TransferStatus;
import dev.fdrepair.server.files.ReplicatedFiles;
import dev.fdrepair.server.shard.proto.OperationCommand;
import dev.fdrepair.server.shard.proto.ShardCommand;
import dev.fdrepair.server.shard.state.BackupCuts;
import dev.fdrepair.server.shard.state.ShardReplica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Uploads the cuts of the shards that this node leads, and stages their restored tables. A transfer
 * runs for as long as the controller's leader polls it. Handlers run on network threads.
 */
final class TransferService {
  static final Method<TransferRequest, TransferStatus> TRANSFER_SHARD =
      Method.of(
          "backup.transferShard", Role.NODE, TransferRequest.parser(), TransferStatus.parser());

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration LEASE_DURATION = Duration.ofSeconds(30);

  private final Environment environment;
  private final Scheduler scheduler;
  private final TransferQueue queue;
  private final IntFunction<ShardReplica> replicas;
  private final Map<TransferRequest, Transfer> transfers = new ConcurrentHashMap<>();

  TransferService(
      Environment environment, TransferQueue queue, IntFunction<ShardReplica> replicas) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.queue = queue;
    this.replicas = replicas;
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(TRANSFER_SHARD, this::pollTransfer);
  }

  private CompletableFuture<TransferStatus> pollTransfer(TransferRequest request) {
    ShardReplica replica = replicas.apply(request.getShard());
    if (!replica.getGroup().getStatus().isLeader()) {
      throw new FdRepairException(
          ErrorCode.NOT_LEADER, "this node does not lead " + replica.getGroup().getId());
    }
    var created = new Transfer(request, replica);
    Transfer transfer = transfers.computeIfAbsent(request, _ -> created);
    transfer.renewLease();
    if (transfer.equals(created)) {
      transfer.startTransfer();
    }
    return scheduler
        .withTimeout(transfer.result, POLL_TIMEOUT, "the transfer")
        .handle((_, _) -> transfer.consumeStatus());
  }

  private final class Transfer {
    private final TransferRequest request;
    private final ShardReplica replica;
    private final AtomicLong transferredBytes = new AtomicLong();
    private final CompletableFuture<TransferStatus> result = new CompletableFuture<>();
    private volatile long renewalNanos;

    /** The downloaded files, which nothing references until the table is staged. */
    private volatile List<String> leasedFiles = List.of();

    Transfer(TransferRequest request, ShardReplica replica) {
      this.request = request;
      this.replica = replica;
    }

    void startTransfer() {
      scheduleExpiry();
      Futures.onCompletion(
          scheduler.startBackgroundTask("backup-shard", this::runTransfer),
          (status, failure) ->
              result.complete(
                  failure == null
                      ? status
                      : TransferStatus.newBuilder()
                          .setErrorCode(failure.getCode().name())
                          .setErrorMessage(failure.getMessage())
                          .build()));
    }

    void renewLease() {
      renewalNanos = scheduler.getNanoTime();
      if (!result.isDone()) {
        replica.getGroup().getFiles().extendLeases(leasedFiles);
      }
    }

    /** A failure is reported once, so that the next request starts again. */
    TransferStatus consumeStatus() {
      boolean isFinished = result.isDone();
      TransferStatus status = isFinished ? result.resultNow() : TransferStatus.getDefaultInstance();
      if (!status.getErrorCode().isEmpty()) {
        transfers.remove(request, this);
      }
      return status.toBuilder()
          .setFinished(isFinished)
          .setTransferredBytes(transferredBytes.get())
          .build();
    }

    private void scheduleExpiry() {
      scheduler.schedule(
          LEASE_DURATION,
          () -> {
            if (isExpired()) {
              transfers.remove(request, this);
            } else {
              scheduleExpiry();
            }
          });
    }

    private boolean isExpired() {
      return scheduler.getNanoTime() - renewalNanos >= LEASE_DURATION.toNanos();
    }

    private void recordBytes(long byteCount) {
      transferredBytes.addAndGet(byteCount);
      if (isExpired()) {
        throw new FdRepairException(
            ErrorCode.TIMEOUT, "the controller has stopped polling the transfer");
      }
    }

    private TransferStatus runTransfer() {
      try (var repository = new BackupRepository(request.getLocation())) {
        var files =
            new GroupTransfer(
                environment.disk(),
                queue,
                replica.getGroup(),
                repository.getGroup(
                    request.getClusterId(),
                    request.hasVerifiedGroup() ? request.getVerifiedGroup() : request.getShard()),
                this::recordBytes);
        if (request.hasVerifiedGroup()) {
          files.verifyFiles(files.objects().readBackup(request.getObjectName()));
          return TransferStatus.getDefaultInstance();
        }
        return request.getOperation().getKind() == OperationKind.BACKUP
            ? uploadCut(files)
            : stageTable(files);
      }
    }

    private TransferStatus uploadCut(GroupTransfer files) {
      BackupCuts.Cut cut = scheduler.await(replica.readBackupCut(request.getOperation()));
      scheduler.await(cut.durable());
      return files
          .uploadBackup(
              cut.files(), GroupBackup.newBuilder().setTableCut(cut.content()), request.getBase())
          .toBuilder()
          .setLogicalTime(cut.content().getLogicalTime())
          .build();
    }

    private TransferStatus stageTable(GroupTransfer files) {
      ReplicatedFiles replicatedFiles = replica.getGroup().getFiles();
      GroupBackup backup = files.objects().readBackup(request.getObjectName());
      leasedFiles = GroupTransfer.listNames(backup);
      try {
        // A failure of these early copies needs no handling, because the proposal repeats them.
        files.downloadFiles(
            backup,
            name -> {
              var _ = replicatedFiles.replicate(List.of(name));
            });
        var step =
            OperationCommand.newBuilder()
                .setOperation(request.getOperation())
                .setRestore(backup.getTableCut());
        scheduler.await(
            replica.proposeCommand(ShardCommand.newBuilder().setOperation(step), leasedFiles));
        return TransferStatus.getDefaultInstance();
      } finally {
        replicatedFiles.release(leasedFiles);
      }
    }
  }
}
