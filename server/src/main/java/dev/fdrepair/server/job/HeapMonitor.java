package dev.fdrepair.server.job;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.management.ListenerNotFoundException;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/**
 * Reports a heap that is nearly full of live objects, in case a job's reservations are far too low.
 * It only observes the full collections that the JVM has chosen to run, so it causes no pause and
 * counts no garbage. It runs on the JVM's notification thread.
 */
public final class HeapMonitor implements NotificationListener, AutoCloseable {
  private static final String FULL_COLLECTION_ACTION = "end of major GC";
  private static final double MAX_LIVE_SHARE = 0.8;

  /** The serial collector's old generation, which must hold the live objects, is smaller. */
  private static final double MAX_OLD_GENERATION_SHARE = 0.95;

  private final Consumer<FdRepairException> listener;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final List<NotificationEmitter> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .map(NotificationEmitter.class::cast)
          .toList();
  private final Set<String> heapPoolNames =
      streamHeapPools().map(MemoryPoolMXBean::getName).collect(Collectors.toSet());

  private final long maxLiveBytes;

  private HeapMonitor(long maxLiveBytes, Consumer<FdRepairException> listener) {
    this.maxLiveBytes = maxLiveBytes;
    this.listener = listener;
  }

  /** Starts a monitor that aborts the running {@code workers}. */
  public static HeapMonitor start(WorkerService workers) {
    long oldGenerationBytes =
        streamHeapPools().mapToLong(pool -> pool.getUsage().getMax()).max().orElseThrow();
    return start(
        (long)
            Math.min(
                MAX_LIVE_SHARE * Runtime.getRuntime().maxMemory(),
                MAX_OLD_GENERATION_SHARE * oldGenerationBytes),
        failure -> {
          if (workers.hasRunningWorker()) {
            workers.abortWorkers(failure);
          }
        });
  }

  static HeapMonitor start(long maxLiveBytes, Consumer<FdRepairException> listener) {
    var monitor = new HeapMonitor(maxLiveBytes, listener);
    monitor.collectors.forEach(collector -> collector.addNotificationListener(monitor, null, null));
    return monitor;
  }

  @Override
  public void handleNotification(Notification notification, Object handback) {
    var collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    if (!collection.getGcAction().equals(FULL_COLLECTION_ACTION)) {
      return;
    }
    long usedBytes =
        collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> heapPoolNames.contains(pool.getKey()))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    if (usedBytes > maxLiveBytes) {
      listener.accept(
          MemoryBudget.createJobFailure(
              "%d MiB of a node's heap of %d MiB are in use"
                  .formatted(usedBytes >> 20, heapBytes >> 20)));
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

  private static Stream<MemoryPoolMXBean> streamHeapPools() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP);
  }
}
