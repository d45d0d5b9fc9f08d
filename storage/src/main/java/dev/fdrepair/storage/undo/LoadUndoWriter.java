package dev.fdrepair.storage.undo;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.fdrepair.core.Release;
import dev.fdrepair.core.Schema;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.RowChange.ChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.Messages;
import dev.fdrepair.storage.log.RestoredRowCheck;
import dev.fdrepair.storage.log.UndoPatch;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.patch.PatchWriter;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.undo.SpreadFinder.LoggedCell;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes one shard's patch of the undo of a load. It removes what the load did, and keeps each cell
 * that anybody else has written since. An instance writes once, on one thread.
 */
public final class LoadUndoWriter {
  private final UndoneLoad load;
  private final Schema schema;
  private final SpreadFinder.Result spread;
  private final WriteResolver writes;
  private final PatchWriter writer;
  private final RestoredRowCheck sizeCheck;

  /** Whether all nodes know the entries that change no cell. */
  private final boolean writesUnloggedEntries = Release.getActiveVersion().recordsReplacedWrites();

  private long restoredCellCount;
  private long skippedCellCount;
  private long revertedRewriteCount;
  private long deletedRowCount;
  private long restoredRowCount;
  private long skippedRowCount;

  /**
   * An fsynced patch.
   *
   * @param patch counts the cells of the rows that exist before and after the undo
   * @param revertedRewriteCount those of the restored cells that only a pass had changed
   * @param skippedRowCount the inserted and deleted rows that stay so, because of later writes, and
   *     those whose files cannot be told apart
   */
  public record Result(
      UndoPatch patch,
      long revertedRewriteCount,
      long deletedRowCount,
      long restoredRowCount,
      long skippedRowCount) {}

  private LoadUndoWriter(
      UndoneLoad load, SpreadFinder.Result spread, WriteResolver writes, PatchWriter writer) {
    this.load = load;
    this.spread = spread;
    this.writes = writes;
    this.writer = writer;
    schema = load.getFiles().getSchema();
    sizeCheck = new RestoredRowCheck(load.getFiles());
  }

  public static Result writePatch(UndoneLoad load, SupportQueries queries) {
    SpreadFinder.Result spread = new SpreadFinder(load, queries).findRewrites();
    try (var writes = new WriteResolver(load);
        var writer = new PatchWriter(load.getFiles())) {
      return new LoadUndoWriter(load, spread, writes, writer).writeEntries();
    }
  }

  private Result writeEntries() {
    load.forEachChange(this::undoChange, () -> skippedRowCount++);
    // Before the upgrade is finalized, such a tombstone must stay.
    load.forEachUnrecordedDeletion(
        writesUnloggedEntries ? this::undoChange : _ -> skippedRowCount++);
    for (List<Value> key :
        List.copyOf(Sets.union(spread.spreadByKey().keySet(), spread.supportByKey().keySet()))) {
      undoChange(new KeyChange(key, StoredRowChange.Type.NONE, List.of(), false, null, false));
    }
    sizeCheck.finishRow();
    return new Result(
        new UndoPatch(
            writer.finish(), restoredCellCount, skippedCellCount + spread.undecidedCount()),
        revertedRewriteCount,
        deletedRowCount,
        restoredRowCount,
        skippedRowCount);
  }

  private void undoChange(KeyChange change) {
    List<Value> key = change.key();
    Set<LoggedCell> spreadCells = spread.spreadByKey().removeAll(key);
    MergedRow row =
        change.type() == StoredRowChange.Type.NONE && spreadCells.isEmpty()
            ? null
            : load.getSnapshot().findRowWithHistory(key);
    Tombstone tombstone =
        change.hasDeletion() || change.type() == StoredRowChange.Type.DELETE
            ? load.getSnapshot().getTombstones().findTombstone(PrimaryKey.of(key))
            : null;
    if (row != null) {
      undoInRow(change, row, spreadCells);
    } else if (change.type() == StoredRowChange.Type.DELETE) {
      restoreRow(change, tombstone);
    } else if (change.type() == StoredRowChange.Type.UPDATE) {
      skippedCellCount += listChangedCells(change).size();
    }
    List<SpreadFinder.RemovedSupport> supports = spread.supportByKey().removeAll(key);
    if (!writesUnloggedEntries) {
      return;
    }
    supports.forEach(support -> writer.addRewrite(UndoEntries.createSupportEntry(key, support)));
    // It follows the entries of a restored row, which apply only under the load's tombstone.
    if (change.addsDeletion()
        || (change.hasDeletion()
            && tombstone != null
            && tombstone.includesDeletion(load.getCommit().time()))) {
      Tombstone replaced = change.replacedTombstone();
      Value value = replaced == null ? null : Messages.encodeCell(replaced.stored());
      writer.addRewrite(
          UndoEntries.createEntry(
              key,
              schema.keyColumns().getFirst(),
              value,
              value,
              RewriteReason.UNDO_TOMBSTONE,
              change.addsDeletion() ? 0 : load.getCommit().time()));
    }
  }

  private void undoInRow(KeyChange change, MergedRow row, Set<LoggedCell> spreadCells) {
    List<Value> key = change.key();
    WriteResolver.RowWrites rowWrites = writes.findWrites(key, row);
    boolean isInsert = change.type() == StoredRowChange.Type.INSERT;
    boolean isReplacement = change.type() == StoredRowChange.Type.UPDATE && change.hasDeletion();
    // A row that the load inserted, also in place of a deleted one, stays or goes as a whole.
    boolean keepsRow =
        change.type() == StoredRowChange.Type.DELETE
            || ((isInsert || isReplacement)
                && (Longs.max(rowWrites.positions()) > load.getCommit().position()
                    || hasLaterException(row)));
    if (keepsRow) {
      skippedRowCount++;
    } else if (isInsert) {
      deletedRowCount++;
      writer.addRewrite(
          UndoEntries.createEntry(
              key,
              schema.keyColumns().getFirst(),
              key.getFirst(),
              null,
              RewriteReason.UNDO_INSERT,
              0));
      return;
    }
    var restorer = new CellRestorer(load, key, row, rowWrites);
    boolean hasUpdate = false;
    for (CellRewrite entry :
        restorer.restoreCells(
            keepsRow ? List.of() : listChangedCells(change),
            spreadCells,
            isReplacement && writesUnloggedEntries ? load.getCommit().time() : 0)) {
      if (!entry.isLogged() && !writesUnloggedEntries) {
        continue;
      }
      sizeCheck.recordRestoration(
          row,
          UndoEntries.createEntry(
              key, entry.column(), entry.newValue(), entry.oldValue(), entry.reason(), 0));
      writer.addRewrite(entry);
      hasUpdate |= entry.reason() == RewriteReason.UNDO_UPDATE;
      restoredCellCount += entry.isLogged() ? 1 : 0;
      revertedRewriteCount += entry.reason() == RewriteReason.UNDO ? 1 : 0;
    }
    skippedCellCount += restorer.getSkippedCellCount();
    if (isReplacement && !keepsRow && !hasUpdate && writesUnloggedEntries) {
      writer.addRewrite(
          UndoEntries.createEntry(
              key, schema.keyColumns().getFirst(), null, null, RewriteReason.UNDO_REPLACEMENT, 0));
    }
  }

  /** Whether a reviewer has confirmed a cell of the row since the load. */
  private boolean hasLaterException(MergedRow row) {
    return row.getHistory().hasException()
        && row.getHistory().getWritePosition() > load.getCommit().position();
  }

  private List<ChangedCell> listChangedCells(KeyChange change) {
    return change.cells().stream().filter(cell -> !schema.isKeyColumn(cell.column())).toList();
  }

  /** A later tombstone than the load's means that somebody else has deleted the key since. */
  private void restoreRow(KeyChange deletion, @Nullable Tombstone tombstone) {
    long time = tombstone == null ? load.getCommit().time() : tombstone.stored().getTime();
    if (time > load.getCommit().time()) {
      skippedRowCount++;
      return;
    }
    restoredRowCount++;
    for (ChangedCell cell : deletion.cells()) {
      writer.addRewrite(
          UndoEntries.createEntry(
              deletion.key(),
              cell.column(),
              null,
              cell.oldValue(),
              RewriteReason.UNDO_DELETE,
              time));
    }
  }
}
