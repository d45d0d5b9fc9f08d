package dev.fdrepair.server.pass;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Environment;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.core.env.ScratchDirectory;
import dev.fdrepair.server.pass.LocalSnapshots.WorkerInput;
import dev.fdrepair.server.pass.proto.PartCopy;
import dev.fdrepair.server.pass.proto.PartDescriptor;
import dev.fdrepair.server.pass.proto.TableInput;
import dev.fdrepair.server.shard.ShardHost;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copies of the parts of each table's retained index, in the subdirectories {@code
 * TABLE_ID.DIRECTORY_ID}. They survive a restart, but are soft state: without them, a pass screens
 * all rows. A job borrows a table's parts, so that nothing deletes them meanwhile. Thread-safe.
 */
public final class RetainedIndexStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedIndexStore.class);
  private static final Pattern DIRECTORY_NAME = Pattern.compile("(.+)\\.[0-9a-f]{16}");
  private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofSeconds(30);

  /** An index keeps its snapshot's files, so one that no job has found useful is deleted. */
  private static final Duration MAX_IDLE_TIME = Duration.ofHours(6);

  /** After a start, a table without rows may only be waiting for its replicas. */
  private static final Duration REPLICA_START_TIMEOUT = Duration.ofMinutes(10);

  private final Environment environment;
  private final Scheduler scheduler;
  private final ShardHost host;
  private final Path directory;
  private final ScratchDirectory scratchDirectory;

  @GuardedBy("this")
  private final Map<Long, StoredParts> partsByTable = new TreeMap<>();

  /** {@code isInherited} until a job borrows the parts that an earlier process has left. */
  private record StoredParts(List<IndexPart> parts, long useNanos, boolean isInherited) {}

  /** A job's exclusive use of a table's parts. Each of its logical workers uses another one. */
  final class Lease {
    private final long tableId;

    @GuardedBy("this")
    private final List<IndexPart> parts = new ArrayList<>();

    private volatile long useNanos = scheduler.getNanoTime();

    private Lease(long tableId, @Nullable StoredParts stored) {
      this.tableId = tableId;
      if (stored != null) {
        parts.addAll(stored.parts);
        useNanos = stored.useNanos;
      }
    }

    synchronized List<IndexPart> listParts() {
      return List.copyOf(parts);
    }

    List<PartCopy> describeCopies() {
      return listParts().stream()
          .map(part ->
              PartCopy.newBuilder()
                  .setPart(part.getDescriptor())
                  .setDirectoryId(parseDirectoryId(part.getDirectory()))
                  .setIsSaved(part.isSaved())
                  .build())
          .toList();
    }

    IndexPart getPart(PartDescriptor descriptor) {
      return listParts().stream()
          .filter(part -> part.getDescriptor().equals(descriptor))
          .findFirst()
          .orElseThrow(() ->
              new FdRepairException(
                  ErrorCode.UNAVAILABLE, "a restarted node has lost its part of the index"));
    }

    /** Postpones the expiry of the parts. */
    void recordUse() {
      useNanos = scheduler.getNanoTime();
    }

    /** Indexes the rows of {@code local}. The old index stays if that fails. Collective. */
    IndexPart buildPart(TableInput input, PartDescriptor descriptor, WorkerInput local) {
      IndexPart part =
          IndexPart.saveRows(environment, createPath(), input, descriptor, local.share());
      try {
        part.buildIndex(local.context(), scratchDirectory.openSpace());
      } catch (RuntimeException | Error failure) {
        releasePart(part);
        throw failure;
      }
      addPart(part);
      deleteParts(other -> other.getDescriptor().getBuildId() != descriptor.getBuildId());
      recordUse();
      return part;
    }

    /** Adds the saved part whose files {@code writer} puts into a new, empty directory. */
    void importPart(Consumer<Path> writer) {
      Path partDirectory = createPath();
      try {
        environment.disk().createDirectories(partDirectory);
        writer.accept(partDirectory);
        addPart(IndexPart.openPart(environment, partDirectory));
      } catch (RuntimeException | Error failure) {
        environment.disk().deleteRecursively(partDirectory);
        throw failure;
      }
    }

    synchronized void deleteParts(Predicate<IndexPart> filter) {
      List<IndexPart> deletedParts = parts.stream().filter(filter).toList();
      parts.removeAll(deletedParts);
      deletedParts.forEach(RetainedIndexStore.this::releasePart);
    }

    /** Returns the name of a copy's directory, on whichever node it is. */
    String getDirectoryName(long directoryId) {
      return tableId + "." + HexFormat.of().toHexDigits(directoryId);
    }

    private Path createPath() {
      return directory.resolve(getDirectoryName(environment.random().nextLong()));
    }

    private synchronized void addPart(IndexPart part) {
      parts.add(part);
    }
  }

  /** Takes ownership of {@code directory}, and deletes the parts that were never saved. */
  public RetainedIndexStore(
      Environment environment, ShardHost host, Path directory, ScratchDirectory scratchDirectory) {
    this.environment = environment;
    this.scheduler = environment.scheduler();
    this.host = host;
    this.directory = directory;
    this.scratchDirectory = scratchDirectory;
    Disk disk = environment.disk();
    ListMultimap<Long, IndexPart> savedParts = MultimapBuilder.treeKeys().arrayListValues().build();
    for (String name : disk.listDirectory(directory)) {
      Path partDirectory = directory.resolve(name);
      Matcher match = DIRECTORY_NAME.matcher(name);
      Long tableId = match.matches() ? Longs.tryParse(match.group(1)) : null;
      try {
        if (tableId != null && disk.exists(partDirectory.resolve(IndexPart.MANIFEST_FILE_NAME))) {
          savedParts.put(tableId, IndexPart.openPart(environment, partDirectory));
          continue;
        }
      } catch (FdRepairException | UncheckedIOException failure) {
        LOGGER.warn(
            "The retained index in {} is unusable: {}", partDirectory, failure.getMessage());
      }
      disk.deleteRecursively(partDirectory);
    }
    for (long tableId : savedParts.keySet()) {
      partsByTable.put(
          tableId, new StoredParts(savedParts.get(tableId), scheduler.getNanoTime(), true));
    }
  }

  Path getDirectory() {
    return directory;
  }

  /**
   * Calls {@code job} with the parts of the table of {@code input}. It deletes those of other rules
   * or columns, and all of them if the job reads damaged data.
   */
  <R> R borrowIndex(TableInput input, Function<Lease, R> job) {
    long tableId = input.getView().getTableId();
    if (input.getHasTrialRules()) {
      return job.apply(new Lease(tableId, null));
    }
    var lease = new Lease(tableId, removeParts(tableId));
    try {
      lease.deleteParts(part -> !part.matchesInput(input));
      return job.apply(lease);
    } catch (RuntimeException | InternalError failure) {
      if (FdRepairException.from(failure).getCode() == ErrorCode.CORRUPT_DATA) {
        lease.deleteParts(_ -> true);
      }
      throw failure;
    } finally {
      if (!lease.listParts().isEmpty()) {
        storeParts(tableId, new StoredParts(lease.listParts(), lease.useNanos, false));
      }
    }
  }

  /**
   * From now on deletes the parts that are idle or precede a purge, or whose table has been
   * dropped.
   */
  public void scheduleExpiry() {
    scheduler.schedule(
        EXPIRY_CHECK_INTERVAL,
        () -> {
          for (long tableId : listTableIds()) {
            Futures.onCompletion(
                host.estimateShardRowCount(tableId),
                (rowCount, failure) -> expireParts(tableId, failure == null && rowCount == 0));
            Futures.logFailure(
                "Deleting an index after a purge",
                host.findPurgeOperationId(tableId)
                    .thenAccept(purgeId -> deletePurgedParts(tableId, purgeId)));
          }
          scheduleExpiry();
        });
  }

  private static long parseDirectoryId(Path partDirectory) {
    String name = partDirectory.toString();
    return HexFormat.fromHexDigitsToLong(name, name.lastIndexOf('.') + 1, name.length());
  }

  private synchronized List<Long> listTableIds() {
    return List.copyOf(partsByTable.keySet());
  }

  private synchronized void expireParts(long tableId, boolean isTableGone) {
    StoredParts stored = partsByTable.get(tableId);
    if (stored == null) {
      return;
    }
    Duration goneTimeout = stored.isInherited ? REPLICA_START_TIMEOUT : Duration.ZERO;
    Duration timeout = isTableGone ? goneTimeout : MAX_IDLE_TIME;
    if (scheduler.getNanoTime() - stored.useNanos >= timeout.toNanos()) {
      partsByTable.remove(tableId);
      stored.parts.forEach(this::releasePart);
    }
  }

  private synchronized void deletePurgedParts(long tableId, long purgeOperationId) {
    StoredParts stored = partsByTable.get(tableId);
    if (stored != null
        && stored.parts.stream().anyMatch(part -> part.precedesPurge(purgeOperationId))) {
      partsByTable.remove(tableId);
      stored.parts.forEach(this::releasePart);
    }
  }

  private synchronized @Nullable StoredParts removeParts(long tableId) {
    return partsByTable.remove(tableId);
  }

  private synchronized void storeParts(long tableId, StoredParts stored) {
    StoredParts replaced = partsByTable.put(tableId, stored);
    if (replaced != null) {
      replaced.parts.forEach(this::releasePart);
    }
  }

  private void releasePart(IndexPart part) {
    scheduler.startDetachedTask("free-index", part::deletePart);
  }
}
