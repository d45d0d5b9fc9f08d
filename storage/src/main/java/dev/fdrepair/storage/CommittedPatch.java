package dev.fdrepair.storage;

import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A patch as an overlay. It is ordered at its marker: it changes a cell only if the row exists and
 * the cell's last write precedes the marker, whatever the cell's value.
 *
 * @param stamp the position of the marker and the time of the commit
 */
record CommittedPatch(Patch patch, WriteStamp stamp) implements Overlay {
  CommittedPatch withCommitTime(long time) {
    return new CommittedPatch(patch, new WriteStamp(stamp.position(), time));
  }

  @Override
  public String fileName() {
    return patch.fileName();
  }

  @Override
  public long estimateKeyCount() {
    return patch.getEntryCount();
  }

  @Override
  public void forEachKey(Consumer<PrimaryKey> action) {
    PrimaryKey previousKey = null;
    for (Segment segment : patch.segments()) {
      for (int row = 0; row < segment.getRowCount(); row++) {
        PrimaryKey key = segment.getKey(row);
        if (!key.equals(previousKey)) {
          action.accept(key);
        }
        previousKey = key;
      }
    }
  }

  @Override
  public @Nullable MergedRow applyChanges(PrimaryKey key, @Nullable MergedRow row) {
    if (row != null) {
      for (Patch.Entry entry : patch.findEntries(key)) {
        row.rewriteCell(PatchFormat.readEffect(entry.segment(), entry.row()), stamp);
      }
    }
    return row;
  }

  @Override
  public void mergeInto(LayerMerger merger) {
    for (Segment entries : patch.segments()) {
      var allEntries = new BitSet();
      allEntries.set(0, entries.getRowCount());
      var join = new KeyJoin(entries, allEntries);
      for (TableSegment target : merger.getSegments().segments()) {
        RowPairs matches = join.removeMatches(target);
        int pair = 0;
        while (pair < matches.getCount()) {
          int targetRow = matches.getTargetRow(pair);
          MergedRow row = MergedRow.forMerge(new RowLocation(target, targetRow));
          for (; pair < matches.getCount() && matches.getTargetRow(pair) == targetRow; pair++) {
            row.rewriteCell(PatchFormat.readEffect(entries, matches.getSourceRow(pair)), stamp);
          }
          merger.addRow(row);
        }
      }
    }
  }

  /** Returns the numbers of the rewrites that have no effect on top of {@code layers}. */
  BitSet findSupersededEntries(LayerStack layers) {
    var superseded = new BitSet();
    int entryCount = patch.getEntryCount();
    for (int index = 0; index < entryCount; index++) {
      superseded.set(index, isSuperseded(patch.getEntry(index), layers));
    }
    return superseded;
  }

  /** The same result, in time proportional to the changes since the marker's {@code snapshot}. */
  BitSet findSupersededEntries(LayerStack layers, LayerStack snapshot) {
    var superseded = new BitSet();
    snapshot.forEachPossiblyChangedKey(
        stamp.position(),
        layers,
        key -> {
          for (Patch.Entry entry : patch.findEntries(key)) {
            superseded.set(entry.index(), isSuperseded(entry, layers));
          }
        });
    return superseded;
  }

  private boolean isSuperseded(Patch.Entry entry, LayerStack layers) {
    MergedRow row = layers.findRow(entry.segment().getKey(entry.row()));
    int column = PatchFormat.readCause(entry.segment(), entry.row()).getColumn();
    return row == null || row.isWrittenAfter(column, stamp.position());
  }
}
