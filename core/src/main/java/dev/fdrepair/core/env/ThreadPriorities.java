package dev.fdrepair.core.env;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.fdrepair.core.FdRepairException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets scheduling priorities, which the JVM's own API does not do on Linux. */
public final class ThreadPriorities {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final int BACKGROUND_NICE_VALUE = 10;
  private static final int PRIO_PROCESS = 0;
  static final int CALLING_THREAD = 0;
  static final int MAX_NICE_VALUE = 19;

  private ThreadPriorities() {}

  /**
   * Permanently lowers the priority of the calling thread, and of the threads that it starts. Does
   * nothing on other systems than Linux, where a priority applies to the whole process.
   */
  static void lowerCurrentThreadPriority() {
    if (LinuxCalls.isAvailable()) {
      var _ = trySetNiceValue(CALLING_THREAD, BACKGROUND_NICE_VALUE);
      TimeSlices.restoreCurrentSlice();
    }
  }

  /** Whether the calling thread runs a {@link Scheduler}'s background tasks. */
  public static boolean isBackgroundThread() {
    return Thread.currentThread() instanceof ThreadScheduler.BackgroundThread;
  }

  /** Returns the kernel's id of the calling platform thread, or -1 if that is unknown. */
  public static int getCurrentThreadId() {
    try {
      return Integer.parseInt(
          Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString());
    } catch (IOException _) {
      return -1;
    }
  }

  /** Lets the thread with the {@link #getCurrentThreadId id} run mostly on idle cores. */
  public static void minimizePriority(int threadId) {
    if (threadId > 0 && LinuxCalls.isAvailable()) {
      var _ = trySetNiceValue(threadId, MAX_NICE_VALUE);
    }
  }

  /** Returns false if the thread has ended, or the process may not raise its priority. */
  static boolean trySetNiceValue(int threadId, int value) {
    var descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    try {
      MethodHandle function = LinuxCalls.findFunction("setpriority", descriptor);
      return (int) function.invokeExact(PRIO_PROCESS, threadId, value) == 0;
    } catch (Throwable failure) {
      LOGGER.warn("Cannot set the priority of a thread", failure);
      return false;
    }
  }

  static int getNiceValue(int threadId) {
    var descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT);
    try {
      return (int)
          LinuxCalls.findFunction("getpriority", descriptor).invokeExact(PRIO_PROCESS, threadId);
    } catch (Throwable failure) {
      throw FdRepairException.from(failure);
    }
  }
}
