package dev.fdrepair.storage.undo;

import dev.fdrepair.core.Hashes;
import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.CellChange;
import dev.fdrepair.storage.change.RowChange;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.file.FileKind;
import dev.fdrepair.storage.file.SectionSlice;
import dev.fdrepair.storage.row.MergedRow;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a group of a rule and one of its values, the rows of one shard that owe that
 * combination to a load, and those that owe it to a later pass. It is a multiset of hashes in
 * sorted runs, of which only the last is on the heap. Thread-safe once it is built.
 */
public final class SupportIndex implements AutoCloseable {
  private static final int RUN_LENGTH = 1 << 18;

  private final TableFiles files;
  private final List<Run> runs = new ArrayList<>();
  private final LongArrayList buffer = new LongArrayList();

  private record Run(int length, IntToLongFunction hashes) {
    int findFirstIndex(LongPredicate isReached) {
      int low = 0;
      int high = length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (isReached.test(hashes.applyAsLong(middle))) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return low;
    }
  }

  /** Reads the load's changes and the later logs, so it belongs in a task. */
  public SupportIndex(UndoneLoad load) {
    files = load.getFiles().withEmptyCache();
    try {
      load.forEachChange(change -> addLoadedRow(load, change));
      load.forEachLaterVote((log, vote) -> {
        for (long groupValue : load.hashGroupValues(vote)) {
          addHash(hashCopies(groupValue));
          addHash(hashCopiesOfPass(groupValue, log.getOperationId()));
        }
      });
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    LongArrays.radixSort(buffer.elements(), 0, buffer.size());
    runs.add(new Run(buffer.size(), buffer::getLong));
  }

  /** Returns the hash that counts the rewrites of all later passes to {@code groupValue}. */
  static long hashCopies(long groupValue) {
    return Hashes.combineHashes(groupValue, 0);
  }

  static long hashCopiesOfPass(long groupValue, long operationId) {
    return Hashes.combineHashes(groupValue, operationId);
  }

  public long countRows(long hash) {
    long count = 0;
    for (Run run : runs) {
      int first = run.findFirstIndex(other -> other >= hash);
      if (first < run.length() && run.hashes().applyAsLong(first) == hash) {
        count += run.findFirstIndex(other -> other > hash) - first;
      }
    }
    return count;
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  private void addLoadedRow(UndoneLoad load, RowChange change) {
    if (change.type() == RowChange.Type.DELETE) {
      return;
    }
    var changedColumns = new BitSet();
    Map<Integer, RowChange.ChangedCell> cellsByColumn = new HashMap<>();
    for (RowChange.ChangedCell cell : change.cells()) {
      cellsByColumn.put(cell.column(), cell);
      changedColumns.set(cell.column(), load.includesFile(cell.fileNumber()));
    }
    List<Dependency> dependencies =
        load.getDependencies().stream()
            .filter(dependency ->
                change.cells().isEmpty()
                    || changedColumns.get(dependency.dependent())
                    || dependency.hasDeterminantIn(changedColumns))
            .toList();
    MergedRow row =
        dependencies.isEmpty() ? null : load.getSnapshot().findRowWithHistory(change.key());
    if (row == null) {
      return;
    }
    Map<Integer, Optional<Value>> loadedValues = new HashMap<>();
    cellsByColumn.forEach(
        (column, cell) -> loadedValues.put(column, Optional.ofNullable(cell.newValue())));
    IntFunction<@Nullable Value> loadedCells =
        column ->
            loadedValues
                .computeIfAbsent(
                    column,
                    _ -> Optional.ofNullable(findValueAt(row, column, load.getCommit().time())))
                .orElse(null);
    // The groups of a pass are those after its own rewrites of the determinants.
    IntFunction<@Nullable Value> determinantCells =
        column -> isRewritten(row, column) ? row.getValue(column) : loadedCells.apply(column);
    for (Dependency dependency : dependencies) {
      addHash(
          dependency.hashGroupValue(determinantCells, loadedCells.apply(dependency.dependent())));
    }
  }

  static boolean isRewritten(MergedRow row, int column) {
    return row.getHistory().hasChanges(column)
        && row.getCellHistory(column).getOrigin().isMadeByPass();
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

  private void addHash(long hash) {
    buffer.add(hash);
    if (buffer.size() == RUN_LENGTH) {
      LongArrays.radixSort(buffer.elements(), 0, RUN_LENGTH);
      SectionSlice hashes = files.spillLongs(FileKind.KEY_HASHES, buffer);
      runs.add(
          new Run(
              RUN_LENGTH, index -> hashes.readLong((long) index * Long.BYTES, hashes.getReads())));
      buffer.clear();
    }
  }
}
