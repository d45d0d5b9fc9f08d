package dev.fdrepair.rpc.exchange;

import java.util.List;

/** The workers of one exchange, as seen by worker {@code localIndex}. They form a ring. */
record WorkerGroup(long exchangeId, List<Integer> nodeIds, int localIndex) {
  int getWorkerCount() {
    return nodeIds.size();
  }

  /** Returns the index of the worker {@code distance} positions after the local one. */
  int getPeerIndex(int distance) {
    return Math.floorMod(localIndex + distance, nodeIds.size());
  }
}
