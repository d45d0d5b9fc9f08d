package dev.fdrepair.core.env;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Linux's page cache, for which the JDK has no API. */
public final class PageCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageCache.class);
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private PageCache() {}

  /** Returns the memory of the machine or the container that the heap leaves, or half of it. */
  public static long getCapacityBytes() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(totalBytes / 2, totalBytes - Runtime.getRuntime().maxMemory());
  }

  /** Does nothing while half of the memory is free, because the file then displaces no other. */
  static void evictFile(Path file) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    if (!LinuxCalls.isAvailable() || system.getFreeMemorySize() > system.getTotalMemorySize() / 2) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) Functions.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        Functions.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        Functions.CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable failure) {
      LOGGER.warn("Cannot remove {} from the page cache", file, failure);
    }
  }

  private static final class Functions {
    private static final MemoryLayout INT = ValueLayout.JAVA_INT;
    private static final MemoryLayout LONG = ValueLayout.JAVA_LONG;
    static final MethodHandle OPEN =
        LinuxCalls.findFunction("open", FunctionDescriptor.of(INT, ValueLayout.ADDRESS, INT));
    static final MethodHandle ADVISE =
        LinuxCalls.findFunction("posix_fadvise", FunctionDescriptor.ofVoid(INT, LONG, LONG, INT));
    static final MethodHandle CLOSE =
        LinuxCalls.findFunction("close", FunctionDescriptor.ofVoid(INT));
  }
}
