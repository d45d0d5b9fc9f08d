package dev.fdrepair.rpc.exchange;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToDoubleFunction;

/**
 * Where the logical workers of a job can run. It is equal on all nodes, except for {@code
 * maxLogBytes} and {@code slowdownTest}.
 *
 * @param nodesByWorker for each worker the node on which it starts, and then those that can replay
 *     it
 * @param speedsByNode the fastest nodes forward the small rounds
 * @param maxLogBytes the heap that one worker's sent messages may occupy. Beyond it, and with 0,
 *     the loss of a node fails the job.
 * @param slowdownTest blocks briefly, and returns whether this node's machine has become slow
 */
public record WorkerPlan(
    List<List<Integer>> nodesByWorker,
    IntToDoubleFunction speedsByNode,
    long maxLogBytes,
    BooleanSupplier slowdownTest) {
  int getWorkerCount() {
    return nodesByWorker.size();
  }

  int getInitialNode(int worker) {
    return nodesByWorker.get(worker).getFirst();
  }
}
