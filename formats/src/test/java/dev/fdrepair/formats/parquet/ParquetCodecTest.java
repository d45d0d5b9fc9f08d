package dev.fdrepair.formats.parquet;

import static dev.fdrepair.formats.FileRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.Value;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.TypedColumns;
import dev.fdrepair.formats.csv.CsvOptions;
import dev.fdrepair.formats.io.RowWriter;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetCodecTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "int32 v (INTEGER(8,true))|128",
        "int32 v (INTEGER(8,false))|256",
        "int32 v (INTEGER(16,true))|-32769",
        "int32 v (DECIMAL(5,2))|1000",
        "fixed_len_byte_array(3) v (DECIMAL(5,2))|12345.67",
        "float v|1234567.89",
        "float v|1e39",
        "double v|1e400",
        "fixed_len_byte_array(2) v (FLOAT16)|2049",
        "int64 v (TIMESTAMP(MILLIS,false))|2026-01-31T08:30:00.123456",
        "int32 v (TIME(MILLIS,false))|08:30:00.1234",
        "int32 v (TIME(MILLIS,false))|25:00:00"
      })
  void refusesAValueThatTheTypeCannotHold(String type, String text) {
    assertThatThrownBy(() -> writeCell(type, text))
        .hasMessageContaining("'" + text + "' does not fit");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "int32 v (INTEGER(8,false))|255|255",
        "int32 v (DECIMAL(5,2))|-999.990|-999.99",
        "int32 v (DECIMAL(2,2))|0|0.00",
        "float v|0.10000000149011612|0.1",
        "double v|0.10000000000000001|0.1",
        "binary v|1234|\\x31323334",
        "int64 v (TIMESTAMP(MILLIS,false))|2026-01-31 08:30:00|2026-01-31T08:30:00",
        "int64 v (TIMESTAMP(MILLIS,false))|1969-12-31 23:59:59.250000|1969-12-31T23:59:59.25",
        "int64 v (TIMESTAMP(MILLIS,false))|+12026-01-31T08:30:00|+12026-01-31T08:30:00",
        "int64 v (TIMESTAMP(MICROS,true))|2026-01-31 08:30:00+01|2026-01-31T07:30:00Z",
        "int96 v|2026-01-31|2026-01-31T00:00:00",
        "int32 v (DATE)|2026-01-31 00:00:00|2026-01-31"
      })
  void convertsAndWritesOtherTextOfAValue(String type, String text, String expected) {
    var input = new InputFiles(List.of(writeCell(type, text)), CsvOptions.DEFAULT);

    assertThat(readRows(input).getLast()).containsExactly(expected);
    assertThat(new TypedColumns(input).createConverter("v").apply(text)).isEqualTo(expected);
  }

  private Path writeCell(String type, String text) {
    Path file = directory.resolve("cell.parquet");
    MessageType schema = MessageTypeParser.parseMessageType("message m { optional " + type + "; }");
    try (RowWriter writer =
        ParquetFormat.createTypedWriter(
            file, schema.getFields(), ParquetFormat.UNLIMITED_ROW_GROUP_BYTES)) {
      writer.writeRow(List.of(Value.of(text)));
    }
    return file;
  }
}
