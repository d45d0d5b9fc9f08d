package dev.fdrepair.formats.csv;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.formats.csv.CsvOptions.EscapeScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks escapes outside quotes, which Spark and MySQL read differently. The escape is ^. */
class EscapeScopeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 7, 20, 1000})
  void unquotedCellsOfSparkAreLiteral(long splitBytes) throws IOException {
    String rows = "^^host^dir,C:^dir^\n^,^^\r\n\"a^^^^b,c\",\"^\"q^\"\"\nx^,\"l1\nl2\"\nlast,^";

    assertThat(readCells(openFile(rows, EscapeScope.QUOTED, splitBytes)))
        .containsExactly(
            "^^host^dir", "C:^dir^", "^", "^^", "a^^b,c", "\"q\"", "x^", "l1\nl2", "last", "^");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,^^host^dir\n",
        "1,^^host\n2,\"a,b\"\n",
        "1,C:^temp^\n",
        "1,C:^dir^\n2,b\n",
        "C:^dir^,b\n"
      })
  void ambiguousEscapeNeedsAScope(String rows) throws IOException {
    CsvFile file = openFile(rows, null, 1000);

    assertThatThrownBy(() -> readCells(file))
        .hasMessageContainingAll("input.csv:2:", "--escape-scope quoted", "--escape-scope all");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\"a,b\"\n2,plain\n3,^^host\n", "1,^^host\n2,plain\n3,\"a,b\"\n"})
  void evidenceOfAllRangesCounts(String rows) throws IOException {
    CsvFile file = openFile(rows, null, 1);

    assertThatThrownBy(() -> readCells(file)).hasMessageContaining("--escape-scope quoted");
  }

  /** Each node of {@code --on-nodes} opens a shared file by itself, and reads only some ranges. */
  @Test
  void evidenceOfAllReadersCounts() throws IOException {
    String rows = "1,\"a,b\"\n2,plain\n3,^^host\n";
    List<CsvFile> readers = new ArrayList<>();
    for (int count = openFile(rows, null, 1).getSplitCount(); count > 0; count--) {
      readers.add(openFile(rows, null, 1));
    }

    expectFailure(
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(() -> {
              for (int split = 0; split < readers.size(); split++) {
                readers.get(split).readSplit(split, (_, _, _, _) -> {});
              }
            }));
  }

  @Test
  void dumpNeedsNoScope() throws IOException {
    CsvFile provenDump = openFile("a^,b,^^host^dir\n", null, 1000);
    assertThat(readCells(provenDump)).containsExactly("a,b", "^host^dir");
    assertThat(provenDump.getRowNotices()).isEmpty();

    CsvFile likelyDump = openFile("a^tb,C:^^dir\n", null, 1000);
    assertThat(readCells(likelyDump)).containsExactly("a^tb", "C:^dir");
    assertThat(likelyDump.getRowNotices()).singleElement().asString().contains("--escape-scope");
  }

  @Test
  void statedScopeAppliesEscapesEverywhere() throws IOException {
    assertThat(readCells(openFile("\"a\",^^host^dir\n", EscapeScope.ALL, 1000)))
        .containsExactly("a", "^host^dir");
  }

  private CsvFile openFile(String rows, @Nullable EscapeScope scope, long splitBytes)
      throws IOException {
    return new CsvFile(
        Files.writeString(directory.resolve("input.csv"), "id,path\n" + rows),
        CsvOptions.DEFAULT
            .withOption(CsvOptions.ESCAPE, '^')
            .withOption(CsvOptions.ESCAPE_SCOPE, scope),
        splitBytes);
  }

  private static List<String> readCells(CsvFile file) {
    List<String> cells = new ArrayList<>();
    for (int split = 0; split < file.getSplitCount(); split++) {
      file.readSplit(
          split,
          (buffer, offsets, lengths, _) ->
              RowBuilder.copyCells(buffer, offsets, lengths)
                  .forEach(cell -> cells.add(String.valueOf(cell))));
    }
    return cells;
  }
}
