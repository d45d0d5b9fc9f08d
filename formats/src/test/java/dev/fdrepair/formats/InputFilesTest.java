package dev.fdrepair.formats;

import static dev.fdrepair.formats.FileRows.createRow;
import static dev.fdrepair.formats.FileRows.readRows;
import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.formats.csv.CsvFile;
import dev.fdrepair.formats.csv.CsvOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
  private static final CsvOptions ESCAPED = CsvOptions.DEFAULT.withOption(CsvOptions.ESCAPE, '\\');

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"id,day\n1,friday\n", "id,day\n1,a,b,cd\n"})
  void refusesAFileThatIsReplacedBetweenTwoReads(String newText) throws IOException {
    Path file = writeFile("feed.csv", "id,day\n1,monday\n");
    var input = new InputFiles(List.of(file), CsvOptions.DEFAULT);
    assertThat(readRows(input)).hasSize(2);
    Path replacement =
        Files.setLastModifiedTime(writeFile("feed.tmp", newText), Files.getLastModifiedTime(file));
    Files.move(replacement, file, StandardCopyOption.ATOMIC_MOVE);

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("feed.csv: the file changed");
  }

  @Test
  void readsAFileWhosePermissionsOrLinksChange() throws IOException {
    Path file = writeFile("feed.csv", "id,day\n1,monday\n");
    var input = new InputFiles(List.of(file), CsvOptions.DEFAULT);
    awaitLaterChangeTime(file);

    Path link = Files.createLink(directory.resolve("archive"), file);
    assertThat(readRows(input)).hasSize(2);
    Files.delete(link);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--------"));
    assertThat(readRows(input)).hasSize(2);
  }

  @Test
  void refusesAFileThatIsOverwrittenWithItsSizeAndModificationTime() throws IOException {
    Path file = writeFile("feed.csv", "id,day\n1,monday\n");
    FileTime modificationTime = Files.getLastModifiedTime(file);
    var input = new InputFiles(List.of(file), CsvOptions.DEFAULT);
    awaitLaterChangeTime(file);
    Files.setLastModifiedTime(writeFile("feed.csv", "id,day\n1,friday\n"), modificationTime);

    assertThatThrownBy(() -> readRows(input)).hasMessageContaining("feed.csv: the file changed");
  }

  /** The file system's clock advances in steps of several milliseconds. */
  private void awaitLaterChangeTime(Path file) throws IOException {
    while (Files.getAttribute(writeFile("clock", "x"), "unix:ctime")
        .equals(Files.getAttribute(file, "unix:ctime"))) {
      Thread.onSpinWait();
    }
  }

  @Test
  void readsParquetPartsWithoutAnExtension() {
    for (String name : List.of("000000_0", "a.parquet", "a.parquet.tmp", "_metadata")) {
      FileRows.writeRows(
          directory.resolve(name),
          FileFormats.PARQUET,
          List.of(createRow("name"), createRow(name)));
    }

    assertThat(readRows(directory)).hasToString("[[name], [000000_0], [a.parquet]]");
  }

  @Test
  void refusesAFileNameThatTheLocaleCannotDecode() throws IOException {
    Files.copy(
        writeFile("bern.csv", "id,plan\n1,gold\n"),
        Path.of(URI.create(directory.toUri() + "z%FCrich.csv")));

    assertThatThrownBy(() -> readRows(directory))
        .hasMessageContainingAll("rich.csv", "cannot decode");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b.csv", "year=2026"})
  void refusesADanglingLinkToAPart(String name) throws IOException {
    writeFile("a.csv", "id,plan\n1,gold\n");
    Files.createSymbolicLink(directory.resolve(name), directory.resolve("unmounted"));

    assertThatThrownBy(() -> readRows(directory)).hasMessageContaining(name + ": no such file");
  }

  @Test
  void skipsAnEmptyGzipPartWithANotice() throws IOException {
    writeFile("a.csv", "id,plan\n1,gold\n");
    new GZIPOutputStream(Files.newOutputStream(directory.resolve("b.csv.gz"))).close();
    var input = new InputFiles(List.of(directory), CsvOptions.DEFAULT);

    assertThat(readRows(input)).hasSize(2);
    assertThat(input.getNotices()).singleElement().asString().contains("b.csv.gz: skipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "a\\\tb", "two\\\nlines", "\\N\n  "})
  void literalQuotesInAnEscapedTsvFileNeedTheQuoteOption(String field) throws IOException {
    Path file =
        writeFile(
            "items.tsv", "id\tname\n0\tfirst\n1\t\"Deluxe\n2\t" + field + "\n3\tmonitor 27\"");

    assertThatThrownBy(() -> readRows(new InputFiles(List.of(file), ESCAPED)))
        .hasMessageContainingAll("items.tsv:3:", "--quote none");
  }

  @Test
  void readsEscapedLineBreaksAndDelimitersWithoutTheQuoteOption() throws IOException {
    Path file = writeFile("items.tsv", "id\tname\n1\ta\\\nb\\\tc\n2\t\"d\ne\"\n");

    assertThat(readRows(new InputFiles(List.of(file), ESCAPED)))
        .endsWith(createRow("1", "a\nb\tc"), createRow("2", "d\ne"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id\tname\t\n1\t\"a\n2\tb\n3\tc\"\n", "id\tname\n1\t\"a\n\t \t\n3\tc\"\n"})
  void literalQuotesAroundShortOrBlankRowsNeedTheQuoteOption(String text) throws IOException {
    Path file = writeFile("items.tsv", text);

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("items.tsv:2:", "--quote none");
  }

  @Test
  void readsCarriageReturnBeforeEscapedLineFeedAsData() throws IOException {
    Path file = writeFile("items.tsv", "id\tname\r\n1\ta\r\\\nb\r\\\\2\tc\r");

    assertThat(readRows(new InputFiles(List.of(file), ESCAPED)))
        .endsWith(createRow("1", "a\r\nb"), createRow("\\2", "c"));
  }

  @Test
  void literalQuotesAroundEscapedCrLfNeedTheQuoteOption() throws IOException {
    Path file = writeFile("items.tsv", "id\tname\n1\t\"a\n2\tb\r\\\nc\n3\td\"\n");

    assertThatThrownBy(() -> readRows(new InputFiles(List.of(file), ESCAPED)))
        .hasMessageContainingAll("items.tsv:2:", "--quote none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2\n3\n4", "2\tb\nfirst\nsecond\nthird\n4"})
  void readsATsvCellWhoseLinesAreMostlyNoRows(String innerLines) throws IOException {
    Path file = writeFile("items.tsv", "id\tname\n1\t\"a\n" + innerLines + "\tc\"\n");

    assertThat(readRows(file)).endsWith(createRow("1", "a\n" + innerLines + "\tc"));
  }

  @Test
  void literalQuotesBeforeAnEmptyTsvFieldNeedTheQuoteOption() throws IOException {
    Path file = writeFile("items.tsv", "id\tname\n\"a\t1\nb\t2\nc\"\t\n");

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("items.tsv:2:", "--quote none");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id\tt\n\"a\t1\nb\t2\nc\"\t\"Heroes\"\n",
        "id\tname\n\"1\"\t\"a\n2\tb\"\n",
        "id\tname\t\n1\t\"a\t\n2\tb\"\t\n3\t\"c\t\"\n",
        "id,name\n1,\"a\n2,b\n3,c\"\n4,\"Heroes\"\n",
        "id,name\n71,\"a\n5,b\n38,c\"\n",
        "id;name;price\nA-1;\"Deluxe;1,5\nA-2;monitor 27\";2\n",
        "name,id\n\"Deluxe,1\nmonitor 27\",2\n",
        "id,name\n1,\"a\nBob,b\"\n",
        "id\n\"a\nb\nc\"\n",
        "id\tname\n1\t\"a\n2\n3\tc\"\n",
        "id\tname\n1\t\"a\n2\tb\"\n3\t\"c\nd\"\n",
        "id,name,zip\n1,\"Deluxe,02134\n2,Monitor 27\",02134\n3,\"Smith, J\",02134\n",
        "\"id\",\"name\"\n1,\"a\n2,b\"\n",
        "id,\"name\"\n1,\"a\n2,b\"\n",
        "id,name\n1,\"a\n2,b\"\n3,\"5\"\" disk\"\n",
        "id,name,note\n1,\"a,x\n2,b,\"\"\n3,c\",x\n",
        "id,name,note\n1,\"Deluxe,\n2,Monitor 27\",\n",
        "id,city\n1,\"\n2,\"\n",
        "name,note\n\"Deluxe,\nMonitor 27\",\n",
        "name, id\n\"Deluxe, 1\nMonitor 27\", 2\n",
        "id,name,price\n1,\"Deluxe,  5\n2,Monitor 27\", 12\n",
        "id,qty,text\n1,1000,\"Deluxe\n2,   2,Monitor 27\"\n",
        "id,text\n1,\"Deluxe\n2, Monitor 27\"\n",
        "sku,text\nA,\"Deluxe\nB, Monitor 27\"\n",
        "sku,qty,text\nA,1000,\"Deluxe\nB,   2,Pipe 1/2\"\nC,2000,Chair\n",
        "sku,text\nA,\"Monitor\nB,   Lamp\"\n",
        "sku\ttext\nA\t\"Radio\nB\t Monitor\"\n",
        "name,price\n\"Monitor,  1.72\n  Stand\",245.13\n",
        "sku,text,qty\r\nAl,\"Monitor,  75\r\nBo,   Lamp\",1200\r\n",
        "id,name\nBo,\"d\nCy,e\"\n\"Al\",\"a, b\"\n",
        "id,qty\n\"1, 553\n2\",1246\n",
        "sku,text\nA,\"Deluxe\nB, Monitor 27\"\nC, Chair\n",
        "id,name,note\n1,\"Deluxe,\n2,Monitor 27\",x\n",
        "id,name\n1,\"a\nBob,b\"\n2,\"c, d\"\nAl,e\n",
        "address\n\"12 Main St\nSpringfield\"\n",
        "a,b,c,d,e\nAl,\"b,c,d,e\nBo,b,c,d,e\nCy,b\",c,d,e\n"
      })
  void literalQuotesAroundRowsNeedTheQuoteOption(String text) throws IOException {
    Path file = writeFile("items.csv", text);

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("items.csv:2:", "--quote none", "--quote '\"'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\"a\n2\n", "first,\"a\n"})
  void literalQuotesAroundManyRowsAndAnIrregularOneNeedTheQuoteOption(String firstLines)
      throws IOException {
    Path file = writeFile("items.csv", "id,name\n" + firstLines + "3,b\n".repeat(50) + "4,c\"\n");

    for (CsvOptions options : List.of(CsvOptions.DEFAULT, ESCAPED)) {
      assertThatThrownBy(() -> readRows(new InputFiles(List.of(file), options)))
          .hasMessageContainingAll("items.csv:2:", "--quote none");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d,%4d,", "A%d, %d,", "A%d, %d, "})
  void literalQuotesAroundManyPaddedRowsNeedTheQuoteOption(String rowFormat) throws IOException {
    var text = new StringBuilder("id,qty,text\n0,1,\"a, b\"\n1,1000,\"Deluxe\n");
    for (int id = 2; id < 300; id++) {
      text.append(rowFormat.formatted(id, id)).append(id < 299 ? "Chair\n" : "Monitor 27\"\n");
    }
    Path file = writeFile("items.csv", text.toString());

    for (CsvOptions options : List.of(CsvOptions.DEFAULT, ESCAPED)) {
      assertThatThrownBy(() -> readRows(new InputFiles(List.of(file), options)))
          .hasMessageContainingAll("items.csv:3:", "--quote none");
    }
  }

  @Test
  void literalQuotesThatStartInTheHeaderNeedTheQuoteOption() throws IOException {
    Path file = writeFile("items.csv", "id,\"name\n1,a\"\n2,b\n");

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("items.csv:1:", "--quote none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\nb", "Steps:\nopen\nclose\n\tdone", "12 Main St\nSpringfield, IL"})
  void readsAQuotedMultilineCellOfAnEscapedTsvFile(String cell) throws IOException {
    for (String key : List.of("1", "Al", "A-1")) {
      Path file = writeFile("items.tsv", "id\tt\n" + key + "\t\"" + cell + "\"\n2\tp\n");

      assertThat(readRows(new InputFiles(List.of(file), ESCAPED)))
          .endsWith(createRow(key, cell), createRow("2", "p"));
    }
  }

  @Test
  void readsIndentedJsonInAFileOfTwoColumns() throws IOException {
    String json = "{\n" + "  \"key\": 1,\n".repeat(20) + "  \"last\": 2\n}";
    Path file = writeFile("items.csv", "id,json\n1,\"" + json.replace("\"", "\"\"") + "\"\n");

    assertThat(readRows(file)).containsExactly(createRow("id", "json"), createRow("1", json));
  }

  @Test
  void readsACellWithRowsIfTheHeaderHasTheQuotingMark() throws IOException {
    Path file = writeFile("items.tsv", "\"id\"\tt\n1\t\"a\n2\tb\"\n");

    for (CsvOptions options : List.of(CsvOptions.DEFAULT, ESCAPED)) {
      assertThat(readRows(new InputFiles(List.of(file), options)))
          .containsExactly(createRow("id", "t"), createRow("1", "a\n2\tb"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,city|id,city",
        "id,city|\"id\",\"city\"",
        "\"id\",\"city\"|id,city",
        "\"id\",city|\"id\",city",
        "id,city|\uFEFF\"id\",\"city\"",
        "id,city|ID, City",
        "id,city|id,city,,",
        "id,city,,|id,city"
      })
  void skipsTheHeaderOfAnAppendedFile(String header, String appendedHeader) throws IOException {
    Path file = writeFile("items.csv", header + "\n1,Bern\n" + appendedHeader + "\r\n2,id\n");

    assertThat(readRows(file))
        .containsExactly(createRow("id", "city"), createRow("1", "Bern"), createRow("2", "id"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "id,city/1,Bern/city,id/Basel,2/|items.csv:3: this line has the column names in another order",
        "March,/id,city/1,Bern/April,/id,city/|items.csv:5: this line repeats the header",
        "word/a/word/|items.csv:3: this line equals the header"
      })
  void refusesARepeatedHeaderWhoseRowsCouldBeMisread(String lines, String expectedMessage)
      throws IOException {
    Path file = writeFile("items.csv", lines.replace('/', '\n'));

    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll(expectedMessage, "--skip-lines", "--columns");
  }

  @Test
  void readsARowThatEqualsTheHeaderIfTheColumnsAreStated() throws IOException {
    CsvOptions options =
        CsvOptions.DEFAULT
            .withOption(CsvOptions.SKIP_LINES, 1)
            .withOption(CsvOptions.COLUMNS, "word");

    assertThat(readRows(new InputFiles(List.of(writeFile("items.csv", "word\nword\n")), options)))
        .containsExactly(createRow("word"), createRow("word"));
  }

  @Test
  void readsAnEscapedTsvExportOfAMultilineKeyBesideNull() {
    Path file = directory.resolve("export.tsv");
    List<List<String>> rows = List.of(createRow("id", "text"), createRow("a\tb\nc", null));
    FileRows.writeRows(file, FileFormats.chooseFormat(file, ESCAPED), rows);

    assertThat(readRows(new InputFiles(List.of(file), ESCAPED))).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name,address,phone\nAl,\"12 Main St, Apt 4\nSpringfield, IL 62701\",555\n",
        "name,address,phone\nAl,\"12 Main St, Apt 4\nSpringfield, IL 62701\",\n",
        "id,address\n1,\"12 Main St\r\nSpringfield, IL 62701\"\n",
        "id,address\n1,\"Flat 2,\nMill Lane,\nLeeds,\nWest Yorkshire,\nLS1 4AB\"\n",
        "id,name,address\n1,Al,\"12 Main St\nSpringfield, IL, 62701\"\n",
        "id,address\n1,\"12 Main St\nSpringfield,\u00A0IL\"\n",
        "id,name,address\n2,\"Lee, Bob\",x\n1,Ann,\"12 Main St\nSpringfield,IL,62701\"\n",
        "id,note\n2,\"a, b\"\n1,\"Called back\nPaid $1,200\nOwes $3,400\"\n",
        "id;note\n1;\"Called\nPaid; thanks\"\n"
      })
  void readsAMultilineCsvCellWhoseLinesAreCompleteRows(String text) throws IOException {
    Path file = writeFile("items.csv", text);
    int end = text.lastIndexOf('"');
    String expectedCell = text.substring(text.lastIndexOf('"', end - 1) + 1, end);

    for (CsvOptions options : List.of(CsvOptions.DEFAULT, ESCAPED)) {
      assertThat(readRows(new InputFiles(List.of(file), options)).getLast()).contains(expectedCell);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Alice,\"12 Main St\nSpringfield, IL\"",
        "Alice,\"Hello\nThanks,\nBob\"",
        "\"Smith, John\nSales\",Acme"
      })
  void readsTextWhoseLinesHaveTheFieldCountOfARow(String row) throws IOException {
    assertThat(readRows(writeFile("items.csv", "id,text\n" + row + "\n"))).hasSize(2);
  }

  /**
   * The files differ only in letters, so only a dictionary would show that the second has two rows.
   */
  @ParameterizedTest
  @CsvSource({"Al, Hauptplatz, Graz, Austria", "Bo, Television, Anna, Monitor"})
  void refusesIrregularlyPaddedRowsAndTheAddressThatHasTheirForm(
      String key, String street, String city, String country) throws IOException {
    String cell = street + "\n" + city + ", " + country;
    Path file = writeFile("items.csv", "name,text\n" + key + ",\"" + cell + "\"\n");

    Path largeFile = writeFile("large.csv", Files.readString(file) + "Cy,Chair\n".repeat(40));

    for (Path path : List.of(file, largeFile)) {
      assertThatThrownBy(() -> readRows(path)).hasMessageContainingAll(".csv:2:", "--quote none");
    }
    assertThat(
            readRows(
                new InputFiles(
                    List.of(file), CsvOptions.DEFAULT.withOption(CsvOptions.QUOTE, '"'))))
        .containsExactly(createRow("name", "text"), createRow(key, cell));
    assertThat(
            readRows(
                new InputFiles(
                    List.of(file),
                    CsvOptions.DEFAULT.withOption(CsvOptions.QUOTE, CsvOptions.NO_QUOTE))))
        .hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "12 Main St/Troy, NY|",
        "Main St/Troy, NY|",
        "1600 Broadway/Denver, Colorado 80202|",
        "40 El Camino Real/Belmont, California 94002|",
        "7 The Green/Richmond, Surrey TW9 1PL|",
        "12 Rue Cler/Paris, France|",
        "Hauptplatz 1/Graz, Austria|",
        "Called/Paid, thanks|Bo,\"Called/Waiting\"/"
      })
  void reportsACellWhoseLinesHaveTheFieldCountOfARow(String cell, String otherRow)
      throws IOException {
    String rows = "name,text/Al,\"" + cell + "\"/" + (otherRow == null ? "" : otherRow);
    var input =
        new InputFiles(
            List.of(writeFile("items.csv", rows.replace('/', '\n'))), CsvOptions.DEFAULT);

    assertThat(readRows(input)).contains(createRow("Al", cell.replace('/', '\n')));
    assertThat(input.getFiles().getFirst().getRowNotices())
        .singleElement()
        .asString()
        .contains("items.csv:2:", "--quote none");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Ines,\"2 Shelves\nConrad, Lamp\"\n",
        "Ines,\"2 Shelves\nConrad, TV\"\n",
        "Ines,\"2 Shelves\nConrad, Lamp 2000\"\n",
        "Ines,\"Shelf\nConrad, Lamp\"\nBo,\"Desk, oak\"\nCy,\"Desk, ash\"\nDi,\"Desk, elm\"\n"
      })
  void refusesStrayQuotesAroundAPaddedRowBesideNumbersOrQuotedDelimiters(String rows)
      throws IOException {
    for (String otherRows : List.of("", "Ed,Chair\n".repeat(40))) {
      Path file = writeFile("items.csv", "name,item\n" + rows + otherRows);

      assertThatThrownBy(() -> readRows(file)).hasMessageContainingAll(".csv:2:", "--quote none");
    }
  }

  /** These bytes are also one row with an address in the town of Conrad. */
  @Test
  void strayQuotesAroundAPaddedRowThatLooksLikeAnAddressJoinNoRows() throws IOException {
    Path file = writeFile("items.csv", "name,address\nInes,\"2 Oak St\nConrad, Elm St\"\n");

    expectFailure(
        "Expecting code to raise a throwable", () -> assertThatThrownBy(() -> readRows(file)));
  }

  @Test
  void readsARowThatCopyHasMarkedAsNoHeader() throws IOException {
    assertThat(readRows(writeFile("items.csv", "id,city\nid,\"city\"\n")))
        .containsExactly(createRow("id", "city"), createRow("id", "city"));
  }

  @Test
  void readsLinesWithoutTheQuotesThatEveryRecordStartsWith() throws IOException {
    String row = "\"Al\",\"Called\nPaid $1,200\"\n";
    Path file = writeFile("items.csv", "\"name\",\"note\"\n" + row + row);

    for (CsvOptions options : List.of(CsvOptions.DEFAULT, ESCAPED)) {
      assertThat(readRows(new InputFiles(List.of(file), options)))
          .hasSize(3)
          .endsWith(createRow("Al", "Called\nPaid $1,200"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Owes $3,400|1",
        "2026-01-31 12:00:00,123 started|5",
        "Roses are red,|20",
        "1.,open the valve|9"
      })
  void readsLinesWhoseFirstFieldDiffersFromThoseOfManyRecords(String line, int lineCount)
      throws IOException {
    var text = new StringBuilder("id,text\n");
    for (int id = 1; id < 50; id++) {
      text.append(id).append(",plain\n");
    }
    String cell = "Note" + ("\n" + line).repeat(lineCount);

    assertThat(readRows(writeFile("items.csv", text + "50,\"" + cell + "\"\n")))
        .hasSize(51)
        .endsWith(createRow("50", cell));
  }

  @Test
  void readsAnExportOfACellWithCsvText() {
    Path file = directory.resolve("export.csv");
    List<List<String>> rows = List.of(createRow("id", "text"), createRow("1", "a\n2,b\n3,c"));
    FileRows.writeRows(file, FileFormats.chooseFormat(file, CsvOptions.DEFAULT), rows);

    assertThat(readRows(file)).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\r"})
  void readsACarriageReturnInTheFirstRowByTheLaterLineEnds(String lastLineEnd) throws IOException {
    CsvOptions options = ESCAPED.withOption(CsvOptions.COLUMNS, "name,id");
    Path carriageReturnFile = writeFile("cr.csv", "a,1\r\\\nb,2" + lastLineEnd);
    Path lineFeedFile = writeFile("lf.csv", "a,1\r\\\nb" + lastLineEnd + "\n");

    assertThat(readRows(new InputFiles(List.of(carriageReturnFile), options)))
        .endsWith(createRow("a", "1"), createRow("\nb", "2"));
    assertThat(readRows(new InputFiles(List.of(lineFeedFile), options)))
        .endsWith(createRow("a", "1\r\nb"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAnExportOfACellWithTsvText(boolean hasEscape) {
    CsvOptions options = hasEscape ? ESCAPED : CsvOptions.DEFAULT;
    Path file = directory.resolve("export.tsv");
    List<List<String>> rows =
        List.of(createRow("id", "text"), createRow("1", "a\n2\tb"), createRow("a\tb\nc", null));
    FileRows.writeRows(file, FileFormats.chooseFormat(file, options), rows);

    assertThat(readRows(new InputFiles(List.of(file), options))).isEqualTo(rows);
  }

  @Test
  void readsAnEscapedLineFeedAfterACarriageReturnThatEndsTheHeader() throws IOException {
    Path file = writeFile("items.csv", "name,id\r\\\na,1\rb,2\r");

    assertThat(readRows(new InputFiles(List.of(file), ESCAPED)))
        .containsExactly(createRow("name", "id"), createRow("\na", "1"), createRow("b", "2"));
  }

  @Test
  void readsAnEscapedLineFeedAfterACarriageReturnThatEndsALine() throws IOException {
    Path file = writeFile("items.csv", "name,id\ra,1\r\\\nb,2\r");

    assertThat(readRows(new InputFiles(List.of(file), ESCAPED)))
        .endsWith(createRow("a", "1"), createRow("\nb", "2"));
  }

  @ParameterizedTest
  @ValueSource(longs = {4, CsvFile.DEFAULT_SPLIT_BYTES})
  void countsAnEscapedCrLfAsOneLine(long splitBytes) throws IOException {
    Path file = writeFile("items.csv", "id,name\n1,a\\\r\n2,b\\\r\\\nc\n3,d\r\\\ne\n4,f\n");
    var input = new CsvFile(file, ESCAPED, splitBytes);
    List<Long> lines = new ArrayList<>();
    for (int split = 0; split < input.getSplitCount(); split++) {
      input.readSplit(split, (_, _, _, line) -> lines.add(line));
    }

    assertThat(lines).containsExactly(2L, 3L, 5L, 7L);
  }

  @Test
  void readsMultilineCellsBeforeEmptyColumns() throws IOException {
    String code = "{\n" + "  call();\n".repeat(20) + "}\n\tend";
    Path file = writeFile("items.tsv", "id\ttext\t\t\n1\t\"a\nb\"\t\t\n2\t\"" + code + "\"\t\t\n");

    assertThat(readRows(file)).endsWith(createRow("1", "a\nb"), createRow("2", code));
  }

  @Test
  void refusesTheFilesOfADeltaTable() throws IOException {
    Files.createDirectory(directory.resolve("_delta_log"));
    List<Path> files = List.of(directory.resolve("a.parquet"), directory.resolve("b.parquet"));
    files.forEach(file -> FileRows.writeRows(file, FileFormats.PARQUET, List.of(createRow("id"))));

    assertThatThrownBy(() -> new InputFiles(files, CsvOptions.DEFAULT))
        .hasMessageContaining("Delta table");
  }

  @CanIgnoreReturnValue
  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }
}
