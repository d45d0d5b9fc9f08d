package dev.fdrepair.server.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.copy.RecordCache;
import dev.fdrepair.storage.copy.RowCopy;
import dev.fdrepair.storage.file.FileKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps {@linkplain RowCopy row copies} of the segments that a node leads, while those exceed its
 * page cache and its disk has space to spare. Thread-safe.
 */
final class RowCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowCopies.class);

  /** A table with fewer reads by key is not worth a copy. */
  private static final int MIN_READ_COUNT = 1_000;

  /** Covers a restart, and the return of the leadership. */
  private static final Duration RETENTION = Duration.ofMinutes(10);

  /**
   * For a copy whose segment no local replica has. Covers their start, and may hold a purged row.
   */
  private static final Duration ORPHAN_RETENTION = Duration.ofMinutes(2);

  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

  /** Holds the rows that a nightly pass reads, which are about 3% of a dense node's. */
  private static final int RECORD_CACHE_DIVISOR = 12;

  private final Environment environment;
  private final Disk disk;
  private final Path directory;
  private final long cacheBytes;
  private final Supplier<List<TableStore>> ledStores;
  private final Supplier<List<TableStore>> localStores;
  private final Supplier<RecordCache> recordCache;

  /** By file name. It lacks the file that is being written. */
  @GuardedBy("this")
  private final Map<String, Entry> entries = new TreeMap<>();

  @GuardedBy("this")
  private boolean isDirectoryListed;

  @GuardedBy("this")
  private boolean isBuilding;

  private volatile boolean isBusy;

  @GuardedBy("this")
  private boolean isAwaitingRetry;

  private static final class Entry {
    long lastUseNanos;
    long lastSegmentNanos;
    @Nullable RowCopy copy;

    Entry(long lastUseNanos) {
      this.lastUseNanos = lastUseNanos;
      this.lastSegmentNanos = lastUseNanos;
    }
  }

  private record Source(TableStore store, BaseSegment segment) {}

  RowCopies(
      Environment environment,
      Path directory,
      long cacheBytes,
      Supplier<List<TableStore>> ledStores,
      Supplier<List<TableStore>> localStores) {
    this.localStores = localStores;
    this.environment = environment;
    this.disk = environment.disk();
    this.directory = directory;
    this.cacheBytes = cacheBytes;
    this.ledStores = ledStores;
    recordCache = Suppliers.memoize(() -> new RecordCache(cacheBytes / RECORD_CACHE_DIVISOR));
  }

  /** Whether a copy is being written. It stays true between two consecutive ones. */
  boolean isBusy() {
    return isBusy;
  }

  /**
   * Gives the segments their copies, deletes those that must go, and starts to write a missing one.
   * The owner calls it every few seconds, in a task.
   */
  synchronized void updateCopies() {
    try {
      updateEntries();
    } finally {
      isBusy = isBuilding;
    }
  }

  @GuardedBy("this")
  private void updateEntries() {
    long now = environment.scheduler().getNanoTime();
    if (!isDirectoryListed) {
      disk.listDirectory(directory).forEach(name -> entries.put(name, new Entry(now)));
      isDirectoryListed = true;
    }
    List<Source> sources = new ArrayList<>();
    for (TableStore store : ledStores.get()) {
      store.listLargeSegments().forEach(segment -> sources.add(new Source(store, segment)));
    }
    long segmentBytes = sources.stream().mapToLong(source -> source.segment().getFileBytes()).sum();
    if (segmentBytes > cacheBytes) {
      sources.forEach(source -> attachCopy(source.segment(), now));
    }
    deleteExpiredCopies(now);
    if (entries.isEmpty() && segmentBytes <= cacheBytes) {
      return;
    }
    // A pass's scratch files, an index build and a night each need less than the segments' size.
    long usableBytes = disk.getUsableBytes(requireNonNull(directory.getParent()));
    freeSpace(Math.max(segmentBytes, cacheBytes) - usableBytes);
    if (segmentBytes > cacheBytes && usableBytes > 2 * segmentBytes) {
      findMissingCopy(sources).ifPresent(this::startBuild);
    }
  }

  @GuardedBy("this")
  private void deleteExpiredCopies(long now) {
    if (entries.isEmpty()) {
      return;
    }
    Set<String> currentNames =
        localStores.get().stream()
            .flatMap(store -> store.listLargeSegments().stream())
            .map(RowCopies::getCopyName)
            .collect(Collectors.toSet());
    for (String name : List.copyOf(entries.keySet())) {
      Entry entry = requireNonNull(entries.get(name));
      if (currentNames.contains(name)) {
        entry.lastSegmentNanos = now;
      }
      if (now - entry.lastUseNanos > RETENTION.toNanos()
          || now - entry.lastSegmentNanos > ORPHAN_RETENTION.toNanos()) {
        deleteCopy(name);
      }
    }
  }

  @GuardedBy("this")
  private void attachCopy(BaseSegment segment, long now) {
    String name = getCopyName(segment);
    Entry entry = entries.get(name);
    if (entry == null) {
      return;
    }
    entry.lastUseNanos = now;
    try {
      if (entry.copy == null) {
        entry.copy =
            new RowCopy(disk, directory.resolve(name), segment.getFileName(), recordCache.get());
      }
      if (!entry.copy.isDamaged()) {
        segment.setRowCopy(entry.copy);
        return;
      }
      LOGGER.warn("Deleting the row copy {}, which differs from its segment", name);
    } catch (RuntimeException failure) {
      LOGGER.warn("Deleting the row copy {}: {}", name, failure.getMessage());
    }
    deleteCopy(name);
  }

  /** Deletes copies of at least {@code byteCount}, the least recently used first. */
  @GuardedBy("this")
  private void freeSpace(long byteCount) {
    long remainingBytes = byteCount;
    while (remainingBytes > 0 && !entries.isEmpty()) {
      String name =
          Collections.min(
                  entries.entrySet(),
                  Comparator.comparingLong(entry -> entry.getValue().lastUseNanos))
              .getKey();
      Path path = directory.resolve(name);
      remainingBytes -= disk.exists(path) ? disk.getFileSize(path) : 0;
      deleteCopy(name);
    }
  }

  @GuardedBy("this")
  private void deleteCopy(String name) {
    RowCopy copy = requireNonNull(entries.remove(name)).copy;
    if (copy != null) {
      copy.close();
    }
    disk.deleteRecursively(directory.resolve(name));
  }

  @GuardedBy("this")
  private Optional<Source> findMissingCopy(List<Source> sources) {
    if (isBuilding || isAwaitingRetry) {
      return Optional.empty();
    }
    for (Source source : sources) {
      if (source.store().getReadCount() >= MIN_READ_COUNT
          && !entries.containsKey(getCopyName(source.segment()))
          && source.segment().supportsRowCopy()) {
        return Optional.of(source);
      }
    }
    return Optional.empty();
  }

  @GuardedBy("this")
  private void startBuild(Source source) {
    isBuilding = true;
    String name = getCopyName(source.segment());
    Runnable build =
        () -> {
          disk.createDirectories(directory);
          source.store().writeRowCopy(source.segment(), disk, directory.resolve(name));
        };
    Futures.onCompletion(
        environment.scheduler().startBackgroundTask("row-copy", Executors.callable(build)),
        (_, failure) -> finishBuild(name, failure));
  }

  private synchronized void finishBuild(String name, @Nullable Throwable failure) {
    isBuilding = false;
    if (failure == null) {
      entries.put(name, new Entry(environment.scheduler().getNanoTime()));
      updateCopies();
      return;
    }
    LOGGER.warn("Cannot write the row copy {}: {}", name, failure.getMessage());
    isAwaitingRetry = true;
    environment.scheduler().schedule(RETRY_DELAY, this::allowRetry);
  }

  private synchronized void allowRetry() {
    isAwaitingRetry = false;
  }

  private static String getCopyName(BaseSegment segment) {
    return segment
        .getFileName()
        .replace(FileKind.SEGMENT.getSuffix(), FileKind.ROW_COPY.getSuffix());
  }
}
