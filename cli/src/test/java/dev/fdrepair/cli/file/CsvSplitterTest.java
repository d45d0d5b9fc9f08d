package dev.fdrepair.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.client.load.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvSplitterTest {
  private static final List<String> FIELDS =
      List.of("", "a", "5\" ö", "\"\"", "\"\"\"\n\"", "\"a\n1,b\n\"", "\"\r\n,\r\"", "x\"\"");
  private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r", "\n\n");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 64, 1000})
  void splitsYieldTheRowsAndLinesOfASequentialRead(int splitBytes) throws IOException {
    var random = new SplittableRandom(splitBytes);
    var text = new StringBuilder("\uFEFF\"An unbalanced title\n\"i\nd\",a,b\n");
    for (int id = 0; id < 300; id++) {
      text.append(
          id
              + ","
              + pickElement(FIELDS, random)
              + ","
              + pickElement(FIELDS, random)
              + pickElement(LINE_ENDS, random));
    }
    Path path = Files.writeString(directory.resolve("input.csv"), text);
    var options = new CsvOptions(Optional.empty(), UTF_8, OptionalInt.of(1), Optional.empty());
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
