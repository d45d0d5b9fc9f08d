package dev.fdrepair.repair.count;

import dev.fdrepair.repair.wire.ByteSlice;
import dev.fdrepair.repair.wire.MessageWriter;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Encodes one summary after another in a {@link SummaryFormat}. Not thread-safe. */
public final class SummaryWriter {
  private static final int MAX_UNRESERVED_SUMMARY_BYTES = 64 << 10;
  private static final int MAX_REUSED_COLUMN_BYTES = 1 << 20;
  private static final long BUFFER_COUNT = 2;

  private final SummaryFormat format;
  private final LongConsumer memoryReserver;
  private final byte[] flags;
  private final MessageWriter buffer = new MessageWriter();
  private MessageWriter columns = new MessageWriter();
  private long maxSummaryBytes = MAX_UNRESERVED_SUMMARY_BYTES;

  /**
   * Creates a writer that passes the byte count of its buffers' growth to {@code memoryReserver}
   * before it appends a column. The writer is unusable once that call has thrown.
   */
  public SummaryWriter(SummaryFormat format, LongConsumer memoryReserver) {
    this.format = format;
    this.memoryReserver = memoryReserver;
    flags = new byte[format.getFlagsLength()];
  }

  /** Appends the next value columns, in each of which all rows have one wire value. */
  public void addUniformColumns(ByteSlice encodedValues) {
    reserveColumnBytes(encodedValues.getLength());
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
    reserveColumnBytes(buffer.getSize());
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
    if (columns.getSize() > MAX_REUSED_COLUMN_BYTES) {
      columns = new MessageWriter();
    } else {
      columns.clear();
    }
    return buffer.asSlice();
  }

  private void reserveColumnBytes(int byteCount) {
    long summaryBytes = (long) columns.getSize() + byteCount;
    if (summaryBytes > maxSummaryBytes) {
      memoryReserver.accept(BUFFER_COUNT * (summaryBytes - maxSummaryBytes));
      maxSummaryBytes = summaryBytes;
    }
  }
}
