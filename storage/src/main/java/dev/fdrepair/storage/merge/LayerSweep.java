package dev.fdrepair.storage.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.fdrepair.storage.base.ChangeChunk;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.BuilderPermit;
import dev.fdrepair.storage.directory.HelperTasks;
import dev.fdrepair.storage.directory.SweepMonitor;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges consecutive overlays in one sweep over the segments. It first groups all changes by row,
 * so each row is read once, and each segment gets one delta, however many overlays there are. Idle
 * cores take some of the segments.
 *
 * <p>An instance is one thread's share of a sweep.
 */
public final class LayerSweep {
  /** A plan and its joins. */
  private static final int HEAP_BYTES_PER_CHANGE = 24;

  /** A {@link CellDifferences} takes up to three such parts of a builder's heap. */
  private static final int COMPARISON_HEAP_DIVISOR = 10;

  private final List<OverlayPart> parts;
  private final TombstoneList storedTombstones;
  private final LayerMerger merger;
  private final ReinsertedRows reinsertedRows;
  private final SweepMonitor monitor;
  private final @Nullable ChangeWriter changeWriter;
  private final RowDifferences rowDifferences;
  private final long maxComparisonBytes;
  private final Map<Memtable, WriteStamp> lastStamps = new HashMap<>();

  private LayerSweep(
      TableFiles files,
      SweepPlan plan,
      SegmentList input,
      LayerMerger merger,
      boolean recordsChanges) {
    this.parts = plan.parts;
    this.storedTombstones = input.tombstones();
    this.merger = merger;
    this.reinsertedRows = plan.reinsertedRows;
    this.monitor = files.getSweepMonitor();
    this.rowDifferences = new RowDifferences(files.getSchema().getColumnCount());
    this.maxComparisonBytes =
        files.getLimits().otherSegments().maxHeapBytes() / COMPARISON_HEAP_DIVISOR;
    this.changeWriter = recordsChanges ? new ChangeWriter(files, merger) : null;
  }

  /**
   * Returns {@code input} with the changes of {@code overlays}. On a nearly full disk it omits the
   * record of the loads' changes, which would take the memory that scans need for their rows.
   */
  static SegmentList mergeOverlays(TableFiles files, SegmentList input, List<Overlay> overlays) {
    return input.loadChanges() == null
            || (Iterables.any(overlays, Load.class::isInstance) && files.isDiskNearlyFull())
        ? mergeRows(files, input, overlays, /* keyHashes= */ null)
        : mergeWithChanges(files, input, overlays);
  }

  /** Returns what the loads of {@code layers} have changed. */
  public static List<ChangeChunk> findLoadChanges(TableFiles files, LayerStack layers) {
    List<ChangeChunk> changes = layers.mergeLayers(files).loadChanges();
    return changes != null
        ? changes
        : requireNonNull(mergeWithChanges(files, layers.base(), layers.overlays()).loadChanges());
  }

  private static SegmentList mergeWithChanges(
      TableFiles files, SegmentList input, List<Overlay> overlays) {
    return mergeParts(files, input, listParts(overlays, null), /* recordsChanges= */ true);
  }

  /**
   * Like {@link #mergeOverlays}, without the record.
   *
   * @param keyHashes if not null, the result is right only for the keys with these sorted hashes
   */
  public static SegmentList mergeRows(
      TableFiles files, SegmentList input, List<Overlay> overlays, long @Nullable [] keyHashes) {
    return mergeParts(files, input, listParts(overlays, keyHashes), /* recordsChanges= */ false)
        .withoutLoadChanges();
  }

  private static List<OverlayPart> listParts(List<Overlay> overlays, long @Nullable [] keyHashes) {
    return overlays.stream()
        .flatMap(overlay -> OverlayPart.listParts(overlay, keyHashes).stream())
        .toList();
  }

  /** Takes several sweeps if the plan of one would not fit into the heap of two builders. */
  private static SegmentList mergeParts(
      TableFiles files, SegmentList input, List<OverlayPart> parts, boolean recordsChanges) {
    long maxChangeCount =
        2 * files.getLimits().otherSegments().maxHeapBytes() / HEAP_BYTES_PER_CHANGE;
    SegmentList merged = input.withSegments(input.segments());
    files
        .getSweepMonitor()
        .planChanges(parts.stream().mapToLong(OverlayPart::getChangeCount).sum());
    int start = 0;
    while (start < parts.size()) {
      int end = start + 1;
      long changeCount = parts.get(start).getChangeCount();
      while (end < parts.size()
          && end - start < SegmentChanges.MAX_PART_COUNT
          && changeCount + parts.get(end).getChangeCount() <= maxChangeCount) {
        changeCount += parts.get(end++).getChangeCount();
      }
      int maxHelperCount = (int) (changeCount / files.getLimits().compactionRowCount());
      merged = runSweep(files, merged, parts.subList(start, end), maxHelperCount, recordsChanges);
      start = end;
    }
    return merged;
  }

  private static SegmentList runSweep(
      TableFiles files,
      SegmentList input,
      List<OverlayPart> parts,
      int maxHelperCount,
      boolean recordsChanges) {
    boolean hasOnlyMemtables = Iterables.all(parts, OverlayPart.MemtablePart.class::isInstance);
    try (var permit =
        hasOnlyMemtables
            ? BuilderPermit.createForMemtableMerge(files.getLimits())
            : new BuilderPermit(files.getLimits())) {
      permit.awaitGrowth(
          parts.stream().mapToLong(OverlayPart::getChangeCount).sum() * HEAP_BYTES_PER_CHANGE);
      var plan = new SweepPlan(files.getScheduler(), maxHelperCount, input, parts);
      // The write backlog limits the size of all memtables.
      var merger = new LayerMerger(files, input, permit, /* staysInMemory= */ hasOnlyMemtables);
      plan.loadedSegments.forEach(target -> merger.addSegment(target.segment));
      Queue<SegmentChanges> targets =
          Stream.concat(plan.storedSegments.stream(), plan.loadedSegments.stream())
              .filter(target -> target.getCount() > 0)
              .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
      Queue<Runnable> helperResults = new ConcurrentLinkedQueue<>();
      var sweep = new LayerSweep(files, plan, input, merger, recordsChanges);
      HelperTasks.runLoops(
          files.getScheduler(),
          Math.min(maxHelperCount, targets.size() - 1),
          () -> {
            plan.changesByNewKey.forEach(sweep::mergeNewKey);
            sweep.mergeSegments(targets, _ -> {});
          },
          () -> {
            try (var helperPermit = new BuilderPermit(files.getLimits())) {
              if (helperPermit.tryAcquire()) {
                LayerMerger fork = merger.createFork(helperPermit);
                List<TableSegment> taken = new ArrayList<>();
                new LayerSweep(files, plan, input, fork, recordsChanges)
                    .mergeSegments(
                        targets,
                        segment -> {
                          taken.add(segment);
                          fork.addSegment(segment);
                        });
                SegmentList result = fork.finish();
                helperResults.add(() -> merger.replaceSegments(taken, result));
              }
            }
          });
      helperResults.forEach(Runnable::run);
      plan.reinsertedRows.storeRows(parts, merger);
      return merger.finish();
    }
  }

  private void mergeSegments(Queue<SegmentChanges> targets, Consumer<TableSegment> onSegmentTaken) {
    for (SegmentChanges target = targets.poll(); target != null; target = targets.poll()) {
      onSegmentTaken.accept(target.segment);
      mergeSegment(target);
      monitor.recordChanges(target.getCount());
    }
    if (changeWriter != null) {
      changeWriter.finish();
    }
  }

  private void mergeSegment(SegmentChanges changes) {
    changes.sortChanges();
    CellDifferences differences = null;
    int index = 0;
    while (index < changes.getCount()) {
      var location = new RowLocation(changes.segment, changes.getTargetRow(index));
      OverlayPart firstPart = parts.get(changes.getPart(index));
      RowDifferences knownDifferences = null;
      if (!changes.isLoaded && firstPart instanceof OverlayPart.LoadPart) {
        if (differences == null || index >= differences.getEnd()) {
          differences = new CellDifferences(parts, changes, index, maxComparisonBytes);
        }
        differences.readDifferences(index, rowDifferences);
        knownDifferences = rowDifferences;
      }
      PrimaryKey key = firstPart.getKey(changes.getPartRow(index));
      var tombstone = new TombstoneSlot(storedTombstones, key);
      int start = index;
      MergedRow row = applyChanges(changes, start, key, tombstone, knownDifferences, changeWriter);
      do {
        index++;
      } while (index < changes.getCount() && !changes.isFirstOfRow(index));
      storeRow(key, location, row, tombstone, () -> replayChanges(changes, start));
    }
  }

  /** Applies the changes of the row whose first change has the index {@code start}. */
  private @Nullable MergedRow applyChanges(
      SegmentChanges changes,
      int start,
      PrimaryKey key,
      TombstoneSlot tombstone,
      @Nullable RowDifferences firstDifferences,
      @Nullable ChangeWriter recorder) {
    MergedRow row =
        changes.isLoaded
            ? null
            : MergedRow.forMerge(new RowLocation(changes.segment, changes.getTargetRow(start)));
    int index = start;
    do {
      row =
          applyChange(
              changes.getPart(index),
              changes.getPartRow(index),
              key,
              row,
              tombstone,
              index == start ? firstDifferences : null,
              recorder);
    } while (++index < changes.getCount() && !changes.isFirstOfRow(index));
    return row;
  }

  private MergedRow replayChanges(SegmentChanges changes, int start) {
    PrimaryKey key = parts.get(changes.getPart(start)).getKey(changes.getPartRow(start));
    var tombstone = new TombstoneSlot(storedTombstones, key);
    return requireNonNull(applyChanges(changes, start, key, tombstone, null, null));
  }

  private void mergeNewKey(PrimaryKey key, List<SweepPlan.PartRow> changes) {
    var tombstone = new TombstoneSlot(storedTombstones, key);
    storeRow(
        key,
        null,
        applyChangesOfNewKey(key, changes, tombstone, changeWriter),
        tombstone,
        () ->
            requireNonNull(
                applyChangesOfNewKey(
                    key, changes, new TombstoneSlot(storedTombstones, key), null)));
  }

  private @Nullable MergedRow applyChangesOfNewKey(
      PrimaryKey key,
      List<SweepPlan.PartRow> changes,
      TombstoneSlot tombstone,
      @Nullable ChangeWriter recorder) {
    MergedRow row = null;
    for (SweepPlan.PartRow change : changes) {
      row = applyChange(change.part(), change.row(), key, row, tombstone, null, recorder);
    }
    return row;
  }

  private @Nullable MergedRow applyChange(
      int partIndex,
      int partRow,
      PrimaryKey key,
      @Nullable MergedRow row,
      TombstoneSlot tombstone,
      @Nullable RowDifferences knownDifferences,
      @Nullable ChangeWriter recorder) {
    return switch (parts.get(partIndex)) {
      case OverlayPart.MemtablePart part -> {
        MergedRow result = part.memtable().applyChanges(key, row, tombstone);
        if (recorder != null
            && row != null
            && result != row
            && part.memtable().recordsDeletedRows()) {
          recorder.addDeletedRow(
              lastStamps.computeIfAbsent(part.memtable(), Memtable::findLastStamp), key, row);
        }
        yield result;
      }
      case OverlayPart.PatchPart part ->
          part.patch().applyEntry(row, tombstone, part.segment(), partRow);
      case OverlayPart.LoadPart part -> {
        var loaded =
            new LoadedRow(
                part.load(), key, new RowLocation(part.loaded(), partRow), part.actions());
        MergedRow result = loaded.applyTo(row, tombstone, knownDifferences, recorder);
        yield row == null && result != null ? result.toInsertedMergeRow() : result;
      }
    };
  }

  /** {@code location} is the segment's row to which {@code key} belongs, if any. */
  private void storeRow(
      PrimaryKey key,
      @Nullable RowLocation location,
      @Nullable MergedRow row,
      TombstoneSlot slot,
      Supplier<MergedRow> replay) {
    Tombstone tombstone = slot.findReplacement();
    if (tombstone != null) {
      merger.addTombstone(key, tombstone);
    }
    RowLocation source = row == null ? null : row.getSource();
    if (row != null
        && location != null
        && source != null
        && source.segment().base().equals(location.segment().base())) {
      if (row.hasOwnHistory()) {
        merger.updateRow(row, source);
      }
      return;
    }
    if (location != null) {
      merger.deleteRow(location);
    }
    if (row != null && source != null) {
      reinsertedRows.addRow(row, source, replay);
    } else if (row != null) {
      merger.copyRow(row);
    }
  }
}
