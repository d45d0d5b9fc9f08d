package dev.fdrepair.storage;

import dev.fdrepair.storage.proto.StoredRewriteCause;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A patch as an overlay. It is ordered at its marker: it changes a cell only if the row exists and
 * the cell's last write precedes the marker, whatever the cell's value.
 *
 * @param position the position of the marker
 */
record CommittedPatch(Patch patch, long position) implements Overlay {
  @Override
  public String fileName() {
    return patch.fileName();
  }

  @Override
  public long estimateKeyCount() {
    return patch.getEntryCount();
  }

  @Override
  public boolean containsKey(PrimaryKey key) {
    return !patch.findEntries(key).isEmpty();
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
        StoredRewriteCause cause = PatchFormat.readCause(entry.segment(), entry.row());
        var cell =
            new Cell(cause.getColumn(), PatchFormat.readNewValue(entry.segment(), entry.row()));
        row.rewriteCell(cell, PatchFormat.decodeReason(cause), position);
      }
    }
    return row;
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
    return row == null || row.isWrittenAfter(column, position);
  }
}
