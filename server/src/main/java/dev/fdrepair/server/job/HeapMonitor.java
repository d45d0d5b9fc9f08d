package dev.fdrepair.server.job;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.management.ListenerNotFoundException;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/**
 * Aborts a node's jobs when the measured heap is nearly full. Reservations are estimates, and a job
 * is the only consumer whose error grows with the table. It runs on the JVM's notification thread.
 */
public final class HeapMonitor implements NotificationListener, AutoCloseable {
  private static final String FULL_COLLECTION_ACTION = "end of major GC";
  private static final double MAX_LIVE_SHARE = 0.8;

  /** The serial collector's old generation, which must hold the live objects, is smaller. */
  private static final double MAX_OLD_GENERATION_SHARE = 0.95;

  /** Above this share after a partial collection, a full one determines how much of it is live. */
  private static final double MAX_USED_SHARE = 0.88;

  private final WorkerService workers;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final List<NotificationEmitter> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .map(NotificationEmitter.class::cast)
          .toList();
  private final Set<String> heapPoolNames =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .map(MemoryPoolMXBean::getName)
          .collect(Collectors.toSet());

  private final double maxLiveBytes;

  private HeapMonitor(WorkerService workers) {
    long oldGenerationBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> heapPoolNames.contains(pool.getName()))
            .mapToLong(pool -> pool.getUsage().getMax())
            .max()
            .orElseThrow();
    this.maxLiveBytes =
        Math.min(MAX_LIVE_SHARE * heapBytes, MAX_OLD_GENERATION_SHARE * oldGenerationBytes);
    this.workers = workers;
  }

  public static HeapMonitor start(WorkerService workers) {
    var monitor = new HeapMonitor(workers);
    monitor.collectors.forEach(collector -> collector.addNotificationListener(monitor, null, null));
    return monitor;
  }

  @Override
  public void handleNotification(Notification notification, Object handback) {
    var collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    long usedBytes =
        collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> heapPoolNames.contains(pool.getKey()))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    if (usedBytes <= maxLiveBytes || !workers.hasRunningWorker()) {
      return;
    }
    Runtime runtime = Runtime.getRuntime();
    if (collection.getGcAction().equals(FULL_COLLECTION_ACTION)) {
      workers.abortWorkers(
          MemoryBudget.createJobFailure(
              "%d MiB of a node's heap of %d MiB are in use"
                  .formatted(usedBytes >> 20, heapBytes >> 20)));
    } else if (Math.min(usedBytes, runtime.totalMemory() - runtime.freeMemory())
        > MAX_USED_SHARE * heapBytes) {
      System.gc();
    }
  }

  @Override
  public void close() {
    try {
      for (NotificationEmitter collector : collectors) {
        collector.removeNotificationListener(this);
      }
    } catch (ListenerNotFoundException failure) {
      throw FdRepairException.from(failure);
    }
  }
}
