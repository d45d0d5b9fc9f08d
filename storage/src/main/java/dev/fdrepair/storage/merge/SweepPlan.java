package dev.fdrepair.storage.merge;

import dev.fdrepair.core.env.Scheduler;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.directory.HelperTasks;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Groups the changes of consecutive overlays by key, without applying any. A key belongs to the
 * first segment that has it, which is a stored one or that of a load. If a memtable has it first,
 * it belongs to no segment.
 */
final class SweepPlan {
  /** One change of a key that belongs to no segment. */
  record PartRow(int part, int row) {}

  final List<OverlayPart> parts;
  final List<SegmentChanges> storedSegments;
  final List<SegmentChanges> loadedSegments = new ArrayList<>();
  final Map<PrimaryKey, List<PartRow>> changesByNewKey = new LinkedHashMap<>();
  final ReinsertedRows reinsertedRows = new ReinsertedRows();
  private final LongSet newKeyHashes = new LongOpenHashSet();

  /** The joins with the stored segments run on up to {@code maxHelperCount} further tasks. */
  SweepPlan(Scheduler scheduler, int maxHelperCount, SegmentList input, List<OverlayPart> parts) {
    this.parts = parts;
    storedSegments =
        input.segments().stream()
            .map(segment -> new SegmentChanges(segment, /* isLoaded= */ false))
            .toList();
    var joins = new AtomicReferenceArray<KeyJoin>(parts.size());
    HelperTasks.runIndexes(
        scheduler,
        maxHelperCount,
        parts.size(),
        index -> {
          if (parts.get(index) instanceof OverlayPart.SegmentPart part) {
            joins.set(index, new KeyJoin(part.segment(), part.rows()));
            joinSegments(index, joins.get(index), storedSegments);
          }
        });
    for (int index = 0; index < parts.size(); index++) {
      switch (parts.get(index)) {
        case OverlayPart.SegmentPart part -> addUnmatchedRows(index, part, joins.get(index));
        case OverlayPart.MemtablePart part -> addMemtableKeys(index, part.keys());
      }
    }
  }

  private void joinSegments(int partIndex, KeyJoin join, List<SegmentChanges> targets) {
    for (SegmentChanges target : targets) {
      // The keys of one load are distinct.
      if (!(parts.get(partIndex) instanceof OverlayPart.LoadPart part
          && part.load().stamp().equals(target.segment.stamp()))) {
        RowPairs matches = join.removeMatches(target.segment);
        synchronized (target) {
          target.addChanges(partIndex, matches);
        }
      }
    }
  }

  private void addUnmatchedRows(int partIndex, OverlayPart.SegmentPart part, KeyJoin join) {
    joinSegments(partIndex, join, loadedSegments);
    BitSet rows = join.getUnmatchedRows();
    if (!changesByNewKey.isEmpty()) {
      join.forEachUnmatchedRow((row, keyHash) -> {
        List<PartRow> changes =
            newKeyHashes.contains(keyHash) ? changesByNewKey.get(part.getKey(row)) : null;
        if (changes != null) {
          changes.add(new PartRow(partIndex, row));
          rows.clear(row);
        }
      });
    }
    if (part instanceof OverlayPart.PatchPart) {
      rows.stream()
          .filter(row -> CommittedPatch.insertsRow(part.segment(), row))
          .forEach(row -> addNewKey(part.getKey(row), partIndex, row));
    }
    if (part instanceof OverlayPart.LoadPart loadPart && !rows.isEmpty()) {
      var otherRows = (BitSet) rows.clone();
      otherRows.flip(0, part.segment().getRowCount());
      var target =
          new SegmentChanges(loadPart.loaded().withDeletedRows(otherRows), /* isLoaded= */ true);
      rows.stream().forEach(row -> target.addChange(row, partIndex, row));
      loadedSegments.add(target);
    }
  }

  private void addMemtableKeys(int partIndex, List<PrimaryKey> keys) {
    for (int row = 0; row < keys.size(); row++) {
      PrimaryKey key = keys.get(row);
      if (!tryAddChange(storedSegments, key, partIndex, row)
          && !tryAddChange(loadedSegments, key, partIndex, row)) {
        addNewKey(key, partIndex, row);
      }
    }
  }

  private void addNewKey(PrimaryKey key, int partIndex, int partRow) {
    changesByNewKey
        .computeIfAbsent(key, _ -> new ArrayList<>(1))
        .add(new PartRow(partIndex, partRow));
    newKeyHashes.add(key.hash());
  }

  private static boolean tryAddChange(
      List<SegmentChanges> targets, PrimaryKey key, int partIndex, int partRow) {
    for (SegmentChanges target : targets) {
      int row = target.segment.base().findRowForRead(key);
      if (row != Segment.NO_ROW && !target.segment.deletedRows().get(row)) {
        target.addChange(row, partIndex, partRow);
        return true;
      }
    }
    return false;
  }
}
