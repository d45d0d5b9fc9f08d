package dev.fdrepair.formats.csv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.formats.FileRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvSplitterTest {
  private static final List<String> FIELDS =
      List.of("", "a", "5\" ö", "\"\"", "\"\"\"\n\"", "\"a\n1,b\n\"", "\"\r\n,\r\"", "x\"\"");
  private static final List<String> ESCAPED_FIELDS =
      List.of("", "^N", "^\"a", "a^\nb", "a^,\"b", "^^", "\"^\"\n^^\"", "\"\"\"\n\"");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r", "\n\n");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1,\"", "7,\"", "64,\"", "1000,\"", "1,^", "7,^", "64,^"})
  void splitsYieldTheRowsAndLinesOfASequentialRead(int splitBytes, char escape) throws IOException {
    var random = new SplittableRandom(splitBytes);
    List<String> fields = escape == '"' ? FIELDS : ESCAPED_FIELDS;
    var text = new StringBuilder("\uFEFF\"An unbalanced title\n\"i\nd\",a,b\n");
    for (int id = 0; id < 300; id++) {
      text.append(
          id
              + ","
              + pickElement(fields, random)
              + ","
              + pickElement(fields, random)
              + pickElement(LINE_ENDS, random));
    }
    Path path = Files.writeString(directory.resolve("input.csv"), text);
    var options =
        CsvOptions.DEFAULT
            .withOption(CsvOptions.SKIP_LINES, 1)
            .withOption(CsvOptions.ESCAPE, escape)
            .withOption(CsvOptions.ESCAPE_SCOPE, CsvOptions.EscapeScope.ALL);
    var whole = new CsvFile(path, options, Integer.MAX_VALUE);
    var split = new CsvFile(path, options, splitBytes);

    assertThat(split.getSplitCount()).isGreaterThan(1);
    assertThat(FileRows.readRows(split)).hasSize(301).isEqualTo(FileRows.readRows(whole));
    assertThat(readPositions(split)).isEqualTo(readPositions(whole));
  }

  private static String pickElement(List<String> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<Long> readPositions(RowSource source) {
    List<Long> positions = new ArrayList<>();
    for (int split = 0; split < source.getSplitCount(); split++) {
      source.readSplit(split, (_, _, _, position) -> positions.add(position));
    }
    return positions;
  }
}
