package dev.fdrepair.storage.load;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.table.ColumnVector;
import dev.fdrepair.storage.TableStore;
import dev.fdrepair.storage.base.KeyJoin;
import dev.fdrepair.storage.base.RowPairs;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.merge.IfNewerCondition;
import dev.fdrepair.storage.merge.Load;
import dev.fdrepair.storage.merge.SegmentListReader;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import dev.fdrepair.storage.tombstone.Tombstone;
import dev.fdrepair.storage.tombstone.TombstoneList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of a load with an if-newer column that leave their stored row unchanged. It maps
 * the load's files itself, because a compaction may delete them directly after the commit. Confined
 * to one thread at a time.
 */
public final class SkippedRowCounter implements AutoCloseable {
  private final TableStore store;
  private final TableFiles files;
  private final Load load;

  @FunctionalInterface
  interface RowCondition {
    boolean isNewer(Supplier<List<Value>> key, @Nullable Value loaded, @Nullable Value stored);
  }

  public SkippedRowCounter(TableStore store, StagedLoad stagedLoad) {
    this.store = store;
    files = store.getFiles().withEmptyCache();
    try {
      load = new SegmentListReader(files).readList(stagedLoad.fileName(), WriteStamp.NONE);
    } catch (RuntimeException failure) {
      files.getCache().setReferences(Set::of);
      throw failure;
    }
  }

  /** Returns the number of rows that the commit skipped which ended {@code version}. */
  public long countAtCommit(long version) {
    IfNewerCondition condition = load.condition().orElseThrow();
    return store.readRows(() ->
        countRows(
            load.rows().segments(),
            store.openVersion(version),
            store.getEndTime(version),
            condition.column(),
            (_, loaded, stored) -> condition.isNewer(loaded, stored)));
  }

  /** Lets the files be unmapped. */
  @Override
  public void close() {
    files.getCache().setReferences(Set::of);
  }

  /** Every tombstone counts if {@code commitTime} is 0. */
  static long countRows(
      List<TableSegment> loadedSegments,
      TableSnapshot snapshot,
      long commitTime,
      int column,
      RowCondition condition) {
    List<TableSegment> storedSegments = snapshot.getSegments();
    long skippedRowCount = 0;
    for (TableSegment loaded : loadedSegments) {
      var join = new KeyJoin(loaded.segment(), loaded.getLiveRows());
      ColumnVector loadedCells = loaded.getColumn(column);
      for (TableSegment stored : storedSegments) {
        RowPairs matches = join.removeMatches(stored);
        for (int pair = 0; pair < matches.getCount(); pair++) {
          int row = matches.getSourceRow(pair);
          boolean isNewer =
              condition.isNewer(
                  () -> loaded.segment().getKey(row).values(),
                  loadedCells.getValue(row),
                  stored.getColumn(column).getValue(matches.getTargetRow(pair)));
          skippedRowCount += isNewer ? 0 : 1;
        }
      }
      TombstoneList tombstones = snapshot.getTombstones();
      BitSet newRows = tombstones.isEmpty() ? new BitSet() : join.getUnmatchedRows();
      for (int row = newRows.nextSetBit(0); row >= 0; row = newRows.nextSetBit(row + 1)) {
        PrimaryKey key = loaded.segment().getKey(row);
        Tombstone tombstone = tombstones.findTombstone(key);
        if (tombstone != null
            && tombstone.isInForce(commitTime)
            && !condition.isNewer(
                key::values, loadedCells.getValue(row), tombstone.getValue(column))) {
          skippedRowCount++;
        }
      }
    }
    return skippedRowCount;
  }
}
