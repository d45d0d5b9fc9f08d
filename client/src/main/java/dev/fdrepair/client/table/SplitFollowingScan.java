package dev.fdrepair.client.table;

import dev.fdrepair.client.table.proto.ScanPage;
import dev.fdrepair.client.table.proto.ScanRequest;
import dev.fdrepair.client.table.proto.ViewSelector;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShardScan} that reads the shard's children if a split has divided the snapshot of a pass
 * among them. Not thread-safe.
 */
final class SplitFollowingScan {
  private final TableContext table;
  private final MemoryAccount memory;

  /** The first is that of {@link #scan}. */
  private final Deque<ScanRequest> requests = new ArrayDeque<>();

  private ShardScan scan;
  private boolean hasFinishedChild;

  SplitFollowingScan(TableContext table, ScanRequest request, MemoryAccount memory) {
    this.table = table;
    this.memory = memory;
    requests.add(request);
    scan = new ShardScan(table, request, memory);
  }

  /** See {@link ShardScan#readPage}. */
  @Nullable ScanPage readPage(long startNanos) {
    while (true) {
      try {
        ScanPage page = scan.readPage(startNanos);
        if (page != null || requests.size() == 1) {
          return page;
        }
        requests.removeFirst();
        hasFinishedChild = true;
      } catch (FdRepairException failure) {
        if (!TableContext.isSplit(failure)
            || !TableView.isPassSnapshot(requests.getFirst().getView())) {
          throw failure;
        }
        replaceFirstRequestByChildren();
      }
      scan.close();
      scan = new ShardScan(table, requests.getFirst(), memory);
    }
  }

  /** See {@link ShardScan#hasStarted}. */
  boolean hasStarted() {
    return hasFinishedChild || scan.hasStarted();
  }

  void close() {
    scan.close();
  }

  private void replaceFirstRequestByChildren() {
    TableContext outdated = table.withShardCount(requests.getFirst().getView().getShardCount());
    var _ = table.awaitPage(TableContext.fetchSplits(List.of(outdated)));
    int shardCount = outdated.withKnownShardCount().getShardCount();
    int factor = shardCount / outdated.getShardCount();
    ScanRequest parent = requests.removeFirst();
    ViewSelector view = parent.getView().toBuilder().setShardCount(shardCount).build();
    for (int child = factor - 1; child >= 0; child--) {
      requests.addFirst(
          parent.toBuilder().setShard(factor * parent.getShard() + child).setView(view).build());
    }
  }
}
