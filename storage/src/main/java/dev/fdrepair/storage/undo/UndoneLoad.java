package dev.fdrepair.storage.undo;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.core.FdRepairException;
import dev.fdrepair.core.Value;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.RowChangeLog;
import dev.fdrepair.storage.change.proto.StoredChangedCell;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.log.RewriteLog;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's view of the load that an undo reverts, at the undo's marker. Thread-safe. */
public final class UndoneLoad {
  private final TableStore store;
  private final Request request;
  private final TableSnapshot snapshot;
  private final RowChangeLog changes;
  private final WriteStamp commit;
  private final Supplier<List<LaterLog>> laterLogs = Suppliers.memoize(this::openLaterLogs);
  private final Supplier<NavigableMap<Long, Long>> laterMarkers =
      Suppliers.memoize(this::indexMarkers);
  private final Supplier<Map<Long, Long>> loadTimesByUndoTime =
      Suppliers.memoize(this::indexLoadTimes);

  /** The retained snapshots of the operations since the load, the earliest first. */
  private final List<TableSnapshot> laterSnapshots;

  /**
   * What to undo.
   *
   * @param undoId the operation of the undo, which has a marker
   * @param file the only file to undo, if any
   * @param laterLoads in order
   * @param hasDuplicates whether several of the load's rows had one key
   */
  public record Request(
      long undoId,
      LoadStatus load,
      OptionalInt file,
      List<LoadStatus> laterLoads,
      boolean hasDuplicates,
      List<Dependency> dependencies) {}

  /** The log of a patch that has committed after the load, at the logical {@code time}. */
  record LaterLog(RewriteLog log, long time) {}

  /** Reads no file. Throws VERSION_EXPIRED if the load's changes are no longer retained. */
  public UndoneLoad(TableStore store, Request request) {
    this.store = store;
    this.request = request;
    snapshot = store.openBeforePatch(request.undoId());
    changes = store.openChangeLog();
    commit = changes.getLoadCommit(request.load().operationId());
    laterSnapshots = store.openSnapshotsAfter(commit.position());
    if (request.file().isPresent()
        && request.hasDuplicates()
        && !changes.recordsReplacedWrites(request.load().operationId())) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "the load had several rows with one key, and a load before cluster version 9 records only the file of the last; undo the whole load, and load the other files again");
    }
  }

  TableFiles getFiles() {
    return store.getFiles();
  }

  TableSnapshot getSnapshot() {
    return snapshot;
  }

  RowChangeLog getChanges() {
    return changes;
  }

  WriteStamp getCommit() {
    return commit;
  }

  LoadStatus getStatus() {
    return request.load();
  }

  List<LoadStatus> getLaterLoads() {
    return request.laterLoads();
  }

  List<Dependency> getDependencies() {
    return request.dependencies();
  }

  /** Returns the logs of the patches that have committed since the load, in order. */
  List<LaterLog> getLaterLogs() {
    return laterLogs.get();
  }

  /**
   * Returns the positions of the snapshots of some operations since the load, by operation id. They
   * ascend together. A shard forgets the older passes that have rewritten none of its rows.
   */
  NavigableMap<Long, Long> getLaterMarkers() {
    return laterMarkers.get();
  }

  private NavigableMap<Long, Long> indexMarkers() {
    NavigableMap<Long, Long> positions = new TreeMap<>();
    changes
        .listRepairs()
        .forEach(repair -> positions.put(repair.getOperationId(), repair.getPosition()));
    getLaterLogs()
        .forEach(later ->
            positions.putIfAbsent(later.log().getOperationId(), later.log().getMarkerPosition()));
    positions.values().removeIf(position -> position <= commit.position());
    return positions;
  }

  /** Returns the number of operation ids after that of the load and up to that of the undo. */
  long countLaterOperations() {
    return request.undoId() - request.load().operationId();
  }

  /** Whether a repair since the load has rewritten the cell. */
  boolean isRewrittenLater(List<Value> key, int column) {
    return getLaterLogs().stream()
        .flatMap(later -> later.log().findEntries(key).stream())
        .anyMatch(entry ->
            !entry.superseded()
                && entry.rewrite().column() == column
                && entry.rewrite().reason().isRepair());
  }

  /** Returns the rules whose votes {@code change} can have affected. */
  List<Dependency> listAffectedDependencies(KeyChange change) {
    var changedColumns = new BitSet();
    change.cells().forEach(cell -> changedColumns.set(cell.column()));
    return getDependencies().stream()
        .filter(dependency ->
            change.type() == StoredRowChange.Type.INSERT
                || (change.type() == StoredRowChange.Type.UPDATE
                    && (changedColumns.get(dependency.dependent())
                        || dependency.hasInputIn(changedColumns))))
        .toList();
  }

  Optional<RewriteLog> findLog(long operationId) {
    return store.findRewriteLog(operationId);
  }

  /**
   * Passes on the changes that the undone files have made.
   *
   * @param inseparableKeyListener runs for each key whose files cannot be told apart
   */
  void forEachChange(Consumer<KeyChange> action, Runnable inseparableKeyListener) {
    IntPredicate appliesNow = file -> !request.load().isFileUndone(file);
    IntPredicate remains = file -> appliesNow.test(file) && !includesFile(file);
    changes.forEachStoredChange(
        request.load().operationId(),
        stored -> {
          if (stored.hasEvents()) {
            action.accept(
                KeyChange.compareReplays(
                    stored, getFiles().getSchema(), commit.time(), appliesNow, remains));
          } else if (stored.getHasMergedFiles() && request.file().isPresent()) {
            if (!stored.getIsFromOneFile() || includesFile(stored.getFileNumber())) {
              inseparableKeyListener.run();
            }
          } else if (stored.getHasMergedFiles()
              || hasCombinedCells(stored)
              || (includesFile(stored.getFileNumber())
                  && appliesNow.test(stored.getFileNumber()))) {
            action.accept(KeyChange.decodeChange(stored));
          }
        });
  }

  /**
   * Passes on the deletions of keys without a row that a load of an earlier release has not
   * recorded. Their files are unknown, so only the undo of the whole load has them.
   */
  void forEachUnrecordedDeletion(Consumer<KeyChange> action) {
    long loadId = request.load().operationId();
    if (changes.recordsReplacedWrites(loadId) || request.file().isPresent()) {
      return;
    }
    try (var recordedKeys = new HashCounts(getFiles())) {
      changes.forEachRecordedLoadChange(
          loadId, change -> recordedKeys.add(PrimaryKey.of(change.key()).hash(), 1));
      recordedKeys.finish();
      snapshot
          .getTombstones()
          .forEachKeyDeletedAt(
              commit.time(),
              key -> {
                if (recordedKeys.getCount(key.hash()) == 0) {
                  action.accept(
                      new KeyChange(
                          key.values(), StoredRowChange.Type.NONE, List.of(), true, null, false));
                }
              });
    }
  }

  /** Passes on each rewrite of a later repair. */
  void forEachLaterRewrite(Consumer<VoteGroups> action) {
    for (LaterLog later : getLaterLogs()) {
      for (int index = 0, count = later.log().getEntryCount(); index < count; index++) {
        LogEntry entry = later.log().getEntry(index);
        if (!entry.superseded()
            && entry.rewrite().reason().isRepair()
            && entry.rewrite().isLogged()) {
          action.accept(new VoteGroups(this, later, entry.rewrite()));
        }
      }
    }
  }

  /**
   * Returns the latest state of the row that {@code pass} has seen. If that has been deleted, it
   * searches the retained snapshots, and then takes the key's current row, which an undo can have
   * inserted without its history.
   */
  @Nullable MergedRow findRowOfPass(List<Value> key, LaterLog pass) {
    MergedRow current = snapshot.findRowWithHistory(key);
    return Stream.concat(
            Stream.ofNullable(current),
            laterSnapshots.reversed().stream()
                .flatMap(rows -> Stream.ofNullable(rows.findRowWithHistory(key))))
        .filter(row -> row.getHistory().getInsertPosition() <= pass.log().getMarkerPosition())
        .findFirst()
        .orElse(current);
  }

  /**
   * Whether an undo at {@code time} has reverted a load that followed {@code pass}. The two cancel
   * out, but the history of a row that another undo has inserted again has only the second.
   */
  boolean isUndoOfLoadAfter(long time, LaterLog pass) {
    return loadTimesByUndoTime.get().getOrDefault(time, 0L) > pass.time();
  }

  /**
   * Returns the row that had {@code key} after the load, unless it was deleted before the marker.
   */
  @Nullable MergedRow findCurrentLoadedRow(List<Value> key) {
    MergedRow row = snapshot.findRowWithHistory(key);
    return row != null && row.getHistory().getInsertPosition() <= commit.position() ? row : null;
  }

  /** Like {@link #findCurrentLoadedRow}, in the earliest retained snapshot that has the row. */
  Optional<MergedRow> findEarliestRow(List<Value> key) {
    return laterSnapshots.stream()
        .flatMap(rows -> Stream.ofNullable(rows.findRowWithHistory(key)))
        .filter(row -> row.getHistory().getInsertPosition() <= commit.position())
        .findFirst();
  }

  private Map<Long, Long> indexLoadTimes() {
    Map<Long, Long> timesByOperation = changes.listPatchesAfter(commit.position());
    Map<Long, Long> loadTimes = new HashMap<>();
    for (LoadStatus later : getLaterLoads()) {
      later.undoIds().stream()
          .flatMap(undoId -> Stream.ofNullable(timesByOperation.get(undoId)))
          .forEach(undoTime ->
              loadTimes.put(undoTime, changes.getLoadCommit(later.operationId()).time()));
    }
    return loadTimes;
  }

  private boolean includesFile(int file) {
    if (request.file().isPresent() && file == RowChange.UNKNOWN_FILE) {
      throw new FdRepairException(
          ErrorCode.FAILED_PRECONDITION,
          "a large load into an empty table records no files, so it can only be undone as a whole");
    }
    return request.file().isEmpty() || request.file().getAsInt() == file;
  }

  /** Earlier releases recorded no events, and could undo the row's file without its other cells. */
  private boolean hasCombinedCells(StoredRowChange stored) {
    return request.file().isEmpty()
        && Iterables.any(stored.getCellsList(), StoredChangedCell::hasFileNumber);
  }

  private List<LaterLog> openLaterLogs() {
    List<LaterLog> logs = new ArrayList<>();
    changes
        .listPatchesAfter(commit.position())
        .forEach((operationId, time) ->
            findLog(operationId).ifPresent(log -> logs.add(new LaterLog(log, time))));
    return logs;
  }
}
