package dev.fdrepair.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fdrepair.client.table.CellCursors;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.EncodedBatch;
import dev.fdrepair.sql.relation.PlainRowEncoder;
import dev.fdrepair.sql.type.SpecialBytes;
import dev.fdrepair.sql.type.TextDecoding;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Formats rows for COPY TO. It works on the cells' bytes, without decoding them. Immutable. */
public final class CopyEncoder implements PlainRowEncoder {
  private static final byte[] END_MARKER = CopyFormat.END_MARKER.getBytes(UTF_8);

  private final CopyFormat format;
  private final byte[] nullBytes;

  /** Indexed by unsigned byte: whether it needs quotes in CSV, or else an escape. */
  private final boolean[] isSpecial = new boolean[1 << Byte.SIZE];

  /** Also has NUL, and the first byte of {@link #END_MARKER}. */
  private final SpecialBytes nonPlainBytes;

  private final byte delimiter;

  /** A cell of this length may need quotes to differ from NULL. */
  private final int ambiguousLength;

  public CopyEncoder(CopyFormat format) {
    this.format = format;
    this.nullBytes = format.nullText().getBytes(UTF_8);
    String specialCharacters =
        format.isCsv() ? format.getQuote() + "\r\n" : "\\" + TextDecoding.CONTROL_CHARACTERS;
    (specialCharacters + format.delimiter())
        .chars()
        .forEach(character -> isSpecial[character] = true);
    delimiter = (byte) format.delimiter();
    ambiguousLength = format.isCsv() ? nullBytes.length : ColumnCells.NULL_LENGTH;
    nonPlainBytes =
        new SpecialBytes(
            '\r' + 1, format.delimiter(), '\\', format.isCsv() ? format.getQuote() : '\\');
  }

  public void encodeRow(List<@Nullable Value> row, ByteBuf output) {
    for (int column = 0; column < row.size(); column++) {
      Value cell = row.get(column);
      if (cell == null) {
        output.writeBytes(nullBytes);
      } else if (isVerbatim(cell.getBytes())) {
        output.writeBytes(cell.getBytes());
      } else if (format.isCsv()) {
        writeQuoted(cell.getBytes(), output);
      } else {
        writeEscaped(cell.getBytes(), output);
      }
      output.writeByte(column == row.size() - 1 ? '\n' : format.delimiter());
    }
  }

  @Override
  public SpecialBytes getSpecialBytes() {
    return nonPlainBytes;
  }

  @Override
  public void encodePlainRows(CellCursors cells, EncodedBatch output) {
    byte[] bytes = output.getBytes();
    int columnCount = cells.getColumnCount();
    int start = EncodedBatch.HEADER_BYTES;
    int column = 0;
    for (int remaining = cells.getCellCount(); remaining > 0; remaining--) {
      int length = cells.copyCell(column, bytes, start);
      // Before the first cell, the message's header replaces it.
      bytes[start - 1] = delimiter;
      if (length == ColumnCells.NULL_LENGTH) {
        length = writeNull(output, start);
      } else if (length == ambiguousLength) {
        output.markSpecialRow();
      }
      start += length + 1;
      if (++column == columnCount) {
        bytes[start - 1] = '\n';
        start = output.endRow(start);
        column = 0;
      }
    }
  }

  private int writeNull(EncodedBatch output, int offset) {
    if (nullBytes.length >= MAX_BYTES_PER_CELL) {
      output.markSpecialRow();
      return 0;
    }
    System.arraycopy(nullBytes, 0, output.getBytes(), offset, nullBytes.length);
    return nullBytes.length;
  }

  private boolean isVerbatim(byte[] cell) {
    for (byte value : cell) {
      if (isSpecial[Byte.toUnsignedInt(value)]) {
        return false;
      }
    }
    return !format.isCsv() || !(Arrays.equals(cell, nullBytes) || Arrays.equals(cell, END_MARKER));
  }

  private void writeQuoted(byte[] cell, ByteBuf output) {
    char quote = format.getQuote();
    output.writeByte(quote);
    for (byte value : cell) {
      if (value == quote) {
        output.writeByte(quote);
      }
      output.writeByte(value);
    }
    output.writeByte(quote);
  }

  private void writeEscaped(byte[] cell, ByteBuf output) {
    for (byte value : cell) {
      if (isSpecial[Byte.toUnsignedInt(value)]) {
        output.writeByte('\\');
      }
      int index = TextDecoding.CONTROL_CHARACTERS.indexOf(value);
      output.writeByte(index < 0 ? value : TextDecoding.ESCAPE_LETTERS.charAt(index));
    }
  }
}
