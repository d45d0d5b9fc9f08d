package dev.fdrepair.sql.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.table.wire.RowLimits;
import dev.fdrepair.core.Value;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyRecordsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordOfMillionsOfFieldsIsRefusedBeforeItIsSplit(boolean isCsv) {
    var format = new CopyFormat(isCsv, ',', "N", CopyFormat.Header.ABSENT, Optional.empty());
    var input = new StringReader(",".repeat(2_000_000));
    CopyRecords records =
        isCsv ? new CsvRecords(input, format, 2) : new TextRecords(input, format, 2);

    assertThatThrownBy(records::next).hasMessage("expected 2 fields, but got more than 1002");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsAreTheSameAtEveryOffsetInTheBuffer(boolean isCsv) {
    String record = isCsv ? "é😀,,\"\",\"a\"\"\r\n,\"b\r\n" : "é😀\t\\N\t\t\\141\"\\r\\\n,b\r\n";
    int recordCount = 5_000;
    for (int padding = 0; padding < record.length(); padding++) {
      CopyRecords records =
          parseText(isCsv, "x".repeat(padding) + "\n" + record.repeat(recordCount));
      var _ = records.next();
      List<List<@Nullable Value>> rows = new ArrayList<>();
      while (records.hasNext()) {
        List<@Nullable Value> cells = records.next();
        var row = new RowBuilder(4);
        records.copyCells(row);
        assertThat(row.copyAddedCells()).isEqualTo(cells);
        rows.add(row.copyAddedCells());
      }

      assertThat(rows)
          .hasSize(recordCount)
          .containsOnly(Arrays.asList(Value.of("é😀"), null, Value.of(""), Value.of("a\"\r\n,b")));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordMayHaveExactlyTheMaximumLength(boolean isCsv) {
    String text = "x".repeat(RowLimits.MAX_WRITE_BYTES);
    CopyRecords records = parseText(isCsv, text + "\r\n" + text + "x\n");

    assertThat(records.next()).containsExactly(Value.of(text));
    assertThatThrownBy(records::next).hasMessageContaining("the length of the record");
    assertThatThrownBy(parseText(isCsv, text.repeat(3))::next)
        .hasMessageContaining("the length of the record");
  }

  private static CopyRecords parseText(boolean isCsv, String text) {
    CopyFormat format = CopyFormat.fromOptions(Map.of("format", isCsv ? "csv" : "text"));
    var input = new StringReader(text);
    return isCsv ? new CsvRecords(input, format, 4) : new TextRecords(input, format, 4);
  }
}
