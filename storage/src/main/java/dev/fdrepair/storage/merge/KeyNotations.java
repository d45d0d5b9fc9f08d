package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.KeyNotation;
import dev.fdrepair.storage.base.TableSegment;
import java.util.ArrayList;
import java.util.List;

/** Computes the {@link KeyNotation} of a shard's keys without merging its layers. */
public final class KeyNotations {
  private KeyNotations() {}

  /** The result also covers deleted keys that the files still have. */
  public static KeyNotation computeNotation(
      LayerStack stored, List<TableSegment> loadedSegments, int keyColumnCount) {
    var notation = new KeyNotation(keyColumnCount);
    List<TableSegment> segments = new ArrayList<>(loadedSegments);
    segments.addAll(stored.base().segments());
    for (Overlay overlay : stored.overlays()) {
      switch (overlay) {
        case Load load -> segments.addAll(load.rows().segments());
        case Memtable memtable -> memtable.forEachKey(key -> addKey(notation, key.values()));
        case CommittedPatch _ -> {}
      }
    }
    segments.forEach(segment -> notation.addBounds(segment.base().getKeyNotationBounds()));
    return notation;
  }

  private static void addKey(KeyNotation notation, List<Value> key) {
    for (int keyIndex = 0; keyIndex < key.size(); keyIndex++) {
      notation.addCell(keyIndex, key.get(keyIndex).getBytes(), 0, key.get(keyIndex).getLength());
    }
  }
}
