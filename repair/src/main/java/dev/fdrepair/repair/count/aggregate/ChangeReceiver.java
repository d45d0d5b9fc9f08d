package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;

/**
 * Applies {@link MessageType#CHANGES} messages to a resolver. Finding a group takes two dependent
 * cache misses, so it collects some messages and takes each step for all of them in a short loop,
 * in which the misses overlap. One thread at a time uses it.
 */
final class ChangeReceiver {
  private static final int BATCH_SIZE = 64;

  private final GroupingChannel channel;
  private final Resolver resolver;
  private final GroupLoader loader;
  private final ChangeCodec codec;

  // The queued messages, all from one sender and in one array.
  private byte[] buffer = ByteSlice.EMPTY.array();
  private int sender;
  private int messageCount;
  private final long[] keyHashes = new long[BATCH_SIZE];
  private final int[] keyStarts = new int[BATCH_SIZE];
  private final int[] keyEnds = new int[BATCH_SIZE];
  private final int[] changeStarts = new int[BATCH_SIZE];
  private final int[] changeEnds = new int[BATCH_SIZE];

  ChangeReceiver(GroupingChannel channel, Resolver resolver, GroupLoader loader) {
    this.channel = channel;
    this.resolver = resolver;
    this.loader = loader;
    codec = new ChangeCodec(channel);
  }

  /** Reads the fields of a message, which takes effect at the next {@link #applyMessages}. */
  @SuppressWarnings("ReferenceEquality") // Offsets are valid only in one array.
  void queueMessage(MessageReader reader, int source) {
    ByteSlice key = reader.readSlice();
    ByteSlice changes = reader.readSlice();
    if (messageCount == BATCH_SIZE || source != sender || key.array() != buffer) {
      applyMessages();
      sender = source;
      buffer = key.array();
    }
    keyHashes[messageCount] = channel.hashKey(key);
    keyStarts[messageCount] = key.start();
    keyEnds[messageCount] = key.end();
    changeStarts[messageCount] = changes.start();
    changeEnds[messageCount++] = changes.end();
  }

  void applyMessages() {
    if (messageCount == 0) {
      return;
    }
    GroupStore store = resolver.getStore();
    store.prefetchGroups(keyHashes, messageCount);
    for (int i = 0; i < messageCount; i++) {
      int oldGroupCount = store.getGroupCount();
      int group = resolver.openGroup(new ByteSlice(buffer, keyStarts[i], keyEnds[i]), keyHashes[i]);
      if (group == oldGroupCount) {
        loader.loadGroup(group);
      }
      codec.readChanges(
          new ByteSlice(buffer, changeStarts[i], changeEnds[i]), sender, store, group);
    }
    messageCount = 0;
    buffer = ByteSlice.EMPTY.array();
  }
}
