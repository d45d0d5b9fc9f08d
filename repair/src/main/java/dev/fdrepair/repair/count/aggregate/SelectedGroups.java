package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.Determinant;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.GroupRows;
import dev.fdrepair.repair.count.GroupSummary;
import dev.fdrepair.repair.count.SummaryFormat;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.ByteStringList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of one grouping that one search selects on this worker, with their encoded keys and
 * summaries. One thread adds them, and any thread may then read the list.
 */
final class SelectedGroups {
  private final SummaryFormat summaryFormat;
  private final ByteStringInterner keys = new ByteStringInterner();
  private final ByteStringList summaries = new ByteStringList();

  /** Each element is a row above its group. */
  private final LongArrayList selections = new LongArrayList();

  private int[] rowStarts = IntArrays.EMPTY_ARRAY;
  private int[] rows = IntArrays.EMPTY_ARRAY;

  private record Group(SelectedGroups groups, Determinant determinant, int index)
      implements GroupRows {
    @Override
    public GroupKey key() {
      return GroupKey.readFrom(groups.keys.getString(index).openReader(), determinant.grouping());
    }

    @Override
    public GroupSummary summary() {
      return groups.summaryFormat.wrapSummary(groups.summaries.getString(index));
    }

    @Override
    public int[] rows() {
      return Arrays.copyOfRange(groups.rows, groups.rowStarts[index], groups.rowStarts[index + 1]);
    }
  }

  SelectedGroups(GroupingChannel channel) {
    summaryFormat = channel.getSummaryFormat();
  }

  void addRows(ByteSlice key, ByteSlice summary, IntList groupRows) {
    int group = keys.internString(key);
    if (group == summaries.getSize()) {
      summaries.addString(summary);
    }
    for (int i = 0; i < groupRows.size(); i++) {
      selections.add(((long) groupRows.getInt(i) << Integer.SIZE) | group);
    }
  }

  /** Returns the groups in the order of their first rows. No rows may be added afterwards. */
  List<GroupRows> listGroups(Determinant determinant) {
    long[] sorted = selections.elements();
    int count = selections.size();
    Arrays.sort(sorted, 0, count);
    List<GroupRows> groups = new ArrayList<>(keys.getSize());
    rowStarts = new int[keys.getSize() + 1];
    for (int i = 0; i < count; i++) {
      if (rowStarts[(int) sorted[i]]++ == 0) {
        groups.add(new Group(this, determinant, (int) sorted[i]));
      }
    }
    for (int group = 1; group < rowStarts.length; group++) {
      rowStarts[group] += rowStarts[group - 1];
    }
    rows = new int[count];
    for (int i = count - 1; i >= 0; i--) {
      rows[--rowStarts[(int) sorted[i]]] = (int) (sorted[i] >>> Integer.SIZE);
    }
    selections.clear();
    selections.trim();
    return groups;
  }
}
