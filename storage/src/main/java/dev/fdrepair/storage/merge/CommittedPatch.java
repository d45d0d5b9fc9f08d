package dev.fdrepair.storage.merge;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.history.HistoryColumn;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.patch.Patch;
import dev.fdrepair.storage.patch.PatchFormat;
import dev.fdrepair.storage.row.Cell;
import dev.fdrepair.storage.row.CellEffect;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneSlot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A patch as an overlay. It is ordered at its marker: it changes a cell only if the row exists and
 * the cell's last write precedes the marker, whatever the cell's value. The undo of a load also
 * deletes and inserts rows, unless they have been written or deleted since the marker.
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
    MergedRow result = row;
    for (Patch.Entry entry : patch.findEntries(key)) {
      result = applyEntry(result, tombstone, entry.segment(), entry.row());
    }
    return result;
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

  /** Like {@link #applyChanges}, for one entry. The first entry of a restored row applies all. */
  @Nullable MergedRow applyEntry(
      @Nullable MergedRow row, TombstoneSlot tombstone, Segment entries, int entryRow) {
    CellEffect effect = PatchFormat.readEffect(entries, entryRow);
    if (effect.reason() == RewriteReason.UNDO_DELETE) {
      return row == null && isLastDeletion(effect, tombstone)
          ? restoreRow(entries.getKey(entryRow))
          : row;
    }
    if (effect.reason() == RewriteReason.UNDO_TOMBSTONE) {
      restoreTombstone(effect, tombstone);
      return row;
    }
    if (row == null
        || effect.reason() == RewriteReason.UNDO_SUPPORT
        || effect.reason() == RewriteReason.UNDO_REPLACEMENT) {
      return row;
    }
    if (effect.reason() == RewriteReason.UNDO_INSERT) {
      return isWrittenAfterMarker(row) ? row : null;
    }
    if (concernsWholeRow(effect) && isWrittenAfterMarker(row)) {
      return row;
    }
    row.setFormatVersion(formatVersion);
    boolean marksWrittenRow = effect.exception() != null && isWrittenAfterMarker(row);
    row.rewriteCell(
        effect, stamp, marksWrittenRow ? listRestorations(entries.getKey(entryRow)) : List.of());
    return row;
  }

  /** Whether the entry can apply to a key without a row. */
  static boolean insertsRow(Segment entries, int entryRow) {
    RewriteReason reason = PatchFormat.decodeReason(PatchFormat.readCause(entries, entryRow));
    return reason == RewriteReason.UNDO_DELETE || reason == RewriteReason.UNDO_TOMBSTONE;
  }

  /** Whether the entry removes a row that a load has inserted, possibly in place of another. */
  private static boolean concernsWholeRow(CellEffect effect) {
    return effect.reason() == RewriteReason.UNDO_INSERT
        || (effect.reason() == RewriteReason.UNDO_UPDATE && effect.spreadEditTime() != 0);
  }

  private boolean isWrittenAfterMarker(MergedRow row) {
    return row.getHistory().getWritePosition() > stamp.position();
  }

  private static boolean isLastDeletion(CellEffect effect, TombstoneSlot slot) {
    Tombstone tombstone = slot.findTombstone();
    return tombstone == null || tombstone.stored().getTime() == effect.spreadEditTime();
  }

  private void restoreTombstone(CellEffect effect, TombstoneSlot slot) {
    Tombstone current = slot.findTombstone();
    long deletionTime = effect.spreadEditTime();
    Value value = effect.newValue();
    Tombstone target = value == null ? null : Tombstone.parseBytes(Messages.encodeValue(value));
    if (deletionTime == 0 && target != null) {
      Tombstone added = target.insertBefore(current, stamp.time());
      slot.setTombstone(() -> added);
    } else if (current != null && current.includesDeletion(deletionTime)) {
      Tombstone restored = current.revertDeletion(deletionTime, target, stamp.time());
      slot.setTombstone(() -> restored);
    }
  }

  private MergedRow restoreRow(PrimaryKey key) {
    var row = new MergedRow(patch.tableColumnCount(), stamp);
    for (Patch.Entry entry : patch.findEntries(key)) {
      CellEffect effect = PatchFormat.readEffect(entry.segment(), entry.row());
      if (effect.reason() == RewriteReason.UNDO_DELETE) {
        row.setCell(new Cell(effect.column(), effect.newValue()));
      }
    }
    return row;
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
    PrimaryKey key = entry.segment().getKey(entry.row());
    MergedRow row = layers.findRow(key);
    CellEffect effect = PatchFormat.readEffect(entry.segment(), entry.row());
    if (effect.reason() == RewriteReason.UNDO_DELETE) {
      return row != null || layers.withOverlay(this).findRow(key) == null;
    }
    return row == null
        || (concernsWholeRow(effect)
            ? isWrittenAfterMarker(row)
            : row.isWrittenAfter(effect.column(), stamp.position()));
  }
}
