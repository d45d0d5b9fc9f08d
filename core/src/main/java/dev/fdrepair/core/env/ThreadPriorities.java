package dev.fdrepair.core.env;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets scheduling priorities, which the JVM's own API does not do on Linux. */
final class ThreadPriorities {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriorities.class);
  private static final int BACKGROUND_NICE_VALUE = 10;
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  private ThreadPriorities() {}

  /**
   * Permanently lowers the priority of the calling thread, and of the threads that it starts. Does
   * nothing on other systems than Linux, where a priority applies to the whole process.
   */
  static void lowerCurrentThreadPriority() {
    if (!LinuxCalls.isAvailable()) {
      return;
    }

    var descriptor =
        FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    try {
      LinuxCalls.findFunction("setpriority", descriptor)
          .invokeExact(PRIO_PROCESS, CALLING_THREAD, BACKGROUND_NICE_VALUE);
    } catch (Throwable failure) {
      LOGGER.warn("Cannot lower the priority of a background thread", failure);
    }
  }
}
