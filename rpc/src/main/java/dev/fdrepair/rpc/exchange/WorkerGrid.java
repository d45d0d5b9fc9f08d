package dev.fdrepair.rpc.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Arranges n workers in rows of about √n. A payload travels along the sender's row to the
 * receiver's column, then along that column, so a worker sends about 2√n messages per round.
 *
 * @param sendersByRelay the senders whose payloads each worker forwards, in ascending order
 */
record WorkerGrid(int workerCount, int columnCount, List<List<Integer>> sendersByRelay) {
  static WorkerGrid create(int workerCount) {
    List<List<Integer>> sendersByRelay =
        Stream.<List<Integer>>generate(ArrayList::new).limit(workerCount).toList();
    var grid = new WorkerGrid(workerCount, (int) Math.ceil(Math.sqrt(workerCount)), sendersByRelay);
    for (int sender = 0; sender < workerCount; sender++) {
      for (int column = 0; column < grid.columnCount; column++) {
        sendersByRelay.get(grid.getRelay(sender, column)).add(sender);
      }
    }
    return grid;
  }

  /** Returns the worker that forwards the payloads of {@code sender} to {@code column}. */
  int getRelay(int sender, int column) {
    int relay = sender - getColumn(sender) + column;
    if (relay < workerCount) {
      return relay;
    }
    // The last row is incomplete. Its workers spread their payloads over the complete rows.
    int completeRowCount = workerCount / columnCount;
    return getColumn(sender) % completeRowCount * columnCount + column;
  }

  int getColumn(int worker) {
    return worker % columnCount;
  }

  /** Returns the workers of {@code column} in ascending order. */
  int[] getColumnWorkers(int column) {
    return IntStream.iterate(column, worker -> worker < workerCount, worker -> worker + columnCount)
        .toArray();
  }
}
