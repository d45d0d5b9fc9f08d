package dev.fdrepair.rpc.exchange;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.stream.IntStream;

/** The logical workers of each host. A host is a worker index of a {@link NetworkExchange}. */
final class WorkerPlacement {
  private final List<ImmutableIntArray> workersByHost;

  WorkerPlacement(List<Integer> hostsByWorker, int hostCount) {
    List<ImmutableIntArray.Builder> builders =
        IntStream.range(0, hostCount).mapToObj(_ -> ImmutableIntArray.builder()).toList();
    for (int worker = 0; worker < hostsByWorker.size(); worker++) {
      builders.get(hostsByWorker.get(worker)).add(worker);
    }
    workersByHost = builders.stream().map(ImmutableIntArray.Builder::build).toList();
  }

  int getHostCount() {
    return workersByHost.size();
  }

  /** Returns the logical workers of {@code host}, ascending. */
  ImmutableIntArray getWorkers(int host) {
    return workersByHost.get(host);
  }
}
