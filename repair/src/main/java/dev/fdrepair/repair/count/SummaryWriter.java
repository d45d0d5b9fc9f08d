package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;

/** Encodes one summary after another in a {@link SummaryFormat}. Not thread-safe. */
public final class SummaryWriter {
  private final SummaryFormat format;
  private final byte[] flags;
  private final MessageWriter columns = new MessageWriter();
  private final MessageWriter buffer = new MessageWriter();

  public SummaryWriter(SummaryFormat format) {
    this.format = format;
    flags = new byte[format.getFlagsLength()];
  }

  /** Appends the next value columns, in each of which all rows have one wire value. */
  public void addUniformColumns(ByteSlice encodedValues) {
    columns.writeRawBytes(encodedValues);
  }

  /** Appends the next value column. */
  public void addColumn(ColumnSummary counts) {
    int bit = SummaryFormat.FLAG_BITS * format.getPosition(counts.column());
    int columnFlags =
        SummaryFormat.DETAILED_FLAG | (counts.isViolated() ? SummaryFormat.VIOLATED_FLAG : 0);
    flags[bit / Byte.SIZE] |= (byte) (columnFlags << (bit % Byte.SIZE));
    buffer.clear();
    format.writeDetails(buffer, counts);
    columns.writeValue(buffer.asSlice().array(), 0, buffer.getSize());
  }

  /**
   * Returns the summary of the appended columns, which is valid until the next call of any method.
   */
  public ByteSlice finishSummary(long rowCount, long weight) {
    buffer.clear();
    format.writeCounts(buffer, rowCount, weight);
    buffer.writeRawBytes(flags, 0, flags.length);
    buffer.writeRawBytes(columns.asSlice());
    Arrays.fill(flags, (byte) 0);
    columns.clear();
    return buffer.asSlice();
  }
}
