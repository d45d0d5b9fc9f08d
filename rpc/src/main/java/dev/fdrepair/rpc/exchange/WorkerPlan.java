package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.env.ScratchSpace;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToDoubleFunction;

/**
 * Where the logical workers of a job can run. The first two components are equal on all nodes.
 *
 * @param nodesByWorker for each worker the node on which it starts, and then those that can replay
 *     it
 * @param speedsByNode the fastest nodes forward the small rounds
 * @param slowdownTest blocks briefly, and returns whether this node's machine has become slow
 */
public record WorkerPlan(
    List<List<Integer>> nodesByWorker,
    IntToDoubleFunction speedsByNode,
    LogLimits logLimits,
    BooleanSupplier slowdownTest) {
  /**
   * Where each worker keeps what it has sent.
   *
   * @param maxHeapBytes for its large rounds, and as much again for its calls
   * @param space takes the further rounds. It may refuse them.
   */
  public record LogLimits(long maxHeapBytes, ScratchSpace space) {
    /** The workers keep nothing, so the loss of a node fails the job. */
    public static final LogLimits NONE = new LogLimits(0, ScratchSpace.HEAP);
  }

  int getWorkerCount() {
    return nodesByWorker.size();
  }

  int getInitialNode(int worker) {
    return nodesByWorker.get(worker).getFirst();
  }
}
