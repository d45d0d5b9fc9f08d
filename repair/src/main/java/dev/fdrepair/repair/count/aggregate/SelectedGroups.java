package dev.fdrepair.repair.count.aggregate;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableLongList;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of one grouping that one search selects on this worker, with their encoded keys and
 * summaries. One thread adds them, and any thread may then read the list.
 */
final class SelectedGroups {
  /** A group's element in the order of the result. */
  private static final int BYTES_PER_GROUP = Long.BYTES;

  private final SlabPool pool;
  private final SummaryFormat summaryFormat;
  private final ByteStringInterner keys;
  private final SpillableStringList summaries;
  private final SpillableLongList majorityWorkers;

  /** For each group, its least row above the index of its latest selection. */
  private final SpillableLongList heads;

  /**
   * Each element is a row above the index of its group's previous selection, or its own if none.
   */
  private final SpillableLongList selections;

  private record Group(SelectedGroups groups, Determinant determinant, int index)
      implements GroupRows {
    @Override
    public int majorityWorker() {
      return (int) groups.majorityWorkers.get(index);
    }

    @Override
    public GroupKey key() {
      return GroupKey.readFrom(groups.keys.getString(index).openReader(), determinant.grouping());
    }

    @Override
    public GroupSummary summary() {
      return groups.summaryFormat.wrapSummary(groups.summaries.getString(index));
    }

    @Override
    public long countSummaryBytes() {
      return groups.summaries.getLength(index);
    }

    @Override
    public int[] rows() {
      return groups.listRows(index);
    }
  }

  SelectedGroups(GroupingChannel channel) {
    pool = channel.getContext().slabs();
    summaryFormat = channel.getSummaryFormat();
    keys = new ByteStringInterner(pool);
    summaries = new SpillableStringList(pool);
    majorityWorkers = new SpillableLongList(pool);
    heads = new SpillableLongList(pool);
    selections = new SpillableLongList(pool);
  }

  void addRows(ByteSlice key, ByteSlice summary, int majorityWorker, IntList groupRows) {
    int group = keys.internString(key);
    if (group == summaries.getSize()) {
      summaries.addString(summary);
      majorityWorkers.add(majorityWorker);
      heads.add(packInts(Integer.MAX_VALUE, selections.getSize()));
    }
    long head = heads.get(group);
    for (int i = 0; i < groupRows.size(); i++) {
      int row = groupRows.getInt(i);
      selections.add(packInts(row, (int) head));
      head = packInts(Math.min(row, getRow(head)), selections.getSize() - 1);
    }
    heads.set(group, head);
  }

  /** Returns the groups in the order of their first rows. No rows may be added afterwards. */
  List<GroupRows> listGroups(Determinant determinant) {
    pool.reserveBytes((long) BYTES_PER_GROUP * heads.getSize());
    long[] order = new long[heads.getSize()];
    Arrays.setAll(order, group -> packInts(getRow(heads.get(group)), group));
    Arrays.sort(order);
    return Lists.transform(
        Longs.asList(order), element -> new Group(this, determinant, element.intValue()));
  }

  /** Ends the reservation of the listed groups. They remain readable. */
  void releaseMemory() {
    pool.releaseBytes((long) BYTES_PER_GROUP * heads.getSize());
    keys.releaseMemory();
    summaries.releaseMemory();
    majorityWorkers.releaseMemory();
    heads.releaseMemory();
    selections.releaseMemory();
  }

  private int[] listRows(int group) {
    var rows = new IntArrayList(1);
    int previousIndex = -1;
    for (int index = (int) heads.get(group);
        index != previousIndex;
        index = (int) selections.get(index)) {
      rows.add(getRow(selections.get(index)));
      previousIndex = index;
    }
    int[] sortedRows = rows.toIntArray();
    Arrays.sort(sortedRows);
    return sortedRows;
  }

  private static long packInts(int row, int index) {
    return ((long) row << Integer.SIZE) | index;
  }

  private static int getRow(long element) {
    return (int) (element >>> Integer.SIZE);
  }
}
