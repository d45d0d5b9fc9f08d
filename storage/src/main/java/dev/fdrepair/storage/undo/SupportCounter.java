package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.core.table.CellHistory;
import dev.fdrepair.core.table.RewriteReason;
import dev.fdrepair.storage.change.ChangeCodec;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.change.proto.StoredRowChange;
import dev.fdrepair.storage.log.LogEntry;
import dev.fdrepair.storage.patch.CellRewrite;
import dev.fdrepair.storage.row.MergedRow;
import dev.fdrepair.storage.segment.PrimaryKey;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a group of a rule and one of its values, the rows of one shard that owe that
 * combination to a load, and those that owe it to a later pass. An instance counts once.
 */
public final class SupportCounter {
  private final UndoneLoad load;
  private final HashCounts counts;
  private final ChangeIndex deletedRows;
  private boolean hasReadDeletedRows;

  private SupportCounter(UndoneLoad load, HashCounts counts, ChangeIndex deletedRows) {
    this.load = load;
    this.counts = counts;
    this.deletedRows = deletedRows;
  }

  /** Reads the load's changes and the later logs, so it belongs in a task. */
  public static HashCounts countSupport(UndoneLoad load) {
    var counts = new HashCounts(load.getFiles());
    try (var deletedRows = new ChangeIndex(load.getFiles())) {
      load.forEachChange(new SupportCounter(load, counts, deletedRows)::addLoadedRow, () -> {});
      long purgedRowCount = load.getChanges().countPurgedRows(load.getStatus().operationId());
      counts.add(SupportHashes.PURGED_ROWS, purgedRowCount);
      counts.add(SupportHashes.UNKNOWN_ROWS, purgedRowCount);
      load.forEachLaterRewrite(votes -> {
        if (votes.rewrite().reason() == RewriteReason.VOTE) {
          for (VoteGroups.Winner winner : votes.listWinners()) {
            counts.add(SupportHashes.hashCopies(winner.groupValue()), 1);
            counts.add(
                SupportHashes.hashCopiesOfPass(
                    winner.groupValue(), votes.pass().log().getOperationId()),
                1);
          }
        }
      });
    } catch (RuntimeException failure) {
      counts.close();
      throw failure;
    }
    counts.finish();
    return counts;
  }

  private void addLoadedRow(KeyChange change) {
    List<Dependency> dependencies = load.listAffectedDependencies(change);
    if (dependencies.isEmpty()) {
      return;
    }
    var changedColumns = new BitSet();
    Map<Integer, Optional<Value>> loadedValues = new HashMap<>();
    for (RowChange.ChangedCell cell : change.cells()) {
      changedColumns.set(cell.column());
      loadedValues.put(cell.column(), Optional.ofNullable(cell.newValue()));
    }
    MergedRow currentRow = load.findCurrentLoadedRow(change.key());
    MergedRow row =
        currentRow != null ? currentRow : load.findEarliestRow(change.key()).orElse(null);
    if (row == null) {
      addDeletedRow(change.key(), dependencies, loadedValues);
      return;
    }
    IntFunction<@Nullable Value> loadedCells =
        column ->
            loadedValues
                .computeIfAbsent(
                    column, _ -> Optional.ofNullable(findLoadedValue(change.key(), row, column)))
                .orElse(null);
    List<IntFunction<@Nullable Value>> versions = new ArrayList<>(List.of(loadedCells));
    dependencies.stream()
        .flatMap(dependency -> dependency.determinant().stream())
        .filter(row.getHistory()::hasChanges)
        .flatMap(column -> row.getCellHistory(column).changes().stream())
        .mapToLong(CellChange::time)
        .filter(time -> time > load.getCommit().time())
        .distinct()
        .forEach(time -> versions.add(column -> findValueAt(row, column, time)));
    if (currentRow == null || row.getHistory().getWritePosition() > load.getCommit().position()) {
      addRewrittenVersions(change.key(), row, versions);
    }
    List<IntFunction<@Nullable Value>> valueSources = new ArrayList<>();
    valueSources.add(loadedCells);
    if (dependencies.stream().anyMatch(dependency -> lacksChanges(row, dependency))) {
      // An old snapshot has the loaded cells, and so has the row once the later loads are undone.
      for (MergedRow state : List.of(row, load.findEarliestRow(change.key()).orElse(row))) {
        versions.add(state::getValue);
        valueSources.add(column ->
            changedColumns.get(column) || row.getHistory().hasAllChanges(column)
                ? loadedCells.apply(column)
                : state.getValue(column));
      }
    }
    addVotes(
        change.key(), /* isDeleted= */ currentRow == null, dependencies, versions, valueSources);
    addUnknownVotes(dependencies, row, changedColumns, loadedCells);
  }

  /**
   * The row has also voted in a group to which a pass has moved it. Its history lacks that rewrite
   * after an undo, and so does the snapshot of a deleted row.
   */
  private void addRewrittenVersions(
      List<Value> key, MergedRow row, List<IntFunction<@Nullable Value>> versions) {
    for (UndoneLoad.LaterLog later : load.getLaterLogs()) {
      Map<Integer, CellRewrite> rewrites = new HashMap<>();
      later.log().findEntries(key).stream()
          .map(LogEntry::rewrite)
          .filter(rewrite -> rewrite.reason().isRepair())
          .forEach(rewrite -> rewrites.put(rewrite.column(), rewrite));
      if (!rewrites.isEmpty()) {
        versions.add(column -> {
          CellRewrite rewrite = rewrites.get(column);
          return rewrite != null ? rewrite.newValue() : findValueAt(row, column, later.time());
        });
      }
    }
  }

  /** A history that has forgotten changes since the load can lack the cells that have voted. */
  private void addUnknownVotes(
      List<Dependency> dependencies,
      MergedRow row,
      BitSet changedColumns,
      IntFunction<@Nullable Value> loadedCells) {
    var hashes = new LongArraySet();
    for (Dependency dependency : dependencies) {
      int dependent = dependency.dependent();
      boolean knowsGroup =
          dependency.determinant().stream().allMatch(column -> hasLaterChanges(row, column));
      boolean knowsValue = changedColumns.get(dependent) || hasLaterChanges(row, dependent);
      if (knowsGroup != knowsValue) {
        hashes.add(
            knowsGroup
                ? dependency.hashGroup(loadedCells)
                : dependency.hashValue(loadedCells.apply(dependent)));
      } else if (!knowsGroup) {
        hashes.add(dependency.hashRule());
      }
    }
    hashes.forEach((long hash) -> counts.add(SupportHashes.hashUnknown(hash), 1));
    if (!hashes.isEmpty()) {
      counts.add(SupportHashes.UNKNOWN_ROWS, 1);
    }
  }

  /** Whether the cell's history has each of its changes after the load. */
  private boolean hasLaterChanges(MergedRow row, int column) {
    return !row.getHistory().hasChanges(column)
        || row.getHistory().hasAllChanges(column)
        || row.getCellHistory(column).changes().stream()
            .anyMatch(change -> change.time() <= load.getCommit().time());
  }

  /** The record has no history, so the logs tell which of the row's values are those of passes. */
  private void addDeletedRow(
      List<Value> key, List<Dependency> dependencies, Map<Integer, Optional<Value>> loadedValues) {
    StoredRowChange deletion = findDeletion(key);
    if (deletion == null) {
      return;
    }
    Map<Integer, Optional<Value>> rewrittenValues = new HashMap<>();
    for (UndoneLoad.LaterLog later : load.getLaterLogs()) {
      for (LogEntry entry : later.log().findEntries(key)) {
        CellRewrite rewrite = entry.rewrite();
        if (!entry.superseded()
            && rewrite.isLogged()
            && (rewrite.reason().isRepair() || rewrite.reason() == RewriteReason.RESOLVE)) {
          loadedValues.putIfAbsent(rewrite.column(), Optional.ofNullable(rewrite.oldValue()));
          rewrittenValues.put(rewrite.column(), Optional.ofNullable(rewrite.newValue()));
        }
      }
    }
    ChangeCodec.decodeCells(deletion)
        .forEach(
            cell -> loadedValues.putIfAbsent(cell.column(), Optional.ofNullable(cell.oldValue())));
    loadedValues.forEach(rewrittenValues::putIfAbsent);
    IntFunction<@Nullable Value> loadedCells =
        column -> loadedValues.getOrDefault(column, Optional.empty()).orElse(null);
    List<IntFunction<@Nullable Value>> versions = new ArrayList<>();
    versions.add(loadedCells);
    versions.add(column -> rewrittenValues.getOrDefault(column, Optional.empty()).orElse(null));
    // Undos can have inserted the row again, and reverted the loads that had moved it before its
    // deletion.
    MergedRow restoredRow = load.getSnapshot().findRowWithHistory(key);
    if (restoredRow != null) {
      versions.add(restoredRow::getValue);
    }
    List<IntFunction<@Nullable Value>> valueSources = new ArrayList<>();
    valueSources.add(loadedCells);
    addVotes(key, /* isDeleted= */ true, dependencies, versions, valueSources);
  }

  /** The row can have voted in the group of each of its {@code versions} since the load. */
  private void addVotes(
      List<Value> key,
      boolean isDeleted,
      List<Dependency> dependencies,
      List<IntFunction<@Nullable Value>> versions,
      List<IntFunction<@Nullable Value>> valueSources) {
    OptionalLong firstOperationId =
        isDeleted ? findOperationAfterDeletion(key) : OptionalLong.empty();
    for (Dependency dependency : dependencies) {
      var hashes = new LongArraySet();
      for (IntFunction<@Nullable Value> cells : versions) {
        for (IntFunction<@Nullable Value> source : valueSources) {
          hashes.add(dependency.hashGroupValue(cells, source.apply(dependency.dependent())));
        }
        hashes.add(dependency.hashGroup(cells));
      }
      hashes.forEach((long hash) -> counts.add(hash, 1));
      firstOperationId.ifPresent(operationId ->
          hashes
              .longStream()
              .flatMap(hash -> SupportHashes.hashDeletion(load, hash, operationId))
              .forEach(hash -> counts.add(hash, 1)));
    }
  }

  /** Returns the first known pass from which on none has seen the deleted row. */
  private OptionalLong findOperationAfterDeletion(List<Value> key) {
    StoredRowChange deletion = findDeletion(key);
    if (deletion == null
        || load.getLaterLogs().stream()
            .flatMap(later -> later.log().findEntries(key).stream())
            .anyMatch(entry -> entry.rewrite().reason() == RewriteReason.UNDO_DELETE)) {
      return OptionalLong.empty();
    }
    return load.getLaterMarkers().entrySet().stream()
        .filter(marker -> marker.getValue() > deletion.getPositionOffset())
        .mapToLong(Map.Entry::getKey)
        .findFirst();
  }

  /** Returns null if no repair has seen the deleted row. Its position is an offset from 0. */
  private @Nullable StoredRowChange findDeletion(List<Value> key) {
    if (!hasReadDeletedRows) {
      hasReadDeletedRows = true;
      load.getChanges()
          .forEachDeletionAfterRepair(
              load.getCommit().position(),
              (change, position) ->
                  deletedRows.addChange(
                      ChangeCodec.decodeKey(change),
                      change.toBuilder().setPositionOffset(position).build()));
      deletedRows.finish();
    }
    return deletedRows.findChange(PrimaryKey.of(key));
  }

  private static boolean lacksChanges(MergedRow row, Dependency dependency) {
    return IntStream.concat(
            IntStream.of(dependency.dependent()),
            dependency.determinant().stream().mapToInt(column -> column))
        .anyMatch(column ->
            row.getHistory().hasChanges(column) && !row.getHistory().hasAllChanges(column));
  }

  /** A history forgets a long value once it is replaced, but the log of that rewrite has it. */
  private @Nullable Value findLoadedValue(List<Value> key, MergedRow row, int column) {
    Value value = findValueAt(row, column, load.getCommit().time());
    if (value != null || !row.getHistory().hasChanges(column)) {
      return value;
    }
    return load.getLaterLogs().stream()
        .flatMap(later -> later.log().findEntries(key).stream())
        .filter(entry -> !entry.superseded() && entry.rewrite().column() == column)
        .findFirst()
        .map(entry -> entry.rewrite().oldValue())
        .filter(CellHistory::isTooLong)
        .orElse(null);
  }

  /** Returns the cell's value at the logical {@code time}, as far as its history has it. */
  private static @Nullable Value findValueAt(MergedRow row, int column, long time) {
    Value value = row.getValue(column);
    if (row.getHistory().hasChanges(column)) {
      for (CellChange change : row.getCellHistory(column).changes()) {
        value = change.time() > time ? change.oldValue() : value;
      }
    }
    return value;
  }
}
