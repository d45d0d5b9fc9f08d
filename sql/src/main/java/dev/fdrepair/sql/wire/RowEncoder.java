package dev.fdrepair.sql.wire;

import dev.fdrepair.core.Value;
import dev.fdrepair.sql.session.FormatCodes;
import dev.fdrepair.sql.type.BinaryFormat;
import dev.fdrepair.sql.type.Field;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the bodies of RowDescription and DataRow. {@code isBinary} has one flag per field. */
record RowEncoder(List<Field> fields, boolean[] isBinary) {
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
}
