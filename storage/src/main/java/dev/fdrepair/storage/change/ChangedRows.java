package dev.fdrepair.storage.change;

import dev.fdrepair.core.table.RowBatch;
import dev.fdrepair.storage.base.BaseSegment;
import dev.fdrepair.storage.base.RowLocation;
import dev.fdrepair.storage.base.SegmentList;
import dev.fdrepair.storage.base.TableSegment;
import dev.fdrepair.storage.column.Compression;
import dev.fdrepair.storage.directory.TableFiles;
import dev.fdrepair.storage.history.WriteStamp;
import dev.fdrepair.storage.segment.PrimaryKey;
import dev.fdrepair.storage.segment.Segment;
import dev.fdrepair.storage.segment.SegmentBuilder;
import dev.fdrepair.storage.snapshot.TableSnapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the keys that have changed after a log position in a snapshot, each once, with one lookup
 * per change. The methods read files, like those of {@link RowChangeLog}.
 */
public final class ChangedRows {
  private ChangedRows() {}

  /** Returns the batches of {@code snapshot}, without the rows that have not changed. */
  public static List<RowBatch> findLiveRows(
      RowChangeLog changes, long position, TableSnapshot snapshot) {
    SegmentList rows = SegmentList.EMPTY.withSegments(snapshot.getSegments());
    Map<BaseSegment, BitSet> changedRows = new HashMap<>();
    changes.forEachChangedKey(
        position,
        key -> {
          RowLocation location = rows.findRow(PrimaryKey.of(key));
          if (location != null) {
            changedRows
                .computeIfAbsent(location.segment().base(), _ -> new BitSet())
                .set(location.row());
          }
        });
    List<RowBatch> batches = new ArrayList<>();
    for (TableSegment segment : rows.segments()) {
      BitSet omittedRows = changedRows.get(segment.base());
      if (omittedRows != null) {
        omittedRows.flip(0, segment.getRowCount());
        batches.add(segment.withDeletedRows(omittedRows));
      }
    }
    return batches;
  }

  /** Returns the changed keys that {@code snapshot} lacks, as rows in native memory. */
  public static List<RowBatch> findDeletedKeys(
      TableFiles files, RowChangeLog changes, long position, TableSnapshot snapshot) {
    SegmentList rows = SegmentList.EMPTY.withSegments(snapshot.getSegments());
    List<TableSegment> batches = new ArrayList<>();
    var builder = new SegmentBuilder(files.getRowLayout(), files.getLimits().otherSegments());
    Set<PrimaryKey> bufferedKeys = new HashSet<>();
    Runnable flusher =
        () -> {
          batches.add(
              new TableSegment(
                  new BaseSegment(files, "", builder.buildInMemory(Compression.NONE)),
                  WriteStamp.NONE));
          bufferedKeys.clear();
        };
    changes.forEachChangedKey(
        position,
        values -> {
          PrimaryKey key = PrimaryKey.of(values);
          if (rows.findRow(key) == null
              && batches.stream().allMatch(batch -> batch.segment().findRow(key) == Segment.NO_ROW)
              && bufferedKeys.add(key)) {
            for (int column = 0; column < files.getRowLayout().columnCount(); column++) {
              int keyIndex = files.getSchema().keyColumns().indexOf(column);
              builder.getColumn(column).addValue(keyIndex < 0 ? null : values.get(keyIndex));
            }
            if (builder.isFull()) {
              flusher.run();
            }
          }
        });
    if (!bufferedKeys.isEmpty()) {
      flusher.run();
    }
    return List.copyOf(batches);
  }
}
