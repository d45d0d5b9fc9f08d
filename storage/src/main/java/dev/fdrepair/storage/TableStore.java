package dev.fdrepair.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.FormatVersion;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.env.Disk;
import dev.fdrepair.core.env.Futures;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.change.RowChangeLog;
import dev.fdrepair.storage.compaction.BackgroundJob;
import dev.fdrepair.storage.compaction.CompactionStep;
import dev.fdrepair.storage.compaction.LogMaintenance;
import dev.fdrepair.storage.compaction.OverlayTrimmer;
import dev.fdrepair.storage.copy.RowCopy;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.LogArchive;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.merge.CommitValues;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.Memtable;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.merge.SegmentListReader;
import dev.fdrepair.storage.proto.OpenCompaction;
import dev.fdrepair.storage.proto.RepairMarker;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.row.RowCells;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.state.LiveTable;
import dev.fdrepair.storage.state.ManifestReader;
import dev.fdrepair.storage.state.ManifestWriter;
import dev.fdrepair.storage.state.OperationState;
import dev.fdrepair.storage.state.TableState;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table's rows, snapshots and rewrite logs on one shard replica.
 *
 * <p>The shard's state machine calls the mutators in log order, with positive positions that never
 * decrease; a marker and a commit each have a position of their own. The result of every read is a
 * function of those calls alone. No mutator does work proportional to a patch, a load or the table.
 * The store has no log of its own: after a restart the caller restores a checkpoint and repeats the
 * later calls.
 *
 * <p>Thread-safe. A method that reads a damaged file throws a {@code CorruptFileException}. The
 * caller holds a {@code MappingReclaimer.Lease} from before it opens a snapshot or a log until it
 * has read or pinned it.
 */
public final class TableStore implements AutoCloseable {
  /** The memtables of all tables of a shard may be as large as those of this many tables. */
  private static final int MAX_FULL_MEMTABLE_COUNT = 4;

  /** Covers the start of a scheduler's next command. */
  private static final Duration NEXT_LOAD_DELAY = Duration.ofSeconds(3);

  private final TableFiles files;
  private final List<Consumer<CommitValues>> commitListeners = new CopyOnWriteArrayList<>();
  private final StoreHost host;
  private final TableState state;
  private final LogMaintenance logMaintenance;
  private final CompactionStep compactionStep;
  private final BackgroundJob compaction;
  private final List<BackgroundJob> jobs;
  private final Executor flushExecutor;
  private final LongAdder readCount = new LongAdder();

  /** Guarded by the store's lock. */
  private boolean isClosed;

  private TableStore(TableFiles files, StoreHost host, TableState state) {
    this.files = files;
    this.host = host;
    this.state = state;
    this.logMaintenance = new LogMaintenance(files, state);
    this.compactionStep = new CompactionStep(files, host, state);
    this.compaction = new BackgroundJob("compaction", files, host, state, compactionStep);
    this.jobs =
        List.of(
            compaction,
            new BackgroundJob("log-maintenance", files, host, state, logMaintenance),
            new BackgroundJob(
                "log-deletion", files, host, state, new OverlayTrimmer(files, state)));
    this.flushExecutor = files.getScheduler().createSerialExecutor("memtable-flush");
    files.getCache().setReferences(state::collectMappedFileNames);
    startDueWork();
  }

  /** Returns an empty table with the table version {@code version}. */
  public static TableStore create(TableFiles files, StoreHost host, long version) {
    TableFiles ownFiles = files.withEmptyCache();
    return new TableStore(
        ownFiles,
        host,
        new TableState(
            new LiveTable(ownFiles, LayerStack.EMPTY, OpenCompaction.getDefaultInstance()),
            version));
  }

  /** Returns the state of a {@link TableCheckpoint} of any replica, whose files must be present. */
  public static TableStore restore(TableFiles files, StoreHost host, ByteString manifest) {
    TableFiles ownFiles = files.withEmptyCache();
    try {
      return new TableStore(ownFiles, host, ManifestReader.readState(ownFiles, manifest));
    } catch (RuntimeException failure) {
      ownFiles.getCache().setReferences(Set::of);
      throw failure;
    }
  }

  /**
   * Returns a store with the same state and {@code schema}, which appends columns, or removes
   * trailing ones that are NULL in every row. It rewrites no file. The caller closes this store.
   */
  public TableStore reopenWithSchema(Schema schema) {
    TableFiles newFiles = files.withSchema(schema);
    synchronized (state) {
      state.live.sealMemtable();
      return new TableStore(newFiles, host, ManifestReader.copyState(newFiles, state));
    }
  }

  /**
   * Returns a store in which the {@link TableCheckpoint} {@code manifest}, whose files must be
   * present, is {@code newVersion}. Of this store it has only the current and the retained
   * versions. The caller closes this store.
   */
  public TableStore reopenWithCheckpoint(ByteString manifest, long newVersion) {
    TableFiles newFiles = files.withEmptyCache();
    synchronized (state) {
      state.live.sealMemtable();
      return new TableStore(
          newFiles, host, ManifestReader.replaceState(newFiles, state, manifest, newVersion));
    }
  }

  public TableFiles getFiles() {
    return files;
  }

  public long getVersion() {
    synchronized (state) {
      return state.version;
    }
  }

  /** Returns the live row's cells in {@code columns}, or null if no row has {@code key}. */
  public @Nullable List<@Nullable Value> getRow(List<Value> key, List<Integer> columns) {
    return readRow(key, row -> row.getValues(columns));
  }

  /** Applies {@code reader} to the live row, or returns null if no row has {@code key}. */
  public <T> @Nullable T readRow(List<Value> key, Function<RowCells, T> reader) {
    PrimaryKey primaryKey = createKey(key);
    readCount.increment();
    return this.<@Nullable T>readRows(() -> {
      MergedRow row;
      synchronized (state) {
        checkOpen();
        row = state.live.findRow(primaryKey);
      }
      return row == null ? null : reader.apply(row::getValues);
    });
  }

  /** Brings into memory what a read of the row needs. It waits for the disk without the lock. */
  public void prefetchRow(List<Value> key, List<Integer> columns) {
    try (var _ = files.openLease()) {
      LayerStack layers = getSealedLayers();
      ReadScope.runVerified(() -> {
        MergedRow row = layers.findRow(createKey(key));
        RowLocation source = row == null ? null : row.getSource();
        if (source != null) {
          source.segment().prefetchRow(source.row(), columns);
        }
      });
    }
  }

  /** Returns the number of reads by key since this store was opened. */
  public long getReadCount() {
    return readCount.sum();
  }

  /** Returns the durable segments of the base that are not about to be joined. */
  public List<BaseSegment> listLargeSegments() {
    synchronized (state) {
      return state.live.getSealedLayers().base().segments().stream()
          .map(TableSegment::base)
          .filter(segment -> segment.isDurable() && !segment.isSmall())
          .toList();
    }
  }

  /** Writes the {@link RowCopy} of one of {@link #listLargeSegments}. */
  public void writeRowCopy(BaseSegment segment, Disk disk, Path path) {
    Runnable writer =
        () -> {
          // A segment that was replaced before the lease began may have been unmapped.
          checkState(
              getSealedLayers().base().segments().stream()
                  .anyMatch(live -> live.base().equals(segment)),
              "a compaction has replaced %s",
              segment.getFileName());
          segment.writeRowCopy(disk, path);
        };
    var _ = readRows(Executors.callable(writer));
  }

  private LayerStack getSealedLayers() {
    synchronized (state) {
      checkOpen();
      return state.live.getSealedLayers();
    }
  }

  /** Returns the verified result of {@code reader}, and reports a damaged file to the host. */
  public <T extends @Nullable Object> T readRows(Callable<T> reader) {
    try (var _ = files.openLease()) {
      return ReadScope.readVerified(reader);
    } catch (RuntimeException failure) {
      host.reportReadFailure(failure);
      throw failure;
    }
  }

  /**
   * Writes {@code cells}, and inserts the row with NULL in its other cells if it does not exist. A
   * cell of a key column must equal the key's value.
   *
   * @param time the cluster's logical time
   */
  public void putRow(List<Value> key, List<Cell> cells, long position, long time) {
    putRow(key, cells, position, time, FormatVersion.STORAGE_FILE.getCurrent());
  }

  /** Applies a write of the release whose {@code STORAGE_FILE} version is {@code formatVersion}. */
  public void putRow(
      List<Value> key, List<Cell> cells, long position, long time, int formatVersion) {
    PrimaryKey primaryKey = createKey(key);
    checkArgument(position > 0, "position %s is not positive", position);
    cells.forEach(cell -> checkCell(key, cell));
    synchronized (state) {
      state.live.putRow(primaryKey, cells, new WriteStamp(position, time), formatVersion);
      startDueWork();
    }
  }

  /**
   * Deletes the row, if it exists, and leaves its tombstone.
   *
   * @param time the cluster's logical time, or 0 for a delete of a release without tombstones
   */
  public void deleteRow(List<Value> key, long position, long time) {
    PrimaryKey primaryKey = createKey(key);
    synchronized (state) {
      state.live.deleteRow(primaryKey, new WriteStamp(position, time));
      startDueWork();
    }
  }

  /** Returns the heap that the memtables of the live table and of all retained snapshots occupy. */
  public long getMemtableBytes() {
    synchronized (state) {
      return state.live.estimateOpenMemtableBytes()
          + state.getLayerStacks().stream()
              .flatMap(LayerStack::streamMemtables)
              .distinct()
              .mapToLong(Memtable::estimateHeapBytes)
              .sum();
    }
  }

  /** Returns the heap of the memtables that {@link #startCheckpoint} would write to files. */
  public long estimateUnflushedBytes() {
    synchronized (state) {
      return state.live.estimateOpenMemtableBytes()
          + state.getLayerStacks().stream()
              .flatMap(LayerStack::streamMemtables)
              .filter(memtable -> !memtable.isFlushed())
              .distinct()
              .mapToLong(Memtable::estimateHeapBytes)
              .sum();
    }
  }

  /** Bounds the memtables of a shard with many {@code stores}, by compacting the larger ones. */
  public static void limitMemtables(List<TableStore> stores) {
    long totalBytes = stores.stream().mapToLong(TableStore::getLiveMemtableBytes).sum();
    for (TableStore store : stores) {
      if (totalBytes > MAX_FULL_MEMTABLE_COUNT * store.files.getLimits().compactionHeapBytes()
          && store.getLiveMemtableBytes() * stores.size() >= totalBytes) {
        store.requestCompaction();
      }
    }
  }

  /** Returns about the number of rows, without reading any. */
  public long estimateRowCount() {
    synchronized (state) {
      return new TableSnapshot(files, state.live.getSealedLayers()).estimateRowCount();
    }
  }

  /** Whether compaction or other background work is running or due. */
  public boolean isCompacting() {
    synchronized (state) {
      return jobs.stream().anyMatch(BackgroundJob::isBusy);
    }
  }

  /**
   * Defers the compaction of committed loads until the result is run, so that one sweep merges them
   * with a load that is on its way. If they are small beside the table, the deferral lasts a little
   * longer, for a next load that has yet to start. It affects only this replica, and running the
   * result again does nothing.
   */
  public Runnable expectLoad() {
    synchronized (state) {
      state.live.addExpectedLoads(1, 0);
    }
    var isEnded = new AtomicBoolean();
    return () -> {
      if (isEnded.getAndSet(true)) {
        return;
      }
      synchronized (state) {
        boolean awaitsNextLoad = state.live.hasSmallLoadBacklog();
        state.live.addExpectedLoads(-1, awaitsNextLoad ? 1 : 0);
        if (awaitsNextLoad) {
          files.getScheduler().schedule(NEXT_LOAD_DELAY, this::endWaitForNextLoad);
        }
        startDueWork();
      }
    };
  }

  private void endWaitForNextLoad() {
    synchronized (state) {
      state.live.addExpectedLoads(0, -1);
      startDueWork();
    }
  }

  /**
   * Whether a committed load is still an overlay, a compaction is running, and no other load is on
   * its way.
   */
  public boolean isCompactingLoad() {
    synchronized (state) {
      return Iterables.any(state.live.getSealedLayers().overlays(), Load.class::isInstance)
          && compaction.isRunning()
          && !state.live.hasExpectedLoads();
    }
  }

  /** Whether a load is sending its rows to this replica. */
  public boolean hasRunningLoads() {
    synchronized (state) {
      return state.live.hasRunningLoads();
    }
  }

  /** Whether compaction has fallen so far behind that the leader should refuse new writes. */
  public boolean isWriteBacklogFull() {
    synchronized (state) {
      return state.live.isWriteBacklogFull();
    }
  }

  /**
   * Retains the current rows as the operation's snapshot. A repeated call keeps the first marker.
   */
  public void addMarker(long operationId, long position) {
    synchronized (state) {
      OperationState operation = getUncommittedOperation(operationId);
      if (operation.markerPosition == 0) {
        operation.markerPosition = position;
        operation.snapshot = state.live.sealMemtable();
        state.live.setPassComputing(true);
        startDueWork();
      }
    }
  }

  /** Sets or replaces the patch of an operation that has a marker. */
  public void stagePatch(long operationId, String fileName) {
    synchronized (state) {
      OperationState operation = getUncommittedOperation(operationId);
      checkState(operation.markerPosition > 0, "operation %s has no marker", operationId);
      operation.patchFileName = fileName;
    }
  }

  /** Sets or replaces the operation's load. */
  public void stageLoad(long operationId, String fileName) {
    synchronized (state) {
      Load load = new SegmentListReader(files).readList(fileName, WriteStamp.NONE);
      getUncommittedOperation(operationId).stagedLoad = load;
    }
  }

  public Load getStagedLoad(long operationId) {
    synchronized (state) {
      return findOperation(operationId)
          .map(operation -> operation.stagedLoad)
          .orElseThrow(() ->
              new FdRepairException(
                  ErrorCode.ABORTED, "operation " + operationId + " has no staged load"));
    }
  }

  public LayerStack copyLiveLayers() {
    synchronized (state) {
      checkOpen();
      return state.live.copyLayers();
    }
  }

  /**
   * Atomically applies what the operation has staged, if anything, and starts {@code newVersion}. A
   * load is ordered at {@code position}. A patch is ordered at its marker, however old, so every
   * cell written since then keeps its value.
   *
   * @param time the logical time of the decision, which is the same on every shard
   */
  public void commitOperation(long operationId, long newVersion, long position, long time) {
    synchronized (state) {
      OperationState operation = getUncommittedOperation(operationId);
      LayerStack layersBefore = state.live.sealMemtable();
      var commit = new WriteStamp(position, time);
      Overlay overlay = null;
      if (operation.patchFileName != null) {
        overlay = operation.openPatch(files).withCommitTime(time);
        addOverlay(operationId, commit, overlay);
        operation.layersAtCommit = layersBefore;
        logMaintenance.enqueueOperation(operation);
      } else {
        if (operation.stagedLoad != null) {
          overlay = operation.stagedLoad.withCommit(commit);
          addOverlay(operationId, commit, overlay);
        }
        state.operations.remove(operationId);
      }
      state.retainedVersions.put(state.version, layersBefore);
      state.endTimesByVersion.put(state.version, time);
      state.version = newVersion;
      var values = new CommitValues(files.getSchema(), overlay);
      commitListeners.forEach(listener -> listener.accept(values));
      resumeMaintenance();
    }
  }

  /** Calls {@code listener} at the start of each later version, until the result is run. */
  public Runnable addCommitListener(Consumer<CommitValues> listener) {
    commitListeners.add(listener);
    return () -> commitListeners.remove(listener);
  }

  /**
   * Notes that a repair is about to commit, so that the cells of its snapshot are no longer new.
   */
  public void recordRepair(long operationId) {
    synchronized (state) {
      long position = getUncommittedOperation(operationId).markerPosition;
      state.live.addRepair(
          RepairMarker.newBuilder().setOperationId(operationId).setPosition(position).build());
    }
  }

  /** Reverts {@link #recordRepair} for a repair that has been undone. */
  public void recordUndo(long repairOperationId) {
    synchronized (state) {
      state.live.removeRepair(repairOperationId);
    }
  }

  public CompactionStep getCompactionStep() {
    return compactionStep;
  }

  /** Makes a compaction due, however small the overlays are. */
  public void requestCompaction() {
    synchronized (state) {
      state.live.requestCompaction();
      startDueWork();
    }
  }

  /** Makes the current rows the input of a compaction, in place of any that has not finished. */
  public void beginCompaction(long position) {
    synchronized (state) {
      state.live.beginCompaction(position);
    }
  }

  /**
   * Replaces the input of the compaction that began at {@code beginPosition}, if that is still
   * open.
   *
   * @param baseFileName the list of the same rows, or empty if there are none
   */
  public void finishCompaction(long beginPosition, String baseFileName) {
    synchronized (state) {
      if (state.live.getCompaction().getPosition() != beginPosition) {
        return;
      }
      var reader = new SegmentListReader(files);
      reader.reuseOpenFiles(state.live.getCompactionInput());
      SegmentList base =
          baseFileName.isEmpty()
              ? SegmentList.EMPTY
              : reader.readList(baseFileName, WriteStamp.NONE).rows();
      List<Memtable> replaced = state.live.getCompactionInput().streamMemtables().toList();
      state.live.finishCompaction(base.isEmpty() ? SegmentList.EMPTY : base);
      state.changes.finishCompaction(files, beginPosition, baseFileName);
      unloadIfRetained(replaced);
    }
  }

  /** Ends the deferral of background work that a marker has begun. A commit also does. */
  public void resumeMaintenance() {
    synchronized (state) {
      state.live.setPassComputing(false);
      startDueWork();
    }
  }

  /** Starts the background work that is due. */
  public void startDueWork() {
    synchronized (state) {
      jobs.forEach(BackgroundJob::startIfDue);
    }
  }

  /** Has exactly {@code columns} indexed, in the background. */
  public void setIndexedColumns(List<Integer> columns) {
    columns.forEach(column -> Objects.checkIndex(column, files.getSchema().getColumnCount()));
    synchronized (state) {
      state.live.setIndexedColumns(columns);
      startDueWork();
    }
  }

  /**
   * Returns the latest edit time in files of format version 1, or 0. It reads all row histories.
   */
  public long findLatestWallClockEditTime() {
    LayerStack layers;
    synchronized (state) {
      layers = state.live.getSealedLayers();
    }
    return ReadScope.readVerified(() ->
        LongStream.concat(
                layers.streamMemtables().mapToLong(Memtable::findLatestFirstWriteTime),
                layers.base().segments().stream()
                    .mapToLong(
                        segment -> segment.base().getHistories().findLatestWallClockEditTime()))
            .max()
            .orElse(0));
  }

  /** Removes the operation's snapshot, staged data and rewrite log. Committed changes stay. */
  public void discardOperation(long operationId) {
    synchronized (state) {
      resumeMaintenance();
      state.operations.remove(operationId);
    }
  }

  /**
   * Stops retaining the operation's snapshot. Its rewrite log stays, and can still be committed.
   */
  public void releaseSnapshot(long operationId) {
    synchronized (state) {
      findOperation(operationId).ifPresent(operation -> operation.snapshot = null);
    }
  }

  /**
   * Releases the operation's snapshot, and lets its rewrite log be archived. The caller never
   * stages or commits the operation afterwards.
   */
  public void finalizeLog(long operationId) {
    synchronized (state) {
      releaseSnapshot(operationId);
      findOperation(operationId)
          .ifPresent(operation -> state.finalLogs.addOperation(operationId, operation));
      startDueWork();
    }
  }

  /** Like {@link #discardOperation}, for all operations with an id below {@code operationId}. */
  public void discardOperationsBefore(long operationId) {
    synchronized (state) {
      state.finalLogs.deleteLogsBefore(operationId);
      startDueWork();
    }
  }

  /** Stops retaining the table versions below {@code version}, except {@code pinnedVersions}. */
  public void releaseVersionsBefore(long version, long... pinnedVersions) {
    synchronized (state) {
      state.retainedVersions.headMap(version).keySet().retainAll(Longs.asList(pinnedVersions));
      state.endTimesByVersion.keySet().retainAll(state.retainedVersions.keySet());
    }
  }

  /** Returns the current rows. */
  public TableSnapshot openLive() {
    synchronized (state) {
      checkOpen();
      return state.live.openSnapshot();
    }
  }

  /** Returns the changes of the rows up to now. */
  public RowChangeLog openChangeLog() {
    synchronized (state) {
      checkOpen();
      return new RowChangeLog(files, state.live.copyLayers(), state.changes.toMessage());
    }
  }

  /** Returns the rows just before the commit that ended {@code version}, or the current rows. */
  public TableSnapshot openVersion(long version) {
    synchronized (state) {
      checkOpen();
      if (version == state.version) {
        return openLive();
      }
      LayerStack layers = state.retainedVersions.get(version);
      if (layers == null) {
        throw new FdRepairException(
            ErrorCode.VERSION_EXPIRED,
            "table version %d is not retained; the current version is %d"
                .formatted(version, state.version));
      }
      return new TableSnapshot(files, layers);
    }
  }

  /** Returns the time of the commit that ended {@code version} since this store opened, or 0. */
  public long getEndTime(long version) {
    synchronized (state) {
      return state.endTimesByVersion.getOrDefault(version, 0L);
    }
  }

  /** Returns the rows at the operation's marker. */
  public TableSnapshot openBeforePatch(long operationId) {
    synchronized (state) {
      return new TableSnapshot(files, getSnapshotLayers(operationId));
    }
  }

  /** Returns the retained rows at the markers after {@code position}, the earliest first. */
  public List<TableSnapshot> openSnapshotsAfter(long position) {
    synchronized (state) {
      return state.operations.values().stream()
          .filter(operation -> operation.markerPosition > position)
          .sorted(Comparator.comparingLong(operation -> operation.markerPosition))
          .flatMap(operation -> Stream.ofNullable(operation.snapshot))
          .map(layers -> new TableSnapshot(files, layers))
          .toList();
    }
  }

  /** Returns the rows at the operation's marker with its patch, whether staged or committed. */
  public TableSnapshot openAfterPatch(long operationId) {
    synchronized (state) {
      LayerStack layers = getSnapshotLayers(operationId);
      OperationState operation =
          findOperationWithPatch(operationId)
              .orElseThrow(() ->
                  new FdRepairException(
                      ErrorCode.FAILED_PRECONDITION, "operation " + operationId + " has no patch"));
      return new TableSnapshot(files, layers.withOverlay(operation.openPatch(files)));
    }
  }

  /**
   * Whether the operation has an uncommitted patch and its snapshot. A final log has no snapshot,
   * so the result does not depend on whether this replica has archived it yet.
   */
  public boolean canCommitPatch(long operationId) {
    synchronized (state) {
      return findOperationWithPatch(operationId)
          .filter(operation -> operation.snapshot != null && !operation.isPatchCommitted())
          .isPresent();
    }
  }

  /** Returns the log of the operation's patch, whether staged or committed. */
  public Optional<RewriteLog> findRewriteLog(long operationId) {
    synchronized (state) {
      return findOperationWithPatch(operationId)
          .map(operation -> operation.openRewriteLog(files, operationId))
          .or(() -> state.finalLogs.findLog(files, operationId));
    }
  }

  /**
   * Lazily returns, in order, at least the logs from {@code firstOperationId} on that have entries
   * for {@code key}. It reads files, so it belongs in a task.
   */
  public Iterator<RewriteLog> findLogsOfRow(List<Value> key, long firstOperationId) {
    LogArchive archive;
    long firstId;
    List<Long> unarchivedIds;
    synchronized (state) {
      archive = new LogArchive(files, state.finalLogs.getArchive());
      firstId = Math.max(firstOperationId, state.finalLogs.getFirstKeptOperationId());
      unarchivedIds = List.copyOf(state.operations.tailMap(firstId).keySet());
    }
    return Iterators.mergeSorted(
        List.of(
            archive.findCandidates(List.of(createKey(key)), firstId),
            unarchivedIds.stream().flatMap(id -> findRewriteLog(id).stream()).iterator()),
        Comparator.comparingLong(RewriteLog::getOperationId));
  }

  /** Returns the names of the files that the current state references. */
  public List<String> getLiveFiles() {
    synchronized (state) {
      return state.getFileNames();
    }
  }

  /** Captures the current state without I/O, and flushes its memtables in the background. */
  public TableCheckpoint startCheckpoint() {
    synchronized (state) {
      state.live.sealMemtable();
      startDueWork();
      List<Memtable> memtables =
          state.getLayerStacks().stream()
              .flatMap(LayerStack::streamMemtables)
              .filter(memtable -> !memtable.isFlushed())
              .distinct()
              .toList();
      return new TableCheckpoint(
          ManifestWriter.encodeState(state),
          state.getFileNames(),
          CompletableFuture.runAsync(() -> memtables.forEach(this::flushMemtable), flushExecutor));
    }
  }

  /** Refuses further reads and background work. Leases and pins keep open snapshots readable. */
  @Override
  public void close() {
    synchronized (state) {
      isClosed = true;
      jobs.forEach(BackgroundJob::close);
    }
    files.getCache().setReferences(Set::of);
  }

  private void addOverlay(long operationId, WriteStamp commit, Overlay overlay) {
    state.live.addOverlay(overlay);
    state.changes.addCommit(operationId, commit, overlay);
  }

  private long getLiveMemtableBytes() {
    synchronized (state) {
      return state.live.estimateHeapBytes();
    }
  }

  /** Snapshots last for many passes, so their memtables would leave no memory for new writes. */
  private void unloadIfRetained(List<Memtable> memtables) {
    Set<Memtable> retained =
        state.getLayerStacks().stream()
            .flatMap(LayerStack::streamMemtables)
            .collect(Collectors.toSet());
    for (Memtable memtable : Iterables.filter(memtables, retained::contains)) {
      Runnable unloading =
          () -> {
            if (!memtable.isFlushed()) {
              flushMemtable(memtable);
            }
            memtable.unloadWrites();
          };
      Futures.logFailure(
          "Unloading a memtable", CompletableFuture.runAsync(unloading, flushExecutor));
    }
  }

  private void flushMemtable(Memtable memtable) {
    memtable.flushToFile(files);
    host.releaseFiles(List.of(memtable.fileName()));
  }

  private PrimaryKey createKey(List<Value> key) {
    int expectedSize = files.getSchema().keyColumns().size();
    checkArgument(key.size() == expectedSize, "key has %s cells, not %s", key.size(), expectedSize);
    return PrimaryKey.of(key);
  }

  private void checkCell(List<Value> key, Cell cell) {
    Schema schema = files.getSchema();
    int keyIndex =
        schema.keyColumns().indexOf(Objects.checkIndex(cell.column(), schema.getColumnCount()));
    checkArgument(
        keyIndex < 0 || key.get(keyIndex).equals(cell.value()),
        "the cell of key column %s differs from the key",
        cell.column());
  }

  private Optional<OperationState> findOperation(long operationId) {
    return Optional.ofNullable(state.operations.get(operationId));
  }

  private Optional<OperationState> findOperationWithPatch(long operationId) {
    return findOperation(operationId).filter(operation -> operation.patchFileName != null);
  }

  /** Returns the operation, which is created if it is unknown. */
  private OperationState getUncommittedOperation(long operationId) {
    OperationState operation =
        state.operations.computeIfAbsent(operationId, _ -> new OperationState());
    checkState(!operation.isPatchCommitted(), "operation %s is already committed", operationId);
    return operation;
  }

  /** The files of a closed store may have been unmapped before the caller's lease began. */
  private void checkOpen() {
    if (isClosed) {
      throw new FdRepairException(
          ErrorCode.UNAVAILABLE,
          "the replica has restarted or moved, or the table has been dropped");
    }
  }

  private LayerStack getSnapshotLayers(long operationId) {
    checkOpen();
    return findOperation(operationId)
        .map(operation -> operation.snapshot)
        .orElseThrow(() ->
            new FdRepairException(
                ErrorCode.VERSION_EXPIRED,
                "the snapshot of operation " + operationId + " is no longer retained"));
  }
}
