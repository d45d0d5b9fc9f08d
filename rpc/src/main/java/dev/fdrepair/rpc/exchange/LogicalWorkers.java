package dev.fdrepair.rpc.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.core.exchange.RoundTrace;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.LogicalExchange.RoundEntry;
import dev.fdrepair.rpc.proto.HostPosition;
import dev.fdrepair.rpc.proto.HostPositions;
import dev.fdrepair.rpc.proto.HostTimes;
import dev.fdrepair.rpc.proto.JobSetup;
import dev.fdrepair.rpc.proto.LogChunk;
import dev.fdrepair.rpc.proto.LogRequest;
import dev.fdrepair.rpc.proto.LoggedResult;
import dev.fdrepair.rpc.proto.RoundTotals;
import dev.fdrepair.rpc.proto.WorkerRequest;
import dev.fdrepair.rpc.proto.WorkerRequests;
import dev.fdrepair.rpc.proto.WorkerResponse;
import dev.fdrepair.rpc.proto.WorkerResponses;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;

/**
 * Runs one node's <em>logical workers</em>, whose indexes do not depend on the nodes that host
 * them. Each has a task of its own. The host's task waits until all of them have entered a round,
 * and runs that as a {@link SharedRound} on an exchange of the hosts.
 *
 * <p>A new {@link Membership} aborts that exchange. The nodes then agree on a {@link
 * WorkerAssignment} in one round, and continue on a new exchange. A worker that has moved catches
 * up by a {@link Replay}, and the others only see a long round. Any thread may call the methods
 * other than {@link #runWorkers}.
 */
final class LogicalWorkers {
  /** Longer than the time in which a new coordinator learns which nodes are up. */
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REJOIN_REQUEST_INTERVAL = Duration.ofMillis(250);
  private final NetworkExchange job;
  private final HostContext host;
  private final WorkerInstances instances;
  private final HostPace pace = new HostPace();
  private final Hedger hedger;
  private final LogServer logServer;
  private final MembershipListener listener;
  private final JobSetup setup;

  /** The exchanges of the latest membership that the host's task has seen. */
  private final Queue<Subset> subsets = new ConcurrentLinkedQueue<>();

  /** Only the host's task writes it. */
  private volatile long requestWaitNanos;

  private enum Purpose {
    REASSIGNMENT,
    ROUNDS
  }

  private record Subset(Membership membership, NetworkExchange exchange) {}

  LogicalWorkers(
      NetworkExchange job,
      WorkerPlan plan,
      Function<LogicalWorker, byte[]> function,
      BinaryOperator<byte[]> combiner,
      MembershipListener listener,
      JobSetup setup) {
    this.listener = listener;
    this.setup = setup;
    this.job = job;
    int localNode = job.getNodeId(job.getWorkerIndex());
    var state = new HostState(WorkerAssignment.createInitial(plan, job.listNodes(), localNode));
    host = job.createHostContext(plan, state, this::pingNode);
    instances = new WorkerInstances(host, function, combiner);
    hedger =
        new Hedger(
            host,
            instances,
            pace,
            () -> listener.requestChange(MembershipListener.Request.REBALANCE));
    logServer = new LogServer(host, instances);
  }

  /** See {@link NetworkExchange#runLogicalWorkers}. */
  byte[] runWorkers() {
    try {
      job.addCloseListener(instances::abortAll);
      if (!host.state().getMembership().changedNodes().contains(host.localNode())) {
        instances.applyAssignment(host.state().getAssignment());
      }
      host.mailbox().getWorkerHost().complete(this);
      if (host.plan().hedges() && !host.log().isDropped()) {
        hedger.start();
      }
      return runEpochs();
    } catch (RuntimeException | Error failure) {
      job.abort(FdRepairException.from(failure));
      throw failure;
    } finally {
      hedger.stop("the job has ended");
      instances.abortAll(new FdRepairException(ErrorCode.ABORTED, "the job has ended"));
      try {
        instances.awaitTasks();
      } finally {
        host.log().clear();
      }
    }
  }

  void mergeMembership(Membership membership) {
    host.state().mergeMembership(membership);
    abortOutdatedSubsets();
  }

  /** Returns the time between the rounds in which even the busiest worker has waited. */
  long getRequestWaitNanos() {
    return requestWaitNanos;
  }

  List<Integer> listSpareNodes() {
    return host.state().getAssignment().listSpareNodes();
  }

  CompletableFuture<WorkerResponses> callWorkers(WorkerRequests requests) {
    return CallBatch.answerCalls(requests, this::callWorker);
  }

  private CompletableFuture<WorkerResponse> callWorker(WorkerRequest request) {
    return instances
        .findInstance(request.getCall().getCallee())
        .filter(
            callee -> callee.isPrimary() && callee.getGeneration() == request.getCalleeGeneration())
        .map(callee -> callee.getRequests().submitRequest(request))
        .orElseGet(() -> CompletableFuture.completedFuture(WorkerResponse.getDefaultInstance()));
  }

  CompletableFuture<LogChunk> readLog(LogRequest request) {
    return logServer.readLog(request);
  }

  boolean admitStandby() {
    return hedger.admitStandby();
  }

  JobSetup getSetup() {
    return setup;
  }

  HostTimes describeTimes() {
    return hedger.describeTimes();
  }

  private void abortOutdatedSubsets() {
    for (Subset subset : List.copyOf(subsets)) {
      if (isOutdated(subset.membership)) {
        subset.exchange.abort(
            new FdRepairException(ErrorCode.UNAVAILABLE, "the job's nodes have changed"));
        subsets.remove(subset);
      }
    }
  }

  private boolean isOutdated(Membership membership) {
    return host.state().getMembership().getEpoch() > membership.getEpoch();
  }

  private void pingNode(int node) {
    subsets.forEach(subset -> subset.exchange.pingNode(node));
  }

  private byte[] runEpochs() {
    while (true) {
      Membership membership = host.state().getMembership();
      if (membership.isLost(host.localNode())) {
        throw new FdRepairException(ErrorCode.UNAVAILABLE, "the job continues without this node");
      }
      try {
        if (membership.getEpoch() > 0) {
          reassignWorkers(membership);
        }
        if (!instances.listPrimaries().isEmpty()) {
          return runRounds(membership);
        }
        awaitNextMembership(membership);
      } catch (FdRepairException failure) {
        job.throwIfCancelled();
        if (!isOutdated(membership)) {
          throw failure;
        }
      }
    }
  }

  private void awaitNextMembership(Membership membership) {
    for (CompletableFuture<?> change = host.state().getNextChange();
        !isOutdated(membership);
        change = host.state().getNextChange()) {
      host.mailbox().awaitUnlessClosed(change.copy());
    }
  }

  /** The nodes that have lost a worker are slow, and those that have gained one are busy. */
  private IntToDoubleFunction estimateSpeeds(WorkerAssignment assignment) {
    Multiset<Integer> initialNodes =
        HashMultiset.create(Lists.transform(host.plan().nodesByWorker(), List::getFirst));
    Multiset<Integer> nodes = HashMultiset.create(assignment.nodesByWorker());
    return node ->
        initialNodes.count(node) == nodes.count(node)
            ? host.plan().speedsByNode().applyAsDouble(node)
            : 0;
  }

  private NetworkExchange openSubset(
      Membership membership, Purpose purpose, List<Integer> nodes, IntToDoubleFunction speeds) {
    NetworkExchange exchange =
        job.openSubset(
            Hashes.combineHashes(membership.computeHash(), purpose == Purpose.ROUNDS ? 1 : 0),
            nodes,
            speeds,
            purpose == Purpose.ROUNDS ? host.trace() : new RoundTrace());
    subsets.add(new Subset(membership, exchange));
    abortOutdatedSubsets();
    return exchange;
  }

  private void reassignWorkers(Membership membership) {
    List<Integer> nodes =
        job.listNodes().stream().filter(node -> !membership.isLost(node)).toList();
    byte[] message =
        openSubset(membership, Purpose.REASSIGNMENT, nodes, host.plan().speedsByNode())
            .reduceAll(
                HostPositions.newBuilder().addPositions(describePosition()).build().toByteArray(),
                Bytes::concat);
    List<HostPosition> positions =
        Messages.parseMessage(HostPositions.parser(), UnsafeByteOperations.unsafeWrap(message))
            .getPositionsList();
    OptionalInt worker = WorkerAssignment.findUnplaceableWorker(host.plan(), positions);
    if (worker.isPresent()) {
      // A part that had only one copy is rebuilt sooner than its node restarts.
      if (host.plan().nodesByWorker().get(worker.getAsInt()).size() > 1) {
        awaitRejoin(membership, nodes.getFirst() == host.localNode());
      }
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "no node can replay worker " + worker.getAsInt());
    }
    WorkerAssignment assignment =
        WorkerAssignment.fromPositions(
            host.plan(), membership.getEpoch(), positions, host.localNode());
    List<LogicalExchange> oldPrimaries = instances.listPrimaries();
    host.state().setAssignment(assignment);
    instances.applyAssignment(assignment);
    hedger.recordRebalance();
    if (!instances.listPrimaries().equals(oldPrimaries)) {
      pace.restartComparison(assignment.firstRound() + 1);
    }
  }

  /** Returns once the membership has changed, or after the timeout. */
  private void awaitRejoin(Membership membership, boolean isRequester) {
    long deadlineNanos = host.scheduler().getNanoTime() + REJOIN_TIMEOUT.toNanos();
    while (host.scheduler().getNanoTime() - deadlineNanos < 0) {
      CompletableFuture<?> change = host.state().getNextChange();
      if (isOutdated(membership)) {
        return;
      }
      if (isRequester) {
        listener.requestChange(MembershipListener.Request.REJOIN);
      }
      host.mailbox()
          .awaitUnlessClosed(
              host.scheduler()
                  .withTimeout(change, REJOIN_REQUEST_INTERVAL, "the rejoin")
                  .handle((_, _) -> true));
    }
  }

  private HostPosition describePosition() {
    HostPosition.Builder position =
        HostPosition.newBuilder()
            .setNode(host.localNode())
            .setResultCount(host.log().getResultCount());
    for (LogicalExchange primary : instances.listPrimaries()) {
      position
          .setNextRound(host.state().getNextRound())
          .putGenerationsByWorker(primary.getWorkerIndex(), primary.getGeneration());
    }
    instances
        .findStandby()
        .ifPresent(standby -> {
          position.addStandbys(standby.getWorkerIndex());
          if (hedger.isStandbyReady()) {
            position.addReadyStandbys(standby.getWorkerIndex());
          }
        });
    return position.build();
  }

  private byte[] runRounds(Membership membership) {
    WorkerAssignment assignment = host.state().getAssignment();
    NetworkExchange exchange =
        openSubset(
            membership, Purpose.ROUNDS, assignment.listHostNodes(), estimateSpeeds(assignment));
    if (!host.log().isDropped()) {
      exchange.connectBundleReceivers();
    }
    host.trace().setRoundCount(setup.getResultsCount() + assignment.firstRound());
    WorkerPlacement placement = assignment.createPlacement();
    List<LogicalExchange> primaries = instances.listPrimaries();
    while (true) {
      Optional<byte[]> result = runRound(exchange, placement, primaries);
      if (result.isPresent()) {
        return result.get();
      }
    }
  }

  /** Returns the combined results after the last round. */
  private Optional<byte[]> runRound(
      NetworkExchange exchange, WorkerPlacement placement, List<LogicalExchange> primaries) {
    int round = host.state().getNextRound();
    long startNanos = host.scheduler().getNanoTime();
    List<RoundEntry> entries =
        exchange.awaitLocalStep(
            Futures.collectResults(
                primaries.stream().map(primary -> primary.getEntry(round)).toList()));
    boolean isLast = entries.getFirst().isLast();
    if (entries.stream().anyMatch(entry -> entry.isLast() != isLast)) {
      throw new IllegalStateException("a logical worker has ended while another runs a round");
    }
    long busyNanos = entries.stream().mapToLong(RoundEntry::busyNanos).max().orElseThrow();
    long stepNanos = host.scheduler().getNanoTime() - startNanos;
    requestWaitNanos = getRequestWaitNanos() + Math.max(0, stepNanos - busyNanos);
    host.state().signalChange();
    SharedRound.Result result =
        new SharedRound(exchange, placement, Lists.transform(entries, RoundEntry::input))
            .runRound(describeTotals(round, entries, busyNanos));
    if (isLast) {
      return Optional.of(result.reduced());
    }
    logResult(round, result);
    pace.recordRound(round, busyNanos, result.totals().getBusyNanos(), placement.getHostCount());
    host.state().finishRound();
    for (int index = 0; index < entries.size(); index++) {
      entries
          .get(index)
          .result()
          .complete(new RoundResult(result.incoming()[index], result.reduced()));
    }
    if (result.totals().getDroppedLogCount() > 0) {
      hedger.stop("a node has kept no log");
    }
    return Optional.empty();
  }

  private RoundTotals describeTotals(int round, List<RoundEntry> entries, long busyNanos) {
    RoundTotals.Builder totals =
        RoundTotals.newBuilder()
            .setDigest(entries.stream().mapToLong(RoundEntry::digest).sum())
            .setBusyNanos(busyNanos)
            .setDroppedLogCount(host.log().isDropped() ? 1 : 0)
            .setAvailableBytes(host.mailbox().getMemory().getAvailableBytes());
    host.log()
        .findResult(round)
        .ifPresent(logged -> totals.setLoggedAvailableBytes(logged.getAvailableBytes()));
    return totals.build();
  }

  /** A new epoch repeats a round that only some hosts have completed. */
  private void logResult(int round, SharedRound.Result result) {
    RoundTotals totals = result.totals();
    long digest = totals.getDigest();
    if (host.log().findResult(round).filter(old -> old.getTotalDigest() != digest).isPresent()) {
      FdRepairException mismatch =
          Replay.createMismatch("a worker sends other bytes in round " + round);
      job.abort(mismatch);
      throw mismatch;
    }
    host.log()
        .addResult(
            round,
            LoggedResult.newBuilder()
                .setReduced(UnsafeByteOperations.unsafeWrap(result.reduced()))
                .setTotalDigest(digest)
                .setAvailableBytes(
                    totals.hasLoggedAvailableBytes()
                        ? totals.getLoggedAvailableBytes()
                        : totals.getAvailableBytes())
                .build());
  }
}
