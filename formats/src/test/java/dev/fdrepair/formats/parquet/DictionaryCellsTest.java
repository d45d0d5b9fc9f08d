package dev.fdrepair.formats.parquet;

import static dev.fdrepair.formats.FileRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.Value;
import dev.fdrepair.formats.FileRows;
import dev.fdrepair.formats.io.RowWriter;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DictionaryCellsTest {
  /**
   * The dates have more text than is kept. The writer's dictionary of the last column overflows, so
   * its later pages are plain.
   */
  @Test
  void keptAndOtherEntriesAndPlainPagesYieldTheWrittenCells(@TempDir Path directory) {
    Path file = directory.resolve("input.parquet");
    List<List<String>> rows =
        IntStream.range(0, 500_000)
            .mapToObj(row ->
                createRow(
                    LocalDate.ofEpochDay(row / 2).toString(),
                    row % 5 == 0 ? null : "x".repeat(row % 3),
                    "value " + row / 3))
            .toList();
    String schema =
        "message m { required int32 a (DATE); optional binary b (STRING); optional binary c (STRING); }";
    try (RowWriter writer =
        ParquetFormat.createTypedWriter(
            file,
            MessageTypeParser.parseMessageType(schema).getFields(),
            ParquetFormat.UNLIMITED_ROW_GROUP_BYTES)) {
      rows.forEach(row -> writer.writeRow(row.stream().map(Value::ofNullable).toList()));
    }

    assertThat(FileRows.readRows(file).stream().skip(1).toList()).isEqualTo(rows);
  }
}
