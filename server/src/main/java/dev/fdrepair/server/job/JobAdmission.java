package dev.fdrepair.server.job;

import com.google.common.collect.EvictingQueue;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Progress;
import dev.fdrepair.core.memory.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Lets a coordinator's jobs run concurrently, although each sizes its memory as if it were alone. A
 * job that exceeds the memory beside another one runs alone in its next attempt. Thread-safe.
 */
final class JobAdmission {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_EXCLUSIVE_SERIES_COUNT = 1_024;

  /** The running and the waiting jobs, in order of arrival. */
  private final List<Entry> entries = new ArrayList<>();

  private final Queue<Long> exclusiveSeriesIds = EvictingQueue.create(MAX_EXCLUSIVE_SERIES_COUNT);

  private static final class Entry {
    boolean isExclusive;
    boolean isRunning;
    boolean hasSharedMemory;
  }

  /** Runs {@code job} in its turn. Throws OVERLOADED if it may fit into the memory alone. */
  <R> R runJob(JobAttempt attempt, Supplier<R> job) {
    Entry entry = addEntry(attempt.seriesId());
    try {
      while (!tryStart(entry)) {
        attempt.progressListener().accept(new Progress.Waiting("another job needs the memory"));
        attempt.cancellation().sleep(CHECK_INTERVAL);
      }
      return job.get();
    } catch (FdRepairException failure) {
      if (MemoryBudget.isJobFailure(failure) && tryMakeExclusive(entry, attempt.seriesId())) {
        throw new FdRepairException(
            ErrorCode.OVERLOADED, "concurrent jobs have exceeded the memory budget", failure);
      }
      throw failure;
    } finally {
      removeEntry(entry);
    }
  }

  private synchronized Entry addEntry(long seriesId) {
    var entry = new Entry();
    entry.isExclusive = exclusiveSeriesIds.contains(seriesId);
    entries.add(entry);
    return entry;
  }

  private synchronized boolean tryStart(Entry entry) {
    if (entries.subList(0, entries.indexOf(entry)).stream()
        .anyMatch(earlier -> earlier.isExclusive || entry.isExclusive)) {
      return false;
    }
    for (Entry other : entries) {
      other.hasSharedMemory |= other.isRunning;
      entry.hasSharedMemory |= other.isRunning;
    }
    entry.isRunning = true;
    return true;
  }

  private synchronized boolean tryMakeExclusive(Entry entry, long seriesId) {
    return entry.hasSharedMemory && exclusiveSeriesIds.add(seriesId);
  }

  private synchronized void removeEntry(Entry entry) {
    entries.remove(entry);
  }
}
