package dev.fdrepair.formats;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Floats;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.FileErrors;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.RowWriter;
import dev.fdrepair.formats.parquet.ArrowConversion;
import dev.fdrepair.formats.parquet.ArrowSchemas;
import dev.fdrepair.formats.parquet.CategoricalRowWriter;
import dev.fdrepair.formats.parquet.Categories;
import dev.fdrepair.formats.parquet.ParquetColumnTypes;
import dev.fdrepair.formats.parquet.ParquetFile;
import dev.fdrepair.formats.parquet.ParquetFooter;
import dev.fdrepair.formats.parquet.ParquetFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of Parquet files to one file, from one part per split. Only the columns that have
 * a rewrite, or different types in the sources, are encoded into the parts. The merge copies the
 * other column chunks from the sources byte for byte.
 */
public final class ParquetRewrite implements FileFormat {
  private final List<Source> sources = new ArrayList<>();

  /** The output type of each encoded column, by output index. */
  private final Map<Integer, Type> encodedTypes = new LinkedHashMap<>();

  /** For an encoded nested column, the Arrow field of an input file that has its output type. */
  private final Map<Integer, Field> nestedArrowFields = new HashMap<>();

  /** For the encoded categorical columns, by name. */
  private final Map<String, Categories> categoriesByColumn = new HashMap<>();

  /** {@code fieldIndexes} has the file's field for each output column, or -1 if it has none. */
  private record Source(ParquetFile file, ParquetFooter footer, List<Integer> fieldIndexes) {
    List<SchemaElement> getSchemaElements(int column) {
      int field = fieldIndexes.get(column);
      return field < 0 ? List.of() : footer.getSchemaElements(field);
    }

    long getDurationFactor(int column) {
      return file.getDurationFactor(fieldIndexes.get(column));
    }

    List<String> listTimeZones(int column) {
      return findArrowField(column).map(ArrowSchemas::listTimeZones).orElse(List.of());
    }

    Optional<Field> findArrowField(int column) {
      int field = fieldIndexes.get(column);
      return field < 0 ? Optional.empty() : file.findArrowField(field);
    }

    /** Returns the column's Arrow field, if the file stores the column as {@code parquetType}. */
    Optional<Field> findArrowField(int column, Type parquetType) {
      int field = fieldIndexes.get(column);
      return field >= 0 && hasType(file.getType(field), parquetType)
          ? file.findArrowField(field)
          : Optional.empty();
    }
  }

  private ParquetRewrite(
      InputFiles input,
      List<Integer> fileIndexes,
      List<String> columnNames,
      Set<Integer> rewrittenColumns,
      IntPredicate fitsFloats) {
    List<Integer> columns = input.getColumnMapping(fileIndexes.getFirst());
    for (int fileIndex : fileIndexes) {
      var file = (ParquetFile) input.getFiles().get(fileIndex);
      List<Integer> storedColumns =
          input.getColumnMapping(fileIndex).subList(0, file.getColumnNames().size());
      sources.add(
          new Source(
              file,
              ParquetFooter.readFooter(file.getPath()),
              columns.stream().map(storedColumns::indexOf).toList()));
    }
    for (int column = 0; column < columnNames.size(); column++) {
      int outputColumn = column;
      List<List<SchemaElement>> storedTypes =
          sources.stream()
              .map(source -> source.getSchemaElements(outputColumn))
              .distinct()
              .toList();
      String name = columnNames.get(column);
      if (storedTypes.contains(List.<SchemaElement>of())) {
        encodedTypes.put(column, ParquetColumnTypes.createStringType(name));
      } else if (storedTypes.size() > 1
          || sources.stream()
                  .map(source -> source.getDurationFactor(outputColumn))
                  .distinct()
                  .count()
              > 1
          || rewrittenColumns.contains(columns.get(column))) {
        ParquetFile first = sources.getFirst().file;
        Type type =
            hasFloatsAmongNumbers(column) && fitsFloats.test(columns.get(column))
                ? ParquetColumnTypes.toNullable(first.getType(column), name)
                : first.getColumnTypes(column).getCommonType(name);
        encodedTypes.put(column, type);
        checkStaysNested(input, columns.get(column), type);
        readCategories(column, type);
        if (!type.isPrimitive()
            && sources.stream()
                .allMatch(source -> source.findArrowField(outputColumn, type).isEmpty())) {
          findInputField(input, columns.get(column), type)
              .ifPresent(field ->
                  nestedArrowFields.put(outputColumn, ArrowSchemas.toNullable(field, name)));
        }
      }
    }
  }

  /** Throws INVALID_INPUT if only nested types would be merged into the string {@code type}. */
  private static void checkStaysNested(InputFiles input, int inputColumn, Type type) {
    Map<Type, Path> filesByType = new LinkedHashMap<>();
    for (int index = 0; index < input.getFiles().size(); index++) {
      int field = input.getColumnMapping(index).indexOf(inputColumn);
      if (input.getFiles().get(index) instanceof ParquetFile file
          && field < file.getColumnNames().size()
          && !ParquetColumnTypes.isUntyped(file.getType(field))) {
        filesByType.putIfAbsent(
            ParquetColumnTypes.toNullable(file.getType(field), type.getName()), file.getPath());
      }
    }
    if (type.isPrimitive()
        && filesByType.size() > 1
        && filesByType.keySet().stream().noneMatch(Type::isPrimitive)) {
      throw FileErrors.createError(
          Iterables.get(filesByType.values(), 1),
          "the nested type of the column \"%s\" differs from that in %s, and no file has a type for all values; write CSV, or give the files one type"
              .formatted(type.getName(), Iterables.get(filesByType.values(), 0)));
    }
  }

  private static Optional<Field> findInputField(InputFiles input, int inputColumn, Type type) {
    for (int index = 0; index < input.getFiles().size(); index++) {
      int field = input.getColumnMapping(index).indexOf(inputColumn);
      if (input.getFiles().get(index) instanceof ParquetFile file
          && file.findArrowSchema().isPresent()
          && field < file.getColumnNames().size()
          && hasType(file.getType(field), type)) {
        return file.findArrowField(field);
      }
    }
    return Optional.empty();
  }

  /** Whether {@code cell} is the text of a float in a column that has several numeric types. */
  public static boolean fitsFloat(Value cell) {
    Float number = Floats.tryParse(cell.toString());
    return number != null
        && ParquetColumnTypes.formatUnwidenedFloat(number).equals(cell.toString());
  }

  /** Whether all sources store {@code column} as floats, and the other files as numbers. */
  private boolean hasFloatsAmongNumbers(int column) {
    ParquetFile first = sources.getFirst().file;
    return sources.stream()
            .allMatch(source ->
                ParquetColumnTypes.hasPhysicalType(
                    source.file.getType(source.fieldIndexes.get(column)), PrimitiveTypeName.FLOAT))
        && first.getColumnTypes(column).types().stream().allMatch(ParquetColumnTypes::isNumber);
  }

  /** Arrow restores a dictionary only for a binary column. */
  private void readCategories(int column, Type type) {
    for (Source source : sources) {
      Optional<Field> field = source.findArrowField(column, type);
      if (field.filter(ArrowSchemas::hasOrderedChild).isPresent()) {
        throw FileErrors.createError(
            source.file.getPath(),
            "the nested ordered categories of the column \"%s\" would lose their order; write CSV instead"
                .formatted(type.getName()));
      }
      if (field.map(Field::getDictionary).isPresent()
          && ParquetColumnTypes.hasPhysicalType(type, PrimitiveTypeName.BINARY)) {
        Categories categories =
            categoriesByColumn.computeIfAbsent(
                type.getName(),
                name -> new Categories(name, ArrowSchemas.isOrdered(field.orElseThrow())));
        source.file.readDictionaries(source.fieldIndexes.get(column), categories::addDictionary);
      }
    }
  }

  /**
   * Returns a rewrite if {@code format} and the files are Parquet, and otherwise {@code format}.
   *
   * @param columnNames the columns of the first file, with or without its partition columns
   * @param rewrittenColumns the indexes in {@code input} of the columns that have a rewrite
   * @param fitsFloats whether all new values of a column of {@code input} satisfy {@link
   *     #fitsFloat}
   */
  public static FileFormat chooseFormat(
      FileFormat format,
      InputFiles input,
      List<Integer> fileIndexes,
      List<String> columnNames,
      Set<Integer> rewrittenColumns,
      IntPredicate fitsFloats) {
    return format instanceof ParquetFormat
            && fileIndexes.stream()
                .allMatch(index -> input.getFiles().get(index) instanceof ParquetFile)
        ? new ParquetRewrite(input, fileIndexes, columnNames, rewrittenColumns, fitsFloats)
        : format;
  }

  @Override
  public String getExtension() {
    return FileFormats.PARQUET.getExtension();
  }

  @Override
  public RowWriter createWriter(Path file, List<String> columnNames) {
    List<Integer> columns = List.copyOf(encodedTypes.keySet());
    // A Parquet file needs at least one column.
    List<Type> types =
        columns.isEmpty()
            ? List.of(ParquetColumnTypes.createStringType("unused"))
            : List.copyOf(encodedTypes.values());
    RowWriter writer =
        categoriesByColumn.isEmpty()
            ? ParquetFormat.createTypedWriter(file, types, ParquetFormat.UNLIMITED_ROW_GROUP_BYTES)
            : new CategoricalRowWriter(file, types, categoriesByColumn);
    Map<Integer, ArrowConversion> conversionsByColumn = new HashMap<>();
    encodedTypes.forEach((column, type) ->
        sources.stream()
            .flatMap(source -> source.findArrowField(column, type).stream())
            .findFirst()
            .flatMap(field -> ArrowConversion.findConversion(field, type))
            .ifPresent(conversion -> conversionsByColumn.put(column, conversion)));
    return writer.mapRows(cells ->
        Lists.<Integer, @Nullable Value>transform(
            columns,
            column -> {
              Value cell = cells.get(column);
              ArrowConversion conversion = conversionsByColumn.get(column);
              return cell == null || conversion == null
                  ? cell
                  : conversion.parseCell(cell, columnNames.get(column));
            }));
  }

  @Override
  public void mergeFiles(List<Path> parts, Path target, List<String> columnNames)
      throws IOException {
    ParquetFooter footer =
        createFooter(ParquetFooter.readFooter(parts.getFirst()), columnNames.size());
    Files.write(target, ParquetFileWriter.MAGIC);
    try (FileChannel output = FileChannel.open(target, StandardOpenOption.WRITE)) {
      output.position(output.size());
      Iterator<Path> partPaths = parts.iterator();
      for (Source source : sources) {
        for (int split = 0; split < source.file.getSplitCount(); split++) {
          ParquetFooter part = ParquetFooter.readFooter(partPaths.next());
          if (part.metadata().getNum_rows() > 0) {
            footer.addRowGroup(mergeRowGroup(source, split, part, columnNames.size(), output));
          }
          Files.delete(part.file());
        }
      }
      footer.writeFooter(output);
    }
  }

  /** Returns a footer without row groups. */
  private ParquetFooter createFooter(ParquetFooter part, int columnCount) {
    Source first = sources.getFirst();
    List<List<SchemaElement>> fields = new ArrayList<>();
    Set<String> retypedColumns = new HashSet<>();
    int partField = 0;
    for (int column = 0; column < columnCount; column++) {
      List<SchemaElement> elements = first.getSchemaElements(column);
      Type type = encodedTypes.get(column);
      if (type != null) {
        if (elements.isEmpty()
            || !hasType(first.file.getType(column), type)
            || first.getDurationFactor(column) != 1) {
          retypedColumns.add(type.getName());
          elements = part.getSchemaElements(partField);
        } else if (elements.getFirst().getRepetition_type() == FieldRepetitionType.REQUIRED) {
          elements = elements.stream().map(SchemaElement::deepCopy).toList();
          elements.getFirst().setRepetition_type(FieldRepetitionType.OPTIONAL);
        }
        partField++;
      }
      fields.add(elements);
    }
    ParquetFooter footer = first.footer.createEmptyCopy(fields, retypedColumns);
    boolean keepsArrowSchema =
        retypedColumns.isEmpty()
            && categoriesByColumn.isEmpty()
            && encodedTypes.keySet().stream().allMatch(this::hasStoredUnits)
            && fields.equals(first.footer.fields())
            && ParquetFile.haveSameArrowSchema(Lists.transform(sources, Source::file));
    if (!keepsArrowSchema) {
      footer.replaceArrowSchema(
          IntStream.range(0, columnCount)
              .mapToObj(this::findArrowField)
              .flatMap(Optional::stream)
              .toList());
    }
    return footer;
  }

  private boolean hasStoredUnits(int column) {
    return sources.getFirst().findArrowField(column).stream()
        .allMatch(field -> field.equals(ArrowSchemas.toStoredUnits(field)));
  }

  /** Returns the Arrow field that describes the output's {@code column}. */
  private Optional<Field> findArrowField(int column) {
    if (sources.stream().noneMatch(source -> source.file.findArrowSchema().isPresent())) {
      return Optional.empty();
    }
    ParquetFile firstFile = sources.getFirst().file;
    Type encodedType = encodedTypes.get(column);
    Type type = encodedType == null ? firstFile.getType(column) : encodedType;
    List<Source> typedSources =
        sources.stream().filter(source -> source.findArrowField(column, type).isPresent()).toList();
    List<Field> fields =
        ArrowSchemas.removePartialEnums(
            Lists.transform(typedSources, source -> source.findArrowField(column).orElseThrow()));
    checkAgreement(
        typedSources,
        Lists.transform(fields, ArrowSchemas::describeMeaning),
        "durations, categories or Arrow type",
        type);
    List<Source> zonedSources =
        sources.stream().filter(source -> !source.listTimeZones(column).isEmpty()).toList();
    checkAgreement(
        zonedSources,
        Lists.transform(
            zonedSources,
            source ->
                Lists.transform(source.listTimeZones(column), ArrowSchemas::normalizeTimeZone)),
        "time zone",
        type);
    List<String> zones =
        zonedSources.isEmpty() ? List.of() : zonedSources.getFirst().listTimeZones(column);
    return ArrowSchemas.findFinestField(fields)
        .map(field -> encodedType == null ? field : toEncodedField(field, column, type.getName()))
        .or(() -> ArrowSchemas.convertCommonType(type))
        .or(() -> Optional.ofNullable(nestedArrowFields.get(column)))
        .map(field -> ArrowSchemas.replaceTimeZones(field, zones.iterator()))
        .map(field ->
            encodedType == null && fields.stream().distinct().count() == 1
                ? field
                : ArrowSchemas.toStoredUnits(field));
  }

  /** Throws INVALID_INPUT unless {@code values}, one for each of {@code sources}, are equal. */
  private static void checkAgreement(
      List<Source> sources, List<?> values, String propertyName, Type type) {
    for (int index = 1; index < values.size(); index++) {
      if (!values.get(index).equals(values.getFirst())) {
        throw FileErrors.createError(
            sources.get(index).file.getPath(),
            "this file and %s differ in the %s of the column \"%s\"; write a directory instead"
                .formatted(sources.getFirst().file.getPath(), propertyName, type.getName()));
      }
    }
  }

  /** An encoded duration has the finest unit of the whole input, not only that of the sources. */
  private Field toEncodedField(Field field, int column, String name) {
    ParquetFile file = sources.getFirst().file;
    Categories categories = categoriesByColumn.get(name);
    return ArrowSchemas.findDurationExponent(field)
        .flatMap(_ -> file.getColumnTypes(column).durationExponent())
        .map(exponent -> ArrowSchemas.createDurationField(name, exponent))
        .orElseGet(() ->
            ArrowSchemas.widenIndex(
                ArrowSchemas.toNullable(field, name),
                categories == null ? 0 : categories.getMaxDictionarySize()));
  }

  private static boolean hasType(Type storedType, Type type) {
    return ParquetColumnTypes.toNullable(storedType, type.getName())
        .equals(ParquetColumnTypes.toNullable(type, type.getName()));
  }

  private RowGroup mergeRowGroup(
      Source source, int split, ParquetFooter part, int columnCount, FileChannel output)
      throws IOException {
    long rowCount = Iterables.getOnlyElement(part.getRowGroups()).getNum_rows();
    List<ColumnChunk> chunks = new ArrayList<>();
    int partField = 0;
    for (int column = 0; column < columnCount; column++) {
      chunks.addAll(
          encodedTypes.containsKey(column)
              ? part.copyChunks(0, partField++, output)
              : source.footer.copyChunks(split, source.fieldIndexes.get(column), output));
    }
    long byteCount =
        chunks.stream()
            .mapToLong(chunk -> requireNonNull(chunk.getMeta_data()).getTotal_uncompressed_size())
            .sum();
    return new RowGroup(chunks, byteCount, rowCount);
  }
}
