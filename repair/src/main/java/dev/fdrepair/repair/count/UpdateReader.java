package dev.fdrepair.repair.count;

import dev.fdrepair.repair.screen.Tally;
import dev.fdrepair.repair.screen.TallyFormat;
import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageReader;
import dev.fdrepair.repair.wire.MessageWriter;

/** Iterates over the deltas of one {@link MessageType#UPDATE} after another. Not thread-safe. */
final class UpdateReader {
  private final TallyFormat format;
  private MessageReader body = ByteSlice.EMPTY.openReader();
  private boolean isFirstDelta;

  // A delta's values are assembled from those of its predecessor, so two buffers alternate.
  private MessageWriter valueBuffer = new MessageWriter();
  private MessageWriter spareBuffer = new MessageWriter();

  private ByteSlice values = ByteSlice.EMPTY;
  private Tally tally;
  private ByteSlice address = ByteSlice.EMPTY;

  UpdateReader(TallyFormat format) {
    this.format = format;
    tally = format.createTally(0, 0);
  }

  void openUpdate(CountMessage update) {
    body = update.body().openReader();
    isFirstDelta = true;
  }

  /** Returns false if no delta is left. */
  boolean advanceDelta() {
    if (!body.hasRemaining()) {
      return false;
    }
    values = isFirstDelta ? body.readSlice() : readDifference();
    isFirstDelta = false;
    tally = format.readTally(body);
    address = body.readSlice();
    return true;
  }

  /** Returns a view that is valid until the next delta is read. */
  ByteSlice getValues() {
    return values;
  }

  Tally getTally() {
    return tally;
  }

  /** Returns the encoded address of the rows that join the variant, which is empty if none do. */
  ByteSlice getAddress() {
    return address;
  }

  private ByteSlice readDifference() {
    MessageWriter buffer = spareBuffer;
    spareBuffer = valueBuffer;
    valueBuffer = buffer;
    buffer.clear();
    buffer.writeRawBytes(values.getRange(0, body.readInt()));
    buffer.writeRawBytes(body.readSlice());
    buffer.writeRawBytes(values.getRange(values.getLength() - body.readInt(), values.getLength()));
    return buffer.asSlice();
  }
}
