package dev.fdrepair.formats.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fdrepair.client.load.NodeSource;
import dev.fdrepair.client.load.RowBuilder;
import dev.fdrepair.client.load.RowSource;
import dev.fdrepair.formats.InputFiles;
import dev.fdrepair.formats.ReportingRows;
import dev.fdrepair.formats.csv.CsvOptions.EscapeScope;
import dev.fdrepair.formats.nodes.NodeFilesProvider;
import dev.fdrepair.formats.proto.FileAssignment;
import dev.fdrepair.formats.proto.ReadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"\"a,b\"|^N|true", "plain||true", "plain|^N|false", "a^,b||false"})
  void evidenceOfAllNodesCounts(String otherCell, @Nullable String nullValue, boolean isRefused)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.csv"), "id,path\n1,^^host\n2,plain\n3," + otherCell + "\n");
    CsvOptions options =
        CsvOptions.DEFAULT
            .withOption(CsvOptions.ESCAPE, '^')
            .withOption(CsvOptions.NULL_VALUE, nullValue);
    int nodeCount = new CsvFile(file, options, 1).getSplitCount();
    NodeSource source =
        NodeFilesProvider.createSource(
            Collections.nCopies(nodeCount, FileAssignment.getDefaultInstance()), options, _ -> {});

    Throwable failure =
        catchThrowable(() -> {
          for (int node = 0; node < nodeCount; node++) {
            var reader = new CsvFile(file, options, 1);
            reader.readSplit(node, (_, _, _, _) -> {});
            ReadReport report =
                ReadReport.newBuilder().setEscapeEvidence(reader.getEscapeEvidence()).build();
            source.reportListener().accept(report.toByteString(), node);
          }
        });

    if (isRefused) {
      assertThat(failure).hasMessageContainingAll("input.csv:2:", "--escape-scope quoted");
    } else {
      assertThat(failure).isNull();
    }
  }

  @Test
  void dumpNeedsNoScope() throws IOException {
    assertThat(loadFiles(null, "a^,b,^^host^dir\n")).containsExactly("a,b", "^host^dir");
    assertThat(loadFiles("^N", "a^tb,C:^^dir\n")).containsExactly("a^tb", "C:^dir");
    assertThat(loadFiles(null, "1,^^host\n", "2,a^,b\n")).containsExactly("1", "^host", "2", "a,b");
  }

  @Test
  void doubledEscapeNeedsASignOfADumpAndNoneOfSparkInAnyFile() {
    assertThatThrownBy(() -> loadFiles(null, "1,^^host\n"))
        .hasMessageContainingAll("0.csv:2:", "--escape-scope");
    assertThatThrownBy(() -> loadFiles("^N", "1,^^host\n", "2,\"a,b\"\n"))
        .hasMessageContainingAll("0.csv:2:", "--escape-scope");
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

  private List<String> loadFiles(@Nullable String nullValue, String... rowsByFile)
      throws IOException {
    List<Path> paths = new ArrayList<>();
    for (String rows : rowsByFile) {
      paths.add(Files.writeString(directory.resolve(paths.size() + ".csv"), "id,path\n" + rows));
    }
    CsvOptions options =
        CsvOptions.DEFAULT
            .withOption(CsvOptions.ESCAPE, '^')
            .withOption(CsvOptions.NULL_VALUE, nullValue);
    var source = new ReportingRows(new InputFiles(paths, options), _ -> {});
    List<String> cells = readCells(source);
    var _ = source.finishReading();
    return cells;
  }

  private static List<String> readCells(RowSource file) {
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
