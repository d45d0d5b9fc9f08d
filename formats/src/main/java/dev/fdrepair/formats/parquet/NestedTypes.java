package dev.fdrepair.formats.parquet;

import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.proto.NestedProperty;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.Type;

/**
 * The properties of a nested column that determine the JSON text of its values. Equal values have
 * one text only if all files agree on each property that they have.
 */
public final class NestedTypes {
  private NestedTypes() {}

  /** Returns the properties of a column of {@code file}; a primitive column has none. */
  public static List<NestedProperty> listProperties(
      Path file, Type type, Optional<Field> arrowField) {
    List<NestedProperty> properties = new ArrayList<>();
    BiConsumer<String, String> consumer =
        (name, value) ->
            properties.add(
                NestedProperty.newBuilder()
                    .setName(name)
                    .setValue(value)
                    .setFile(file.toString())
                    .build());
    if (!type.isPrimitive() || type.isRepetition(Type.Repetition.REPEATED)) {
      new ParquetField(type, ParquetCodec::of).describeShape("", consumer);
      arrowField.ifPresent(field -> describeDurations(field, "", consumer));
    }
    return properties;
  }

  /** Returns the first of {@code properties} for each name and value. */
  static List<NestedProperty> removeDuplicates(Iterable<NestedProperty> properties) {
    Map<List<String>, NestedProperty> distinct = new LinkedHashMap<>();
    for (NestedProperty property : properties) {
      distinct.putIfAbsent(List.of(property.getName(), property.getValue()), property);
    }
    return List.copyOf(distinct.values());
  }

  /** Throws INVALID_INPUT with both files if {@code properties} has two values for one name. */
  public static void checkAgreement(String columnName, List<NestedProperty> properties) {
    Map<String, NestedProperty> propertiesByName = new LinkedHashMap<>();
    for (NestedProperty property : properties) {
      NestedProperty first = propertiesByName.computeIfAbsent(property.getName(), _ -> property);
      if (!first.getValue().equals(property.getValue())) {
        throw FileErrors.createError(
            property.getFile(),
            "\"%s%s\" is %s, but in %s it is %s, so equal values would differ as text; write the files with one type for the column"
                .formatted(
                    columnName,
                    property.getName().stripTrailing(),
                    property.getValue(),
                    first.getFile(),
                    first.getValue()));
      }
    }
  }

  /** The name of a unit is its path and a space, so that it differs from that of a shape. */
  private static void describeDurations(
      Field field, String path, BiConsumer<String, String> consumer) {
    if (field.getType() instanceof ArrowType.Duration duration) {
      consumer.accept(path + " ", "a duration in the unit " + duration.getUnit());
    }
    for (Field child : field.getChildren()) {
      String step = field.getType() instanceof ArrowType.Struct ? "." + child.getName() : "[]";
      describeDurations(child, path + step, consumer);
    }
  }
}
