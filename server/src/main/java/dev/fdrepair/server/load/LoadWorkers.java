package dev.fdrepair.server.load;

import dev.fdrepair.storage.segment.SegmentLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that write one shard's rows of a load. It starts with one worker. A large load
 * gets more while the node has idle cores and memory, each of which writes segments of its own.
 * Thread-safe.
 */
final class LoadWorkers {
  private final LoadContext context;
  private final SegmentLimits segmentLimits;
  private final Supplier<@Nullable ShardRowSink> sinkFactory;
  private final Consumer<RuntimeException> onFailure;
  private final List<Worker> workers = new ArrayList<>();
  private final Queue<Consumer<ShardRowSink>> tasks = new ArrayDeque<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private boolean isFinishing;
  private int endedWorkerCount;

  private static final class Worker {
    final Executor executor;
    final ShardRowSink sink;
    boolean isIdle = true;

    Worker(Executor executor, ShardRowSink sink) {
      this.executor = executor;
      this.sink = sink;
    }
  }

  /** {@code sinkFactory} returns the sink of a further worker, or null if memory is short. */
  LoadWorkers(
      LoadContext context,
      SegmentLimits segmentLimits,
      ShardRowSink firstSink,
      Supplier<@Nullable ShardRowSink> sinkFactory,
      Consumer<RuntimeException> onFailure) {
    this.context = context;
    this.segmentLimits = segmentLimits;
    this.sinkFactory = sinkFactory;
    this.onFailure = onFailure;
    context.workerCount().incrementAndGet();
    addWorker(firstSink);
  }

  /** Returns false, and ignores {@code task}, after {@link #finish}. */
  synchronized boolean trySubmitTask(Consumer<ShardRowSink> task) {
    if (isFinishing) {
      return false;
    }
    tasks.add(task);
    workers.stream().filter(worker -> worker.isIdle).findFirst().ifPresent(this::wakeWorker);
    return true;
  }

  /**
   * Completes, also after a failure, once all tasks have run and the workers have written their
   * last segments.
   */
  synchronized CompletableFuture<Boolean> finish() {
    if (!isFinishing) {
      isFinishing = true;
      workers.stream().filter(worker -> worker.isIdle).forEach(this::wakeWorker);
    }
    return completion;
  }

  synchronized long getRowCount() {
    return workers.stream().mapToLong(worker -> worker.sink.getRowCount()).sum();
  }

  /** Valid once {@link #finish} has completed. */
  synchronized boolean dependsOnStoredRows() {
    return workers.stream().anyMatch(worker -> worker.sink.dependsOnStoredRows());
  }

  private void addWorker(ShardRowSink sink) {
    workers.add(new Worker(context.getScheduler().createBackgroundExecutor("load-worker"), sink));
  }

  private void wakeWorker(Worker worker) {
    worker.isIdle = false;
    worker.executor.execute(() -> runNextTask(worker));
  }

  private void runNextTask(Worker worker) {
    Consumer<ShardRowSink> task;
    synchronized (this) {
      task = tasks.poll();
      if (task == null && !isFinishing) {
        worker.isIdle = true;
        return;
      }
      addWorkerIfUseful();
    }
    try {
      if (task == null) {
        worker.sink.flushRows();
      } else {
        task.accept(worker.sink);
      }
    } catch (RuntimeException failure) {
      onFailure.accept(failure);
    }
    if (task == null) {
      endWorker(worker);
    } else {
      worker.executor.execute(() -> runNextTask(worker));
    }
  }

  /** Each worker ends with a partial segment, so a small load keeps one. */
  private void addWorkerIfUseful() {
    if (tasks.isEmpty()
        || getRowCount() < (long) workers.size() * segmentLimits.maxRowCount() / 2) {
      return;
    }
    ShardRowSink sink =
        context.workerCount().incrementAndGet() <= context.getScheduler().getParallelism()
            ? sinkFactory.get()
            : null;
    if (sink == null) {
      context.workerCount().decrementAndGet();
    } else {
      addWorker(sink);
      wakeWorker(workers.getLast());
    }
  }

  private void endWorker(Worker worker) {
    worker.sink.releaseMemory();
    context.workerCount().decrementAndGet();
    synchronized (this) {
      if (++endedWorkerCount < workers.size()) {
        return;
      }
    }
    completion.complete(true);
  }
}
