package dev.fdrepair.rpc.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Bytes;
import com.google.protobuf.UnsafeByteOperations;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.exchange.Exchange.RoundResult;
import dev.fdrepair.rpc.Messages;
import dev.fdrepair.rpc.exchange.LogicalExchange.RoundEntry;
import dev.fdrepair.rpc.proto.ReplayPayload;
import dev.fdrepair.rpc.proto.ReplayResult;
import dev.fdrepair.rpc.proto.RoundTotals;
import dev.fdrepair.rpc.proto.WorkerPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Brings all logical workers to the same round after the loss of a node. The lost workers start
 * again on other nodes. The hosts then repeat the rounds, in which a worker that has completed the
 * round stands in with its log, and only the others compute.
 *
 * <p>The survivors' state rests on what the lost workers had sent. So each round's inputs must have
 * their logged digest, or else the job fails. Every host's task runs one instance.
 */
final class Replay {
  private static final byte[] NO_BYTES = {};

  private final NetworkExchange hosts;
  private final List<Integer> nodesByWorker;

  /** The number of rounds that each worker has completed. */
  private final int[] roundCounts;

  /** A worker that has completed the most rounds, and so has the result of each. */
  private final int foremostWorker;

  /** Gathers the positions of the surviving workers, and places the others. Collective. */
  Replay(NetworkExchange hosts, HostContext host, Collection<LogicalExchange> localWorkers) {
    this.hosts = hosts;
    WorkerPositions.Builder local = WorkerPositions.newBuilder();
    for (LogicalExchange worker : localWorkers) {
      local
          .addPositionsBuilder()
          .setWorker(worker.getWorkerIndex())
          .setNode(host.localNode())
          .setRoundCount(worker.getLog().getRoundCount());
    }
    byte[] positions = hosts.reduceAll(local.build().toByteArray(), Bytes::concat);
    int workerCount = host.plan().getWorkerCount();
    nodesByWorker = new ArrayList<>(Collections.nCopies(workerCount, -1));
    roundCounts = new int[workerCount];
    Multiset<Integer> nodes = HashMultiset.create();
    for (WorkerPositions.Position position :
        Messages.parseMessage(WorkerPositions.parser(), UnsafeByteOperations.unsafeWrap(positions))
            .getPositionsList()) {
      nodesByWorker.set(position.getWorker(), position.getNode());
      roundCounts[position.getWorker()] = position.getRoundCount();
      nodes.add(position.getNode());
    }
    for (int worker = 0; worker < workerCount; worker++) {
      if (nodesByWorker.get(worker) < 0) {
        nodesByWorker.set(worker, chooseNode(host.plan(), worker, nodes));
        nodes.add(nodesByWorker.get(worker));
      }
    }
    foremostWorker =
        IntStream.range(0, workerCount)
            .boxed()
            .max(Comparator.comparingInt(worker -> roundCounts[worker]))
            .orElseThrow();
  }

  /** Returns a retryable failure. A new attempt depends on nothing that a worker has sent. */
  static FdRepairException createMismatch(String difference) {
    return new FdRepairException(
        ErrorCode.UNAVAILABLE, "the replay of a lost node differs from its logs: " + difference);
  }

  List<Integer> getNodesByWorker() {
    return nodesByWorker;
  }

  /** Returns the number of rounds that all workers have completed after {@link #repeatRounds}. */
  int getRoundCount() {
    return roundCounts[foremostWorker];
  }

  /** {@code localWorkers} are in order, and include those that have started again. Collective. */
  void repeatRounds(WorkerPlacement placement, List<LogicalExchange> localWorkers) {
    int firstRound = Arrays.stream(roundCounts).min().orElseThrow();
    for (int round = firstRound; round < getRoundCount(); round++) {
      repeatRound(round, placement, localWorkers);
    }
  }

  private static int chooseNode(WorkerPlan plan, int worker, Multiset<Integer> nodes) {
    return plan.nodesByWorker().get(worker).stream()
        .filter(nodes::contains)
        .min(Comparator.comparingInt(nodes::count))
        .orElseThrow(() ->
            new FdRepairException(ErrorCode.UNAVAILABLE, "no node can replay worker " + worker));
  }

  private void repeatRound(
      int round, WorkerPlacement placement, List<LogicalExchange> localWorkers) {
    List<SharedRound.Input> inputs = new ArrayList<>();
    long digest = 0;
    for (LogicalExchange worker : localWorkers) {
      if (computes(worker.getWorkerIndex(), round)) {
        RoundEntry entry = hosts.awaitLocalStep(worker.getEntry());
        digest += entry.digest();
        inputs.add(createInput(worker, round, entry.input().outgoing(), NO_BYTES));
      } else {
        WorkerLog.Round logged = worker.getLog().getRound(round);
        digest += logged.digest();
        byte[] result =
            worker.getWorkerIndex() != foremostWorker
                ? NO_BYTES
                : ReplayResult.newBuilder()
                    .setReduced(UnsafeByteOperations.unsafeWrap(logged.reduced()))
                    .setTotalDigest(logged.totalDigest())
                    .build()
                    .toByteArray();
        inputs.add(createInput(worker, round, logged.outgoing(), result));
      }
    }
    SharedRound.Result shared =
        new SharedRound(hosts, placement, inputs)
            .runRound(RoundTotals.newBuilder().setDigest(digest).build());
    ReplayResult logged =
        Messages.parseMessage(
            ReplayResult.parser(), UnsafeByteOperations.unsafeWrap(shared.reduced()));
    if (shared.totals().getDigest() != logged.getTotalDigest()) {
      throw createMismatch("a worker sends other bytes in round " + round);
    }
    for (int index = 0; index < localWorkers.size(); index++) {
      if (computes(localWorkers.get(index).getWorkerIndex(), round)) {
        completeRound(localWorkers.get(index), shared.incoming()[index], logged);
      }
    }
  }

  /** Each computing receiver gets its payload, and the logged calls of its next interval. */
  private SharedRound.Input createInput(
      LogicalExchange sender, int round, byte[][] payloads, byte[] contribution) {
    var messages = new byte[roundCounts.length][];
    Arrays.setAll(
        messages,
        receiver -> {
          if (!computes(receiver, round)) {
            return NO_BYTES;
          }
          byte[] payload = payloads.length == 0 ? NO_BYTES : payloads[receiver];
          return ReplayPayload.newBuilder()
              .setPayload(UnsafeByteOperations.unsafeWrap(payload))
              .addAllCalls(sender.getLog().listCalls(round + 1, receiver))
              .build()
              .toByteArray();
        });
    return new SharedRound.Input(messages, contribution, Bytes::concat);
  }

  private static void completeRound(
      LogicalExchange worker, byte[][] messages, ReplayResult logged) {
    var incoming = new byte[messages.length][];
    for (int sender = 0; sender < messages.length; sender++) {
      ReplayPayload message =
          Messages.parseMessage(
              ReplayPayload.parser(), UnsafeByteOperations.unsafeWrap(messages[sender]));
      incoming[sender] = message.getPayload().toByteArray();
      worker.getRequests().addLoggedCalls(message.getCallsList());
    }
    worker.completeRound(
        new RoundResult(incoming, logged.getReduced().toByteArray()), logged.getTotalDigest());
  }

  private boolean computes(int worker, int round) {
    return roundCounts[worker] <= round;
  }
}
