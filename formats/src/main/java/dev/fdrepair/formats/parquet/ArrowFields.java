package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the fields of a serialized Arrow schema. The library's own decoder refuses {@code
 * decimal32} and {@code decimal64}, although its model and its encoder support them.
 */
final class ArrowFields {
  private static final int CONTINUATION_MARKER = -1;

  private ArrowFields() {}

  static List<Field> decodeFields(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    buffer.position(buffer.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) requireNonNull(Message.getRootAsMessage(buffer).header(new Schema()));
    return IntStream.range(0, schema.fieldsLength())
        .mapToObj(index -> decodeField(schema.fields(index)))
        .toList();
  }

  private static Field decodeField(org.apache.arrow.flatbuf.Field field) {
    Map<String, String> metadata = new LinkedHashMap<>();
    for (int index = 0; index < field.customMetadataLength(); index++) {
      metadata.put(
          requireNonNullElse(field.customMetadata(index).key(), ""),
          requireNonNullElse(field.customMetadata(index).value(), ""));
    }
    return new Field(
        field.name(),
        new FieldType(field.nullable(), decodeType(field), decodeDictionary(field), metadata),
        IntStream.range(0, field.childrenLength())
            .mapToObj(index -> decodeField(field.children(index)))
            .toList());
  }

  private static ArrowType decodeType(org.apache.arrow.flatbuf.Field field) {
    if (field.typeType() != Type.Decimal) {
      return ArrowType.getTypeForField(field);
    }
    var decimal = (Decimal) requireNonNull(field.type(new Decimal()));
    return new ArrowType.Decimal(decimal.precision(), decimal.scale(), decimal.bitWidth());
  }

  private static @Nullable DictionaryEncoding decodeDictionary(
      org.apache.arrow.flatbuf.Field field) {
    var dictionary = field.dictionary();
    if (dictionary == null) {
      return null;
    }
    var index = dictionary.indexType();
    return new DictionaryEncoding(
        dictionary.id(),
        dictionary.isOrdered(),
        index == null ? null : new ArrowType.Int(index.bitWidth(), index.isSigned()));
  }
}
