package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.RowAddress;
import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import org.jspecify.annotations.Nullable;

/** Encodes one {@link MessageType#UPDATE} after another. Not thread-safe. */
final class UpdateWriter {
  private final TallyFormat format;
  private final MessageWriter body = new MessageWriter();
  private final MessageWriter encodedAddress = new MessageWriter();

  UpdateWriter(TallyFormat format) {
    this.format = format;
  }

  /** Adds a change to one variant, with the {@code address} of the rows that join it, if any do. */
  void addDelta(ByteSlice values, Tally tally, @Nullable RowAddress address) {
    encodedAddress.clear();
    if (address != null) {
      AddressCodec.writeAddress(encodedAddress, address);
    }
    body.writeByteString(values);
    format.writeTally(body, tally);
    body.writeByteString(encodedAddress.asSlice());
  }

  /** Returns the update with the added deltas, which is valid until the next delta is added. */
  CountMessage finishUpdate(ByteSlice key) {
    var update = new CountMessage(MessageType.UPDATE, key, body.asSlice());
    body.clear();
    return update;
  }
}
