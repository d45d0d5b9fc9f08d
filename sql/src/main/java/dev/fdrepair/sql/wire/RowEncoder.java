package dev.fdrepair.sql.wire;

import dev.fdrepair.client.table.CellCursors;
import dev.fdrepair.client.table.ColumnCells;
import dev.fdrepair.core.Value;
import dev.fdrepair.sql.relation.EncodedBatch;
import dev.fdrepair.sql.relation.PlainRowEncoder;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.type.BinaryFormat;
import dev.fdrepair.sql.type.Field;
import dev.fdrepair.sql.type.SpecialBytes;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the bodies of RowDescription and DataRow. {@code isBinary} has one flag per field. */
record RowEncoder(List<Field> fields, boolean[] isBinary) implements PlainRowEncoder {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final SpecialBytes NUL = new SpecialBytes(1, '\0', '\0', '\0');
  private static final int NO_TYPE_MODIFIER = -1;

  RowEncoder(List<Field> fields, FormatCodes formats) {
    this(fields, formats.expandFlags(fields.size()));
  }

  /** No field names a source table or column, which drivers would look up in the catalog. */
  void encodeDescription(ByteBuf body) {
    body.writeShort(fields.size());
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      MessageWriter.writeString(body, field.name());
      body.writeInt(0)
          .writeShort(0)
          .writeInt(field.type().getOid())
          .writeShort(field.type().getSize())
          .writeInt(NO_TYPE_MODIFIER)
          .writeShort(isBinary[index] ? 1 : 0);
    }
  }

  void encodeRow(List<@Nullable Value> row, ByteBuf body) {
    body.writeShort(isBinary.length);
    for (int index = 0; index < isBinary.length; index++) {
      Value cell = row.get(index);
      if (cell == null) {
        body.writeInt(Message.NULL_LENGTH);
      } else {
        byte[] bytes =
            isBinary[index]
                ? BinaryFormat.encodeValue(cell, fields.get(index).type())
                : cell.getBytes();
        body.writeInt(bytes.length).writeBytes(bytes);
      }
    }
  }

  @Override
  public SpecialBytes getSpecialBytes() {
    return NUL;
  }

  /** A stored cell is text, whose binary format is the same. */
  @Override
  public void encodePlainRows(CellCursors cells, EncodedBatch output) {
    byte[] bytes = output.getBytes();
    int columnCount = cells.getColumnCount();
    int body = EncodedBatch.HEADER_BYTES;
    int end = body + Short.BYTES;
    int column = 0;
    for (int remaining = cells.getCellCount(); remaining > 0; remaining--) {
      int length = cells.copyCell(column, bytes, end + Integer.BYTES);
      INT_VIEW.set(bytes, end, length == ColumnCells.NULL_LENGTH ? Message.NULL_LENGTH : length);
      end += Integer.BYTES + Math.max(0, length);
      if (++column == columnCount) {
        SHORT_VIEW.set(bytes, body, (short) columnCount);
        body = output.endRow(end);
        end = body + Short.BYTES;
        column = 0;
      }
    }
  }
}
