package dev.fdrepair.storage.compaction;

import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.base.IndexUpdater;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.StoreHost;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.merge.LayerStack;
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
  @Override
  public boolean isDue() {
    return (state.live.needsCompaction() || state.live.needsIndexUpdate()) && host.isLeader();
  }

  @Override
  public void runStep(List<String> newFileNames) {
    files.getScheduler().await(host.proposeCompactionBegin());
    long beginPosition;
    LayerStack input;
    List<Integer> indexedColumns;
    boolean updatesIndexes;
    synchronized (state) {
      beginPosition = state.live.getCompaction().getPosition();
      input = state.live.getCompactionInput();
      indexedColumns = state.live.getIndexedColumns();
      updatesIndexes = state.live.needsIndexUpdate();
    }
    if (beginPosition == 0) {
      return;
    }
    SegmentList base;
    try {
      base =
          ReadScope.readVerified(
              () -> writeBase(input, indexedColumns, updatesIndexes, newFileNames));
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
    base.collectFileNames(fileNames);
    files
        .getScheduler()
        .await(
            host.proposeCompactionFinish(beginPosition, base.fileName(), List.copyOf(fileNames)));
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

  private SegmentList writeBase(
      LayerStack input,
      List<Integer> indexedColumns,
      boolean updatesIndexes,
      List<String> newFileNames) {
    SegmentList compacted;
    List<TableSegment> segments;
    try (MemoryAccount memory = files.getMemory().openAccount(MemoryPool.COMPACTION)) {
      // The guaranteed share holds one segment builder for each of the two shards that a node
      // leads.
      memory.awaitBytes(
          files.getMemory().getGuaranteedBytes(MemoryPool.COMPACTION) / 2,
          files.getScheduler()::sleep);
      compacted = Compactor.compactLayers(files, input, newFileNames, this::hasWriteBacklog);
      segments = compacted.segments();
      if (updatesIndexes) {
        segments = IndexUpdater.updateIndexes(files, segments, indexedColumns, newFileNames);
      }
    }
    SegmentList base = SegmentList.writeBase(files, segments, compacted.tombstones());
    if (!base.isEmpty()) {
      newFileNames.add(base.fileName());
    }
    return base;
  }
}
