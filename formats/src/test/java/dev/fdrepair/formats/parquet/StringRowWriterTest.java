package dev.fdrepair.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.fdrepair.client.table.CellBatch;
import dev.fdrepair.client.table.proto.RowChunk;
import dev.fdrepair.client.table.wire.CellWriter;
import dev.fdrepair.core.Value;
import dev.fdrepair.formats.io.RowWriter;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StringRowWriterTest {
  private static final List<String> COLUMN_NAMES =
      List.of("id", "absent", "constant", "few", "many", "late");

  @ParameterizedTest
  @CsvSource({"true, 9223372036854775807", "false, 9223372036854775807", "true, 4000000"})
  void anotherReaderFindsEveryCell(boolean usesBatches, long heapBytes, @TempDir Path directory)
      throws SQLException {
    List<List<String>> rows =
        IntStream.range(0, 50_000).mapToObj(StringRowWriterTest::createRow).toList();
    Path file = directory.resolve("rows.parquet");

    try (RowWriter writer =
        ParquetFormat.ALL_STRINGS.limitBuffers(heapBytes).createWriter(file, COLUMN_NAMES)) {
      for (List<List<String>> part : Lists.partition(rows, 1_000)) {
        if (usesBatches) {
          writer.writeBatch(createBatch(part));
        } else {
          part.forEach(row -> writer.writeRow(Lists.transform(row, Value::ofNullable)));
        }
      }
    }

    assertThat(selectRows(file, "true")).isEqualTo(rows);
    // A reader skips row groups by their least and greatest values.
    assertThat(selectRows(file, "id IN ('0', '9999')"))
        .containsExactly(rows.get(0), rows.get(9999));
    assertThat(selectRows(file, "few = 'ü'")).hasSize(12_500);
    assertThat(selectRows(file, "late IS NULL")).hasSize(25_000);
  }

  private static List<String> createRow(int id) {
    return Arrays.asList(
        Integer.toString(id),
        null,
        "constant",
        Arrays.asList("", null, "ü", "x".repeat(200)).get(id % 4),
        "value " + (id * 7_919L % 3_001),
        id < 25_000 ? null : "a long text that fills the dictionary ".repeat(5) + (id / 2));
  }

  /** A column with few values gets indexes, as from a node. */
  private static CellBatch createBatch(List<List<String>> rows) {
    RowChunk.Builder chunk = RowChunk.newBuilder().setRowCount(rows.size());
    for (int column = 0; column < COLUMN_NAMES.size(); column++) {
      int index = column;
      List<String> cells = Lists.transform(rows, row -> row.get(index));
      List<String> distinct = cells.stream().distinct().toList();
      boolean isIndexed = distinct.size() <= 256;
      List<String> entries = isIndexed ? distinct : cells;
      byte[] indexes = new byte[isIndexed ? rows.size() : 0];
      for (int row = 0; row < indexes.length; row++) {
        indexes[row] = (byte) distinct.indexOf(cells.get(row));
      }
      var writer = new CellWriter();
      entries.forEach(entry -> writer.writeCell(Value.ofNullable(entry)));
      chunk
          .addColumnsBuilder()
          .setCellCount(entries.size())
          .setCells(writer.finish())
          .setCellIndexes(ByteString.copyFrom(indexes));
    }
    return new CellBatch(chunk.build(), COLUMN_NAMES);
  }

  private static List<List<String>> selectRows(Path file, String condition) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("FROM '" + file + "' WHERE " + condition)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (String name : COLUMN_NAMES) {
          row.add(result.getString(name));
        }
        rows.add(row);
      }
    }
    return rows;
  }
}
