package dev.fdrepair.testkit.raft;

import com.google.common.reflect.Reflection;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.TimedExecutor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Blocks a node's serial executors, as a slow fsync does, while its network threads keep running.
 */
final class StallingScheduler {
  private final Scheduler delegate;
  private final Queue<Runnable> blockedSubmissions = new ArrayDeque<>();
  private int stallCount;

  StallingScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  Scheduler asScheduler() {
    return Reflection.newProxy(
        Scheduler.class,
        (proxy, method, arguments) -> {
          if (method.getReturnType() == TimedExecutor.class) {
            // The default implementation builds on a serial executor, which the proxy wraps.
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          try {
            Object result = method.invoke(delegate, arguments);
            return result instanceof Executor executor ? wrapExecutor(executor) : result;
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  void stallExecutors(Duration duration) {
    stallCount++;
    delegate.schedule(
        duration,
        () -> {
          stallCount--;
          submitUnlessStalled();
        });
  }

  private Executor wrapExecutor(Executor executor) {
    return action -> {
      blockedSubmissions.add(() -> executor.execute(action));
      submitUnlessStalled();
    };
  }

  private void submitUnlessStalled() {
    while (stallCount == 0 && !blockedSubmissions.isEmpty()) {
      blockedSubmissions.remove().run();
    }
  }
}
