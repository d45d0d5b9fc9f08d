package dev.fdrepair.testkit.sim;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A virtual thread that runs only while the simulation's thread waits for it. */
final class Coroutine {
  private static final ThreadLocal<@Nullable Coroutine> CURRENT = new ThreadLocal<>();

  private final Semaphore resumed = new Semaphore(0);
  private final Semaphore suspended = new Semaphore(0);
  private final Thread thread;
  private boolean isFinished;

  Coroutine(String name, Runnable body) {
    thread = Thread.ofVirtual().name(name).unstarted(() -> runBody(body));
  }

  /** Returns the coroutine of the calling thread, if it has one. */
  static @Nullable Coroutine getCurrent() {
    return CURRENT.get();
  }

  /** Runs the body until it suspends or finishes. */
  void resume() {
    if (isFinished) {
      return;
    }
    if (thread.isAlive()) {
      resumed.release();
    } else {
      thread.start();
    }
    suspended.acquireUninterruptibly();
  }

  /** Returns control to the caller of {@link #resume}. Only the body calls this. */
  void suspend() {
    suspended.release();
    resumed.acquireUninterruptibly();
  }

  private void runBody(Runnable body) {
    CURRENT.set(this);
    try {
      body.run();
    } finally {
      isFinished = true;
      suspended.release();
    }
  }
}
