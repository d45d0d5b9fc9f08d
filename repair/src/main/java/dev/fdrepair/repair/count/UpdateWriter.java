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
  private ByteSlice previousValues = ByteSlice.EMPTY;

  UpdateWriter(TallyFormat format) {
    this.format = format;
  }

  /**
   * Adds a change to one variant.
   *
   * @param values must not change until the update is finished
   * @param address the rows that join the variant, if any do
   */
  void addDelta(ByteSlice values, Tally tally, @Nullable RowAddress address) {
    if (body.getSize() == 0) {
      body.writeByteString(values);
    } else {
      writeDifference(values);
    }
    previousValues = values;
    format.writeTally(body, tally);
    encodedAddress.clear();
    if (address != null) {
      AddressCodec.writeAddress(encodedAddress, address);
    }
    body.writeByteString(encodedAddress);
  }

  /** Returns the update with the added deltas, which is valid until the next delta is added. */
  CountMessage finishUpdate(ByteSlice key) {
    var update = new CountMessage(MessageType.UPDATE, key, body.asSlice());
    body.clear();
    return update;
  }

  /** The old and the new tuple of a rewritten row usually differ in one cell. */
  private void writeDifference(ByteSlice values) {
    int prefixLength = values.getCommonPrefixLength(previousValues);
    ByteSlice rest = values.getRange(prefixLength, values.getLength());
    int suffixLength = rest.getCommonSuffixLength(previousValues);
    body.writeVarint(prefixLength);
    body.writeByteString(rest.getRange(0, rest.getLength() - suffixLength));
    body.writeVarint(suffixLength);
  }
}
