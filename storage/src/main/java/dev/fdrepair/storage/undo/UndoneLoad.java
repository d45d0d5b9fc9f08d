package dev.fdrepair.storage.undo;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.RowChangeLog;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One shard's view of the load that an undo reverts, at the undo's marker. Thread-safe. */
public final class UndoneLoad {
  private final TableStore store;
  private final Request request;
  private final TableSnapshot snapshot;
  private final RowChangeLog changes;
  private final WriteStamp commit;
  private final List<WriteStamp> undoneCommits;
  private final Supplier<List<RewriteLog>> laterLogs = Suppliers.memoize(this::openLaterLogs);

  /**
   * What to undo.
   *
   * @param undoId the operation of the undo, which has a marker
   * @param file the only file to undo, if any
   * @param undoneLoadIds the later loads that have been undone, as a whole or in part
   * @param earlierUndoIds the operations that undid them
   */
  public record Request(
      long undoId,
      long loadId,
      OptionalInt file,
      List<Long> undoneLoadIds,
      List<Long> earlierUndoIds,
      List<Dependency> dependencies) {}

  /** Reads no file. Throws VERSION_EXPIRED if the load's changes are no longer retained. */
  public UndoneLoad(TableStore store, Request request) {
    this.store = store;
    this.request = request;
    snapshot = store.openBeforePatch(request.undoId());
    changes = store.openChangeLog();
    commit = changes.getLoadCommit(request.loadId());
    undoneCommits = request.undoneLoadIds().stream().map(changes::getLoadCommit).toList();
  }

  TableFiles getFiles() {
    return store.getFiles();
  }

  TableSnapshot getSnapshot() {
    return snapshot;
  }

  WriteStamp getCommit() {
    return commit;
  }

  List<WriteStamp> getUndoneCommits() {
    return undoneCommits;
  }

  List<Dependency> getDependencies() {
    return request.dependencies();
  }

  /** Returns the logs of the patches that have committed since the load, in order. */
  List<RewriteLog> getLaterLogs() {
    return laterLogs.get();
  }

  boolean isLoadUndo(RewriteLog log) {
    return request.earlierUndoIds().contains(log.getOperationId());
  }

  boolean includesFile(int file) {
    if (request.file().isPresent() && file == RowChange.UNKNOWN_FILE) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "a large load into an empty table records no files, so it can only be undone as a whole");
    }
    return request.file().isEmpty() || request.file().getAsInt() == file;
  }

  /** Passes on the changes in which the undone files have a part. */
  void forEachChange(Consumer<RowChange> action) {
    changes.forEachLoadChange(
        request.loadId(),
        change -> {
          if ((change.cells().isEmpty() && includesFile(change.fileNumber()))
              || change.cells().stream().anyMatch(cell -> includesFile(cell.fileNumber()))) {
            action.accept(change);
          }
        });
  }

  /** Passes on each later rewrite that gave a dependent cell the value of its group. */
  void forEachLaterVote(BiConsumer<RewriteLog, CellRewrite> action) {
    for (RewriteLog log : getLaterLogs()) {
      for (int index = 0, count = log.getEntryCount(); index < count; index++) {
        LogEntry entry = log.getEntry(index);
        if (!entry.superseded()
            && entry.rewrite().reason() == RewriteReason.VOTE
            && entry.rewrite().isLogged()) {
          action.accept(log, entry.rewrite());
        }
      }
    }
  }

  /**
   * Returns the groups in which the row of {@code vote} has its new value; none if it is deleted.
   */
  long[] hashGroupValues(CellRewrite vote) {
    MergedRow row = snapshot.findRowWithHistory(vote.key());
    return getDependencies().stream()
        .filter(dependency -> row != null && dependency.dependent() == vote.column())
        .mapToLong(
            dependency -> dependency.hashGroupValue(requireNonNull(row)::getValue, vote.newValue()))
        .toArray();
  }

  private List<RewriteLog> openLaterLogs() {
    return changes.listPatchesAfter(commit.position()).stream()
        .flatMap(operationId -> store.findRewriteLog(operationId).stream())
        .toList();
  }
}
