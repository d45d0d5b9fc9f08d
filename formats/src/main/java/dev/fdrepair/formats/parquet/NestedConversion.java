package dev.fdrepair.formats.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ArrowConversion} of each leaf to the JSON of a list, a struct or a map.
 *
 * @param conversion null unless this is a leaf that needs one
 * @param isNumber whether a converted value is a JSON number
 */
record NestedConversion(
    List<NestedConversion> children, @Nullable ArrowConversion conversion, boolean isNumber) {
  private static final JsonFactory JSON = new JsonFactory();

  /** Returns nothing if no leaf of the group {@code type} needs a conversion. */
  static Optional<ArrowConversion> findConversion(Field field, Type type) {
    List<Type> leaves = streamLeaves(type).toList();
    if (leaves.size() != countLeaves(field)) {
      return Optional.empty();
    }
    return Optional.of(createTree(field, leaves.iterator()))
        .filter(NestedConversion::hasConversion)
        .map(tree ->
            new ArrowConversion(
                text -> tree.convertText(text, /* isFormatting= */ true),
                text -> tree.convertText(text, /* isFormatting= */ false)));
  }

  static Stream<Type> streamLeaves(Type type) {
    return type.isPrimitive()
        ? Stream.of(type)
        : type.asGroupType().getFields().stream().flatMap(NestedConversion::streamLeaves);
  }

  private static int countLeaves(Field field) {
    return Math.max(1, field.getChildren().stream().mapToInt(NestedConversion::countLeaves).sum());
  }

  private static NestedConversion createTree(Field field, Iterator<Type> leaves) {
    List<NestedConversion> children = new ArrayList<>();
    field.getChildren().forEach(child -> children.add(createTree(child, leaves)));
    ArrowConversion conversion =
        children.isEmpty()
            ? ArrowConversion.findConversion(field, leaves.next()).orElse(null)
            : null;
    boolean isInt128 =
        field.getType() instanceof ArrowType.Int integer && integer.getBitWidth() > Long.SIZE;
    return new NestedConversion(children, conversion, isInt128);
  }

  private boolean hasConversion() {
    return conversion != null || children.stream().anyMatch(NestedConversion::hasConversion);
  }

  private String convertText(String text, boolean isFormatting) {
    var result = new StringWriter();
    try (JsonParser input = JSON.createParser(text);
        JsonGenerator output = JSON.createGenerator(result)) {
      input.nextToken();
      convertValue(input, output, isFormatting);
    } catch (IOException failure) {
      throw new IllegalArgumentException("expected JSON", failure);
    }
    return result.toString();
  }

  /** Starts at the first token of the value, and stops at its last. */
  private void convertValue(JsonParser input, JsonGenerator output, boolean isFormatting)
      throws IOException {
    JsonToken token = input.currentToken();
    checkArgument(token != null, "expected JSON");
    if (token.isStructStart()) {
      output.copyCurrentEvent(input);
      for (int index = 0; !input.nextToken().isStructEnd(); ) {
        if (input.hasToken(JsonToken.FIELD_NAME)) {
          output.copyCurrentEvent(input);
          continue;
        }
        checkArgument(index < children.size(), "the value has more parts than its type");
        children.get(index).convertValue(input, output, isFormatting);
        index += token == JsonToken.START_OBJECT ? 1 : 0;
      }
      output.copyCurrentEvent(input);
    } else if (conversion != null && token != JsonToken.VALUE_NULL) {
      String text =
          (isFormatting ? conversion.formatter() : conversion.parser()).apply(input.getText());
      if (isFormatting && isNumber) {
        output.writeNumber(text);
      } else {
        output.writeString(text);
      }
    } else if (token.isNumeric()) {
      output.writeNumber(input.getText());
    } else {
      output.copyCurrentEvent(input);
    }
  }
}
