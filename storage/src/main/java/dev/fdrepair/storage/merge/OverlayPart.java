package dev.fdrepair.storage.merge;

import com.google.common.collect.Lists;
import dev.fdrepair.storage.base.RowActions;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbered changes of one overlay: a segment of a load or a patch, or the keys of a memtable. */
sealed interface OverlayPart {
  /** Returns the number of changes that the merge applies. */
  int getChangeCount();

  PrimaryKey getKey(int row);

  /** A part whose keys are those of {@code rows} in {@code segment}. */
  sealed interface SegmentPart extends OverlayPart {
    Segment segment();

    BitSet rows();

    @Override
    default int getChangeCount() {
      return rows().cardinality();
    }

    @Override
    default PrimaryKey getKey(int row) {
      return segment().getKey(row);
    }
  }

  record LoadPart(Load load, TableSegment loaded, RowActions actions, BitSet rows)
      implements SegmentPart {
    @Override
    public Segment segment() {
      return loaded.segment();
    }
  }

  record PatchPart(CommittedPatch patch, Segment segment, BitSet rows) implements SegmentPart {}

  record MemtablePart(Memtable memtable, List<PrimaryKey> keys) implements OverlayPart {
    @Override
    public int getChangeCount() {
      return keys.size();
    }

    @Override
    public PrimaryKey getKey(int row) {
      return keys.get(row);
    }
  }

  /**
   * Returns the parts of {@code overlay} in order.
   *
   * @param keyHashes if not null, the parts may omit every key that has none of these sorted hashes
   */
  static List<OverlayPart> listParts(Overlay overlay, long @Nullable [] keyHashes) {
    List<OverlayPart> parts = new ArrayList<>();
    switch (overlay) {
      case Load load -> {
        for (TableSegment loaded : load.rows().segments()) {
          BitSet rows = loaded.getLiveRows();
          if (keyHashes != null) {
            var candidates = new BitSet();
            loaded
                .segment()
                .visitCandidateRows(keyHashes, keyHashes.length, (_, row) -> candidates.set(row));
            rows.and(candidates);
            int[] candidateRows = rows.stream().toArray();
            long[] candidateHashes = loaded.segment().hashKeys(candidateRows);
            for (int i = 0; i < candidateRows.length; i++) {
              rows.set(candidateRows[i], Arrays.binarySearch(keyHashes, candidateHashes[i]) >= 0);
            }
          }
          parts.add(new LoadPart(load, loaded, load.getActions(loaded), rows));
        }
      }
      case CommittedPatch patch -> {
        for (Segment entries : patch.patch().segments()) {
          var rows = new BitSet();
          rows.set(0, entries.getRowCount());
          parts.add(new PatchPart(patch, entries, rows));
        }
      }
      case Memtable memtable -> {
        List<PrimaryKey> keys = new ArrayList<>();
        memtable.forEachKey(key -> {
          if (keyHashes == null || Arrays.binarySearch(keyHashes, key.hash()) >= 0) {
            keys.add(key);
          }
        });
        Lists.partition(keys, Segment.MAX_ROW_COUNT)
            .forEach(partKeys -> parts.add(new MemtablePart(memtable, partKeys)));
      }
    }
    parts.removeIf(part -> part.getChangeCount() == 0);
    return parts;
  }
}
