package dev.fdrepair.server.shard.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.core.memory.MemoryBudget;
import dev.fdrepair.core.memory.MemoryPool;
import dev.fdrepair.storage.base.TableSegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Charges the heap of one replica's {@link RetainedCuts} to the node's budget. What several cuts
 * share counts once. The lock of the cuts guards this object, and the actions that it returns.
 */
final class CutMemory {
  /** Beyond this share of the heap, the cuts merge their memtables. */
  private static final double MAX_MEMTABLE_HEAP_SHARE = 0.02;

  /** The objects of an open segment or delta, whose cells are not on the heap. */
  private static final long LAYER_BYTES = 1_500;

  /** The objects that each cut has for a segment. */
  private static final long SEGMENT_BYTES = 200;

  /** The cuts of a large table also count the segments that the table keeps anyway. */
  private static final int MIN_MERGED_CUT_COUNT = 32;

  private final MemoryBudget budget;
  private final MemoryAccount memtableMemory;
  private final MemoryAccount segmentMemory;
  private final Map<Long, Generation> generationsByTableId = new HashMap<>();
  private final Multiset<Object> layers = HashMultiset.create();
  private int mergedCutCount;

  /** The memtables of a table between two compactions. */
  private static final class Generation {
    long heapBytes;
    int cutCount;
  }

  CutMemory(MemoryBudget budget) {
    this.budget = budget;
    this.memtableMemory = budget.openAccount(MemoryPool.REPLICATION);
    this.segmentMemory = budget.openAccount(MemoryPool.CUTS);
  }

  /** Charges a cut of a table whose memtables have {@code heapBytes}, until the result is run. */
  Runnable chargeMemtables(long tableId, long heapBytes) {
    Generation generation = generationsByTableId.computeIfAbsent(tableId, _ -> new Generation());
    long chargedBytes = generation.cutCount++ == 0 ? 0 : generation.heapBytes;
    generation.heapBytes = Math.max(chargedBytes, heapBytes);
    memtableMemory.forceReserveBytes(generation.heapBytes - chargedBytes);
    return () -> memtableMemory.releaseBytes(--generation.cutCount == 0 ? generation.heapBytes : 0);
  }

  /** Charges a merged cut, until the result is run. */
  Runnable chargeSegments(List<TableSegment> segments) {
    changeCutCount(segments, 1);
    return () -> changeCutCount(segments, -1);
  }

  /** Notes that the table's later cuts have other memtables. */
  void recordCompaction(long tableId) {
    generationsByTableId.remove(tableId);
  }

  boolean needsMerge() {
    return memtableMemory.getReservedBytes() > MAX_MEMTABLE_HEAP_SHARE * budget.getHeapBytes()
        || memtableMemory.isPoolNearlyFull();
  }

  boolean isExhausted() {
    return mergedCutCount >= MIN_MERGED_CUT_COUNT && segmentMemory.getAvailableBytes() == 0;
  }

  private void changeCutCount(List<TableSegment> segments, int change) {
    int layerCount = layers.elementSet().size();
    for (TableSegment segment : segments) {
      changeLayerCount(segment.base(), change);
      segment.deltas().forEach(delta -> changeLayerCount(delta, change));
    }
    mergedCutCount += change;
    segmentMemory.forceReserveBytes(
        SEGMENT_BYTES * change * segments.size()
            + LAYER_BYTES * (layers.elementSet().size() - layerCount));
  }

  private void changeLayerCount(Object layer, int change) {
    layers.setCount(layer, layers.count(layer) + change);
  }
}
