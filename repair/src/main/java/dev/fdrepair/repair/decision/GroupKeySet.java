package dev.fdrepair.repair.decision;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.repair.count.GroupKey;
import dev.fdrepair.repair.count.Grouping;
import dev.fdrepair.repair.spill.SlabPool;
import dev.fdrepair.repair.spill.SpillableIntMap;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The groups whose rows the next count selects completely. The pass task owns an instance. */
final class GroupKeySet implements AutoCloseable {
  private final SlabPool pool;
  private final List<Grouping> groupings = new ArrayList<>();
  private final Map<Grouping, Integer> indexesByGrouping = new HashMap<>();

  /** Each is the index of its grouping and its values. */
  private final SpillableStringList keys;

  /** The index of the latest key with a hash. A collision can only repeat a key. */
  private final SpillableIntMap indexesByHash;

  private final MessageWriter writer = new MessageWriter();

  GroupKeySet(EngineContext context) {
    pool = context.slabs().openChild();
    keys = new SpillableStringList(pool);
    indexesByHash = new SpillableIntMap(pool);
  }

  /** Returns the index of {@code key} in {@link #getKeys}. */
  @CanIgnoreReturnValue
  int addKey(GroupKey key) {
    int groupingIndex = indexesByGrouping.computeIfAbsent(key.grouping(), _ -> groupings.size());
    if (groupingIndex == groupings.size()) {
      groupings.add(key.grouping());
    }
    writer.clear();
    writer.writeVarint(groupingIndex);
    key.writeTo(writer);
    ByteSlice encoded = writer.asSlice();
    int hash = (int) encoded.hashBytes() & Integer.MAX_VALUE;
    int index = indexesByHash.get(hash);
    if (index == SpillableIntMap.ABSENT || !keys.getString(index).hasSameBytes(encoded)) {
      index = keys.getSize();
      var _ = indexesByHash.put(hash, index);
      keys.addString(encoded);
    }
    return index;
  }

  /** Returns a list that decodes a key on each read. */
  List<GroupKey> getKeys() {
    return Lists.transform(ContiguousSet.closedOpen(0, keys.getSize()).asList(), this::getKey);
  }

  GroupKey getKey(int index) {
    MessageReader reader = keys.getString(index).openReader();
    return GroupKey.readFrom(reader, groupings.get(reader.readInt()));
  }

  @Override
  public void close() {
    keys.clear();
    pool.releaseAll();
  }
}
