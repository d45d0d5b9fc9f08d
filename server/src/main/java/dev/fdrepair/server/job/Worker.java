package dev.fdrepair.server.job;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.admin.proto.PhaseTime;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress.Phase;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.rpc.TrafficClass;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.Membership;
import dev.fdrepair.rpc.exchange.MembershipListener;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.controller.Cancellation;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerFailure;
import dev.fdrepair.server.job.proto.WorkerOutput;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part of one job. One task calls {@link #runFunction}; the rest is thread-safe. */
final class Worker {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

  /** A frequent schedule's short passes would fill the log. */
  private static final double MIN_LOGGED_SECONDS = 5;

  /** A worker waits for a busy or a new coordinator as long as that would wait for it. */
  private static final Duration LEASE_CHECK_INTERVAL = ClusterDelays.MAX_TIMEOUT;

  private final StartJobRequest request;
  private final Scheduler scheduler;
  private final Transport transport;
  private final NetworkExchange exchange;
  private final Transport.TrafficCount initialTraffic;
  private final Cancellation cancellation;
  private final PhaseTimer phaseTimer;
  private final CompletableFuture<WorkerStatus> finalStatus = new CompletableFuture<>();

  /** Completes when the coordinator should get the status before the end of its poll. */
  private final AtomicReference<CompletableFuture<WorkerStatus>> statusChange =
      new AtomicReference<>(finalStatus.copy());

  private volatile Membership membership = Membership.INITIAL;

  /** The latest membership that this node has asked the coordinator for. */
  private volatile Membership proposal = Membership.INITIAL;

  private final AtomicInteger finishedShardCount = new AtomicInteger();
  private final boolean isWarmingUp;
  private final PollLease lease;
  private final NeighborMonitor neighbors;

  Worker(
      StartJobRequest request,
      Scheduler scheduler,
      Transport transport,
      NetworkExchange exchange,
      boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
    this.request = request;
    this.scheduler = scheduler;
    this.transport = transport;
    this.exchange = exchange;
    this.initialTraffic = transport.getTrafficCount(TrafficClass.PASS);
    this.cancellation = new Cancellation(scheduler);
    this.lease = new PollLease(scheduler, LEASE_CHECK_INTERVAL);
    this.neighbors =
        new NeighborMonitor(
            scheduler, transport, request, exchange.getNodeId(exchange.getWorkerIndex()));
    this.phaseTimer =
        new PhaseTimer(
            Phase.OPEN,
            () ->
                new PhaseTimer.Counters(
                    scheduler.getNanoTime(),
                    exchange.getWaitNanos(),
                    transport.getTrafficCount(TrafficClass.PASS).sentBytes(),
                    exchange.getRoundCount()));
    exchange.setMembershipListener(this::requestChange);
    mergeMembership(JobMethods.fromMessage(request.getMembership()));
  }

  static WorkerStatus createFailureStatus(ErrorCode code, String message) {
    return WorkerStatus.newBuilder()
        .setFailure(WorkerFailure.newBuilder().setCode(code.name()).setMessage(message))
        .build();
  }

  /** Returns the status of a worker whose work other nodes can do. */
  static WorkerStatus createLossStatus(ErrorCode code, String message) {
    WorkerStatus.Builder status = createFailureStatus(code, message).toBuilder();
    status.getFailureBuilder().setIsNodeLost(true);
    return status.build();
  }

  StartJobRequest getRequest() {
    return request;
  }

  /** Whether the job's times say something about this node's machine. */
  boolean showsSpeed() {
    return request.getShardsCount() > 0 || finishedShardCount.get() > 0;
  }

  /** Whether the node was in its warm-up when the job started. */
  boolean isWarmingUp() {
    return isWarmingUp;
  }

  /**
   * Returns the shards to which the busy time is due. A logical worker that has moved during the
   * job has taken time here too, unlike one that has started on another node.
   */
  private int countProcessedShards() {
    int count = finishedShardCount.get();
    return count == 0 || membership.getEpoch() == 0
        ? count
        : Math.max(count, request.getShardsCount());
  }

  WorkerOutput runFunction(BiFunction<JobContext, ByteString, Optional<ByteString>> function) {
    var context =
        new JobContext(
            request.getShardsList(),
            request.getShardCount(),
            exchange,
            this::startPhase,
            finishedShardCount::addAndGet,
            cancellation);
    var output = WorkerOutput.newBuilder();
    startTrace();
    try {
      function.apply(context, request.getParameters()).ifPresent(output::setResult);
    } finally {
      exchange.getTrace().finishJob();
    }
    List<PhaseTime> phases = phaseTimer.getPhaseTimes();
    if (phases.stream().mapToDouble(PhaseTime::getSeconds).sum() >= MIN_LOGGED_SECONDS) {
      LOGGER.info(
          "Busy and elapsed seconds of the {} worker: {}. Rounds: {}",
          request.getJobType(),
          Lists.transform(phases, Worker::formatPhase),
          exchange.formatRoundTimes());
    }
    return output
        .addAllPhases(phases)
        .setTraffic(measureTraffic())
        .setShardCount(countProcessedShards())
        .addAllSpareNodes(exchange.listSpareNodes())
        .setIsWhole(exchange.hasLogicalWorkers())
        .build();
  }

  private void startTrace() {
    exchange
        .getTrace()
        .startJob(
            scheduler,
            () ->
                Trace.startSpan(
                    scheduler,
                    request.getJobType(),
                    request.getSeriesId(),
                    request.getAttempt(),
                    Phase.OPEN.getLabel()),
            () -> {
              Transport.TrafficCount count = transport.getTrafficCount(TrafficClass.PASS);
              return new RoundTrace.Traffic(
                  count.sentBytes(), count.receivedBytes(), count.writeCount());
            });
    exchange.getTrace().startPhase(Phase.OPEN.getLabel());
  }

  private void startPhase(Phase phase) {
    phaseTimer.startPhase(phase);
    exchange.getTrace().startPhase(phase.getLabel());
  }

  private static String formatPhase(PhaseTime phase) {
    return "%s %.2f/%.2f".formatted(phase.getName(), phase.getBusySeconds(), phase.getSeconds());
  }

  /** Records how the task ended. A cancelled worker's failure is retryable, whatever it threw. */
  void recordEnd(WorkerOutput output, @Nullable FdRepairException failure) {
    if (failure == null) {
      finalStatus.complete(WorkerStatus.newBuilder().setOutput(output).build());
    } else {
      ErrorCode code = cancellation.isCancelled() ? ErrorCode.UNAVAILABLE : failure.getCode();
      finalStatus.complete(
          code == ErrorCode.IO_ERROR
              ? createLossStatus(code, failure.getMessage())
              : createFailureStatus(code, failure.getMessage()));
    }
  }

  /** Completes when the worker's task has ended and its memory is free. */
  CompletableFuture<WorkerStatus> getFinalStatus() {
    return finalStatus;
  }

  CompletableFuture<WorkerStatus> pollStatus(Scheduler scheduler, Duration holdTime) {
    lease.renew();
    if (holdTime.isZero() || proposal.getEpoch() > membership.getEpoch()) {
      return CompletableFuture.completedFuture(getStatus());
    }
    return scheduler
        .withTimeout(statusChange.get(), holdTime, "the worker poll")
        .exceptionally(_ -> getStatus());
  }

  private WorkerStatus getStatus() {
    return finalStatus.getNow(
        WorkerStatus.newBuilder()
            .setPhase(phaseTimer.getCurrentPhase().name())
            .setMembership(JobMethods.toMessage(membership.merge(proposal)))
            .build());
  }

  /** Continues with the nodes of {@code other}, or fails. One thread at a time calls it. */
  void mergeMembership(Membership other) {
    Membership merged = membership.merge(other);
    if (!merged.equals(membership)) {
      membership = merged;
      if (!finalStatus.isDone()) {
        neighbors.excludeNodes(Set.copyOf(merged.listLostNodes()));
        exchange.setMembership(merged);
      }
    }
  }

  /** A change takes effect once the coordinator has sent it to all nodes. */
  private void requestChange(MembershipListener.Request change) {
    if (change == MembershipListener.Request.REBALANCE) {
      proposal = membership.withRebalance();
    }
    statusChange
        .getAndSet(finalStatus.copy())
        .complete(
            getStatus().toBuilder()
                .setNeedsRejoin(change == MembershipListener.Request.REJOIN)
                .build());
  }

  NeighborMonitor getNeighbors() {
    return neighbors;
  }

  PollLease getLease() {
    return lease;
  }

  /** Unlike {@link #cancel}, makes the worker fail with {@code reason}. */
  void abort(FdRepairException reason) {
    if (!finalStatus.isDone()) {
      exchange.abort(reason);
    }
  }

  void cancel() {
    neighbors.stop();
    cancellation.cancel(new FdRepairException(ErrorCode.ABORTED, "the job was cancelled"));
    exchange.close();
  }

  WorkerTraffic measureTraffic() {
    Transport.TrafficCount traffic = transport.getTrafficCount(TrafficClass.PASS);
    return WorkerTraffic.newBuilder()
        .setSentBytes(traffic.sentBytes() - initialTraffic.sentBytes())
        .setReceivedBytes(traffic.receivedBytes() - initialTraffic.receivedBytes())
        .build();
  }
}
