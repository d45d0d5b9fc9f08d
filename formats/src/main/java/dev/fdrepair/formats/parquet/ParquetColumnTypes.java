package dev.fdrepair.formats.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.proto.NestedProperty;
import dev.fdrepair.formats.proto.StoredTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/**
 * The types that one column has in the Parquet files of an input. For example, pandas writes
 * integers as doubles in a part that has a NULL, and gives no type to a part that has only NULLs.
 *
 * @param types the distinct types, nullable and with one name
 * @param durationExponent that of the finest unit, if the files may differ in the unit of a
 *     duration
 * @param widensFloats whether a float among other numeric types has the text of the equal double
 * @param leaves the types of each primitive field of a nested column, by {@link #formatLeafPath}
 * @param nestedProperties the distinct results of {@link NestedTypes#listProperties}
 */
public record ParquetColumnTypes(
    List<Type> types,
    Optional<Integer> durationExponent,
    boolean widensFloats,
    Map<String, ParquetColumnTypes> leaves,
    List<NestedProperty> nestedProperties) {
  private static final String NAME = "column";
  private static final int INT64_DIGITS = 20;
  private static final int MAX_PLAIN_SCALE = 1_000;
  private static final Type STRING = createStringType(NAME);
  private static final Type UNANNOTATED_BINARY = Types.optional(BINARY).named(NAME);

  public static ParquetColumnTypes of(List<Type> fileTypes) {
    List<Type> types = fileTypes.stream().map(type -> toNullable(type, NAME)).distinct().toList();
    List<Type> valueTypes =
        types.stream()
            .filter(type ->
                types.stream().noneMatch(other -> fitsType(type, other) && !fitsType(other, type)))
            .toList();
    ListMultimap<String, Type> leafTypes = ArrayListMultimap.create();
    types.stream()
        .filter(type -> !type.isPrimitive())
        .flatMap(type -> listLeaves(type).stream())
        .forEach(leaf -> leafTypes.put(formatLeafPath(leaf), leaf.getPrimitiveType()));
    return new ParquetColumnTypes(
        valueTypes,
        Optional.empty(),
        false,
        Maps.toMap(leafTypes.keySet(), path -> of(leafTypes.get(path))),
        List.of());
  }

  ParquetColumnTypes withWidenedFloats() {
    return new ParquetColumnTypes(
        types,
        durationExponent,
        true,
        Map.copyOf(Maps.transformValues(leaves, ParquetColumnTypes::withWidenedFloats)),
        nestedProperties);
  }

  /** Returns the types of {@code leaf}, which are these unless the column is nested. */
  ParquetColumnTypes getLeafTypes(ColumnDescriptor leaf) {
    return leaves.getOrDefault(formatLeafPath(leaf), this);
  }

  /** Adds the column's {@code fields} in the files' Arrow schemas, and its {@code properties}. */
  public ParquetColumnTypes withProperties(List<Field> fields, List<NestedProperty> properties) {
    return new ParquetColumnTypes(
        types,
        fields.stream()
            .flatMap(field -> ArrowSchemas.findDurationExponent(field).stream())
            .max(Integer::compare),
        widensFloats,
        leaves,
        NestedTypes.removeDuplicates(properties));
  }

  /** Adds the types that the column has on other nodes. */
  public ParquetColumnTypes withStoredTypes(StoredTypes other) {
    Stream<Type> otherTypes =
        other.getTypesList().stream()
            .map(text ->
                MessageTypeParser.parseMessageType("message m { " + text + "; }").getType(0));
    Map<String, ParquetColumnTypes> allLeaves = new HashMap<>(leaves);
    other
        .getLeavesMap()
        .forEach((path, leaf) ->
            allLeaves.put(path, leaves.getOrDefault(path, of(List.of())).withStoredTypes(leaf)));
    return new ParquetColumnTypes(
        of(Stream.concat(types.stream(), otherTypes).toList()).types,
        other.hasDurationExponent()
            ? Optional.of(Math.max(other.getDurationExponent(), durationExponent.orElse(0)))
            : durationExponent,
        widensFloats,
        allLeaves,
        NestedTypes.removeDuplicates(
            Iterables.concat(nestedProperties, other.getNestedPropertiesList())));
  }

  /** Returns the types that {@link #createCodec} depends on. */
  public StoredTypes toMessage() {
    StoredTypes.Builder message =
        StoredTypes.newBuilder()
            .putAllLeaves(Maps.transformValues(leaves, ParquetColumnTypes::toMessage))
            .addAllNestedProperties(nestedProperties);
    types.stream()
        .filter(type -> isNumber(type) || type.equals(STRING) || isUtcTimestamp(type))
        .forEach(type -> message.addTypes(type.toString()));
    durationExponent.ifPresent(message::setDurationExponent);
    return message.build();
  }

  public static Type createStringType(String name) {
    return Types.optional(BINARY).as(LogicalTypeAnnotation.stringType()).named(name);
  }

  public static Type toNullable(Type type, String name) {
    Repetition repetition =
        type.isRepetition(Repetition.REPEATED) ? Repetition.REPEATED : Repetition.OPTIONAL;
    if (type instanceof PrimitiveType primitive) {
      return Types.primitive(primitive.getPrimitiveTypeName(), repetition)
          .length(hasPhysicalType(type, FIXED_LEN_BYTE_ARRAY) ? primitive.getTypeLength() : 0)
          .as(type.getLogicalTypeAnnotation())
          .named(name);
    }
    return Types.buildGroup(repetition)
        .as(type.getLogicalTypeAnnotation())
        .addFields(type.asGroupType().getFields().toArray(Type[]::new))
        .named(name);
  }

  public static boolean isNumber(Type type) {
    return isInteger(type)
        || isFloatingPoint(type)
        || type.getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation;
  }

  static boolean isFinite(String number) {
    return Character.isDigit(number.charAt(number.length() - 1));
  }

  /** Returns a codec for one of the types, with which equal values have one text in all files. */
  ParquetCodec createCodec(PrimitiveType type) {
    if (types.contains(STRING) && toNullable(type, NAME).equals(UNANNOTATED_BINARY)) {
      return ParquetCodec.of(STRING.asPrimitiveType());
    }
    ParquetCodec codec = ParquetCodec.of(type);
    if (hasPhysicalType(type, PrimitiveTypeName.INT96)
        && types.stream().anyMatch(ParquetColumnTypes::isUtcTimestamp)) {
      return new ParquetCodec(
          codec.reader().andThen(cell -> Value.of(formatAsUtc(cell.toString()))),
          codec.writer(),
          text -> formatAsUtc(requireNonNull(codec.canonicalizer()).apply(text)));
    }
    if (!isNumber(type)) {
      return codec;
    }
    return types.stream().filter(ParquetColumnTypes::isNumber).count() > 1
        ? new ParquetCodec(
            hasPhysicalType(type, FLOAT)
                ? input -> Value.of(formatFloat(input.getFloat()))
                : codec.reader().andThen(cell -> Value.of(normalizeNumber(cell.toString()))),
            codec.writer(),
            ParquetColumnTypes::normalizeNumber)
        : new ParquetCodec(
            codec.reader(),
            codec.writer(),
            text -> requireNonNull(codec.canonicalizer()).apply(normalizeNumber(text)));
  }

  /** Returns a type for the values of all files, or a string if the types are unrelated. */
  public Type getCommonType(String name) {
    if (types.size() == 1) {
      return toNullable(types.getFirst(), name);
    }
    if (types.stream().allMatch(ParquetColumnTypes::isNumber)) {
      return getCommonNumberType(name);
    }
    List<TimeLogicalTypeAnnotation> times = listAnnotations(TimeLogicalTypeAnnotation.class);
    if (times.size() == types.size()) {
      TimeLogicalTypeAnnotation finest =
          Collections.max(times, Comparator.comparing(TimeLogicalTypeAnnotation::getUnit));
      return toNullable(types.get(times.indexOf(finest)), name);
    }
    List<TimestampLogicalTypeAnnotation> timestamps =
        listAnnotations(TimestampLogicalTypeAnnotation.class);
    if (timestamps.size()
            == types.stream()
                .filter(type -> !hasPhysicalType(type, PrimitiveTypeName.INT96))
                .count()
        && timestamps.stream()
                .map(TimestampLogicalTypeAnnotation::isAdjustedToUTC)
                .distinct()
                .count()
            == 1) {
      return Types.optional(INT64)
          .as(
              Collections.max(
                  timestamps, Comparator.comparing(TimestampLogicalTypeAnnotation::getUnit)))
          .named(name);
    }
    return types.stream()
        .filter(this::holdsAllNestedTypes)
        .findFirst()
        .map(type -> toNullable(type, name))
        .orElseGet(() -> createStringType(name));
  }

  private boolean holdsAllNestedTypes(Type candidate) {
    List<ColumnDescriptor> candidateLeaves = listLeaves(candidate);
    return !candidate.isPrimitive()
        && types.stream()
            .map(ParquetColumnTypes::listLeaves)
            .allMatch(others ->
                others.size() == candidateLeaves.size()
                    && IntStream.range(0, others.size())
                        .allMatch(
                            index -> holdsLeaf(candidateLeaves.get(index), others.get(index))));
  }

  private boolean holdsLeaf(ColumnDescriptor leaf, ColumnDescriptor other) {
    return formatLeafPath(leaf).equals(formatLeafPath(other))
        && leaf.getMaxRepetitionLevel() == other.getMaxRepetitionLevel()
        && leaf.getMaxDefinitionLevel() >= other.getMaxDefinitionLevel()
        && getLeafTypes(leaf).getCommonType(NAME).equals(toNullable(leaf.getPrimitiveType(), NAME));
  }

  private static List<ColumnDescriptor> listLeaves(Type type) {
    return new MessageType(NAME, type).getColumns();
  }

  /** Omits the column's name. Older Arrow calls the element of a list "item". */
  private static String formatLeafPath(ColumnDescriptor leaf) {
    return Arrays.stream(leaf.getPath())
        .skip(1)
        .map(name -> "/" + name)
        .collect(joining())
        .replace("/list/item", "/list/element");
  }

  private static boolean isUtcTimestamp(Type type) {
    return type.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation timestamp
        && timestamp.isAdjustedToUTC();
  }

  private static String formatAsUtc(String localTimestamp) {
    return Instant.parse(localTimestamp + "Z").toString();
  }

  private String formatFloat(float number) {
    return widensFloats ? normalizeNumber(Double.toString(number)) : formatUnwidenedFloat(number);
  }

  /** The shortest text of a large float, such as 1.2345679E8 for 123456792, is another integer. */
  public static String formatUnwidenedFloat(float number) {
    boolean isLong = number != 0 && Math.abs(number) < 0x1p63f && number == Math.rint(number);
    return isLong ? Long.toString((long) number) : normalizeNumber(Float.toString(number));
  }

  private Type getCommonNumberType(String name) {
    if (types.stream().anyMatch(ParquetColumnTypes::isFloatingPoint)) {
      return Types.optional(DOUBLE).named(name);
    }
    List<DecimalLogicalTypeAnnotation> decimals =
        listAnnotations(DecimalLogicalTypeAnnotation.class);
    if (decimals.isEmpty()
        && !listAnnotations(IntLogicalTypeAnnotation.class)
            .contains(LogicalTypeAnnotation.intType(Long.SIZE, false))) {
      return Types.optional(INT64).named(name);
    }
    int integerDigits = decimals.size() < types.size() ? INT64_DIGITS : 0;
    int scale = 0;
    for (DecimalLogicalTypeAnnotation decimal : decimals) {
      integerDigits = Math.max(integerDigits, decimal.getPrecision() - decimal.getScale());
      scale = Math.max(scale, decimal.getScale());
    }
    return Types.optional(FIXED_LEN_BYTE_ARRAY)
        .length(BigInteger.TEN.pow(integerDigits + scale).toByteArray().length)
        .as(LogicalTypeAnnotation.decimalType(scale, integerDigits + scale))
        .named(name);
  }

  private <T> List<T> listAnnotations(Class<T> annotationClass) {
    return types.stream()
        .map(Type::getLogicalTypeAnnotation)
        .filter(annotationClass::isInstance)
        .map(annotationClass::cast)
        .toList();
  }

  private static String normalizeNumber(String text) {
    if (text.isEmpty() || !isFinite(text)) {
      return text;
    }
    BigDecimal number = new BigDecimal(text).stripTrailingZeros();
    if (number.signum() == 0 && text.startsWith("-")) {
      return "-0";
    }
    return Math.abs((long) number.scale()) > MAX_PLAIN_SCALE ? text : number.toPlainString();
  }

  /** Whether {@code type} equals {@code other}, apart from its fields that have only NULLs. */
  private static boolean fitsType(Type type, Type other) {
    if (type.equals(other) || isUntyped(type)) {
      return true;
    }
    return type instanceof GroupType group
        && other instanceof GroupType otherGroup
        && group.withNewFields(otherGroup.getFields()).equals(other)
        && Lists.transform(group.getFields(), Type::getName)
            .equals(Lists.transform(otherGroup.getFields(), Type::getName))
        && group.getFields().stream()
            .allMatch(field ->
                field.isRepetition(otherGroup.getType(field.getName()).getRepetition())
                    && fitsType(field, otherGroup.getType(field.getName())));
  }

  public static boolean isUntyped(Type type) {
    return type.isPrimitive()
        ? type.getLogicalTypeAnnotation() instanceof UnknownLogicalTypeAnnotation
        : type.asGroupType().getFields().stream().allMatch(ParquetColumnTypes::isUntyped);
  }

  private static boolean isInteger(Type type) {
    LogicalTypeAnnotation annotation = type.getLogicalTypeAnnotation();
    return (hasPhysicalType(type, INT32) || hasPhysicalType(type, INT64))
        && (annotation == null || annotation instanceof IntLogicalTypeAnnotation);
  }

  private static boolean isFloatingPoint(Type type) {
    return hasPhysicalType(type, FLOAT) || hasPhysicalType(type, DOUBLE);
  }

  public static boolean hasPhysicalType(Type type, PrimitiveTypeName physicalType) {
    return type instanceof PrimitiveType primitive
        && primitive.getPrimitiveTypeName() == physicalType;
  }
}
