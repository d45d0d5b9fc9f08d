package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;

/** Encodes one summary after another in a {@link SummaryFormat}. Not thread-safe. */
final class SummaryWriter {
  private final SummaryFormat format;
  private final byte[] bitmap;
  private final MessageWriter columns = new MessageWriter();
  private final MessageWriter buffer = new MessageWriter();

  SummaryWriter(SummaryFormat format) {
    this.format = format;
    bitmap = new byte[format.getBitmapLength()];
  }

  /** Appends the next value column, which must not be a detailed one. */
  void addUniformColumn(ByteSlice encodedValue) {
    columns.writeRawBytes(encodedValue);
  }

  /** Appends the next value column. */
  void addColumn(ColumnSummary counts) {
    if (counts.isViolated()) {
      int position = format.getPosition(counts.column());
      bitmap[position / Byte.SIZE] |= (byte) (1 << (position % Byte.SIZE));
    }
    if (format.isDetailed(counts.column(), counts.isViolated())) {
      buffer.clear();
      format.writeDetails(buffer, counts);
      columns.writeValue(buffer.asSlice().array(), 0, buffer.getSize());
    } else {
      columns.writeValue(
          counts.topValues().isEmpty() ? null : counts.topValues().getFirst().value());
    }
  }

  /**
   * Returns the summary of the appended columns in an array of its own, and starts the next one.
   */
  ByteSlice finishSummary(long rowCount, long weight) {
    buffer.clear();
    format.writeCounts(buffer, rowCount, weight);
    buffer.writeRawBytes(bitmap, 0, bitmap.length);
    buffer.writeRawBytes(columns.asSlice());
    Arrays.fill(bitmap, (byte) 0);
    columns.clear();
    return ByteSlice.of(buffer.toByteArray());
  }
}
