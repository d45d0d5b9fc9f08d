package dev.fdrepair.storage.compaction;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.env.Trace;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.archive.Archive;
import dev.fdrepair.storage.base.IndexUpdater;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.change.ChangeRecorder;
import dev.fdrepair.storage.change.proto.ChangeArchive;
import dev.fdrepair.storage.change.proto.StoredChangeLog;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.SweepMonitor;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.state.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One compaction by a shard's leader. A first log command fixes its input on every replica, and a
 * second replaces that input with the leader's files. The replicas thus share their segments,
 * deltas and indexes, and only one of them computes those, unless a follower {@linkplain #runHedge
 * hedges} a slow leader.
 */
public final class CompactionStep implements BackgroundJob.Step {
  /** A helper takes whole segments, so fewer would leave cores idle. */
  private static final int MIN_PARALLEL_SEGMENT_COUNT = 6;

  private final TableFiles files;
  private final StoreHost host;
  private final TableState state;
  private final CompactionPace pace;
  private volatile boolean isReplicating;

  private record Output(SegmentList base, ChangeArchive changes) {}

  /** Has every replica fsync {@code fileNames}, and then take them as the compaction's result. */
  @FunctionalInterface
  public interface Installer {
    CompletableFuture<?> installBase(String baseFileName, List<String> fileNames);
  }

  public CompactionStep(TableFiles files, StoreHost host, TableState state) {
    this.files = files;
    this.host = host;
    this.state = state;
    this.pace = new CompactionPace(files.getScheduler());
  }

  public CompactionPace getPace() {
    return pace;
  }

  /**
   * Whether this leader has computed its compaction, and only waits for the followers to fetch it.
   */
  public boolean isReplicating() {
    return isReplicating;
  }

  /** Returns the begin position of the open compaction if it is worth a hedge, and otherwise 0. */
  public long findLargeCompaction() {
    synchronized (state) {
      return countKeys(state.live.getCompactionInput()) >= files.getLimits().compactionRowCount()
          ? state.live.getCompaction().getPosition()
          : 0;
    }
  }

  /** Returns the installer of a leader. */
  public Installer createInstaller(long beginPosition) {
    return (baseFileName, fileNames) ->
        host.proposeCompactionFinish(beginPosition, baseFileName, fileNames);
  }

  /** On a follower, computes the compaction of {@code beginPosition} if that is still open. */
  public void runHedge(long beginPosition, Installer installer) {
    List<String> newFileNames = Collections.synchronizedList(new ArrayList<>());
    try (var _ = files.openLease();
        var _ = startSpan("hedge")) {
      compactInput(beginPosition, createMonitor(beginPosition), newFileNames, () -> {})
          .ifPresent(output -> installOutput(output, installer));
    } finally {
      host.releaseFiles(newFileNames);
    }
  }

  @Override
  public boolean isDue() {
    return (state.live.needsCompaction() || state.live.needsIndexUpdate()) && host.isLeader();
  }

  @Override
  public void runStep(List<String> newFileNames) {
    files.getScheduler().await(host.proposeCompactionBegin());
    long beginPosition;
    boolean isLarge;
    synchronized (state) {
      beginPosition = state.live.getCompaction().getPosition();
      isLarge = findLargeCompaction() != 0;
    }
    if (beginPosition == 0) {
      return;
    }
    SweepMonitor monitor = createMonitor(beginPosition);
    if (isLarge) {
      pace.recordStart(beginPosition, monitor);
    }
    Optional<Output> output = Optional.empty();
    var slotEnd = new CompletableFuture<Boolean>();
    try {
      if (isLarge) {
        awaitSlot(slotEnd);
        pace.recordSlot();
      }
      output = compactInput(beginPosition, monitor, newFileNames, () -> slotEnd.complete(true));
    } finally {
      slotEnd.complete(true);
      if (isLarge) {
        pace.recordEnd(output.isPresent());
      }
    }
    isReplicating = true;
    try {
      output.ifPresent(result -> installOutput(result, createInstaller(beginPosition)));
    } finally {
      isReplicating = false;
    }
  }

  /**
   * A node's sweeps run one after another, each on all cores. A slow node then finishes the first
   * one itself, while a follower hedges the second.
   */
  private void awaitSlot(CompletableFuture<?> end) {
    int segmentCount;
    synchronized (state) {
      segmentCount = state.live.getCompactionInput().base().segments().size();
    }
    if (segmentCount >= MIN_PARALLEL_SEGMENT_COUNT && !hasWriteBacklog()) {
      var _ = files.getScheduler().await(host.acquireCompactionSlot(end));
    }
  }

  private SweepMonitor createMonitor(long beginPosition) {
    return new SweepMonitor(() -> isSuperseded(beginPosition));
  }

  private static long countKeys(LayerStack input) {
    return input.overlays().stream().mapToLong(Overlay::estimateKeyCount).sum();
  }

  /**
   * Returns nothing if another compaction has replaced that of {@code beginPosition}.
   *
   * @param onSweepEnd runs when the remaining steps leave a core idle
   */
  private Optional<Output> compactInput(
      long beginPosition, SweepMonitor monitor, List<String> newFileNames, Runnable onSweepEnd) {
    LayerStack input;
    StoredChangeLog changeLog;
    List<Integer> indexedColumns;
    boolean updatesIndexes;
    synchronized (state) {
      if (isSuperseded(beginPosition)) {
        return Optional.empty();
      }
      input = state.live.getCompactionInput();
      changeLog = state.changes.toMessage();
      indexedColumns = state.live.getIndexedColumns();
      updatesIndexes = state.live.needsIndexUpdate();
    }
    try {
      Output output =
          ReadScope.readVerified(() ->
              writeBase(
                  input,
                  changeLog,
                  indexedColumns,
                  updatesIndexes,
                  monitor,
                  newFileNames,
                  onSweepEnd));
      return Optional.of(output).filter(_ -> !isSuperseded(beginPosition));
    } catch (FdRepairException failure) {
      // Once another replica's compaction has replaced the input, its files may have been deleted.
      if (isSuperseded(beginPosition)) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private void installOutput(Output output, Installer installer) {
    Set<String> fileNames = new TreeSet<>();
    output.base().collectFileNames(fileNames);
    fileNames.addAll(Archive.listFileNames(output.changes().getArchive()));
    try (Trace.Span span = startSpan("replicate")) {
      span.markDone();
      files
          .getScheduler()
          .await(installer.installBase(output.base().fileName(), List.copyOf(fileNames)));
    }
  }

  private Trace.Span startSpan(String phase) {
    return Trace.startSpan(
        files.getScheduler(), "compaction", System.identityHashCode(state), 1, phase);
  }

  private boolean isSuperseded(long beginPosition) {
    synchronized (state) {
      return state.live.getCompaction().getPosition() != beginPosition;
    }
  }

  /** The input's memtables count too, and they can be as large as the threshold. */
  private boolean hasWriteBacklog() {
    synchronized (state) {
      return state.live.estimateHeapBytes() >= 2 * files.getLimits().compactionHeapBytes();
    }
  }

  private Output writeBase(
      LayerStack input,
      StoredChangeLog changeLog,
      List<Integer> indexedColumns,
      boolean updatesIndexes,
      SweepMonitor monitor,
      List<String> newFileNames,
      Runnable onSweepEnd) {
    SegmentList compacted;
    ChangeArchive changes;
    List<TableSegment> segments;
    try (MemoryAccount memory = files.getMemory().openAccount(MemoryPool.COMPACTION)) {
      // The guaranteed share holds one segment builder for each of the two shards that a node
      // leads.
      memory.awaitBytes(
          files.getMemory().getGuaranteedBytes(MemoryPool.COMPACTION) / 2,
          files.getScheduler()::sleep);
      try (Trace.Span span = startSpan("sweep")) {
        span.setField("rows", countKeys(input));
        compacted =
            Compactor.compactLayers(
                files.withSweepMonitor(monitor),
                input,
                newFileNames,
                this::hasWriteBacklog,
                onSweepEnd);
      }
      try (var _ = startSpan("record")) {
        changes = ChangeRecorder.recordChanges(files, changeLog, input, newFileNames::add);
      }
      segments =
          IndexUpdater.updateIndexes(
              files, compacted.segments(), indexedColumns, updatesIndexes, newFileNames);
    }
    SegmentList base = SegmentList.writeBase(files, segments, compacted.tombstones(), changes);
    newFileNames.add(base.fileName());
    return new Output(base, changes);
  }
}
