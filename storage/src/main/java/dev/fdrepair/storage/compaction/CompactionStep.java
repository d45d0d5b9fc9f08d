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
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.merge.LayerStack;
import dev.fdrepair.storage.merge.Overlay;
import dev.fdrepair.storage.state.TableState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One compaction by a shard's leader. A first log command fixes its input on every replica, and a
 * second replaces that input with the leader's files. The replicas thus share their segments,
 * deltas and indexes, and only one of them computes those.
 */
public record CompactionStep(TableFiles files, StoreHost host, TableState state)
    implements BackgroundJob.Step {
  private record Output(SegmentList base, ChangeArchive changes) {}

  @Override
  public boolean isDue() {
    return (state.live.needsCompaction() || state.live.needsIndexUpdate()) && host.isLeader();
  }

  @Override
  public void runStep(List<String> newFileNames) {
    files.getScheduler().await(host.proposeCompactionBegin());
    long beginPosition;
    LayerStack input;
    StoredChangeLog changeLog;
    List<Integer> indexedColumns;
    boolean updatesIndexes;
    synchronized (state) {
      beginPosition = state.live.getCompaction().getPosition();
      input = state.live.getCompactionInput();
      changeLog = state.changes.toMessage();
      indexedColumns = state.live.getIndexedColumns();
      updatesIndexes = state.live.needsIndexUpdate();
    }
    if (beginPosition == 0) {
      return;
    }
    Output output;
    try {
      output =
          ReadScope.readVerified(
              () -> writeBase(input, changeLog, indexedColumns, updatesIndexes, newFileNames));
    } catch (FdRepairException failure) {
      // Once another leader's compaction has replaced the input, its files may have been deleted.
      if (isSuperseded(beginPosition)) {
        return;
      }
      throw failure;
    }
    if (isSuperseded(beginPosition)) {
      return;
    }
    Set<String> fileNames = new TreeSet<>();
    output.base().collectFileNames(fileNames);
    fileNames.addAll(Archive.listFileNames(output.changes().getArchive()));
    try (Trace.Span span = startSpan("replicate")) {
      span.markDone();
      files
          .getScheduler()
          .await(
              host.proposeCompactionFinish(
                  beginPosition, output.base().fileName(), List.copyOf(fileNames)));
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
      List<String> newFileNames) {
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
        span.setField("rows", input.overlays().stream().mapToLong(Overlay::estimateKeyCount).sum());
        compacted = Compactor.compactLayers(files, input, newFileNames, this::hasWriteBacklog);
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
