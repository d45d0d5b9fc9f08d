package dev.fdrepair.testkit.history;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Alternates each kind of request between several clients, so that each sees the others' writes.
 */
final class MixedHistoryClient implements HistoryClient {
  private final List<HistoryClient> clients;
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicInteger scanCount = new AtomicInteger();

  MixedHistoryClient(List<HistoryClient> clients) {
    this.clients = List.copyOf(clients);
  }

  @Override
  public CompletableFuture<Boolean> writeRow(RowWrite write) {
    return selectClient(writeCount).writeRow(write);
  }

  @Override
  public CompletableFuture<RowState> readRow(int row) {
    return selectClient(readCount).readRow(row);
  }

  @Override
  public CompletableFuture<Map<Integer, RowState>> readRows(List<Integer> rows) {
    return selectClient(readCount).readRows(rows);
  }

  @Override
  public Map<Integer, RowState> scanRows() {
    return selectClient(scanCount).scanRows();
  }

  private HistoryClient selectClient(AtomicInteger requestCount) {
    return clients.get(Math.floorMod(requestCount.getAndIncrement(), clients.size()));
  }
}
