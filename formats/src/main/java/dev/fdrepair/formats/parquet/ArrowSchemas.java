package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.formats.io.FileErrors;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Base64;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;

/**
 * The schema that Arrow's writers add to a Parquet footer. Its readers trust it over the Parquet
 * types, and only it has the unit of a duration.
 */
public final class ArrowSchemas {
  static final String METADATA_KEY = "ARROW:schema";

  private static final int MAX_DECIMAL128_PRECISION = 38;

  private ArrowSchemas() {}

  static List<Field> parseFields(Path file, String encodedSchema) {
    try {
      return ArrowFields.decodeFields(Base64.getDecoder().decode(encodedSchema));
    } catch (RuntimeException _) {
      throw FileErrors.createError(file, "the metadata " + METADATA_KEY + " cannot be read");
    }
  }

  static String encodeSchema(List<Field> fields, Map<String, String> metadata) {
    return Base64.getEncoder().encodeToString(new Schema(fields, metadata).serializeAsMessage());
  }

  /** Returns the number of times that a second is divided by 1,000 to give a duration's unit. */
  public static Optional<Integer> findDurationExponent(Field field) {
    return field.getType() instanceof ArrowType.Duration
        ? Optional.of(getUnitExponent(field))
        : Optional.empty();
  }

  /**
   * Returns the properties that give the stored values of {@code field} their meaning, except its
   * own time unit. Fields can be merged only if these are equal.
   */
  public static List<Object> describeMeaning(Field field) {
    return List.of(
        field.getType() instanceof ArrowType.Duration,
        field.getType() instanceof ArrowType.FixedSizeList list ? list.getListSize() : -1,
        isOrdered(field),
        Maps.filterKeys(
            field.getMetadata(), key -> key.startsWith("ARROW:extension:") || isEnumKey(key)),
        field.getChildren().stream()
            .map(child ->
                List.of(
                    describeMeaning(child), findDurationExponent(child), getIndexCapacity(child)))
            .toList());
  }

  /**
   * Returns {@code fields} as plain categoricals unless all are Polars enums, because Polars reads
   * a value that its enum lacks as NULL.
   */
  public static List<Field> removePartialEnums(List<Field> fields) {
    if (fields.stream()
        .allMatch(
            field -> field.getMetadata().keySet().stream().anyMatch(ArrowSchemas::isEnumKey))) {
      return fields;
    }
    return fields.stream()
        .map(field ->
            new Field(
                field.getName(),
                new FieldType(
                    field.isNullable(),
                    field.getType(),
                    field.getDictionary(),
                    Maps.filterKeys(field.getMetadata(), key -> !isEnumKey(key))),
                field.getChildren()))
        .toList();
  }

  private static boolean isEnumKey(String metadataKey) {
    return metadataKey.startsWith("_PL_ENUM");
  }

  /** Returns the time zones of the timestamps in {@code field}, in schema order. */
  public static List<String> listTimeZones(Field field) {
    return field.getType() instanceof ArrowType.Timestamp timestamp
            && timestamp.getTimezone() != null
        ? List.of(timestamp.getTimezone())
        : field.getChildren().stream().flatMap(child -> listTimeZones(child).stream()).toList();
  }

  /** Returns one name for the equivalent zones, such as "UTC" and "+00:00". */
  public static String normalizeTimeZone(String zone) {
    try {
      return ZoneId.of(zone).normalized().getId();
    } catch (DateTimeException _) {
      return zone;
    }
  }

  /**
   * Returns {@code field} with milliseconds for its times and timestamps in seconds. Parquet stores
   * those as milliseconds, so a merged or rewritten column can have a fraction.
   */
  public static Field toStoredUnits(Field field) {
    ArrowType type =
        switch (requireNonNull(field.getType())) {
          case ArrowType.Timestamp timestamp when timestamp.getUnit() == TimeUnit.SECOND ->
              new ArrowType.Timestamp(TimeUnit.MILLISECOND, timestamp.getTimezone());
          case ArrowType.Time time when time.getUnit() == TimeUnit.SECOND ->
              new ArrowType.Time(TimeUnit.MILLISECOND, time.getBitWidth());
          case ArrowType other -> other;
        };
    return replaceType(
        field, type, Lists.transform(field.getChildren(), ArrowSchemas::toStoredUnits));
  }

  /** Returns {@code field} with the next of {@code zones} in each timestamp that has a zone. */
  public static Field replaceTimeZones(Field field, Iterator<String> zones) {
    ArrowType type =
        field.getType() instanceof ArrowType.Timestamp timestamp
                && timestamp.getTimezone() != null
                && zones.hasNext()
            ? new ArrowType.Timestamp(timestamp.getUnit(), zones.next())
            : field.getType();
    return replaceType(
        field,
        type,
        field.getChildren().stream().map(child -> replaceTimeZones(child, zones)).toList());
  }

  private static Field replaceType(Field field, ArrowType type, List<Field> children) {
    return new Field(
        field.getName(),
        new FieldType(field.isNullable(), type, field.getDictionary(), field.getMetadata()),
        children);
  }

  public static boolean isOrdered(Field field) {
    return field.getDictionary() != null && field.getDictionary().isOrdered();
  }

  public static boolean hasOrderedChild(Field field) {
    return field.getChildren().stream()
        .anyMatch(child -> isOrdered(child) || hasOrderedChild(child));
  }

  /** Returns the first of those fields that have the finest time unit and the widest index. */
  public static Optional<Field> findFinestField(List<Field> fields) {
    return fields.stream()
        .min(
            Comparator.comparingInt(ArrowSchemas::getUnitExponent)
                .thenComparingInt(ArrowSchemas::getIndexCapacity)
                .reversed());
  }

  /** Returns {@code field} with an index type that suffices for {@code dictionarySize}. */
  public static Field widenIndex(Field field, int dictionarySize) {
    if (dictionarySize <= getIndexCapacity(field)) {
      return field;
    }
    var dictionary =
        new DictionaryEncoding(
            field.getDictionary().getId(), isOrdered(field), new ArrowType.Int(Integer.SIZE, true));
    return new Field(
        field.getName(),
        new FieldType(field.isNullable(), field.getType(), dictionary, field.getMetadata()),
        field.getChildren());
  }

  private static int getIndexCapacity(Field field) {
    ArrowType.Int index =
        field.getDictionary() == null ? null : field.getDictionary().getIndexType();
    return index == null || index.getBitWidth() >= Integer.SIZE
        ? Integer.MAX_VALUE
        : (1 << (index.getBitWidth() - (index.getIsSigned() ? 1 : 0))) - 1;
  }

  public static Field createDurationField(String name, int exponent) {
    return Field.nullable(name, new ArrowType.Duration(TimeUnit.fromFlatbufID((short) exponent)));
  }

  public static Field toNullable(Field field, String name) {
    return new Field(
        name,
        new FieldType(true, field.getType(), field.getDictionary(), field.getMetadata()),
        field.getChildren());
  }

  /** Returns the field for one of the types into which {@link ParquetColumnTypes} converts. */
  public static Optional<Field> convertCommonType(Type type) {
    if (!type.isPrimitive()) {
      return Optional.empty();
    }
    PrimitiveTypeName physicalType = type.asPrimitiveType().getPrimitiveTypeName();
    ArrowType arrowType =
        switch (type.getLogicalTypeAnnotation()) {
          case StringLogicalTypeAnnotation _ -> ArrowType.Utf8.INSTANCE;
          case DecimalLogicalTypeAnnotation decimal ->
              new ArrowType.Decimal(
                  decimal.getPrecision(),
                  decimal.getScale(),
                  decimal.getPrecision() <= MAX_DECIMAL128_PRECISION ? 128 : 256);
          case TimestampLogicalTypeAnnotation timestamp ->
              new ArrowType.Timestamp(
                  convertUnit(timestamp.getUnit()), timestamp.isAdjustedToUTC() ? "UTC" : null);
          case TimeLogicalTypeAnnotation time ->
              new ArrowType.Time(
                  convertUnit(time.getUnit()),
                  physicalType == PrimitiveTypeName.INT32 ? Integer.SIZE : Long.SIZE);
          case null ->
              switch (physicalType) {
                case INT64 -> new ArrowType.Int(Long.SIZE, true);
                case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
                default -> null;
              };
          default -> null;
        };
    return Optional.ofNullable(arrowType).map(known -> Field.nullable(type.getName(), known));
  }

  private static TimeUnit convertUnit(LogicalTypeAnnotation.TimeUnit unit) {
    return TimeUnit.valueOf(unit.name().replaceFirst("S$", "SECOND"));
  }

  private static int getUnitExponent(Field field) {
    return switch (requireNonNull(field.getType())) {
      case ArrowType.Duration duration -> duration.getUnit().getFlatbufID();
      case ArrowType.Timestamp timestamp -> timestamp.getUnit().getFlatbufID();
      case ArrowType.Time time -> time.getUnit().getFlatbufID();
      default -> 0;
    };
  }
}
