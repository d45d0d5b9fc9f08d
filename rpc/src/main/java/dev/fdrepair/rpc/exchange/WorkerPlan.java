package dev.fdrepair.rpc.exchange;

import dev.fdrepair.core.env.ScratchSpace;
import dev.fdrepair.core.exchange.WorkerResources;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Where the logical workers of a job can run. The first three components are equal on all nodes.
 *
 * @param nodesByWorker for each worker the node on which it starts, and then those that can replay
 *     it
 * @param speedsByNode the fastest nodes forward the small rounds
 * @param resources the least of all nodes, at the start of the job
 * @param hedges whether a worker that is late gets a standby, which may replace it
 */
public record WorkerPlan(
    List<List<Integer>> nodesByWorker,
    IntToDoubleFunction speedsByNode,
    WorkerResources resources,
    LogLimits logLimits,
    boolean hedges) {
  /**
   * Where a node keeps what its workers have sent.
   *
   * @param maxHeapBytes for the large rounds, and as much again for the calls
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
