package dev.fdrepair.storage.merge;

import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.row.CellEffect;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A patch as an overlay. It is ordered at its marker: it changes a cell only if the row exists and
 * the cell's last write precedes the marker, whatever the cell's value.
 *
 * @param stamp the position of the marker and the time of the commit
 */
public record CommittedPatch(Patch patch, WriteStamp stamp, int formatVersion) implements Overlay {
  public CommittedPatch(Patch patch, WriteStamp stamp) {
    this(patch, stamp, patch.formatVersion());
  }

  public CommittedPatch withCommitTime(long time) {
    return new CommittedPatch(patch, new WriteStamp(stamp.position(), time), formatVersion);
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
  public @Nullable MergedRow applyChanges(
      PrimaryKey key, @Nullable MergedRow row, TombstoneSlot tombstone) {
    if (row != null) {

      for (Patch.Entry entry : patch.findEntries(key)) {
        applyEntry(row, entry.segment(), entry.row());
      }
    }
    return row;
  }

  /** Returns the numbers of the rewrites that have no effect on top of {@code layers}. */
  public BitSet findSupersededEntries(LayerStack layers) {
    var superseded = new BitSet();
    int entryCount = patch.getEntryCount();
    for (int index = 0; index < entryCount; index++) {
      superseded.set(index, isSuperseded(patch.getEntry(index), layers));
    }
    return superseded;
  }

  /**
   * The same result, without reading each row. A write since the marker's {@code snapshot} is still
   * in an overlay, or a compaction has merged it into the base.
   */
  public BitSet findSupersededEntries(LayerStack layers, LayerStack snapshot) {
    BitSet entries = snapshot.isPrefixOf(layers) ? new BitSet() : findChangedEntries(layers.base());
    for (Overlay overlay : layers.listOverlaysSince(snapshot)) {
      if (!(overlay instanceof CommittedPatch)) {
        overlay.forEachKey(
            key -> patch.findEntries(key).forEach(entry -> entries.set(entry.index())));
      }
    }
    for (int index = entries.nextSetBit(0); index >= 0; index = entries.nextSetBit(index + 1)) {
      entries.set(index, isSuperseded(patch.getEntry(index), layers));
    }
    return entries;
  }

  void applyEntry(MergedRow row, Segment entries, int entryRow) {
    row.setFormatVersion(formatVersion);
    CellEffect effect = PatchFormat.readEffect(entries, entryRow);
    boolean marksWrittenRow =
        effect.exception() != null && row.getHistory().getWritePosition() > stamp.position();
    row.rewriteCell(
        effect, stamp, marksWrittenRow ? listRestorations(entries.getKey(entryRow)) : List.of());
  }

  private List<CellEffect> listRestorations(PrimaryKey key) {
    return patch.findEntries(key).stream()
        .map(entry -> PatchFormat.readEffect(entry.segment(), entry.row()))
        .filter(CellEffect::isUndo)
        .toList();
  }

  /** Returns the entries whose row {@code base} lacks, or has with a write after the marker. */
  private BitSet findChangedEntries(SegmentList base) {
    var changedEntries = new BitSet();
    changedEntries.set(0, patch.getEntryCount());
    Map<BaseSegment, BitSet> writtenRowsBySegment = new HashMap<>();
    int firstIndex = 0;
    for (Segment entries : patch.segments()) {
      KeyJoin join = startJoin(entries);
      for (TableSegment target : base.segments()) {
        RowPairs matches = join.removeMatches(target);
        if (matches.getCount() == 0) {
          continue;
        }
        BitSet writtenRows =
            writtenRowsBySegment.computeIfAbsent(
                target.base(),
                _ -> target.findRowsAfter(HistoryColumn.Summary::writePosition, stamp.position()));
        for (int pair = 0; pair < matches.getCount(); pair++) {
          changedEntries.set(
              firstIndex + matches.getSourceRow(pair), writtenRows.get(matches.getTargetRow(pair)));
        }
      }
      firstIndex += entries.getRowCount();
    }
    return changedEntries;
  }

  private static KeyJoin startJoin(Segment entries) {
    var allEntries = new BitSet();
    allEntries.set(0, entries.getRowCount());
    return new KeyJoin(entries, allEntries);
  }

  private boolean isSuperseded(Patch.Entry entry, LayerStack layers) {
    MergedRow row = layers.findRow(entry.segment().getKey(entry.row()));
    int column = PatchFormat.readCause(entry.segment(), entry.row()).getColumn();
    return row == null || row.isWrittenAfter(column, stamp.position());
  }
}
