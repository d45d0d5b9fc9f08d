package dev.fdrepair.formats.parquet;

import static dev.fdrepair.formats.FileRows.createRow;
import static dev.fdrepair.formats.FileRows.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.FileRows;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ParquetRewrite;
import dev.fdrepair.formats.TypedColumns;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.FileFormat;
import dev.fdrepair.formats.io.InputPath;
import dev.fdrepair.formats.io.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses DuckDB as the independent writer and reader. */
class ParquetFileTest {
  private static Connection duckDb;

  @TempDir Path directory;

  @BeforeAll
  static void openDuckDb() throws SQLException {
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "VARCHAR|Köln",
        "BOOLEAN|true",
        "TINYINT|-128",
        "INTEGER|-2147483648",
        "UINTEGER|4294967295",
        "BIGINT|9223372036854775807",
        "UBIGINT|18446744073709551615",
        "FLOAT|0.1",
        "DOUBLE|1.0E-300",
        "DOUBLE|NaN",
        "DECIMAL(9,2)|-12.50",
        "DECIMAL(18,4)|0.0001",
        "DECIMAL(38,10)|-1.2500000000",
        "DATE|1969-12-31",
        "TIME|08:30:00",
        "TIME|23:59:59.5",
        "TIME|24:00:00",
        "TIMESTAMP|1969-12-31T23:59:59.000001",
        "TIMESTAMP_MS|2026-01-02T03:04:00",
        "TIMESTAMP_NS|2026-01-02T03:04:05.123456789",
        "TIMESTAMPTZ|9999-12-31T00:00:00Z",
        "UUID|f81d4fae-7dec-11d0-a765-00a0c91e6bf6",
        "BLOB|\\xff"
      })
  void convertsATypeToTextAndBack(String type, String text) throws SQLException, IOException {
    Path input =
        writeWithDuckDb(
            "SELECT unnest(['%s'::%s, NULL]) AS \"the value\"".formatted(text, type), "snappy");
    Path output = directory.resolve("output.parquet");

    List<List<String>> rows = readRows(input);
    rewriteFiles(input, output, Set.of(0));

    assertThat(rows)
        .containsExactly(createRow("the value"), createRow(text), createRow((String) null));
    assertThat(readWithDuckDb(output)).isEqualTo(readWithDuckDb(input)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "brotli"})
  void readsSeveralCompressedRowGroups(String codec) throws SQLException {
    List<List<String>> rows =
        readRows(
            writeWithDuckDb("SELECT i AS id, 'v' || i % 7 AS v FROM range(10000) t(i)", codec));

    assertThat(rows.subList(1, rows.size()))
        .isEqualTo(
            IntStream.range(0, 10_000)
                .mapToObj(id -> createRow(Integer.toString(id), "v" + id % 7))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergedOutputKeepsAnIntervalAndTheKeyValueMetadata(boolean isRewritten)
      throws SQLException, IOException {
    Path input =
        writeWithDuckDb("SELECT INTERVAL 14 MONTHS AS term", "snappy, KV_METADATA {pandas: '{}'}");
    Path output = directory.resolve("output.parquet");

    rewriteFiles(input, output, isRewritten ? Set.of(0) : Set.of());

    assertThat(readWithDuckDb(output)).containsExactly("INTERVAL 1 year 2 months");
    assertThat(ParquetFooter.readFooter(output).metadata().getKey_value_metadata())
        .contains(new KeyValue("pandas").setValue("{}"));
  }

  @Test
  void writesUntypedColumnsAsStrings() throws SQLException {
    Path output = directory.resolve("output.parquet");

    FileRows.writeRows(
        output,
        FileFormats.PARQUET,
        List.of(createRow("zip"), createRow("01907"), createRow(""), createRow((String) null)));

    assertThat(readWithDuckDb(output)).containsExactly("VARCHAR 01907", "VARCHAR ", "VARCHAR null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "[1, NULL]|[1,null]",
        "[['a\"'], [], NULL, ['b', 'c']]|[[\"a\\\"\"],[],null,[\"b\",\"c\"]]",
        "{x: 'NaN'::DOUBLE, y: [{z: true}, NULL], d: NULL::DATE}|{\"x\":\"NaN\",\"y\":[{\"z\":true},null],\"d\":null}",
        "MAP {'k': 1.50}|[{\"key\":\"k\",\"value\":1.50}]"
      })
  void convertsANestedValueToJsonAndBack(String expression, String json)
      throws SQLException, IOException {
    Path input =
        writeWithDuckDb(
            "SELECT if(i = 1, NULL, %s) AS v FROM range(5000) t(i)".formatted(expression), "zstd");
    Path encoded = directory.resolve("encoded.parquet");
    Path copied = directory.resolve("copied.parquet");

    rewriteFiles(input, encoded, Set.of(0));
    rewriteFiles(input, copied, Set.of());

    assertThat(readRows(input))
        .startsWith(createRow("v"), createRow(json), createRow((String) null), createRow(json));
    assertThat(readWithDuckDb(input))
        .isEqualTo(readWithDuckDb(encoded))
        .isEqualTo(readWithDuckDb(copied));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "7::INTEGER|5000000000|7|5000000000|BIGINT",
        "7::BIGINT|7::DOUBLE|7|7|DOUBLE",
        "1.5::DECIMAL(9,2)|1.5::DECIMAL(9,4)|1.5|1.5|DECIMAL(11,4)",
        "'a'::BLOB|'a'|a|a|VARCHAR",
        "7|'007'|7|007|VARCHAR",
        "[1::BIGINT]|[1::DOUBLE]|[1]|[1]|DOUBLE[]",
        "'2026-01-02'::TIMESTAMP_MS|'2026-01-02 00:00:00.000001'::TIMESTAMP|2026-01-02T00:00:00|2026-01-02T00:00:00.000001|TIMESTAMP"
      })
  void unifiesTheTypesOfParts(
      String first, String second, String firstText, String secondText, String expectedType)
      throws SQLException, IOException {
    Path input = Files.createDirectory(directory.resolve("parts"));
    Files.move(
        writeWithDuckDb("SELECT " + first + " AS v, 1 AS id", "snappy"),
        input.resolve("a.parquet"));
    Files.move(
        writeWithDuckDb("SELECT 2 AS id, " + second + " AS v", "gzip"), input.resolve("b.parquet"));
    Path output = directory.resolve("output.parquet");

    rewriteFiles(input, output, Set.of());

    assertThat(readRows(input))
        .containsExactly(
            createRow("v", "id"), createRow(firstText, "1"), createRow(secondText, "2"));
    assertThat(readWithDuckDb(output))
        .isEqualTo(
            readWithDuckDb(
                writeWithDuckDb(
                    "VALUES (%s::%3$s), (%s::%3$s)".formatted(first, second, expectedType),
                    "snappy")));
    assertThat(readRows(output)).map(List::getLast).containsExactly("id", "1", "2");
  }

  @Test
  void readsHivePartitionsAsColumns() throws SQLException, IOException {
    Path input = directory.resolve("table");
    for (String partition :
        List.of("year=2025/city=a%2Fb+c", "year=2026/city=__HIVE_DEFAULT_PARTITION__")) {
      Files.move(
          writeWithDuckDb("SELECT 1 AS id", "snappy"),
          Files.createDirectories(input.resolve(partition)).resolve("part.parquet"));
    }
    Path output = directory.resolve("output.parquet");

    rewriteFiles(input, output, Set.of());

    assertThat(readRows(input))
        .containsExactly(
            createRow("id", "year", "city"),
            createRow("1", "2025", "a/b+c"),
            createRow("1", "2026", null))
        .isEqualTo(readRows(output));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "30616263",
        "000000030000000430616263",
        "000000010000000210610000000200000003206263"
      })
  void decompressesEachFramingOfLegacyLz4(String hexDigits) throws IOException {
    CompressionCodecFactory codecs = new ParquetCompression();
    BytesInput page = BytesInput.from(HexFormat.of().parseHex(hexDigits));

    assertThat(codecs.getDecompressor(CompressionCodecName.LZ4).decompress(page, 3).toInputStream())
        .hasContent("abc");
  }

  @Test
  void refusesToRoundAnIntegerToTheDoubleOfAnotherPart() throws SQLException, IOException {
    Files.move(
        writeWithDuckDb("SELECT 9007199254740993 AS v", "snappy"), directory.resolve("a.parquet"));
    writeWithDuckDb("SELECT 1::DOUBLE AS v", "snappy");

    assertThatThrownBy(() -> rewriteFiles(directory, directory.resolve("output"), Set.of()))
        .hasMessageContaining("'9007199254740993' does not fit");
  }

  @Test
  void commonTypeChangesOnlyItsOwnPandasMetadata() throws SQLException, IOException {
    String options =
        """
        snappy, KV_METADATA {other: 'kept', pandas: '{"columns": [
          {"field_name": "v", "numpy_type": "Int32"}, {"field_name": "id", "numpy_type": "Int64"}]}'}
        """;
    Files.move(writeWithDuckDb("SELECT 1 AS v, 1 AS id", options), directory.resolve("a.parquet"));
    writeWithDuckDb("SELECT 'x' AS v, 2 AS id", "snappy");
    Path output = directory.resolve("output");

    rewriteFiles(directory, output, Set.of());

    assertThat(ParquetFooter.readFooter(output).metadata().getKey_value_metadata().toString())
        .contains("kept", "Int64")
        .doesNotContain("Int32");
  }

  @Test
  void mergedArrowSchemaDescribesTheCommonTypesAndTheFinestDuration()
      throws SQLException, IOException {
    Field zone = Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "Asia/Tokyo"));
    Field millis = Field.nullable("d", new ArrowType.Duration(TimeUnit.MILLISECOND));
    writeArrowPart(
        "a.parquet",
        "5::BIGINT AS d, 1.5::DECIMAL(5, 1) AS v",
        Field.nullable("d", new ArrowType.Duration(TimeUnit.SECOND)),
        Field.nullable("v", new ArrowType.Decimal(5, 1, 128)),
        zone);
    writeArrowPart(
        "b.parquet",
        "5000::BIGINT AS d, 12.345::DECIMAL(7, 3) AS v",
        millis,
        Field.nullable("v", new ArrowType.Decimal(7, 3, 128)),
        zone);
    Path output = directory.resolve("output.parquet");

    rewriteFiles(directory, output, Set.of());

    ParquetFile merged = ParquetFile.openFile(output);
    assertThat(ArrowSchemas.parseFields(output, merged.findArrowSchema().orElseThrow()))
        .containsExactly(millis, Field.nullable("v", new ArrowType.Decimal(7, 3, 128)), zone);
    assertThat(readWithDuckDb(output)).containsExactly("BIGINT 5000", "BIGINT 5000");
  }

  @Test
  void rewriteKeepsTheOrderOfCategoriesAndRefusesANewOne() throws SQLException, IOException {
    writeCategories("a.parquet", "['low', 'medium', 'high'][i % 3 + 1]", 8, true, Map.of());

    Path output = replaceCells("high");

    try (ParquetFileReader reader =
        ParquetFileReader.open(
            new LocalInputFile(output),
            ParquetReadOptions.builder(new PlainParquetConfiguration()).build())) {
      ColumnDescriptor column = reader.getFileMetaData().getSchema().getColumns().getFirst();
      assertThat(
              reader
                  .getNextDictionaryReader()
                  .readDictionaryPage(column)
                  .getBytes()
                  .toInputStream())
          .asString(UTF_8)
          .containsSubsequence("low", "medium", "high");
    }
    assertThat(readWithDuckDb(output)).containsOnly("VARCHAR high");
    assertThatThrownBy(() -> replaceCells("top")).hasMessageContaining("'top' does not fit");
  }

  @Test
  void newCategoryWidensAFullIndex() throws SQLException, IOException {
    writeCategories("a.parquet", "'c' || i % 127", 8, false, Map.of());

    assertThat(readIndexWidth(replaceCells("c0"))).isEqualTo(8);
    assertThat(readIndexWidth(replaceCells("new"))).isEqualTo(32);
  }

  @Test
  void mergedCategoriesTakeTheWidestIndex() throws SQLException, IOException {
    writeCategories("a.parquet", "'a'", 8, false, Map.of());
    writeCategories("b.parquet", "'b' || i % 300", 16, false, Map.of());
    rewriteFiles(directory, directory.resolve("output"), Set.of());

    assertThat(readIndexWidth(directory.resolve("output"))).isEqualTo(16);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_PL_ENUM_VALUES2", "ARROW:extension:metadata"})
  void refusesToMergePartsWhoseArrowTypesConflict(String key) throws SQLException, IOException {
    writeCategories("a.parquet", "'a'", 8, false, Map.of(key, "1;a"));
    writeCategories("b.parquet", "'b'", 8, false, Map.of(key, "1;b"));

    assertThatThrownBy(() -> rewriteFiles(directory, directory.resolve("output"), Set.of()))
        .hasMessageContainingAll("column \"v\"", "write a directory");
  }

  @Test
  void refusesToDropAnUnknownLogicalType() throws SQLException, IOException {
    Path input = writeWithDuckDb("SELECT uuid() AS v", "snappy");
    // In Thrift's compact encoding, this changes the union's field from 14 (UUID) to the unused 9.
    String bytes = HexFormat.of().formatHex(Files.readAllBytes(input));
    Files.write(input, HexFormat.of().parseHex(bytes.replace("766cec0000", "766c9c0000")));

    assertThatThrownBy(() -> rewriteFiles(input, directory.resolve("output"), Set.of()))
        .hasMessageContaining("unknown logical type");
  }

  @Test
  void structFieldWithOnlyNullsTakesTheTypeOfTheOtherParts() {
    MessageType types =
        MessageTypeParser.parseMessageType(
            "message m { optional group a { optional int32 x (UNKNOWN); optional int64 y; } optional group b { optional double x; optional int64 y; } }");

    assertThat(ParquetColumnTypes.of(types.getFields()).getCommonType("b"))
        .isEqualTo(types.getType("b"));
  }

  @Test
  void int96HasTheTextAndTypeOfAnotherPartsUtcTimestamps() throws SQLException, IOException {
    MessageType schema = MessageTypeParser.parseMessageType("message m { optional int96 v; }");
    try (RowWriter writer =
        ParquetFormat.createTypedWriter(
            directory.resolve("a.parquet"),
            schema.getFields(),
            ParquetFormat.UNLIMITED_ROW_GROUP_BYTES)) {
      writer.writeRow(List.of(Value.of("2026-01-31T08:30:00.25")));
    }
    Path part = writeWithDuckDb("SELECT TIMESTAMPTZ '2026-01-31 08:30:00.25Z' AS v", "snappy");

    assertThat(readRows(directory))
        .containsOnly(createRow("v"), createRow("2026-01-31T08:30:00.250Z"));
    rewriteFiles(directory, directory.resolve("output.parquet"), Set.of());
    assertThat(readWithDuckDb(directory.resolve("output.parquet")))
        .containsOnly(readWithDuckDb(part).getFirst());
  }

  @Test
  void refusesNestedDurationsInDifferentUnits() throws SQLException, IOException {
    for (TimeUnit unit : List.of(TimeUnit.SECOND, TimeUnit.MILLISECOND)) {
      writeArrowPart(
          unit + ".parquet",
          "{d: 5::BIGINT} AS v",
          new Field(
              "v",
              FieldType.nullable(ArrowType.Struct.INSTANCE),
              List.of(Field.nullable("d", new ArrowType.Duration(unit)))),
          Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC")));
    }

    assertThatThrownBy(() -> readRows(directory))
        .hasMessageContainingAll("\"v.d\" is a duration", "/SECOND.parquet", "MILLISECOND.parquet");
  }

  @Test
  void comparesTheUnitsOfNestedDurationsByField() throws SQLException, IOException {
    Field seconds = Field.nullable("d", new ArrowType.Duration(TimeUnit.SECOND));
    Field millis = Field.nullable("e", new ArrowType.Duration(TimeUnit.MILLISECOND));
    Field time = Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"));
    FieldType struct = FieldType.nullable(ArrowType.Struct.INSTANCE);
    writeArrowPart(
        "a.parquet",
        "{d: 5::BIGINT, e: 6::BIGINT} AS v",
        new Field("v", struct, List.of(seconds, millis)),
        Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "+00:00")));
    writeArrowPart(
        "b.parquet",
        "{d: 5::BIGINT, e: 6::BIGINT} AS v",
        new Field("v", struct, List.of(seconds, millis)),
        time);

    assertThat(readRows(directory)).hasSize(3);
  }

  @Test
  void mergesAPolarsEnumWithACategoricalAsACategorical() throws SQLException, IOException {
    writeCategories("a.parquet", "'a'", 8, true, Map.of("_PL_ENUM_VALUES2", "1;a"));
    writeCategories("b.parquet", "'b'", 8, true, Map.of());
    Path output = directory.resolve("output");
    rewriteFiles(directory, output, Set.of());

    Field field = ParquetFile.openFile(output).findArrowField(0).orElseThrow();
    assertThat(field.getMetadata()).isEmpty();
    assertThat(field.getDictionary().isOrdered()).isTrue();
  }

  /** The numbers and their texts are those of pandas 3.0. */
  @ParameterizedTest
  @CsvSource({
    "Y-JUN, 56, 2026",
    "Q-MAR, 227, 2026Q4",
    "Q-DEC, -1, 1969Q4",
    "2M, 672, 2026-01",
    "W-SUN, 2927, 2026-01-26/2026-02-01",
    "W-WED, 2927, 2026-01-29/2026-02-04",
    "B, 14632, 2026-02-02",
    "D, 20484, 2026-01-31",
    "h, 491624, 2026-01-31 08:00",
    "min, 29497470, 2026-01-31 08:30",
    "s, 1769848215, 2026-01-31 08:30:15",
    "ns, 1769848215123456789, 2026-01-31 08:30:15.123456789"
  })
  void pandasPeriodIsReadAndWrittenAsItsText(String frequency, long number, String text)
      throws SQLException, IOException {
    Map<String, String> metadata =
        Map.of(
            "ARROW:extension:name",
            "pandas.period",
            "ARROW:extension:metadata",
            "{\"freq\": \"%s\"}".formatted(frequency));
    var type = new FieldType(true, new ArrowType.Int(Long.SIZE, true), null, metadata);
    String options =
        "snappy, KV_METADATA {'ARROW:schema': '%s'}"
            .formatted(
                ArrowSchemas.encodeSchema(List.of(new Field("v", type, List.of())), Map.of()));
    Path file =
        Files.move(
            writeWithDuckDb("SELECT %d::BIGINT AS v".formatted(number), options),
            directory.resolve("a.parquet"));

    assertThat(readRows(file).getLast()).containsExactly(text);
    assertThat(readWithDuckDb(replaceCells(text))).containsExactly("BIGINT " + number);
    assertThatThrownBy(() -> replaceCells("January")).hasMessageContaining("does not fit");
  }

  @ParameterizedTest
  @CsvSource({
    "true, feffffffffffffffffffffffffffffff, -2",
    "false, feffffffffffffffffffffffffffffff, 340282366920938463463374607431768211454",
    "true, c0ba8a3cd56204000000000000000000, 1234567890123456"
  })
  void polarsInt128IsReadAndWrittenAsANumber(boolean isSigned, String hexText, String text)
      throws IOException {
    Path file = directory.resolve("a.parquet");
    Type type = Types.optional(PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY).length(16).named("v");
    Path plainFile = directory.resolve("plain");
    try (RowWriter writer = ParquetFormat.createTypedWriter(plainFile, List.of(type), 1024)) {
      writer.writeRow(List.of(Value.of("\\x" + hexText)));
    }
    Field field = Field.nullable("v", new ArrowType.Int(128, isSigned));
    try (ParquetFileWriter writer = createParquetWriter(file, new MessageType("table", type))) {
      writer.start();
      writer.appendFile(new LocalInputFile(plainFile));
      writer.end(
          Map.of(ArrowSchemas.METADATA_KEY, ArrowSchemas.encodeSchema(List.of(field), Map.of())));
    }

    assertThat(readRows(file).getLast()).containsExactly(text);
    assertThat(readRows(replaceCells(text)).getLast()).containsExactly(text);
    assertThatThrownBy(() -> replaceCells("9".repeat(39))).hasMessageContaining("does not fit");
  }

  @Test
  void polarsInt128InsideAListOfStructsIsReadAndWrittenAsANumber() throws IOException {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            """
            message table { optional group v (LIST) { repeated group list { optional group element {
              optional double ratio; optional fixed_len_byte_array(16) amount; } } } }
            """);
    Path plainFile = directory.resolve("plain");
    try (RowWriter writer = ParquetFormat.createTypedWriter(plainFile, schema.getFields(), 1024)) {
      writer.writeRow(
          List.of(
              Value.of(
                  "[{\"ratio\":1.0E-300,\"amount\":\"\\\\xf4" + "ff".repeat(15) + "\"},null]")));
    }
    List<Field> structFields =
        List.of(
            Field.nullable("ratio", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)),
            Field.nullable("amount", new ArrowType.Int(128, true)));
    var element = new Field("element", FieldType.nullable(ArrowType.Struct.INSTANCE), structFields);
    var field = new Field("v", FieldType.nullable(ArrowType.LargeList.INSTANCE), List.of(element));
    Path file = directory.resolve("a.parquet");
    try (ParquetFileWriter writer = createParquetWriter(file, schema)) {
      writer.start();
      writer.appendFile(new LocalInputFile(plainFile));
      writer.end(
          Map.of(ArrowSchemas.METADATA_KEY, ArrowSchemas.encodeSchema(List.of(field), Map.of())));
    }
    String text = "[{\"ratio\":1.0E-300,\"amount\":-12},null]";

    assertThat(readRows(file).getLast()).containsExactly(text);
    assertThat(readRows(replaceCells(text)).getLast()).containsExactly(text);
  }

  @Test
  void givesNoticeOfANamedRangeIndex() throws SQLException {
    Path file =
        writeWithDuckDb(
            "SELECT 1 AS v",
            "snappy, KV_METADATA {pandas: '{\"index_columns\": [{\"kind\": \"range\", \"name\": \"id\"}]}'}");

    assertThat(ParquetFile.openFile(file).getNotices())
        .singleElement()
        .asString()
        .contains("pandas index \"id\"");
  }

  private void writeCategories(
      String name,
      String expression,
      int indexWidth,
      boolean isOrdered,
      Map<String, String> metadata)
      throws SQLException, IOException {
    var dictionary = new DictionaryEncoding(0, isOrdered, new ArrowType.Int(indexWidth, true));
    var field =
        new Field(
            "v", new FieldType(true, ArrowType.Utf8.INSTANCE, dictionary, metadata), List.of());
    String options =
        "snappy, KV_METADATA {'ARROW:schema': '%s'}"
            .formatted(ArrowSchemas.encodeSchema(List.of(field), Map.of()));
    Files.move(
        writeWithDuckDb("SELECT " + expression + " AS v FROM range(2000) t(i)", options),
        directory.resolve(name));
  }

  /** Rewrites every cell of a.parquet to {@code text}, and returns the output. */
  private Path replaceCells(String text) throws IOException {
    var input = new InputFiles(List.of(directory.resolve("a.parquet")), CsvOptions.DEFAULT);
    FileFormat format =
        ParquetRewrite.chooseFormat(
            FileFormats.PARQUET, input, List.of(0), input.getColumnNames(), Set.of(0), _ -> true);
    String name = text.replace('/', '_');
    Path part = directory.resolve(name + ".part");
    try (RowWriter writer = format.createWriter(part, input.getColumnNames())) {
      input.readSplit(0, (_, _, _, _) -> writer.writeRow(List.of(Value.of(text))));
    }
    format.mergeFiles(List.of(part), directory.resolve(name + ".parquet"), input.getColumnNames());
    return directory.resolve(name + ".parquet");
  }

  private static int readIndexWidth(Path file) {
    return ParquetFile.openFile(file)
        .findArrowField(0)
        .orElseThrow()
        .getDictionary()
        .getIndexType()
        .getBitWidth();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{x: 1, y: 2}|{y: 2, x: 1}",
        "[{x: 1, y: 2}]|[{y: 2, x: 1}]",
        "{x: 1}|{x: 1, y: NULL::INT}",
        "{x: 1}|{X: 1}",
        "[1]|['1']",
        "{x: 1}|MAP {'x': 1}",
        "{x: [1]}|{x: 1}"
      })
  void refusesNestedTypesThatGiveEqualValuesDifferentTexts(String first, String second)
      throws SQLException, IOException {
    writePart("a.parquet", first);
    writePart("b.parquet", second);

    assertThatThrownBy(() -> readRows(directory))
        .hasMessageContainingAll("a.parquet", "b.parquet", "\"v");
  }

  @Test
  void refusesANestedTypeThatDiffersOnAnotherNode() throws SQLException, IOException {
    var first = new InputFiles(List.of(writePart("a.parquet", "{x: 1, y: 2}")), CsvOptions.DEFAULT);
    Path second = writePart("b.parquet", "{y: 2, x: 1}");

    assertThatThrownBy(() ->
            new InputFiles(
                listener -> InputPath.listFiles(second, listener),
                CsvOptions.DEFAULT,
                first.createListing().getColumnTypesList()))
        .hasMessageContainingAll("a.parquet", "b.parquet");
  }

  @Test
  void refusesToMergeNestedTypesIntoJsonStrings() throws SQLException, IOException {
    writePart("a.parquet", "{x: 1::BIGINT, y: 2::DOUBLE}");
    writePart("b.parquet", "{x: 1::DOUBLE, y: 2::BIGINT}");

    assertThatThrownBy(() -> rewriteFiles(directory, directory.resolve("output"), Set.of()))
        .hasMessageContainingAll("a.parquet", "b.parquet", "nested type");
  }

  @Test
  void refusesToMergeTimeZones() throws SQLException, IOException {
    for (String zone : List.of("Japan", "UTC")) {
      writeArrowPart(
          zone + ".parquet",
          "1 AS v",
          Field.nullable("v", new ArrowType.Int(32, true)),
          Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, zone)));
    }

    assertThatThrownBy(() -> rewriteFiles(directory, directory.resolve("output"), Set.of()))
        .hasMessageContainingAll("Japan.parquet", "UTC.parquet", "time zone");
  }

  @Test
  void mergesTimesIntoTheFinestUnit() {
    MessageType types =
        MessageTypeParser.parseMessageType(
            "message m { optional int32 a (TIME(MILLIS,false)); optional int64 b (TIME(MICROS,false)); }");

    assertThat(ParquetColumnTypes.of(types.getFields()).getCommonType("b"))
        .isEqualTo(types.getType("b"));
  }

  @CanIgnoreReturnValue
  private Path writePart(String name, String expression) throws SQLException, IOException {
    return Files.move(
        writeWithDuckDb("SELECT " + expression + " AS v", "snappy"), directory.resolve(name));
  }

  @ParameterizedTest
  @CsvSource({"DATE, infinity", "DATE, -infinity", "TIMESTAMP, infinity", "TIMESTAMPTZ, -infinity"})
  void infiniteValueIsReadAndWrittenAsDuckDbDoes(String type, String text)
      throws SQLException, IOException {
    Path file = writePart("a.parquet", "'%s'::%s".formatted(text, type));

    assertThat(readRows(file).getLast()).containsExactly(text);
    assertThat(readWithDuckDb(replaceCells(text))).isEqualTo(readWithDuckDb(file));
  }

  @ParameterizedTest
  @CsvSource({
    "DATE, 0001-01-01, 2.4.8, , true",
    "DATE, 1582-10-14, 4.0.0, legacyDateTime, true",
    "DATE, 1582-10-15, 4.0.0, legacyDateTime, false",
    "DATE, 0001-01-01, 4.0.0, , false",
    "TIMESTAMPTZ, 1899-06-01, 4.0.0, legacyDateTime, true",
    "TIMESTAMPTZ, 1950-06-01, 4.0.0, legacyDateTime, false"
  })
  void earlyDateInSparksLegacyCalendarIsRefused(
      String type, String text, String version, String key, boolean isRefused) throws SQLException {
    Path file =
        writeWithDuckDb(
            "SELECT ['%s'::%s] AS v".formatted(text, type),
            "snappy, KV_METADATA {'org.apache.spark.version': '%s', 'org.apache.spark.%s': ''}"
                .formatted(version, key));

    if (isRefused) {
      assertThatThrownBy(() -> readRows(file)).hasMessageContaining("legacy calendar");
    } else {
      assertThat(readRows(file)).hasSize(2);
    }
  }

  @Test
  void heapEstimateCoversAPageOfManyLongCells() throws SQLException {
    int cellBytes = 10_000;
    int rowCount = 2_000;
    Path file =
        writeWithDuckDb(
            "SELECT i || repeat('x', %d) AS v FROM range(%d) t(i)".formatted(cellBytes, rowCount),
            "zstd");

    assertThat(ParquetFile.openFile(file).estimateHeapBytes(0))
        .isGreaterThan(2L * cellBytes * rowCount);
  }

  @Test
  void hugeListIsRefusedBeforeItsTextIsComplete() throws SQLException {
    Path file = writeWithDuckDb("SELECT list(0.123456789::DOUBLE) AS v FROM range(500000)", "zstd");

    assertThatThrownBy(() -> readRows(file)).hasMessageContaining("row 1: the JSON text of a list");
  }

  @Test
  void rewrittenPartWithACoarserUnitKeepsItsTimeZone() throws SQLException, IOException {
    writeArrowPart(
        "a.parquet",
        "1 AS v",
        Field.nullable("v", new ArrowType.Int(32, true)),
        Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "Asia/Tokyo")));
    MessageType schema =
        MessageTypeParser.parseMessageType(
            "message m { optional int32 v; optional int64 t (TIMESTAMP(NANOS,true)); }");
    try (var writer = createParquetWriter(directory.resolve("b.parquet"), schema)) {
      writer.start();
      writer.end(Map.of());
    }

    ArrowType.Timestamp type = rewriteTimestampsOfFirstPart(1);

    assertThat(type.getTimezone()).isEqualTo("Asia/Tokyo");
  }

  @Test
  void rewrittenPartInSecondsTakesTheFinerUnit() throws SQLException, IOException {
    for (TimeUnit unit : List.of(TimeUnit.SECOND, TimeUnit.MILLISECOND)) {
      writeArrowPart(
          unit.getFlatbufID() + ".parquet",
          "'2026-01-02'::TIMESTAMP_MS AS v",
          Field.nullable("v", new ArrowType.Timestamp(unit, null)),
          Field.nullable("t", new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC")));
    }

    ArrowType.Timestamp type = rewriteTimestampsOfFirstPart(0);

    assertThat(type.getUnit()).isEqualTo(TimeUnit.MILLISECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 64})
  void parsesAnArrowSchemaWithNarrowDecimals(int bitWidth) {
    Field decimal = Field.nullable("d", new ArrowType.Decimal(9, 2, bitWidth));
    List<Field> fields =
        List.of(
            decimal, new Field("v", FieldType.nullable(ArrowType.List.INSTANCE), List.of(decimal)));

    assertThat(ArrowSchemas.parseFields(directory, ArrowSchemas.encodeSchema(fields, Map.of())))
        .isEqualTo(fields);
  }

  /** Returns the Arrow type that {@code column} has in the first file of an output directory. */
  private ArrowType.Timestamp rewriteTimestampsOfFirstPart(int column) throws IOException {
    var input = new InputFiles(List.of(directory), CsvOptions.DEFAULT);
    Path output = directory.resolve("output.parquet");
    rewriteSplits(input, List.of(0), 1, output, Set.of(column));
    return (ArrowType.Timestamp)
        ParquetFile.openFile(output).findArrowField(column).orElseThrow().getType();
  }

  private static ParquetFileWriter createParquetWriter(Path file, MessageType schema)
      throws IOException {
    return new ParquetFileWriter(
        new LocalOutputFile(file),
        schema,
        ParquetFileWriter.Mode.CREATE,
        1024,
        0,
        null,
        ParquetProperties.builder().build());
  }

  private void writeArrowPart(String name, String columns, Field... fields)
      throws SQLException, IOException {
    String options =
        "snappy, KV_METADATA {'ARROW:schema': '%s'}"
            .formatted(ArrowSchemas.encodeSchema(List.of(fields), Map.of()));
    Files.move(
        writeWithDuckDb("SELECT " + columns + ", TIMESTAMPTZ '2026-01-01 00:00:00Z' AS t", options),
        directory.resolve(name));
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, 5.00, 5.0",
    "DOUBLE, 9007199254740993, 9007199254740993",
    "BIGINT, 10.0, 10",
    "BIGINT, 007, 7",
    "BIGINT, 1.5, 1.5",
    "BIGINT, n/a, n/a",
    "'DECIMAL(5, 2)', 1.5, 1.50",
    "BOOLEAN, TRUE, true",
    "TIME, 08:30, 08:30:00",
    "VARCHAR, 5.00, 5.00"
  })
  void convertsOtherTextOfAValueToThatOfTheColumn(String type, String text, String expected)
      throws SQLException {
    Path file = writeWithDuckDb("SELECT NULL::" + type + " AS v", "snappy");
    var columns = new TypedColumns(new InputFiles(List.of(file), CsvOptions.DEFAULT));

    assertThat(columns.createConverter("V").apply(text)).isEqualTo(expected);
  }

  @Test
  void partWithOnlyNullsTakesTheTypeOfTheOthers() {
    MessageType types =
        MessageTypeParser.parseMessageType(
            "message m { optional int32 a (UNKNOWN); optional int32 b (DATE); }");

    assertThat(ParquetColumnTypes.of(types.getFields()).getCommonType("b"))
        .isEqualTo(types.getType("b"));
  }

  @Test
  void skipsAnEmptyPage() throws IOException {
    Path file = directory.resolve("part-0");
    MessageType schema = MessageTypeParser.parseMessageType("message m { required int32 id; }");
    try (var writer = createParquetWriter(file, schema)) {
      writer.start();
      writer.startBlock(1);
      writer.startColumn(schema.getColumns().getFirst(), 1, CompressionCodecName.UNCOMPRESSED);
      for (byte[] page : List.of(new byte[0], new byte[] {7, 0, 0, 0})) {
        int valueCount = page.length / Integer.BYTES;
        writer.writeDataPage(
            valueCount,
            page.length,
            BytesInput.from(page),
            Statistics.createStats(schema.getType(0)),
            valueCount,
            Encoding.RLE,
            Encoding.RLE,
            Encoding.PLAIN);
      }
      writer.endColumn();
      writer.endBlock();
      writer.end(Map.of());
    }

    assertThat(readRows(file)).containsExactly(createRow("id"), createRow("7"));
  }

  @Test
  void rejectsATruncatedFile() throws SQLException, IOException {
    Path input = writeWithDuckDb("SELECT 1 AS id", "snappy");
    Files.write(input, Arrays.copyOf(Files.readAllBytes(input), 50));

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("not a complete Parquet file");
  }

  /** Writes the unchanged rows as {@code run} does. */
  private static void rewriteFiles(Path path, Path target, Set<Integer> rewrittenColumns)
      throws IOException {
    var input = new InputFiles(List.of(path), CsvOptions.DEFAULT);
    List<Integer> fileIndexes = IntStream.range(0, input.getFiles().size()).boxed().toList();
    rewriteSplits(input, fileIndexes, input.getSplitCount(), target, rewrittenColumns);
  }

  private static void rewriteSplits(
      InputFiles input,
      List<Integer> fileIndexes,
      int splitCount,
      Path target,
      Set<Integer> rewrittenColumns)
      throws IOException {
    List<String> names = input.getColumnNames();
    FileFormat format =
        ParquetRewrite.chooseFormat(
            FileFormats.PARQUET, input, fileIndexes, names, rewrittenColumns, _ -> true);
    List<Path> parts = new ArrayList<>();
    for (int split = 0; split < splitCount; split++) {
      parts.add(target.resolveSibling("part-" + split));
      try (RowWriter writer = format.createWriter(parts.getLast(), names)) {
        input.readSplit(
            split,
            (buffer, offsets, lengths, _) ->
                writer.writeRow(RowBuilder.copyCells(buffer, offsets, lengths)));
      }
    }
    format.mergeFiles(parts, target, names);
  }

  private Path writeWithDuckDb(String query, String codec) throws SQLException {
    Path file = directory.resolve("input.parquet");
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (COMPRESSION %s, ROW_GROUP_SIZE 2048)".formatted(query, file, codec));
    }
    return file;
  }

  /** Returns the type and the value of each row's first column. */
  private static List<String> readWithDuckDb(Path file) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT typeof(#1), (#1)::VARCHAR FROM '" + file + "'")) {
      while (result.next()) {
        rows.add(result.getString(1) + " " + result.getString(2));
      }
    }
    return rows;
  }
}
