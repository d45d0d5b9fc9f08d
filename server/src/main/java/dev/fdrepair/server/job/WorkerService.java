package dev.fdrepair.server.job;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.fdrepair.client.admin.Builds;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.Dispatcher;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.Transport;
import dev.fdrepair.rpc.exchange.ExchangeService;
import dev.fdrepair.rpc.exchange.NetworkExchange;
import dev.fdrepair.server.job.proto.FinishRequest;
import dev.fdrepair.server.job.proto.Incarnation;
import dev.fdrepair.server.job.proto.JobId;
import dev.fdrepair.server.job.proto.PollRequest;
import dev.fdrepair.server.job.proto.StartJobRequest;
import dev.fdrepair.server.job.proto.WorkerStatus;
import dev.fdrepair.server.job.proto.WorkerTraffic;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs this node's workers, and cancels those whose coordinator has stopped polling. Thread-safe.
 */
public final class WorkerService {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerService.class);

  /** A coordinator can be lost before it has recorded the outputs, and its successor needs them. */
  private static final Duration OUTPUT_RETENTION_TIME = Duration.ofMinutes(1);

  private final int nodeId;
  private final long incarnation;
  private final Scheduler scheduler;
  private final Transport transport;
  private final ExchangeService exchanges;
  private final Slowdown slowdown;
  private final Map<String, BiFunction<JobContext, ByteString, Optional<ByteString>>> functions =
      new HashMap<>();
  private final Set<String> backgroundJobTypes = new HashSet<>();
  private final Map<Long, Worker> workers = new LinkedHashMap<>();

  /** By table, the last worker of an operation that has delivered its output and been finished. */
  private final Map<Long, FinishedWorker> finishedWorkersByTable = new HashMap<>();

  /** A new worker waits for this, so that two attempts of a pass never share the heap. */
  private CompletableFuture<?> cancelledWorkersEnded = CompletableFuture.allOf();

  private volatile BooleanSupplier diskHangDetector = () -> false;

  private record FinishedWorker(StartJobRequest request, WorkerStatus status) {}

  public WorkerService(
      int nodeId, Environment environment, Transport transport, ExchangeService exchanges) {
    this.nodeId = nodeId;
    this.incarnation = environment.random().nextLong();
    this.scheduler = environment.scheduler();
    this.transport = transport;
    this.exchanges = exchanges;
    slowdown = new Slowdown(scheduler);
  }

  public Slowdown getSlowdown() {
    return slowdown;
  }

  /**
   * Defines the blocking function of a job type, which returns nothing if its worker has left the
   * job to the others. Call this before {@link #registerHandlers}.
   */
  public <P extends MessageLite, R extends MessageLite> void registerFunction(
      JobType<P, R> type, BiFunction<JobContext, P, Optional<R>> function) {
    if (type.kind() == JobType.Kind.BACKGROUND) {
      backgroundJobTypes.add(type.name());
    }
    functions.put(
        type.name(),
        (context, bytes) ->
            function
                .apply(context, Messages.parseMessage(type.parameterParser(), bytes))
                .map(MessageLite::toByteString));
  }

  /** Reports every worker as lost while {@code detector}, which must be thread-safe, is true. */
  public void setDiskHangDetector(BooleanSupplier detector) {
    diskHangDetector = detector;
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.register(
        JobMethods.GET_INCARNATION,
        _ ->
            CompletableFuture.completedFuture(Incarnation.newBuilder().setId(incarnation).build()));
    dispatcher.register(JobMethods.START, this::startWorker);
    dispatcher.register(JobMethods.DESCRIBE, this::describeWorker);
    dispatcher.register(JobMethods.POLL, this::pollWorker);
    dispatcher.register(JobMethods.STOP, this::stopWorker);
    dispatcher.register(
        JobMethods.FINISH, request -> CompletableFuture.completedFuture(finishJob(request)));
  }

  public synchronized boolean hasRunningWorker() {
    // The heap that a cancelled worker still holds is no reason to abort its successor.
    return cancelledWorkersEnded.isDone()
        && workers.values().stream().anyMatch(worker -> !worker.getFinalStatus().isDone());
  }

  /** Whether a worker runs for which a client or a schedule waits. */
  public synchronized boolean hasForegroundWorker() {
    return workers.values().stream()
        .anyMatch(
            worker -> !isBackground(worker.getRequest()) && !worker.getFinalStatus().isDone());
  }

  private boolean isBackground(StartJobRequest request) {
    return backgroundJobTypes.contains(request.getJobType());
  }

  synchronized void abortWorkers(FdRepairException reason) {
    List.copyOf(workers.values()).forEach(worker -> worker.abort(reason));
  }

  private synchronized CompletableFuture<WorkerStatus> startWorker(StartJobRequest request) {
    // A second worker would wait for ever for the rounds that the first one has confirmed.
    if (request.getIncarnation() != incarnation) {
      return CompletableFuture.completedFuture(
          Worker.createLossStatus(ErrorCode.UNAVAILABLE, "node " + nodeId + " has restarted"));
    }
    if (!request.getBuild().equals(Builds.LOCAL)) {
      return CompletableFuture.completedFuture(
          Worker.createFailureStatus(
              ErrorCode.UNAVAILABLE, "node " + nodeId + " has restarted with another release"));
    }
    Worker existing = workers.get(request.getJobId());
    if (request.hasMembership()
        && exchanges.hasOpened(request.getJobId())
        && (existing == null
            || !existing.getRequest().getMembership().equals(request.getMembership()))) {
      return CompletableFuture.completedFuture(
          Worker.createLossStatus(
              ErrorCode.UNAVAILABLE, "node " + nodeId + " has left the job, and not restarted"));
    }
    if (isBackground(request) && hasForegroundWorker()) {
      return CompletableFuture.completedFuture(
          Worker.createFailureStatus(
              ErrorCode.UNAVAILABLE, "node " + nodeId + " is running another job"));
    }
    for (Worker worker : List.copyOf(workers.values())) {
      StartJobRequest other = worker.getRequest();
      if (isSuperseded(other, request)
          || (isBackground(other) && other.getJobId() != request.getJobId())) {
        finishWorker(other.getJobId());
      }
    }
    long jobId = request.getJobId();
    if (!workers.containsKey(jobId)) {
      var worker =
          new Worker(request, scheduler, transport, openExchange(request), slowdown.isWarmingUp());
      startWorkerTask(request.getJobType(), worker);
      workers.put(jobId, worker);
      worker.getNeighbors().start();
      worker.getLease().scheduleExpiry(() -> finishWorker(jobId));
    }
    return pollWorker(
        PollRequest.newBuilder()
            .setJobId(jobId)
            .setCoordinatorNode(request.getCoordinatorNode())
            .build());
  }

  /** A node that was cut off still runs the worker of a pass that has ended without it. */
  private static boolean isSuperseded(StartJobRequest other, StartJobRequest request) {
    if (other.getSeriesId() == request.getSeriesId()) {
      return other.getAttempt() < request.getAttempt();
    }
    return other.hasLockedTableId()
        && request.hasLockedTableId()
        && other.getLockedTableId() == request.getLockedTableId()
        && other.getSeriesId() < request.getSeriesId();
  }

  private NetworkExchange openExchange(StartJobRequest request) {
    List<Integer> workerNodes = JobMethods.listWorkerNodes(request);
    return exchanges.openExchange(request.getJobId(), workerNodes, workerNodes.indexOf(nodeId));
  }

  private void startWorkerTask(String jobType, Worker worker) {
    var function = Objects.requireNonNull(functions.get(jobType), jobType);
    Futures.onCompletion(
        cancelledWorkersEnded.thenCompose(
            _ -> scheduler.startBackgroundTask(jobType, () -> worker.runFunction(function))),
        (output, failure) -> {
          // The messages of other failures can contain cell values and go to the client only.
          if (failure != null && failure.getCode() == ErrorCode.INTERNAL) {
            LOGGER.error("A {} worker failed", jobType, failure);
          }
          worker.recordEnd(output, failure);
        });
  }

  private synchronized CompletableFuture<WorkerStatus> pollWorker(PollRequest poll) {
    Worker worker = workers.get(poll.getJobId());
    if (worker == null) {
      return CompletableFuture.completedFuture(
          findFinishedWorker(poll.getJobId())
              .map(FinishedWorker::status)
              .orElse(
                  Worker.createLossStatus(
                      ErrorCode.UNAVAILABLE,
                      "node " + nodeId + " has restarted or cancelled the job")));
    }
    if (diskHangDetector.getAsBoolean()) {
      return CompletableFuture.completedFuture(
          Worker.createLossStatus(ErrorCode.UNAVAILABLE, "the disk of node " + nodeId + " hangs"));
    }
    worker.getNeighbors().setCoordinatorNode(poll.getCoordinatorNode());
    worker.mergeMembership(JobMethods.fromMessage(poll.getMembership()));
    return worker.pollStatus(scheduler, Duration.ofMillis(poll.getHoldMillis()));
  }

  private synchronized CompletableFuture<StartJobRequest> describeWorker(JobId job) {
    return CompletableFuture.completedFuture(
        findFinishedWorker(job.getId())
            .map(FinishedWorker::request)
            .orElseGet(() -> getWorker(job).getRequest()));
  }

  private Optional<FinishedWorker> findFinishedWorker(long jobId) {
    return finishedWorkersByTable.values().stream()
        .filter(worker -> worker.request.getJobId() == jobId)
        .findAny();
  }

  private void retainOutput(Worker worker) {
    StartJobRequest request = worker.getRequest();
    WorkerStatus status = worker.getFinalStatus().getNow(WorkerStatus.getDefaultInstance());
    if (request.hasLockedTableId() && status.hasOutput()) {
      long tableId = request.getLockedTableId();
      long jobId = request.getJobId();
      finishedWorkersByTable.put(tableId, new FinishedWorker(request, status));
      scheduler.schedule(OUTPUT_RETENTION_TIME, () -> forgetOutput(jobId));
    }
  }

  private synchronized void forgetOutput(long jobId) {
    finishedWorkersByTable.values().removeIf(worker -> worker.request.getJobId() == jobId);
  }

  private synchronized CompletableFuture<WorkerStatus> stopWorker(JobId job) {
    Worker worker = getWorker(job);
    worker.abort(new FdRepairException(ErrorCode.ABORTED, "another worker has failed"));
    return worker.getFinalStatus().copy();
  }

  private Worker getWorker(JobId job) {
    Worker worker = workers.get(job.getId());
    if (worker == null) {
      throw new FdRepairException(ErrorCode.NOT_FOUND, "node " + nodeId + " has no such job");
    }
    return worker;
  }

  private synchronized WorkerTraffic finishJob(FinishRequest request) {
    Worker worker = workers.get(request.getJobId());
    if (request.hasSlowdownFactor() && worker != null && worker.showsSpeed()) {
      slowdown.recordFactor(request.getSlowdownFactor(), worker.isWarmingUp());
    }
    return finishWorker(request.getJobId());
  }

  @CanIgnoreReturnValue
  private synchronized WorkerTraffic finishWorker(long jobId) {
    Worker worker = workers.remove(jobId);
    if (worker == null) {
      return WorkerTraffic.getDefaultInstance();
    }
    retainOutput(worker);
    worker.cancel();
    cancelledWorkersEnded = CompletableFuture.allOf(cancelledWorkersEnded, worker.getFinalStatus());
    return worker.measureTraffic();
  }
}
