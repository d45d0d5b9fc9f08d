package dev.fdrepair.formats.csv;

import static dev.fdrepair.formats.FileRows.createRow;
import static dev.fdrepair.formats.FileRows.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.formats.FileRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRoundTripTest {
  @TempDir Path directory;

  static Stream<List<List<String>>> listTables() {
    return Stream.of(
        List.of(createRow("id", "name ", "name"), createRow("1", "a", "b")),
        List.of(createRow("a;b"), createRow("1;2")),
        List.of(createRow("id", "a|b"), createRow("1", "x|y")),
        List.of(createRow("id", "city"), createRow("id", "city"), createRow(" id", "city")),
        List.of(createRow("id", "text"), createRow("1", "a\n2,b\n3,c")),
        List.of(createRow("id", "text "), createRow("1", "a\n2,b\n3,c")),
        List.of(createRow("id", "city"), createRow("\uFEFFid", "city")),
        List.of(createRow("id", "city"), createRow("City", "ID")),
        List.of(createRow("id", "city "), createRow("id", "city ")),
        List.of(createRow("a,b", "city"), createRow("a,b", "city"), createRow("1", "a\n2,b")),
        List.of(createRow("a,b", "c,d"), createRow("1", "a\n2,b")),
        List.of(createRow("text"), createRow("a\nb")),
        List.of(createRow("word"), createRow("word")));
  }

  @ParameterizedTest
  @MethodSource("listTables")
  void readsTheNamesAndRowsThatWereWritten(List<List<String>> rows) throws IOException {
    assertThat(readRows(writeParts(CsvOptions.DEFAULT, rows))).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x-UTF-16LE-BOM", "X-UTF-32BE-BOM", "X-UTF-32LE-BOM"})
  void writesOneByteOrderMark(String encoding) throws IOException {
    List<List<String>> rows = List.of(createRow("id", "city"), createRow("1", "Bern"));

    assertThat(
            readRows(
                writeParts(CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, encoding), rows)))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({"7, '', --null-value", "' ', ' ', blank"})
  void namesACellThatCannotBeWrittenWithoutQuotes(String id, String note, String expectedCause) {
    CsvOptions options = CsvOptions.DEFAULT.withOption(CsvOptions.QUOTE, CsvOptions.NO_QUOTE);

    assertThatThrownBy(
            () -> writeParts(options, List.of(createRow("id", "note"), createRow(id, note))))
        .hasMessageContainingAll("starts with '" + id + "'", expectedCause);
  }

  @Test
  void readsAWrittenRowThatEqualsTheByteOrderMarkAndTheHeader() throws IOException {
    List<List<String>> rows = List.of(createRow("id", "city"), createRow("\uFEFFid", "city"));
    CsvOptions options = CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, "utf-16");

    assertThat(readRows(writeParts(options, rows))).isEqualTo(rows);
  }

  @Test
  void refusesACharacterThatTheEncodingWouldSubstitute() {
    CsvOptions options = CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, "shift_jis");

    assertThatThrownBy(() -> writeParts(options, List.of(createRow("price"), createRow("¥100"))))
        .hasMessageContainingAll("'¥100'", "--encoding");
  }

  /** Merges an empty part and one with {@code rows}, as an export does. */
  private Path writeParts(CsvOptions options, List<List<String>> rows) throws IOException {
    List<Path> parts = List.of(directory.resolve("part-0"), directory.resolve("part-1"));
    FileRows.writeRows(parts.getFirst(), options.getOutputFormat(), rows.subList(0, 1));
    FileRows.writeRows(parts.getLast(), options.getOutputFormat(), rows);
    Path output = directory.resolve("output.csv");
    options.getOutputFormat().mergeFiles(parts, output, rows.getFirst());
    return output;
  }
}
