package dev.fdrepair.formats.csv;

import static dev.fdrepair.formats.FileRows.createRow;
import static dev.fdrepair.formats.FileRows.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fdrepair.core.ErrorCode;
import dev.fdrepair.formats.FileFormats;
import dev.fdrepair.formats.FileRows;
import dev.fdrepair.formats.InputFiles;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFileTest {
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
  private static final List<List<String>> CLEAN_ROWS =
      List.of(
          createRow("id", "city", "rate"),
          createRow("1", "Köln", "1,5"),
          createRow("2", null, "2,5"));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,city,rate\n1,Köln,\"1,5\"\n2,,\"2,5\"",
        "\uFEFF\"id\",city,rate\r\n1,Köln,\"1,5\"\r\n2,,\"2,5\"\r\n",
        "id;city;rate\n1;Köln;1,5\n2;;2,5\n",
        "id\tcity\trate\r1\tKöln\t1,5\r2\t\t2,5\r",
        "\n\nid|city|rate\n\n1|Köln|1,5\n||\n  \n2||2,5\n\n",
        "Contacts;;\n;;\nid;city;rate\n1;Köln;1,5\n2;;2,5\n",
        "sep=;\nid; city ;rate\n1;Köln;1,5\n2;;2,5\n",
        "id;city;rate;;\n1;Köln;1,5;;\n2;;2,5;;\n"
      })
  void readsSavedVariantsLikeTheCleanFile(String text) throws IOException {
    assertThat(readRows(writeFile(text))).isEqualTo(CLEAN_ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tags/a;b/c;d", "tags/a/b;c", "tags/a|b/c\td/e"})
  void readsOneColumnWhoseCellsContainOtherDelimiters(String lines) throws IOException {
    String text = lines.replace('/', '\n');

    assertThat(readRows(writeFile(text))).isEqualTo(text.lines().map(List::of).toList());
  }

  @Test
  void recordWithoutLineEndsIsRefusedBeforeItIsReadWhole() throws IOException {
    Path file = writeFile("id,city\n" + "1,a\n".repeat(100) + "2,b".repeat(1_000_000));

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContaining(":102: expected 2 fields, but the record has at least 100004");
  }

  @Test
  void tsvFileWhoseQuotesMayBeLiteralNeedsTheQuoteOption() throws IOException {
    String text = "id\tnote\n1\t\"Open late\n2\tnone\n3\tpipe 12\"\n";
    Path file = writeFile(text);
    var unquoted = new InputFiles(List.of(file), createOptions(CsvOptions.NO_QUOTE));
    Path output = directory.resolve("output.tsv");

    FileRows.writeRows(output, unquoted.getFiles().getFirst().getFormat(), readRows(unquoted));

    assertThatThrownBy(() -> readRows(file)).hasMessageContainingAll(":2:", "--quote none");
    assertThat(readRows(unquoted)).hasSize(4).contains(createRow("1", "\"Open late"));
    assertThat(output).hasContent(text);
    assertThat(readRows(new InputFiles(List.of(file), createOptions('"')))).hasSize(2);
  }

  @Test
  void readsAQuotedLineBreakInATsvFile() throws IOException {
    assertThat(readRows(writeFile("id\tnote\n1\t\"two\nlines\"\n")))
        .containsExactly(createRow("id", "note"), createRow("1", "two\nlines"));
  }

  @Test
  void writesTabsToATsvFileByDefault() {
    Path output = directory.resolve("output.tsv");

    FileRows.writeRows(output, FileFormats.chooseFormat(output, CsvOptions.DEFAULT), CLEAN_ROWS);

    assertThat(output).content(UTF_8).startsWith("id\tcity\trate\n1\tKöln\t1,5\n");
  }

  @Test
  void writtenRowOfWhiteSpaceIsNotSkippedAsBlank() {
    List<List<String>> rows =
        List.of(createRow("id", "a"), createRow(" ", null), createRow("\t", " "));
    Path output = directory.resolve("output.csv");
    FileRows.writeRows(output, CsvOptions.DEFAULT.getOutputFormat(), rows);

    assertThat(readRows(output)).isEqualTo(rows);
  }

  @Test
  void keepsCellsExactlyInBothDirections() throws IOException {
    String text = "id,a,b,c\n1,,\"\", 007 \n2,\"x\"\"y\",\"two\r\nlines\",NULL\n";
    List<List<String>> rows = readRows(writeFile(text));
    Path output = directory.resolve("output.csv");
    FileRows.writeRows(output, CsvOptions.DEFAULT.getOutputFormat(), rows);

    assertThat(rows)
        .containsExactly(
            createRow("id", "a", "b", "c"),
            createRow("1", null, "", " 007 "),
            createRow("2", "x\"y", "two\r\nlines", "NULL"));
    assertThat(Files.readString(output)).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "id,a/1,\"x/y\"/2/ => input.csv:4: expected 2 fields, but got 1",
        "id, a/1, x/2,y,z/ => input.csv:3: expected 2 fields, but got 3",
        "id,a,/1,x,/2,y,z/ => input.csv:3: a value follows the last named column",
        "id,a/1,x/2,\"y/3,z/ => input.csv:3: malformed quotes",
        "id,a/1,\"x\"y/ => input.csv:2: malformed quotes",
        "Export, March/id,a,b/1,x,y/ => if line 1 is not the header, pass --skip-lines",
        "id,a;b/1,x;y/ => pass --delimiter",
        "id,a/1,\"x\\\"y\"/ => --escape",
        "sep=;/id;a/1/ => input.csv:3: expected 2 fields",
        "PK\3\4x => the format is ZIP or Excel",
        "// => input.csv:1: expected a header"
      })
  void rejectsMalformedInputWithItsLine(String lines, String expectedMessage) throws IOException {
    Path file = writeFile(lines.replace('/', '\n'));

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContaining(expectedMessage)
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      value = {
        "Contacts/id;a/1;x/ => input.csv:1: reading the file as one column",
        "Contacts/id,a/1,x/ => input.csv:2: reading this line as the header",
        "id,a/1,\\N/ => pass --null-value '\\N'",
        "id,a/1,\"\"/ => pass --null-value '\"\"'",
        ",a,a,a_2/x,1,2,3/ => columns as column_1, a_3",
        "id,a/1,5/Total,5/ => looks like a totals row",
        "id, a/1, x/ => those around cells are kept",
        "\"id\",\"a\"/\"1\",\"\"/ => the empty string and not NULL"
      })
  void givesNoticeOfAReadingThatMaySurprise(String lines, String expectedNotice)
      throws IOException {
    var input = new InputFiles(List.of(writeFile(lines.replace('/', '\n'))), CsvOptions.DEFAULT);

    assertThat(input.getNotices()).singleElement().asString().contains(expectedNotice);
  }

  @Test
  void skipsStatedLinesAndStillCountsThem() throws IOException {
    Path file = writeFile("Export, March\nid,a,b\n1,x,y\n2\n");
    var input =
        new InputFiles(List.of(file), CsvOptions.DEFAULT.withOption(CsvOptions.SKIP_LINES, 1));

    assertThat(input.getColumnNames()).containsExactly("id", "a", "b");
    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("input.csv:4:");
  }

  @Test
  void namesTheLineAndTheOptionForAnotherEncoding() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("input.csv"),
            "id,city\n" + "1,Bonn\n".repeat(5000) + "2,Köln\n",
            WINDOWS_1252);

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("input.csv:5002:", "--encoding");
    assertThat(
            readRows(
                new InputFiles(
                    List.of(file),
                    CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, WINDOWS_1252))))
        .last()
        .isEqualTo(createRow("2", "Köln"));
  }

  @Test
  void refusesToWriteACharacterThatTheEncodingLacks() {
    var format = CsvOptions.DEFAULT.withOption(CsvOptions.ENCODING, WINDOWS_1252).getOutputFormat();

    assertThatThrownBy(() ->
            FileRows.writeRows(
                directory.resolve("output.csv"),
                format,
                List.of(createRow("city"), createRow("Łódź"))))
        .hasMessageContaining("--encoding");
  }

  @Test
  void matchesTheColumnsOfADirectoryByName() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,city,rate\n1,Köln,\"1,5\"\n");
    Files.writeString(directory.resolve("b.csv"), "RATE;Id;City\n2,5;2;\n");
    Files.writeString(directory.resolve("notes.txt"), "not a table");
    var input = new InputFiles(List.of(directory), CsvOptions.DEFAULT);

    assertThat(readRows(input)).isEqualTo(CLEAN_ROWS);
    assertThat(input.getNotices()).singleElement().asString().contains("notes.txt: skipped");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, '', Delta",
    "_delta_log/0.json, year=2026, Delta",
    ".hoodie/hoodie.properties, '', Hudi",
    "2026/01/.hoodie_partition_metadata, 2026/01, Hudi",
    "metadata/v1.metadata.json, '', Iceberg",
    "metadata/v1.metadata.json, data, Iceberg",
    "metadata/v1.metadata.json, data/year=2026, Iceberg"
  })
  void rejectsATableWithSupersededFiles(String metadataFile, String input, String format)
      throws IOException {
    Files.createDirectories(directory.resolve(metadataFile).getParent());
    Files.createFile(directory.resolve(metadataFile));
    Path inputDirectory = Files.createDirectories(directory.resolve(input));
    Files.writeString(inputDirectory.resolve("part.csv"), "a,b\n1,2\n");

    assertThatThrownBy(() -> readRows(inputDirectory)).hasMessageContaining(format + " table");
  }

  @Test
  void skipsAnEmptyPartWithANotice() throws IOException {
    Files.createFile(directory.resolve("part-0.csv"));
    Files.writeString(directory.resolve("part-1.csv"), "a,b\n1,2\n");

    var input = new InputFiles(List.of(directory), CsvOptions.DEFAULT);

    assertThat(readRows(input)).containsExactly(createRow("a", "b"), createRow("1", "2"));
    assertThat(input.getNotices()).singleElement().asString().contains("part-0.csv: skipped");
  }

  @Test
  void rejectsAFileThatLacksAColumnOfTheFirst() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "id,city,rate\n");
    Files.writeString(directory.resolve("b.csv"), "id,city\n");

    assertThatThrownBy(() -> readRows(directory))
        .hasMessageContainingAll("b.csv:1:", "\"rate\" is missing");
  }

  private static CsvOptions createOptions(char quote) {
    return CsvOptions.DEFAULT.withOption(CsvOptions.QUOTE, quote);
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("input.csv"), text);
  }
}
