package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableArena;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * The rows of one grouping that one search selects on this worker, with their encoded keys and
 * summaries. One thread adds them, and any thread may then read the list.
 */
final class SelectedGroups {
  /** A group's element in the order of the result. */
  private static final int BYTES_PER_GROUP = Long.BYTES;

  // The fields of a group's record. Its summary follows the key, so one cache miss brings both.
  private static final int MAJORITY_WORKER = 0;
  private static final int LEAST_ROW = MAJORITY_WORKER + Integer.BYTES;
  private static final int LATEST_SELECTION = LEAST_ROW + Integer.BYTES;
  private static final int KEY = LATEST_SELECTION + Integer.BYTES;

  private final SlabPool pool;
  private final SummaryFormat summaryFormat;
  private final SpillableArena records;
  private final SpillableLongList groupRecords;
  private final SlotTable recordsByKeyHash;

  /**
   * Each element is a row above the index of its group's previous selection, or its own if none.
   */
  private final SpillableLongList selections;

  private int maxSummaryBytes;

  private record Group(SelectedGroups groups, Determinant determinant, int record)
      implements GroupRows {
    @Override
    public int majorityWorker() {
      return groups.records.getInt(record, MAJORITY_WORKER);
    }

    @Override
    public GroupKey key() {
      return GroupKey.readFrom(
          groups.records.getString(record, KEY).openReader(), determinant.grouping());
    }

    @Override
    public GroupSummary summary() {
      return groups.summaryFormat.wrapSummary(
          groups.records.getString(record, groups.getSummaryField(record)));
    }

    @Override
    public long countSummaryBytes() {
      return groups.records.getInt(record, groups.getSummaryField(record));
    }

    @Override
    public boolean hasLongerSummary(long byteCount) {
      return groups.maxSummaryBytes > byteCount && countSummaryBytes() > byteCount;
    }

    @Override
    public int[] rows() {
      return groups.listRows(record);
    }
  }

  private final class GroupList extends AbstractList<GroupRows> implements RandomAccess {
    private final Determinant determinant;
    private final long[] rowsAndRecords;

    GroupList(Determinant determinant, long[] rowsAndRecords) {
      this.determinant = determinant;
      this.rowsAndRecords = rowsAndRecords;
    }

    @Override
    public GroupRows get(int index) {
      return new Group(SelectedGroups.this, determinant, (int) rowsAndRecords[index]);
    }

    @Override
    public int size() {
      return rowsAndRecords.length;
    }
  }

  SelectedGroups(GroupingChannel channel) {
    pool = channel.getContext().slabs();
    summaryFormat = channel.getSummaryFormat();
    records = new SpillableArena(pool);
    groupRecords = new SpillableLongList(pool);
    recordsByKeyHash = new SlotTable(pool);
    selections = new SpillableLongList(pool);
  }

  void addRows(ByteSlice key, ByteSlice summary, int majorityWorker, IntList groupRows) {
    int keyHash = (int) key.hashBytes();
    int record = recordsByKeyHash.findRecord(keyHash, records, KEY, key);
    if (record == SlotTable.NO_ID) {
      record = addGroup(key, summary, majorityWorker);
      recordsByKeyHash.addId(keyHash, record);
    }
    int leastRow = records.getInt(record, LEAST_ROW);
    int latestSelection = records.getInt(record, LATEST_SELECTION);
    for (int i = 0; i < groupRows.size(); i++) {
      selections.addInts(groupRows.getInt(i), latestSelection);
      leastRow = Math.min(leastRow, groupRows.getInt(i));
      latestSelection = selections.getSize() - 1;
    }
    records.setInt(record, LEAST_ROW, leastRow);
    records.setInt(record, LATEST_SELECTION, latestSelection);
  }

  /** Returns the groups in the order of their first rows. No rows may be added afterwards. */
  List<GroupRows> listGroups(Determinant determinant) {
    pool.reserveBytes((long) BYTES_PER_GROUP * groupRecords.getSize());
    long[] order = new long[groupRecords.getSize()];
    for (int group = 0; group < order.length; group++) {
      int record = (int) groupRecords.get(group);
      order[group] = ((long) records.getInt(record, LEAST_ROW) << Integer.SIZE) | record;
    }
    Arrays.sort(order);
    return new GroupList(determinant, order);
  }

  /** Ends the reservation of the listed groups. They remain readable. */
  void releaseMemory() {
    pool.releaseBytes((long) BYTES_PER_GROUP * groupRecords.getSize());
    records.releaseMemory();
    groupRecords.releaseMemory();
    recordsByKeyHash.releaseMemory();
    selections.releaseMemory();
  }

  private int addGroup(ByteSlice key, ByteSlice summary, int majorityWorker) {
    int record =
        records.allocateRecord(KEY + 2 * Integer.BYTES + key.getLength() + summary.getLength());
    records.setInt(record, MAJORITY_WORKER, majorityWorker);
    records.setInt(record, LEAST_ROW, Integer.MAX_VALUE);
    records.setInt(record, LATEST_SELECTION, selections.getSize());
    records.setString(record, KEY, key);
    records.setString(record, getSummaryField(record), summary);
    groupRecords.add(record);
    maxSummaryBytes = Math.max(maxSummaryBytes, summary.getLength());
    return record;
  }

  private int getSummaryField(int record) {
    return KEY + Integer.BYTES + records.getInt(record, KEY);
  }

  private int[] listRows(int record) {
    int latestSelection = records.getInt(record, LATEST_SELECTION);
    var rows = new IntArrayList(1);
    int previousIndex = -1;
    for (int index = latestSelection; index != previousIndex; index = selections.getLowInt(index)) {
      rows.add(selections.getHighInt(index));
      previousIndex = index;
    }
    int[] sortedRows = IntArrays.trim(rows.elements(), rows.size());
    Arrays.sort(sortedRows);
    return sortedRows;
  }
}
