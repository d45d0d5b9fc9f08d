package dev.fdrepair.cli.file;

import static java.util.Objects.requireNonNull;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import com.google.common.collect.Lists;
import dev.fdrepair.cli.file.proto.StoredTypes;
import dev.fdrepair.core.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UnknownLogicalTypeAnnotation;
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
 */
record ParquetColumnTypes(
    List<Type> types, Optional<Integer> durationExponent, boolean widensFloats) {
  private static final String NAME = "column";
  private static final int INT64_DIGITS = 20;
  private static final int MAX_PLAIN_SCALE = 1_000;
  private static final Type STRING = createStringType(NAME);
  private static final Type UNANNOTATED_BINARY = Types.optional(BINARY).named(NAME);

  static ParquetColumnTypes of(List<Type> fileTypes) {
    List<Type> types = fileTypes.stream().map(type -> toNullable(type, NAME)).distinct().toList();
    List<Type> valueTypes =
        types.stream()
            .filter(type ->
                types.stream().noneMatch(other -> fitsType(type, other) && !fitsType(other, type)))
            .toList();
    return new ParquetColumnTypes(valueTypes, Optional.empty(), false);
  }

  ParquetColumnTypes withWidenedFloats() {
    return new ParquetColumnTypes(types, durationExponent, true);
  }

  /** Adds the units that the column has in the files' Arrow schemas. */
  ParquetColumnTypes withArrowFields(List<Field> fields) {
    return new ParquetColumnTypes(
        types,
        fields.stream()
            .flatMap(field -> ArrowSchemas.findDurationExponent(field).stream())
            .max(Integer::compare),
        widensFloats);
  }

  /** Adds the types that the column has on other nodes. */
  ParquetColumnTypes withStoredTypes(StoredTypes other) {
    Stream<Type> otherTypes =
        other.getTypesList().stream()
            .map(text ->
                MessageTypeParser.parseMessageType("message m { " + text + "; }").getType(0));
    return new ParquetColumnTypes(
        of(Stream.concat(types.stream(), otherTypes).toList()).types,
        other.hasDurationExponent()
            ? Optional.of(Math.max(other.getDurationExponent(), durationExponent.orElse(0)))
            : durationExponent,
        widensFloats);
  }

  /** Returns the types that {@link #createCodec} depends on. */
  StoredTypes toMessage() {
    StoredTypes.Builder message = StoredTypes.newBuilder();
    types.stream()
        .filter(type -> isNumber(type) || type.equals(STRING))
        .forEach(type -> message.addTypes(type.toString()));
    durationExponent.ifPresent(message::setDurationExponent);
    return message.build();
  }

  static Type createStringType(String name) {
    return Types.optional(BINARY).as(LogicalTypeAnnotation.stringType()).named(name);
  }

  static Type toNullable(Type type, String name) {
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

  static boolean isNumber(Type type) {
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
  Type getCommonType(String name) {
    if (types.size() == 1) {
      return toNullable(types.getFirst(), name);
    }
    if (types.stream().allMatch(ParquetColumnTypes::isNumber)) {
      return getCommonNumberType(name);
    }
    List<TimestampLogicalTypeAnnotation> timestamps =
        listAnnotations(TimestampLogicalTypeAnnotation.class);
    if (timestamps.size() == types.size()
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
    return createStringType(name);
  }

  /** The shortest text of a large float, such as 1.2345679E8 for 123456792, is another integer. */
  private String formatFloat(float number) {
    if (widensFloats) {
      return normalizeNumber(Double.toString(number));
    }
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

  static boolean isUntyped(Type type) {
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

  static boolean hasPhysicalType(Type type, PrimitiveTypeName physicalType) {
    return type instanceof PrimitiveType primitive
        && primitive.getPrimitiveTypeName() == physicalType;
  }
}
