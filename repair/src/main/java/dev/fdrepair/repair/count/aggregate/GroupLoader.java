package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;

/** Brings the snapshot rows of a group to its resolver. One thread at a time uses an instance. */
interface GroupLoader {
  /** Is called before this worker sends a change or a lookup to the owner of {@code key}. */
  void announceKey(ByteSlice key);

  /** Is called on the owner when it receives the first change of a group of its resolver. */
  void loadGroup(int group);

  /**
   * Is called on the owner with the resolver's group of the key, or {@link GroupStore#NONE}.
   * Returns whether another worker will answer the lookup.
   */
  boolean tryForwardLookup(Lookups.Request request, int group);

  /** Reads the rest of one of this loader's own messages. */
  void handleMessage(MessageType type, MessageReader reader, int sender);

  /** Acts on the messages of a round, and returns whether a later round brings snapshot rows. */
  boolean finishRound();

  /** Whether this worker has requests that it answers in a later round. */
  default boolean hasBacklog() {
    return false;
  }

  /**
   * Returns this worker's term of the checksum of all snapshot rows that the counts should have.
   */
  long getSnapshotChecksum();

  /**
   * Returns how many groups of the resolver's {@code store} lack snapshot rows after the last round
   * of a call.
   */
  long countUnloadedGroups(GroupStore store);
}
