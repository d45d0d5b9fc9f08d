package dev.fdrepair.bench.job;

import com.google.common.base.Suppliers;
import dev.fdrepair.client.FdRepairClient;
import dev.fdrepair.client.table.Table;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.rpc.ClusterDirectory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one client's share of a {@link RequestPlan} from its construction on. No two clients write
 * the same row, so each can check its own writes. One thread owns the generator.
 */
final class RequestGenerator {
  private final @Nullable SqlRowPool sqlPool;
  private final LiveTraffic traffic;
  private final Supplier<Long> lostWriteCount;
  private final OpenLoopDriver reads;
  private final OpenLoopDriver writes;
  private final Map<String, LatencyWindow> windows = new LinkedHashMap<>();

  RequestGenerator(
      FdRepairClient client, ClusterDirectory cluster, RequestPlan plan, int clientIndex) {
    Scheduler scheduler = client.getEnvironment().scheduler();
    int clientCount = plan.clientCount();
    Table table = client.openTable(plan.table());
    this.sqlPool =
        plan.usesSql()
            ? new SqlRowPool(cluster, plan.table(), table.getSchema().getColumnName(0), clientIndex)
            : null;
    this.traffic = new LiveTraffic(table, WorkloadOptions.createWorkload(plan.workload()), sqlPool);
    this.lostWriteCount = Suppliers.memoize(traffic::countLostWrites);
    this.reads =
        new OpenLoopDriver(
            scheduler, (plan.readRate() + clientIndex) / clientCount, traffic::sendRead);
    this.writes =
        new OpenLoopDriver(
            scheduler,
            (plan.writeRate() + clientIndex) / clientCount,
            () -> traffic.sendWrite(rowId -> rowId % clientCount == clientIndex));
  }

  /** Records the later requests under {@code period}, unless that period has started before. */
  void startPeriod(String period) {
    windows.computeIfAbsent(period + "_reads", _ -> reads.startWindow());
    windows.computeIfAbsent(period + "_writes", _ -> writes.startWindow());
  }

  /** Stops sending, and returns when every request has completed. */
  void stopAndDrain() {
    reads.stopAndDrain();
    writes.stopAndDrain();
    if (sqlPool != null) {
      sqlPool.close();
    }
  }

  /** Returns the latencies by period and kind of request, in order of time. */
  Map<String, LatencyWindow> getWindows() {
    return windows;
  }

  /** The first call, after {@link #stopAndDrain}, reads the written rows. */
  long countLostWrites() {
    return lostWriteCount.get();
  }
}
