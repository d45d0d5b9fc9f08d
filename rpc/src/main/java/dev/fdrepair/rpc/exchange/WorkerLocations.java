package dev.fdrepair.rpc.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The node of each logical worker, and the nodes that the job has lost. Thread-safe. */
final class WorkerLocations {
  @GuardedBy("this")
  private final Set<Integer> lostNodes = new HashSet<>();

  @GuardedBy("this")
  private List<Integer> nodesByWorker;

  @GuardedBy("this")
  private CompletableFuture<Boolean> nextMove = new CompletableFuture<>();

  WorkerLocations(List<Integer> nodesByWorker) {
    this.nodesByWorker = List.copyOf(nodesByWorker);
  }

  /** Returns the node that runs {@code worker}, or has run it until its loss. */
  synchronized int getNode(int worker) {
    return nodesByWorker.get(worker);
  }

  /** Returns the nodes that run workers, including lost ones, in ascending order. */
  synchronized List<Integer> listNodes() {
    return nodesByWorker.stream().distinct().sorted().toList();
  }

  synchronized boolean isLost(int node) {
    return lostNodes.contains(node);
  }

  synchronized int countLostNodes() {
    return lostNodes.size();
  }

  synchronized void addLostNodes(Collection<Integer> nodes) {
    lostNodes.addAll(nodes);
  }

  /** Completes with the next call of {@link #moveWorkers}. */
  synchronized CompletableFuture<?> getNextMove() {
    return nextMove;
  }

  void moveWorkers(List<Integer> newNodesByWorker) {
    CompletableFuture<Boolean> move;
    synchronized (this) {
      nodesByWorker = List.copyOf(newNodesByWorker);
      move = nextMove;
      nextMove = new CompletableFuture<>();
    }
    move.complete(true);
  }
}
