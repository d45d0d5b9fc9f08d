package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.List;
import java.util.function.Consumer;

/**
 * A message about one group: its type as a varint, then its key and its body as byte strings. A
 * <em>request</em> is for the group's resolver, and the owner forwards it without reading the body.
 *
 * <p>The slices of a received message never change. Those of a new message are usually views of a
 * buffer that the next one reuses.
 *
 * @param key the key's cells as wire values
 */
record CountMessage(MessageType type, ByteSlice key, ByteSlice body) {
  private static final List<MessageType> TYPES = List.of(MessageType.values());

  /** Passes each of the remaining messages of {@code reader} to {@code handler}. */
  static void readAll(MessageReader reader, Consumer<CountMessage> handler) {
    while (reader.hasRemaining()) {
      handler.accept(
          new CountMessage(TYPES.get(reader.readInt()), reader.readSlice(), reader.readSlice()));
    }
  }

  void writeTo(MessageWriter writer) {
    writer.writeVarint(TYPES.indexOf(type));
    writer.writeByteString(key);
    writer.writeByteString(body);
  }
}
