package dev.fdrepair.rpc.exchange;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.rpc.proto.HostPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The node of each logical worker's primary instance, in one epoch of a {@link Membership}. It is a
 * function of the positions that the nodes report, and so equal on all of them.
 *
 * @param liveNodes ascending. Those without a worker are <em>spares</em>, and join no round.
 * @param generations for each worker, the epoch in which its instance became the primary
 * @param firstRound the earliest round that any host has not completed
 * @param resultNode one that has the results of all earlier rounds, preferably the local one
 */
record WorkerAssignment(
    int epoch,
    List<Integer> liveNodes,
    List<Integer> nodesByWorker,
    List<Integer> generations,
    int firstRound,
    int resultNode) {

  static WorkerAssignment createInitial(WorkerPlan plan, List<Integer> nodes, int localNode) {
    return new WorkerAssignment(
        0,
        nodes,
        plan.nodesByWorker().stream().map(List::getFirst).toList(),
        Collections.nCopies(plan.getWorkerCount(), 0),
        0,
        localNode);
  }

  /** Returns a worker that none of the nodes of {@code positions} can run. */
  static OptionalInt findUnplaceableWorker(WorkerPlan plan, List<HostPosition> positions) {
    Set<Integer> nodes = Set.copyOf(Lists.transform(positions, HostPosition::getNode));
    return IntStream.range(0, plan.getWorkerCount())
        .filter(worker -> Collections.disjoint(nodes, plan.nodesByWorker().get(worker)))
        .findFirst();
  }

  /** Moves the workers that have a ready standby, and places those that have no primary. */
  static WorkerAssignment fromPositions(
      WorkerPlan plan, int epoch, List<HostPosition> positions, int localNode) {
    List<Integer> nodesByWorker = new ArrayList<>(Collections.nCopies(plan.getWorkerCount(), -1));
    List<Integer> generations = new ArrayList<>(nodesByWorker);
    for (HostPosition host : positions) {
      // Two hosts claim a worker if only one of them has completed the previous epoch's round.
      host.getGenerationsByWorkerMap()
          .forEach((worker, generation) -> {
            if (generation > generations.get(worker)) {
              nodesByWorker.set(worker, host.getNode());
              generations.set(worker, generation);
            }
          });
    }
    for (HostPosition host : positions) {
      for (int worker : host.getReadyStandbysList()) {
        nodesByWorker.set(worker, host.getNode());
        generations.set(worker, epoch);
      }
    }
    Map<Integer, HostPosition> hostsByNode = Maps.uniqueIndex(positions, HostPosition::getNode);
    for (int worker = 0; worker < plan.getWorkerCount(); worker++) {
      if (nodesByWorker.get(worker) < 0) {
        nodesByWorker.set(worker, chooseNode(plan, worker, hostsByNode, nodesByWorker));
        generations.set(worker, epoch);
      }
    }
    HostPosition resultHost =
        Collections.max(
            positions,
            Comparator.comparingInt(HostPosition::getResultCount)
                .thenComparing(host -> nodesByWorker.contains(host.getNode()))
                .thenComparing(host -> host.getNode() == localNode));
    int firstRound =
        positions.stream()
            .filter(HostPosition::hasNextRound)
            .mapToInt(HostPosition::getNextRound)
            .min()
            .orElse(0);
    // An instance can repeat only its last round. A node that was cut off may rejoin with older
    // ones.
    if (positions.stream().anyMatch(host -> host.getNextRound() > firstRound + 1)) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE, "a node has rejoined with the workers of round " + firstRound);
    }
    if (firstRound > resultHost.getResultCount()) {
      throw new FdRepairException(ErrorCode.UNAVAILABLE, "no node has logged all rounds");
    }
    return new WorkerAssignment(
        epoch,
        List.copyOf(hostsByNode.keySet()),
        List.copyOf(nodesByWorker),
        List.copyOf(generations),
        firstRound,
        resultHost.getNode());
  }

  int getNode(int worker) {
    return nodesByWorker.get(worker);
  }

  int getGeneration(int worker) {
    return generations.get(worker);
  }

  /** Returns the nodes that have workers, in ascending order. */
  List<Integer> listHostNodes() {
    return nodesByWorker.stream().distinct().sorted().toList();
  }

  List<Integer> listSpareNodes() {
    return List.copyOf(
        Sets.difference(ImmutableSet.copyOf(liveNodes), ImmutableSet.copyOf(nodesByWorker)));
  }

  WorkerPlacement createPlacement() {
    List<Integer> hosts = listHostNodes();
    return new WorkerPlacement(
        Lists.transform(nodesByWorker, node -> Collections.binarySearch(hosts, node)),
        hosts.size());
  }

  private static int chooseNode(
      WorkerPlan plan,
      int worker,
      Map<Integer, HostPosition> hostsByNode,
      List<Integer> nodesByWorker) {
    return plan.nodesByWorker().get(worker).stream()
        .map(hostsByNode::get)
        .filter(Objects::nonNull)
        .min(
            Comparator.comparing((HostPosition host) -> !host.getStandbysList().contains(worker))
                .thenComparingDouble(host ->
                    (Collections.frequency(nodesByWorker, host.getNode()) + 1)
                        / plan.speedsByNode().applyAsDouble(host.getNode())))
        .orElseThrow()
        .getNode();
  }
}
