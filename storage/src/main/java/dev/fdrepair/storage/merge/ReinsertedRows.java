package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.row.MergedRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The rows that a load of one sweep inserts although the {@link SweepPlan} has given their keys to
 * an earlier layer, as after a delete. They stay in their load's segment, as they would in a sweep
 * of their own, so that their order does not depend on the merges of earlier readers. Thread-safe.
 */
final class ReinsertedRows {
  private final Map<BaseSegment, Rows> rowsBySegment = new HashMap<>();

  private record Rows(BitSet all, List<ChangedRow> changed) {}

  /** A merged row would take many times the heap of its changes, so those are applied again. */
  private record ChangedRow(int row, Supplier<MergedRow> replay) {}

  /** {@code replay} computes {@code row} again, whose source is {@code source}. */
  synchronized void addRow(MergedRow row, RowLocation source, Supplier<MergedRow> replay) {
    Rows rows =
        rowsBySegment.computeIfAbsent(
            source.segment().base(), _ -> new Rows(new BitSet(), new ArrayList<>()));
    rows.all().set(source.row());
    if (row.hasOwnHistory()) {
      rows.changed().add(new ChangedRow(source.row(), replay));
    }
  }

  /** Stores the rows, once {@code merger} has the results of all threads of the sweep. */
  synchronized void storeRows(List<OverlayPart> parts, LayerMerger merger) {
    if (rowsBySegment.isEmpty()) {
      return;
    }
    for (OverlayPart part : parts) {
      if (part instanceof OverlayPart.LoadPart load) {
        Rows rows =
            rowsBySegment.getOrDefault(
                load.loaded().base(), new Rows(new BitSet(), new ArrayList<>()));
        merger.restoreRows(load.loaded(), rows.all());
        rows.changed().sort(Comparator.comparingInt(ChangedRow::row));
        for (ChangedRow changed : rows.changed()) {
          merger.updateRow(changed.replay().get(), new RowLocation(load.loaded(), changed.row()));
        }
      }
    }
  }
}
