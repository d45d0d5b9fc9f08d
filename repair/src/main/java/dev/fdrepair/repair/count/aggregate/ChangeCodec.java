package dev.fdrepair.repair.count.aggregate;

import dev.fdrepair.repair.count.codec.RowAddresses;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;

/** Writes and reads {@link MessageType#CHANGES} messages. One thread at a time uses it. */
final class ChangeCodec {
  private final GroupingChannel channel;
  private final MessageWriter encodedChanges = new MessageWriter();
  private final MessageWriter lastEncodedValues = new MessageWriter();
  private final long[] decodedAggregate;

  ChangeCodec(GroupingChannel channel) {
    this.channel = channel;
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
    MessageWriter writer =
        channel.startMessage(MessageType.CHANGES, channel.getContext().getOwner(keyHash));
    writer.writeByteString(key);
    writer.writeByteString(encodedChanges);
    encodedChanges.clear();
    lastEncodedValues.clear();
  }

  /** Adds the encoded changes of one message to {@code group}. */
  void readChanges(MessageReader reader, int sender, GroupStore store, int group) {
    ByteSlice values = ByteSlice.EMPTY;
    while (reader.hasRemaining()) {
      values = readDifference(reader, values);
      GroupingChannel.readAggregate(reader, decodedAggregate);
      int variant = store.addAggregate(group, values, decodedAggregate);
      if (reader.readBoolean()) {
        store.addAddress(variant, RowAddresses.readAddress(reader, sender));
      }
    }
  }

  private static ByteSlice readDifference(MessageReader reader, ByteSlice previous) {
    int prefixLength = reader.readInt();
    int suffixLength = reader.readInt();
    ByteSlice middle = reader.readSlice();
    if (prefixLength == 0 && suffixLength == 0) {
      return middle;
    }
    ByteSlice prefix = previous.getRange(0, prefixLength);
    ByteSlice suffix = previous.getRange(previous.getLength() - suffixLength, previous.getLength());
    var values = new MessageWriter(prefixLength + middle.getLength() + suffixLength);
    values.writeRawBytes(prefix);
    values.writeRawBytes(middle);
    values.writeRawBytes(suffix);
    return values.asSlice();
  }
}
