package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.wire.ByteSlice;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/** The loaded groups that one worker owns. One thread at a time uses it. */
final class Resolver {
  /** Every worker may look up a group with so many rows, so its summary is cached. */
  private static final int MIN_CACHED_ROW_COUNT = 64;

  /**
   * A decoded summary and the copies of spilled tuples are as large as the summarizer's buffers.
   */
  private static final long HEAP_BYTES_PER_BUFFER_BYTE = 2;

  private final GroupingChannel channel;
  private final GroupStore store;
  private final GroupSummarizer summarizer;
  private final Int2ObjectMap<ByteSlice> cachedSummaries = new Int2ObjectOpenHashMap<>();

  /** A superset of the violating groups. */
  private final BitSet candidateGroups = new BitSet();

  Resolver(GroupingChannel channel) {
    this.channel = channel;
    store = new GroupStore(channel);
    summarizer =
        new GroupSummarizer(
            channel.getGrouping(),
            channel.getAggregateFormat(),
            byteCount ->
                channel.getContext().slabs().reserveBytes(HEAP_BYTES_PER_BUFFER_BYTE * byteCount));
  }

  GroupStore getStore() {
    return store;
  }

  /** Returns the group of {@code key}, whose variants the caller then changes in the store. */
  int openGroup(ByteSlice key) {
    return openGroup(key, channel.hashKey(key));
  }

  /** Like {@link #openGroup(ByteSlice)}, for a caller that has hashed the key. */
  int openGroup(ByteSlice key, long keyHash) {
    int group = store.findOrAddGroup(key, keyHash);
    candidateGroups.set(group);
    if (!cachedSummaries.isEmpty()) {
      cachedSummaries.remove(group);
    }
    return group;
  }

  /**
   * Returns the summary of a group or of {@link GroupStore#NONE}, which is valid until the next
   * call.
   */
  ByteSlice summarizeGroup(int group) {
    ByteSlice summary = cachedSummaries.get(group);
    if (summary == null) {
      summary = summarizer.summarizeGroup(store, group);
      if (summary.openReader().readVarint() >= MIN_CACHED_ROW_COUNT) {
        cachedSummaries.put(group, ByteSlice.of(summary.toByteArray()));
      }
    }
    return summary;
  }

  /** Like {@link #summarizeGroup}, for a caller that visits each group once. */
  ByteSlice summarizeGroupWithoutCache(int group) {
    return summarizer.summarizeGroup(store, group);
  }

  /** Returns the first group from {@code start} on that may violate a rule, or -1. */
  int findCandidateGroup(int start) {
    return candidateGroups.nextSetBit(start);
  }

  /**
   * Passes each of the groups {@code [start, end)} that may violate a rule to {@code search}, until
   * the round is full. Returns the group at which the next call must start.
   */
  int searchGroups(ViolationSearch search, int start, int end) {
    for (int group = candidateGroups.nextSetBit(start);
        group >= 0 && group < end;
        group = candidateGroups.nextSetBit(group + 1)) {
      if (!search.needsSummary(store, group)) {
        search.selectNamedGroup(store, group, /* isSplit= */ false);
      } else if (!hasSeveralTuples(group)
          || !search.examineGroup(
              store, group, summarizer.summarizeGroup(store, group), /* isSplit= */ false)) {
        candidateGroups.clear(group);
        continue;
      }
      if (channel.isFull()) {
        return group + 1;
      }
    }
    return end;
  }

  private boolean hasSeveralTuples(int group) {
    int tupleCount = 0;
    for (int variant = store.getFirstVariant(group);
        variant != GroupStore.NONE && tupleCount < 2;
        variant = store.getNextVariant(variant)) {
      tupleCount += store.getRowCount(variant) == 0 ? 0 : 1;
    }
    return tupleCount > 1;
  }
}
