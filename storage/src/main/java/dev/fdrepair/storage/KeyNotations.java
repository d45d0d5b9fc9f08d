package dev.fdrepair.storage;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.core.table.KeyNotation;
import dev.fdrepair.storage.file.ReadScope;
import dev.fdrepair.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;

/** Computes the {@link KeyNotation} of a shard's keys without merging its layers. */
final class KeyNotations {
  private KeyNotations() {}

  /** The result also covers deleted keys that the files still have. */
  static KeyNotation computeNotation(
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

  static List<Long> computeBounds(Segment segment) {
    return ReadScope.readVerified(() -> {
      List<ColumnVector> columns = segment.getKeyColumns();
      var notation = new KeyNotation(columns.size());
      for (int index = 0; index < columns.size(); index++) {
        int keyIndex = index;
        columns
            .get(keyIndex)
            .visitDictionary(
                (_, bytes, offset, length) -> notation.addCell(keyIndex, bytes, offset, length));
      }
      return notation.getBounds();
    });
  }

  private static void addKey(KeyNotation notation, List<Value> key) {
    for (int keyIndex = 0; keyIndex < key.size(); keyIndex++) {
      notation.addCell(keyIndex, key.get(keyIndex).getBytes(), 0, key.get(keyIndex).getLength());
    }
  }
}
