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
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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

  private final List<@Nullable Value> header;

  /** The header's line, if a row that equals it would be skipped as a repetition, or else empty. */
  private final byte[] repeatableHeader;

  public CopyEncoder(CopyFormat format, List<@Nullable Value> header) {
    this.header = header;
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
    ByteBuf line = Unpooled.buffer();
    if (format.hasHeader() && header.size() > 1) {
      encodeHeader(line);
    }
    repeatableHeader = ByteBufUtil.getBytes(line);
  }

  public void encodeHeader(ByteBuf output) {
    encodeCells(header, /* marksRow= */ false, output);
  }

  /**
   * A row that equals the header gets a needless quote or escape, which PostgreSQL ignores, and by
   * which COPY FROM tells it from the header of an appended file.
   */
  public void encodeRow(List<@Nullable Value> row, ByteBuf output) {
    encodeCells(row, repeatableHeader.length > 0 && row.equals(header), output);
  }

  private void encodeCells(List<@Nullable Value> row, boolean marksRow, ByteBuf output) {
    for (int column = 0; column < row.size(); column++) {
      Value cell = row.get(column);
      if (cell == null) {
        output.writeBytes(nullBytes);
      } else if (marksRow && column == row.size() - 1) {
        writeMarked(cell.getBytes(), output);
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
    int rowStart = start;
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
        if (start - rowStart == repeatableHeader.length
            && Arrays.equals(bytes, rowStart, start, repeatableHeader, 0, start - rowStart)) {
          output.markSpecialRow();
        }
        start = output.endRow(start);
        rowStart = start;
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

  private void writeMarked(byte[] cell, ByteBuf output) {
    if (format.isCsv()) {
      writeQuoted(cell, output);
    } else {
      for (byte value : cell) {
        output.writeBytes("\\%03o".formatted(Byte.toUnsignedInt(value)).getBytes(UTF_8));
      }
    }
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
