package dev.fdrepair.core.env;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.FdRepairException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the kernel for short time slices. From Linux 6.12 on, a thread with a shorter slice preempts
 * the running one when it wakes, instead of waiting for up to 4 ms whatever its nice value. A write
 * wakes about ten threads, and a garbage collection several. A thread's share of the CPU time stays
 * the same, and older kernels ignore the request. See journal/design/merge-latency.md.
 */
public final class TimeSlices {
  static final Duration SHORT_SLICE = Duration.ofNanos(300_000);

  /** Selects the kernel's default. */
  private static final long DEFAULT_SLICE_NANOS = 0;

  // The first version of struct sched_attr.
  private static final long ATTRIBUTE_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;

  /** The C library has no such function before glibc 2.41. That of sched_getattr is the next. */
  private static final @Nullable Long SCHED_SETATTR_NUMBER =
      Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

  private static final Supplier<MethodHandle> SYSCALL =
      Suppliers.memoize(() ->
          LinuxCalls.findFunction(
              "syscall",
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1)));

  private static volatile boolean isShortened;

  private TimeSlices() {}

  /** Shortens the slices of all threads but the compilers'. New threads inherit their slices. */
  public static void shortenProcessSlices() {
    if (LinuxCalls.isAvailable()) {
      isShortened = true;
      for (int threadId : CompilerPriority.listThreadIds("(?!C[12] Compiler)")) {
        setSlice(threadId, SHORT_SLICE.toNanos());
      }
    }
  }

  /** Gives the calling thread the default slice, so that the others preempt it. */
  static void restoreCurrentSlice() {
    if (isShortened) {
      setSlice(ThreadPriorities.CALLING_THREAD, DEFAULT_SLICE_NANOS);
    }
  }

  /** Returns 0 if the kernel reports no slice. */
  static long getSliceNanos(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = readAttributes(arena, threadId);
      return attributes == null ? 0 : attributes.get(JAVA_LONG, RUNTIME_OFFSET);
    }
  }

  /** A thread that has ended or has another policy, and a refusal, leave the slice as it is. */
  private static void setSlice(int threadId, long sliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = readAttributes(arena, threadId);
      if (SCHED_SETATTR_NUMBER != null
          && attributes != null
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        var _ = callKernel(SCHED_SETATTR_NUMBER, threadId, attributes, /* sizeOrFlags= */ 0);
      }
    }
  }

  private static @Nullable MemorySegment readAttributes(Arena arena, int threadId) {
    MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
    return SCHED_SETATTR_NUMBER != null
            && callKernel(SCHED_SETATTR_NUMBER + 1, threadId, attributes, ATTRIBUTE_BYTES) == 0
        ? attributes
        : null;
  }

  private static long callKernel(
      long number, long threadId, MemorySegment attributes, long sizeOrFlags) {
    try {
      return (long) SYSCALL.get().invokeExact(number, threadId, attributes, sizeOrFlags, 0L);
    } catch (Throwable failure) {
      throw FdRepairException.from(failure);
    }
  }
}
