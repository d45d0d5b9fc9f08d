package dev.fdrepair.client.table.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Encodes a cell list, as {@code rows.proto} defines it. Not thread-safe. */
public final class CellWriter {
  private static final int BUFFER_BYTES = 256;

  private final ByteString.Output bytes = ByteString.newOutput();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);

  public static ByteString encodeCells(Collection<? extends @Nullable Value> cells) {
    var writer = new CellWriter();
    cells.forEach(writer::writeCell);
    return writer.finish();
  }

  public void writeCell(@Nullable Value cell) {
    try {
      if (cell == null) {
        output.writeUInt32NoTag(0);
      } else {
        output.writeUInt32NoTag(cell.getLength() + 1);
        output.writeRawBytes(cell.getBytes());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public int getByteCount() {
    return output.getTotalBytesWritten();
  }

  /** Returns the cells that have been written. */
  public ByteString finish() {
    try {
      output.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteString();
  }
}
