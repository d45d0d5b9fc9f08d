package dev.fdrepair.repair.decision;

import dev.fdrepair.core.Value;
import dev.fdrepair.core.memory.MemoryAccount;
import dev.fdrepair.repair.count.GroupKey;
import java.util.LinkedHashSet;
import java.util.Set;

/** The groups whose rows the next count selects completely. The pass task owns an instance. */
final class GroupKeySet implements AutoCloseable {
  /** The set's entry, the key and its list, and the counter's copy. */
  private static final long BYTES_PER_KEY = 160;

  private final Set<GroupKey> keys = new LinkedHashSet<>();
  private final MemoryAccount memory;

  GroupKeySet(EngineContext context) {
    memory = context.memory().openChild();
  }

  void addKey(GroupKey key) {
    if (keys.add(key)) {
      memory.reserveBytes(
          BYTES_PER_KEY + 2L * key.values().stream().mapToInt(Value::getLength).sum());
    }
  }

  Set<GroupKey> getKeys() {
    return keys;
  }

  @Override
  public void close() {
    keys.clear();
    memory.close();
  }
}
