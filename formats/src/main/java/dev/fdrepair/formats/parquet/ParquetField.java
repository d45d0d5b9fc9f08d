package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import dev.fdrepair.core.Value;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of a Parquet field to cells and back. The text of a nested value is JSON: a
 * struct is an object, a list is an array, and a map is an array of its entries.
 */
final class ParquetField {
  private static final JsonFactory JSON = new JsonFactory();

  /**
   * A longer text fails the file. It is more than a cell may have, so shorter ones are bad rows.
   */
  private static final int MAX_JSON_LENGTH = 2 << 20;

  private final Type type;
  private final int definitionLevel;
  private final int repetitionLevel;
  private final int leafCount;
  private final List<ParquetField> children = new ArrayList<>();

  /** Null for a group. */
  private final @Nullable ParquetCodec codec;

  /** Whether this group only encodes a list or map, so that its JSON is that of its child. */
  private final boolean isWrapper;

  /** Creates the field of a top-level column. */
  ParquetField(Type type, Function<PrimitiveType, ParquetCodec> codecFactory) {
    this(type, codecFactory, 0, 0, false);
  }

  private ParquetField(
      Type type,
      Function<PrimitiveType, ParquetCodec> codecFactory,
      int parentDefinitionLevel,
      int parentRepetitionLevel,
      boolean isInList) {
    this.type = type;
    definitionLevel = parentDefinitionLevel + (type.isRepetition(Repetition.REQUIRED) ? 0 : 1);
    repetitionLevel = parentRepetitionLevel + (isRepeated() ? 1 : 0);
    codec = type.isPrimitive() ? codecFactory.apply(type.asPrimitiveType()) : null;
    if (codec == null) {
      boolean isList = type.getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation;
      for (Type child : type.asGroupType().getFields()) {
        children.add(
            new ParquetField(child, codecFactory, definitionLevel, repetitionLevel, isList));
      }
    }
    leafCount = codec == null ? children.stream().mapToInt(child -> child.leafCount).sum() : 1;
    // In the legacy two-level lists, the repeated group has one of these names and is the element.
    isWrapper =
        children.size() == 1
            && (children.getFirst().isRepeated()
                ? type.getLogicalTypeAnnotation() != null
                : isInList && !type.getName().matches("array|.*_tuple"));
  }

  int getLeafCount() {
    return leafCount;
  }

  /** Passes the path and the JSON kind of each part of the field, unless it has only NULLs. */
  void describeShape(String path, BiConsumer<String, String> consumer) {
    String valuePath = path;
    if (isRepeated()) {
      consumer.accept(path, "a list");
      valuePath += "[]";
    }
    if (isWrapper) {
      children.getFirst().describeShape(valuePath, consumer);
    } else if (codec == null) {
      consumer.accept(
          valuePath, "a struct of " + Lists.transform(children, child -> child.type.getName()));
      for (ParquetField child : children) {
        child.describeShape(valuePath + "." + child.type.getName(), consumer);
      }
    } else if (ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.BOOLEAN)) {
      consumer.accept(valuePath, "a boolean");
    } else if (!ParquetColumnTypes.isUntyped(type)) {
      consumer.accept(valuePath, ParquetColumnTypes.isNumber(type) ? "a number" : "a string");
    }
  }

  /** Consumes one row's values from the readers of this column's leaves. */
  @Nullable Value readCell(List<ColumnReader> leaves) throws IOException {
    if (!isRepeated() && skipIfUndefined(leaves)) {
      return null;
    }
    if (codec != null && !isRepeated()) {
      return readPrimitive(codec, leaves.getFirst());
    }
    var text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      readField(leaves, json);
    }
    return Value.of(text.toString());
  }

  /** Writes {@code cell} as the field {@code index} of the current record. */
  void writeCell(Value cell, int index, RecordConsumer output) throws IOException {
    if (codec != null && !isRepeated()) {
      output.startField(type.getName(), index);
      codec.writer().accept(output, cell);
      output.endField(type.getName(), index);
      return;
    }
    try (JsonParser json = JSON.createParser(cell.toString())) {
      json.nextToken();
      writeField(json, index, output);
    }
  }

  private boolean isRepeated() {
    return type.isRepetition(Repetition.REPEATED);
  }

  /** A NULL or an empty list is one entry in each leaf. */
  private boolean skipIfUndefined(List<ColumnReader> leaves) {
    boolean isUndefined = leaves.getFirst().getCurrentDefinitionLevel() < definitionLevel;
    if (isUndefined) {
      leaves.forEach(ColumnReader::consume);
    }
    return isUndefined;
  }

  private static Value readPrimitive(ParquetCodec codec, ColumnReader leaf) {
    Value value = codec.reader().apply(leaf);
    leaf.consume();
    return value;
  }

  private void readField(List<ColumnReader> leaves, JsonGenerator json) throws IOException {
    if (isRepeated()) {
      json.writeStartArray();
      if (!skipIfUndefined(leaves)) {
        do {
          readValue(leaves, json);
          checkLength(json);
        } while (leaves.getFirst().getCurrentRepetitionLevel() == repetitionLevel);
      }
      json.writeEndArray();
    } else if (skipIfUndefined(leaves)) {
      json.writeNull();
    } else {
      readValue(leaves, json);
    }
  }

  /** A few bytes of a file can encode a list of any length. */
  private static void checkLength(JsonGenerator json) {
    checkArgument(
        ((StringWriter) json.getOutputTarget()).getBuffer().length() <= MAX_JSON_LENGTH,
        "the JSON text of a list has more than %s characters",
        MAX_JSON_LENGTH);
  }

  private void readValue(List<ColumnReader> leaves, JsonGenerator json) throws IOException {
    if (codec != null) {
      String text = readPrimitive(codec, leaves.getFirst()).toString();
      if (type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BOOLEAN
          || (ParquetColumnTypes.isNumber(type) && ParquetColumnTypes.isFinite(text))) {
        json.writeRawValue(text);
      } else {
        json.writeString(text);
      }
    } else if (isWrapper) {
      children.getFirst().readField(leaves, json);
    } else {
      json.writeStartObject();
      int leafIndex = 0;
      for (ParquetField child : children) {
        json.writeFieldName(child.type.getName());
        child.readField(leaves.subList(leafIndex, leafIndex + child.leafCount), json);
        leafIndex += child.leafCount;
      }
      json.writeEndObject();
    }
  }

  /** Starts at the first token of the field's JSON value, and stops at its last. */
  private void writeField(JsonParser json, int index, RecordConsumer output) throws IOException {
    checkArgument(!isRepeated() || json.hasToken(JsonToken.START_ARRAY));
    if (isRepeated()
        ? json.nextToken() == JsonToken.END_ARRAY
        : json.hasToken(JsonToken.VALUE_NULL)) {
      checkArgument(!type.isRepetition(Repetition.REQUIRED));
      return;
    }
    output.startField(type.getName(), index);
    do {
      writeValue(json, output);
    } while (isRepeated() && json.nextToken() != JsonToken.END_ARRAY);
    output.endField(type.getName(), index);
  }

  private void writeValue(JsonParser json, RecordConsumer output) throws IOException {
    if (codec != null) {
      checkArgument(json.currentToken().isScalarValue() && !json.hasToken(JsonToken.VALUE_NULL));
      codec.writer().accept(output, Value.of(json.getText()));
      return;
    }
    output.startGroup();
    if (isWrapper) {
      children.getFirst().writeField(json, 0, output);
    } else {
      for (int index = 0; index < children.size(); index++) {
        checkArgument(children.get(index).type.getName().equals(json.nextFieldName()));
        json.nextToken();
        children.get(index).writeField(json, index, output);
      }
      checkArgument(json.nextToken() == JsonToken.END_OBJECT);
    }
    output.endGroup();
  }
}
