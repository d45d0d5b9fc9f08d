package dev.fdrepair.core.env;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Arrays;

/**
 * Tells Linux which pages of a mapped file to read. By default a page fault reads the device's
 * whole read-ahead window, of up to 8 MiB; see {@code journal/design/page-faults.md}. No result
 * depends on these hints, and they do nothing for other memory or on other systems. Thread-safe.
 */
public final class MappedPages {
  /** The epoch of a process whose pages have all been in memory for a while. */
  public static final int NO_FAULTS = 0;

  private static final boolean IS_AVAILABLE = LinuxCalls.isAvailable();
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int RUSAGE_SELF = 0;
  private static final int RUSAGE_FIELD_COUNT = 18;
  private static final int MAJOR_FAULTS_FIELD = 9;
  private static final int READ_SECTORS_FIELD = 11;
  private static final int SECTOR_BYTES = 512;

  /** Linux truncates a request to the read-ahead window, which by default has this size. */
  private static final long MAX_REQUEST_BYTES = 128 << 10;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_EPOCH = 5;
  private static final int POLLS_AFTER_LAST_FAULT = 100;

  /**
   * Fewer major faults within {@link #POLLS_AFTER_LAST_FAULT} polls start no prefetching. A process
   * whose files are all cached has a few too, and prefetching makes its point reads a tenth slower.
   */
  private static final int MIN_FAULT_COUNT = 32;

  private static final PrefetchBudget BUDGET = new PrefetchBudget();

  private static volatile int faultEpoch = NO_FAULTS;

  private MappedPages() {}

  /** Makes a page fault in {@code mapping} read only its own page. */
  public static void disableReadAhead(MemorySegment mapping) {
    if (IS_AVAILABLE && mapping.isMapped()) {
      Functions.advise(mapping.address(), mapping.byteSize(), MADV_RANDOM);
    }
  }

  /** Starts to read those pages of {@code range} that are not in memory, without waiting. */
  public static void prefetchPages(MemorySegment range) {
    // One test of a long range is several times cheaper than the requests for its cached pages.
    if (IS_AVAILABLE
        && range.isMapped()
        && (range.byteSize() <= MAX_REQUEST_BYTES || !range.isLoaded())) {
      long end = range.address() + range.byteSize();
      for (long start = range.address() & -Functions.PAGE_BYTES;
          start < end;
          start += MAX_REQUEST_BYTES) {
        Functions.advise(start, Math.min(MAX_REQUEST_BYTES, end - start), MADV_WILLNEED);
      }
    }
  }

  /**
   * Returns {@link #NO_FAULTS} while prefetching is useless, and otherwise a number that changes
   * twice per second. A page that was prefetched in an earlier epoch may have been evicted.
   */
  public static int getFaultEpoch() {
    return faultEpoch;
  }

  /**
   * Returns whether a bulk reader should make {@code callCount} calls that each prefetch a page. It
   * should only while the disk is being read in proportion to such calls.
   */
  public static boolean tryAcquirePrefetchCalls(long callCount) {
    return BUDGET.tryAcquireCalls(callCount);
  }

  private static void monitorFaults() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(ValueLayout.JAVA_LONG, RUSAGE_FIELD_COUNT);
      long faultCount = Functions.countMajorFaults(usage);
      long lastFaultPoll = -POLLS_AFTER_LAST_FAULT;
      long[] earlierFaultCounts = new long[POLLS_AFTER_LAST_FAULT];
      Arrays.fill(earlierFaultCounts, faultCount);
      for (long poll = 0; ; poll++) {
        Thread.sleep(POLL_INTERVAL);
        long previousCount = faultCount;
        long previousSectorCount = usage.getAtIndex(ValueLayout.JAVA_LONG, READ_SECTORS_FIELD);
        faultCount = Functions.countMajorFaults(usage);
        // A page that was prefetched in time causes no major fault.
        long readBytes =
            SECTOR_BYTES
                * (usage.getAtIndex(ValueLayout.JAVA_LONG, READ_SECTORS_FIELD)
                    - previousSectorCount);
        BUDGET.startInterval(
            Math.max(faultCount - previousCount, readBytes / Functions.PAGE_BYTES));
        int slot = (int) (poll % POLLS_AFTER_LAST_FAULT);
        if (faultCount > previousCount
            && faultCount - earlierFaultCounts[slot] >= MIN_FAULT_COUNT) {
          lastFaultPoll = poll;
        }
        earlierFaultCounts[slot] = faultCount;
        faultEpoch =
            poll - lastFaultPoll < POLLS_AFTER_LAST_FAULT
                ? 1 + (int) (poll / POLLS_PER_EPOCH)
                : NO_FAULTS;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Its first use starts the monitor, so a process that maps no file has none. */
  private static final class Functions {
    private static final MethodHandle ADVISE =
        LinuxCalls.findFunction(
            "madvise",
            FunctionDescriptor.ofVoid(
                ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
    private static final MethodHandle GET_USAGE =
        LinuxCalls.findFunction(
            "getrusage", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.ADDRESS));
    static final long PAGE_BYTES = readPageSize();

    static {
      Thread.ofPlatform().name("page-fault-monitor").daemon().start(MappedPages::monitorFaults);
    }

    static void advise(long address, long byteCount, int advice) {
      try {
        ADVISE.invokeExact(address, byteCount, advice);
      } catch (Throwable failure) {
        throw wrapFailure("madvise", failure);
      }
    }

    static long countMajorFaults(MemorySegment usage) {
      try {
        GET_USAGE.invokeExact(RUSAGE_SELF, usage);
        return usage.getAtIndex(ValueLayout.JAVA_LONG, MAJOR_FAULTS_FIELD);
      } catch (Throwable failure) {
        throw wrapFailure("getrusage", failure);
      }
    }

    /** An earlier read of an unreadable page can surface here, as an InternalError. */
    private static RuntimeException wrapFailure(String function, Throwable failure) {
      Throwables.throwIfUnchecked(failure);
      return new IllegalStateException("cannot call " + function, failure);
    }

    private static int readPageSize() {
      try {
        return (int)
            LinuxCalls.findFunction("getpagesize", FunctionDescriptor.of(ValueLayout.JAVA_INT))
                .invokeExact();
      } catch (Throwable failure) {
        throw wrapFailure("getpagesize", failure);
      }
    }
  }
}
