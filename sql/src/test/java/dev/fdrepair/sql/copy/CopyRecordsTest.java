package dev.fdrepair.sql.copy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.util.Optional;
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
}
