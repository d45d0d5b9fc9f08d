package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.spill.SpillableStringList;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes and reads {@link MessageType#CHANGES} messages. One thread at a time uses it. */
final class ChangeCodec {
  /** A night's changes fit into this multiple of a round's usual size, and so into one round. */
  private static final int DEFERRAL_ROUND_FACTOR = 8;

  private final GroupingChannel channel;
  private final MessageWriter encodedChanges = new MessageWriter();
  private final MessageWriter lastEncodedValues = new MessageWriter();
  private final long[] decodedAggregate;
  private final long maxDeferralRoundBytes;

  /** Null unless messages are deferred. Each is an owner, followed by the message's fields. */
  private @Nullable SpillableStringList deferredMessages;

  private int sentDeferredCount;

  ChangeCodec(GroupingChannel channel) {
    this.channel = channel;
    maxDeferralRoundBytes =
        channel.getMaxRoundBytes()
            * (channel.getContext().isTableLarge() ? 1 : DEFERRAL_ROUND_FACTOR);
    decodedAggregate = new long[channel.getAggregateFormat().getWidth()];
  }

  /** Adds a change to the next message. {@code address} may be {@link ChangeSender#NO_ADDRESS}. */
  void appendChange(ByteSlice values, long[] aggregate, long address) {
    ByteSlice previous = lastEncodedValues.asSlice();
    int prefixLength = values.getCommonPrefixLength(previous);
    int suffixLength =
        values.getRange(prefixLength, values.getLength()).getCommonSuffixLength(previous);
    encodedChanges.writeVarint(prefixLength);
    encodedChanges.writeVarint(suffixLength);
    encodedChanges.writeByteString(
        values.getRange(prefixLength, values.getLength() - suffixLength));
    GroupingChannel.writeAggregate(aggregate, encodedChanges);
    encodedChanges.writeBoolean(address != ChangeSender.NO_ADDRESS);
    if (address != ChangeSender.NO_ADDRESS) {
      RowAddresses.writeAddress(address, encodedChanges);
    }
    lastEncodedValues.clear();
    lastEncodedValues.writeRawBytes(values);
  }

  /** Sends the appended changes, if there are any, to the owner of {@code key}. */
  void sendMessage(ByteSlice key, long keyHash) {
    if (encodedChanges.getSize() == 0) {
      return;
    }
    int owner = channel.getContext().getOwner(keyHash);
    if (deferredMessages != null && isRoundFull()) {
      var message = new MessageWriter();
      message.writeVarint(owner);
      writeFields(key, message);
      deferredMessages.addString(message.asSlice());
    } else {
      writeFields(key, channel.startMessage(MessageType.CHANGES, owner));
    }
  }

  /** Until {@link #trySendDeferredMessages} succeeds, the messages beyond a round's size spill. */
  void startDeferring() {
    deferredMessages = new SpillableStringList(channel.getContext().slabs());
  }

  /** Returns false if the round is full before the last deferred message. */
  boolean trySendDeferredMessages() {
    if (deferredMessages == null) {
      return true;
    }
    for (; sentDeferredCount < deferredMessages.getSize(); sentDeferredCount++) {
      if (isRoundFull()) {
        return false;
      }
      MessageReader message = deferredMessages.getString(sentDeferredCount).openReader();
      channel
          .startMessage(MessageType.CHANGES, message.readInt())
          .writeRawBytes(message.readRemainingBytes());
    }
    deferredMessages.releaseMemory();
    deferredMessages = null;
    sentDeferredCount = 0;
    return true;
  }

  private boolean isRoundFull() {
    return channel.getChannel().getQueuedBytes() >= maxDeferralRoundBytes;
  }

  private void writeFields(ByteSlice key, MessageWriter writer) {
    writer.writeByteString(key);
    writer.writeByteString(encodedChanges);
    encodedChanges.clear();
    lastEncodedValues.clear();
  }

  /** Adds the {@code changes} of one message to {@code group}. */
  void readChanges(ByteSlice changes, int sender, GroupStore store, int group) {
    MessageReader reader = changes.openReader();
    ByteSlice values = ByteSlice.EMPTY;
    while (reader.hasRemaining()) {
      int prefixLength = reader.readInt();
      int suffixLength = reader.readInt();
      ByteSlice middle = reader.readSlice();
      values =
          prefixLength == 0 && suffixLength == 0
              ? middle
              : replaceMiddle(values, prefixLength, suffixLength, middle);
      GroupingChannel.readAggregate(reader, decodedAggregate);
      int variant = store.addAggregate(group, values, decodedAggregate);
      if (reader.readBoolean()) {
        store.addAddress(variant, RowAddresses.readAddress(reader, sender));
      }
    }
  }

  private static ByteSlice replaceMiddle(
      ByteSlice previous, int prefixLength, int suffixLength, ByteSlice middle) {
    Objects.checkFromToIndex(0, Math.max(prefixLength, suffixLength), previous.getLength());
    int suffixStart = prefixLength + middle.getLength();
    byte[] values = new byte[suffixStart + suffixLength];
    System.arraycopy(previous.array(), previous.start(), values, 0, prefixLength);
    System.arraycopy(middle.array(), middle.start(), values, prefixLength, middle.getLength());
    System.arraycopy(
        previous.array(), previous.end() - suffixLength, values, suffixStart, suffixLength);
    return ByteSlice.of(values);
  }
}
