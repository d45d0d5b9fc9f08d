package dev.fdrepair.cli.file;

import static dev.fdrepair.cli.file.FileRows.createRow;
import static dev.fdrepair.cli.file.FileRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.KeyValue;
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
  void convertsATypeToTextAndBack(String type, String text) throws SQLException {
    Path input =
        writeWithDuckDb(
            "SELECT unnest(['%s'::%s, NULL]) AS \"the value\"".formatted(text, type), "snappy");
    Path output = directory.resolve("output.parquet");

    List<List<String>> rows = readRows(input);
    FileRows.writeRows(output, new ParquetFile(input).getFormat(), rows);

    assertThat(rows)
        .containsExactly(createRow("the value"), createRow(text), createRow((String) null));
    assertThat(readWithDuckDb(output)).isEqualTo(readWithDuckDb(input)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw"})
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

  @Test
  void mergedOutputKeepsAnIntervalAndTheKeyValueMetadata() throws SQLException, IOException {
    Path input =
        writeWithDuckDb("SELECT INTERVAL 14 MONTHS AS term", "snappy, KV_METADATA {pandas: '{}'}");
    Path part = directory.resolve("part");
    Path output = directory.resolve("output.parquet");
    FileFormat format = new ParquetFile(input).getFormat();

    FileRows.writeRows(part, format, readRows(input));
    format.mergeFiles(List.of(part), output, List.of("term"));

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

  @Test
  void rejectsNestedColumnsByName() throws SQLException {
    Path input = writeWithDuckDb("SELECT 1 AS id, [1, 2] AS phones", "snappy");

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("\"phones\" is a list");
  }

  @Test
  void rejectsAnUnsupportedCompressionByName() throws SQLException {
    Path input = writeWithDuckDb("SELECT 1 AS id", "brotli");

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("but got BROTLI");
  }

  @Test
  void rejectsATruncatedFile() throws SQLException, IOException {
    Path input = writeWithDuckDb("SELECT 1 AS id", "snappy");
    Files.write(input, Arrays.copyOf(Files.readAllBytes(input), 50));

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("not a complete Parquet file");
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
