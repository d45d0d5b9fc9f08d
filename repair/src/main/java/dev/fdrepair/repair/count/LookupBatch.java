package dev.fdrepair.repair.count;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * This worker's keys and results of one {@link GroupCounter#lookUpGroups} call. Different threads
 * may set the summaries of different keys.
 */
final class LookupBatch {
  private final List<GroupKey> keys;
  private final GroupSummary[] summaries;
  private final Map<Grouping, IntList> keyIndexesByGrouping = new LinkedHashMap<>();

  LookupBatch(List<GroupKey> keys) {
    this.keys = List.copyOf(keys);
    summaries = new GroupSummary[keys.size()];
    for (int keyIndex = 0; keyIndex < summaries.length; keyIndex++) {
      keyIndexesByGrouping
          .computeIfAbsent(this.keys.get(keyIndex).grouping(), _ -> new IntArrayList())
          .add(keyIndex);
    }
  }

  Set<Grouping> getGroupings() {
    return keyIndexesByGrouping.keySet();
  }

  IntList getKeyIndexes(Grouping grouping) {
    return keyIndexesByGrouping.getOrDefault(grouping, IntList.of());
  }

  GroupKey getKey(int keyIndex) {
    return keys.get(keyIndex);
  }

  void setSummary(int keyIndex, GroupSummary summary) {
    summaries[keyIndex] = summary;
  }

  /** Must be called after every key's summary has been set. */
  List<GroupSummary> getSummaries() {
    return List.of(summaries);
  }
}
