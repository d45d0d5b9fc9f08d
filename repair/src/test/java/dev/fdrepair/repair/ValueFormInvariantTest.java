package dev.fdrepair.repair;

import static dev.fdrepair.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.pass.RepairPass;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the form of a value shows: an uncommon shape, a missing value or a corrupted copy. */
class ValueFormInvariantTest {
  private static final List<String> PREFIXES =
      List.of(
          "Ash Oak Elm Mill Spring Green Fair Wood Stone River Clear Brook North West Maple Cedar Pine Lake Red Glen"
              .split(" "));
  private static final List<String> SUFFIXES =
      List.of("field ton ville wood dale ford port burg view land".split(" "));
  private static final int BACKGROUND_GROUP_COUNT = 200;
  private static final String PREFER_LATEST = "prefer latest day for label";
  private static final List<RepairOptions> POLICIES =
      List.of(
          new RepairOptions(RepairPolicy.GUARDED, 1, 1),
          new RepairOptions(RepairPolicy.MERGE, 1, 1));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          city   | Winston-Salem     | Oakton        | 2
          city   | Coeur d'Alene     | Oakton        | 2
          city   | Lake in the Hills | Oakton        | 2
          city   | São Paulo         | Oakton        | 2
          city   | 29 Palms          | Oakton        | 2
          city   | McAllen           | Mcallen       | 2
          city   | O'Fallon          | Ofallon       | 2
          city   | Winston-Salem     | Winston       | 2
          city   | St. Louis         | Stlouis       | 2
          city   | Y                 | Oakton        | 2
          street | One Market Plaza  | 7 Oakton St   | 2
          street | Broadway          | 7 Oakton St   | 2
          street | P.O. Box 12       | 7 Oakton St   | 2
          zip    | K1A 0B1           | 60601         | 3
          zip    | 02130-1234        | 60601         | 3
          quantity | PH              | 140           | 3
          phone  | +44 20 7946 0958  | 617-555-0100  | 3
          """)
  void majorityInAnUncommonShapeWins(
      String column, String majority, String minority, int minRowCount) {
    for (int[] counts : new int[][] {{minRowCount, 1}, {5, 1}, {16, 5}, {12, 1}}) {
      VersionedTable table = createTable(column, "");
      List<Integer> rows = addGroup(table, majority, counts[0], minority, counts[1]);

      table.runPass();

      assertThat(listLabels(table, rows)).as("%s:%s", counts[0], counts[1]).containsOnly(majority);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "city, 60601, Oakton",
    "zip, Oakton, 60601",
    "city, Oak#ton, Oakton",
    "city, None, Oakton",
    "street, None, 7 Oakton St"
  })
  void smallMajorityThatCannotBeDataLoses(String column, String majority, String minority) {
    VersionedTable table = createTable(column, "");
    List<Integer> rows = addGroup(table, majority, 3, minority, 1);

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly(minority);
  }

  @ParameterizedTest
  @CsvSource({"EDIT, 1", "LOAD, 3"})
  void writeOfAnUncommonShapeIsKept(CellOrigin origin, int rowCount) {
    VersionedTable table = createTable("city", "");
    List<Integer> rows = addGroup(table, "Oakton", 4, "", 0);
    table.runPass();
    rows.subList(0, rowCount).forEach(row -> table.writeCells(origin, row, "label=Winston-Salem"));

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly("Winston-Salem");
  }

  @ParameterizedTest
  @ValueSource(strings = {"city", "street", "zip", "phone", "date"})
  void newestValueLosesIfItIsMissing(String column) {
    List<String> markers =
        new ArrayList<>(
            List.of(
                " ".repeat(10),
                "\t",
                "\u00a0\u00a0",
                "None",
                "NONE",
                "NA",
                "NaT",
                "nil",
                "n.a.",
                "N/A     ",
                "(null)",
                "undefined",
                "-",
                "--",
                "#REF!",
                "#DIV/0!",
                "#NAME?",
                "nan nan",
                "undefined undefined",
                "#N/A N/A",
                "XXXXX",
                "0",
                "-1",
                "########",
                "*",
                "\u2022\u2022\u2022",
                "#NV",
                "#N/D",
                "#\u00a1VALOR!",
                "Err:502",
                "Not Specified",
                "Not Available"));
    if (column.equals("date")) {
      markers.addAll(List.of("1900-01-01", "0001-01-01T00:00:00Z", "1899-12-30"));
    }
    if (column.equals("street")) {
      markers.addAll(List.of("No Address", "not on file"));
    }
    if (column.equals("zip") || column.equals("phone")) {
      markers.addAll(List.of("unbekannt", "k.A.", "sin datos"));
    }
    String expected = getColumn(column).apply(7);
    for (RepairOptions options : POLICIES) {
      VersionedTable table = createTable(column, PREFER_LATEST);
      List<Integer> rows = new ArrayList<>();
      for (String marker : markers) {
        rows.addAll(addHistory(table, expected, 3, marker, 1));
        rows.addAll(addHistory(table, expected, 1, marker, 1));
      }

      table.runPass(options);

      assertThat(listLabels(table, rows)).containsOnly(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "street, UNK",
    "street, Invalid Date",
    "street, 1970-01-01T00:00:00Z",
    "phone, 1970-01-01",
    "phone, 1/1/1970",
    "zip, 01.01.1970 00:00"
  })
  void newestPlaceholderOfAProgramLoses(String column, String marker) {
    String expected = getColumn(column).apply(7);
    for (RepairOptions options : POLICIES) {
      VersionedTable table = createTable(column, PREFER_LATEST);
      List<Integer> rows = addHistory(table, expected, 3, marker, 1);
      rows.addAll(addHistory(table, expected, 1, marker, 1));

      table.runPass(options);

      assertThat(listLabels(table, rows)).containsOnly(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    // The column, the newest text, the groups in which it is the newest, their different older
    // values, the groups that already agree on it, and the breaches.
    "city, Keine Angabe, 12, 12, 0, 1",
    "city, Deceased, 8, 8, 0, 1",
    "city, Newtown, 12, 3, 0, 0",
    "city, Newtown, 12, 12, 4, 0",
    "street, Keine Angabe, 4, 4, 0, 1",
    "street, sin datos de calle, 4, 4, 0, 1",
    "street, Keine Angabe, 12, 12, 40, 1",
    "street, Broadway, 1, 1, 0, 0",
    "street, One Market Plaza, 2, 2, 0, 0",
    "quantity, XL, 3, 3, 0, 0",
    "street, Broadway, 5, 1, 0, 0",
    "street, Broadway, 5, 5, 4, 0",
    "house, Rose Cottage, 5, 5, 0, 0"
  })
  void newTextThatWouldReplaceUnrelatedValuesDoesNotSpread(
      String column,
      String newest,
      int groupCount,
      int replacedValueCount,
      int agreeingGroupCount,
      int expectedCount) {
    for (RepairPolicy policy : RepairPolicy.values()) {
      VersionedTable table = createTable(column, PREFER_LATEST);
      List<Integer> rows = new ArrayList<>();
      for (int group = 0; group < groupCount; group++) {
        rows.addAll(
            addHistory(
                table, getColumn(column).apply(1 + group % replacedValueCount), 3, newest, 1));
      }
      IntStream.range(0, agreeingGroupCount).forEach(_ -> addGroup(table, newest, 4, "", 0));
      var options = new RepairOptions(policy, 0.1, 1);
      List<String> keys = listKeys(table, rows);

      assertThat(table.runJob(context -> RepairPass.runFullPass(context, options)))
          .allSatisfy(result ->
              assertThat(result.limitBreaches())
                  .hasSize(expectedCount)
                  .allMatch(message ->
                      message.contains(groupCount + " keys") && message.contains(newest)));

      // The remedy that the message names must spread the text and keep every key.
      table.runPass(expectedCount == 0 ? options : new RepairOptions(policy, 1, 1));
      assertThat(listLabels(table, rows)).containsOnly(newest);
      assertThat(listKeys(table, rows)).isEqualTo(keys);
    }
  }

  @Test
  void newTextOfFourKeysDoesNotAbortThePass() {
    VersionedTable table = createTable("street", PREFER_LATEST);
    for (int group = 0; group < 4; group++) {
      var _ = addHistory(table, getColumn("street").apply(group), 1, "Rosewood Manor", 1);
    }
    var options = new RepairOptions(RepairPolicy.GUARDED, 0.1, 1);

    List<RepairResult> results = table.runJob(context -> RepairPass.runFullPass(context, options));

    expectFailure(
        "would replace the different values of 4 keys",
        () -> assertThat(results.getFirst().limitBreaches()).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"quantity, One Size", "city, 911"})
  void newestValueThatMayBeALabelNeitherSpreadsNorIsReplaced(String column, String newest) {
    VersionedTable table = createTable(column, PREFER_LATEST);
    List<Integer> rows = addHistory(table, getColumn(column).apply(2), 2, newest, 1);
    List<String> labels = List.copyOf(listLabels(table, rows));

    assertThat(table.runPass()).singleElement().matches(decision -> decision.confidence() < 0.9);
    assertThat(listLabels(table, rows)).isEqualTo(labels);
  }

  @Test
  void newestNumberInTheOnlyDependentKeepsItsKey() {
    VersionedTable table = createTable("city", PREFER_LATEST);
    List<Integer> rows = addHistory(table, createCity(2), 2, "42", 1);

    table.runPass();

    expectFailure(
        "keys after the pass",
        () -> assertThat(listKeys(table, rows)).as("keys after the pass").doesNotContain("-"));
  }

  @Test
  void markerAmongManyCategoriesKeepsItsRows() {
    var table = new VersionedTable("plan fee", "plan -> fee");
    table.addRows(
        2000, row -> "%s %d.50".formatted(row < 50 ? "Unknown" : "Plan" + row / 50, 10 + row / 50));
    table.addRows("Unknown 99.10");

    table.runPass();

    assertThat(table.getRow(2000)).isEqualTo("Unknown 10.50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unknown", "N/A"})
  void frequentCategoryThatIsAMarkerKeepsItsRows(String category) {
    List<String> plans = List.of("None", category, "Platinum", "Gold", "Silver", "Bronze");
    var table = new VersionedTable("plan fee", "plan -> fee");
    table.addRows(1800, row -> "%s %d.50".formatted(plans.get(row / 300), 10 + row / 300));
    table.addRows(category + " 99.10");

    table.runPass();

    assertThat(table.getRow(1800)).isEqualTo(category + " 11.50");
  }

  @Test
  void newestNameWithTheSameAccentIsNoTranscoding() {
    VersionedTable table = createTable("city", PREFER_LATEST);
    List<Integer> rows = addHistory(table, "Šiauliai", 2, "Žiauliai", 1);

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly("Žiauliai");
  }

  @Test
  void overruledNewestValueReachesTheReview() {
    VersionedTable table = createTable("city", PREFER_LATEST);
    addHistory(table, "España", 2, "Espańa", 1);

    assertThat(table.runPass()).singleElement().matches(decision -> decision.confidence() < 0.9);
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-01T09:00:00Z, 20260917",
    "2026-03-01, 20260917T083000Z",
    "1772355600, 20260917",
    "1772355600000, 20260917",
    "1772355600000000, 20260917T0830+0200",
    "20260301, 20260917T083000",
    "20260301, 1789633800",
    "20260917, 20260999"
  })
  void timeInTheBasicFormIsOrdered(String olderTime, String newerTime) {
    for (RepairOptions options : POLICIES) {
      var table = new VersionedTable("key label day", "key -> label", PREFER_LATEST);
      table.addRows(3, _ -> "K Basic " + olderTime).addRows("K Premier " + newerTime);

      table.runPass(options);

      assertThat(listLabels(table, List.of(0, 1, 2, 3))).containsOnly("Premier");
    }
  }

  @Test
  void ignoredValueDoesNotWinAgainstAnother() {
    for (RepairOptions options : POLICIES) {
      var table =
          new VersionedTable(
              "key label", "key -> label", "ignore label = 'tbd'", "ignore label = 'later'");
      table.addRows("K tbd", "K tbd", "K tbd", "K later", "L tbd", "L tbd");

      table.runPass(options);

      assertThat(table.getRows()).containsExactly("K -", "K -", "K -", "K -", "L tbd", "L tbd");
    }
  }

  @Test
  void resolutionAppliesUnderAnApproximateRule() {
    var table = new VersionedTable("zip city", "zip ~> city");
    table.addRows(900, row -> "%d City%d".formatted(20_000 + row / 9, row / 18));
    table.setReferenceValue(0, "20006", "City3");
    table.writeCells(CellOrigin.EDIT, 57, "city=City9");

    table.runPass();

    assertThat(table.getCell(57, "city")).isEqualTo("City3");
  }

  /** The tables of a pair differ only in letters, so only a dictionary would show the marker. */
  @ParameterizedTest
  @CsvSource({
    "city, Santa Monica, Keine Angabe, 7",
    "street, Broadway, Onbekend, 3",
    "quantity, PH, ND, 3"
  })
  void rareMarkerWinsLikeTheNameThatHasItsForm(
      String column, String name, String marker, int groupCount) {
    for (String newest : List.of(name, marker)) {
      for (RepairPolicy policy : RepairPolicy.values()) {
        VersionedTable table = createTable(column, PREFER_LATEST);
        List<Integer> rows = new ArrayList<>();
        for (int group = 0; group < groupCount; group++) {
          rows.addAll(addHistory(table, getColumn(column).apply(group), 3, newest, 1));
        }

        table.runPass(new RepairOptions(policy, 0.1, 1));

        assertThat(listLabels(table, rows)).containsOnly(newest);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"España, Espańa", "März, Mõrz", "Dvořák, Dvoøák", "François, Franþois"})
  void newerTranscodingNeedsMoreRowsToWin(String original, String copy) {
    for (RepairOptions options : POLICIES) {
      VersionedTable table = createTable("city", PREFER_LATEST);
      List<Integer> rows = addHistory(table, original, 3, copy, 1);
      rows.addAll(addHistory(table, original, 400, copy, 1));
      rows.addAll(addHistory(table, original, 1, copy, 1));
      rows.addAll(addHistory(table, copy, 1, original, 3));

      table.runPass(options);

      assertThat(listLabels(table, rows)).containsOnly(original);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "country, NA",
    "plan, None",
    "sign, -",
    "price, $$$$",
    "hashtag, #NYC",
    "model, 911",
    "quantity, 0",
    "quantity, XL",
    "quantity, ٩٨٧",
    "arabic quantity, 987",
    "date, 1970-01-01",
    "city, No Name",
    "city, Nan Nan",
    "street, None Such Road",
    "city, Nat",
    "city, Winston-Salem",
    "street, One Market Plaza",
    "house, Rose Cottage",
    "zip, K1A 0B1"
  })
  void newestValueWinsIfItIsDataInItsColumn(String column, String newest) {
    for (RepairOptions options : POLICIES) {
      VersionedTable table = createTable(column, PREFER_LATEST);
      List<Integer> rows = addHistory(table, getColumn(column).apply(2), 3, newest, 1);

      table.runPass(options);

      assertThat(listLabels(table, rows)).containsOnly(newest);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "12, 1", "400, 1"})
  void valueWithoutItsLeadingZeroLoses(int copyCount, int originalCount) {
    VersionedTable table = createTable("zip", "");
    List.of("1085", "1301", "6103").forEach(zip -> addGroup(table, zip, 2, "", 0));
    List<Integer> rows = addGroup(table, "2130", copyCount, "02130", originalCount);
    rows.addAll(addGroup(table, "02130", originalCount, "2130", Math.min(12, copyCount)));

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly("02130");
  }

  @ParameterizedTest
  @CsvSource({
    "zip, 02130, 2130",
    "zip, 02132, 2132.0",
    "zip, 60601, 60601.0",
    "city, Zürich, ZÃ¼rich",
    "city, Zürich, Z&#252;rich",
    "city, Zürich, Z\\u00fcrich",
    "city, Zürich, Zrich",
    "city, Zürich, ZÃ¼RICH",
    "phone, 4111111122224444, '4,11111E+15'",
    "phone, 4111111122226666, 4.111111122226666e15",
    "phone, 4111111122224444, 4111111122224440",
    "city, Zürich, Z¸rich",
    "city, Málaga, Mßlaga"
  })
  void corruptedCopyLosesUnderEveryDirective(String column, String original, String copy) {
    for (String directive :
        List.of(
            PREFER_LATEST,
            "",
            "prefer majority for label",
            "prefer edits for label",
            "trust day = '2026-02-01' weight 5")) {
      for (RepairOptions options : POLICIES) {
        VersionedTable table = createTable(column, directive);
        List<Integer> rows = new ArrayList<>();
        for (int[] counts : new int[][] {{3, 1}, {1, 1}, {1, 9}, {400, 1}, {1, 400}}) {
          rows.addAll(addHistory(table, original, counts[0], copy, counts[1]));
        }

        table.runPass(options);

        assertThat(listLabels(table, rows))
            .as("%s, %s", directive, options.policy())
            .containsOnly(original);
      }
    }
  }

  @Test
  void newestCopyConfirmsItsOriginal() {
    VersionedTable table = createTable("zip", PREFER_LATEST);
    int firstRow = table.getRowCount();
    for (int group = 0; group < 16; group++) {
      table.addRowsWithCells(1, "G" + group, "02130", "2026-01-05");
      table.addRowsWithCells(1 + group % 4, "G" + group, "60601", "2026-01-06");
      table.addRowsWithCells(1 + group / 4, "G" + group, "2130", "2026-01-07");
    }

    table.runPass();

    assertThat(listLabels(table, IntStream.range(firstRow, table.getRowCount()).boxed().toList()))
        .containsOnly("02130");
  }

  @ParameterizedTest
  @CsvSource({
    "Zürich, windows-1252, x-MacRoman",
    "Zürich, windows-1252, IBM437",
    "Zürich, windows-1252, windows-1251",
    "Kraków, windows-1252, IBM437",
    "Kraków, windows-1252, x-MacRoman",
    "Bogotá, windows-1252, x-MacRoman",
    "Köln, IBM850, windows-1252",
    "Málaga, IBM850, windows-1252",
    "O’Fallon, windows-1252, IBM437",
    "München, x-MacRoman, windows-1252",
    "Wrocław, windows-1250, windows-1252",
    "Москва, windows-1251, windows-1252"
  })
  void textOfAnotherLegacyCharsetLoses(String original, String written, String read) {
    String copy = new String(original.getBytes(Charset.forName(written)), Charset.forName(read));
    VersionedTable table = createTable("city", "");
    List<Integer> rows = addGroup(table, copy, 2, original, 1);
    rows.addAll(addGroup(table, copy, 9, original, 1));

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly(original);
  }

  @ParameterizedTest
  @CsvSource({
    "O’Fallon, OíFallon",
    "Acme™, Acmeô",
    "Straße, Straáe",
    "Köln, Käln",
    "Oakton, Oaktonü",
    "Zurich, Zürich",
    "Xµm, XÁm",
    "żółć, ¿ó³æ"
  })
  void majorityIsNoCopyOfItsOwnMisdecoding(String majority, String minority) {
    VersionedTable table = createTable("city", "");
    List<Integer> rows = addGroup(table, majority, 9, minority, 1);

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly(majority);
  }

  @Test
  void paddedNumberLosesInAColumnOfQuantities() {
    VersionedTable table = createTable("quantity", "");
    List<Integer> rows = addGroup(table, "7", 3, "007", 1);

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly("7");
  }

  @Test
  void loadedOriginalReplacesItsAcceptedCopy() {
    VersionedTable table = createTable("zip", "");
    List<Integer> rows = addGroup(table, "2130", 8, "", 0);
    table.runPass();
    table.writeCells(CellOrigin.LOAD, rows.getFirst(), "label=02130");

    table.runPass();

    assertThat(listLabels(table, rows)).containsOnly("02130");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"windows-1252", "ISO-8859-1", "US-ASCII", "IBM437", "x-MacRoman", "windows-1251"})
  void misdecodedTextLoses(String charsetName) {
    Charset charset = Charset.forName(charsetName);
    for (String original : List.of("München", "Łódź", "Москва", "北京")) {
      String copy = new String(original.getBytes(UTF_8), charset);
      VersionedTable table = createTable("city", "");
      List.of("Zürich", "Köln", "Düren")
          .forEach(city -> addGroup(table, new String(city.getBytes(UTF_8), charset), 2, "", 0));
      List<Integer> rows = addGroup(table, copy, 1, original, 1);
      rows.addAll(addGroup(table, copy, 9, original, 1));
      rows.addAll(addGroup(table, new String(copy.getBytes(UTF_8), charset), 2, original, 1));
      rows.addAll(addGroup(table, original.replaceAll("[^ -~]", "?"), 4, original, 1));

      table.runPass();

      assertThat(listLabels(table, rows)).containsOnly(original);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"upper case", "accents", "truncation"})
  void lossyCopyLosesATieAlthoughOtherCellsHaveItsDefect(String defect) {
    VersionedTable table = createTable("city", "");
    List.of("SALEM", "DOVER", "TROY").forEach(city -> addGroup(table, city, 2, "", 0));
    for (int index = 0; index < 12; index++) {
      String original = createCity(index * 11) + "bühl";
      String copy =
          switch (defect) {
            case "upper case" -> original.toUpperCase(Locale.ROOT);
            case "accents" -> original.replace('ü', 'u');
            default -> original.substring(0, original.length() - 3);
          };
      addGroup(table, copy, 1, original, 1);
    }

    table.runPass();

    assertThat(
            listLabels(
                table,
                IntStream.range(table.getRowCount() - 24, table.getRowCount()).boxed().toList()))
        .allMatch(label -> label.endsWith("bühl"));
  }

  private static VersionedTable createTable(String column, String directive) {
    var table = new VersionedTable("item label day", "item -> label", directive);
    for (int index = 0; index < BACKGROUND_GROUP_COUNT; index++) {
      addGroup(table, getColumn(column).apply(index), 4, "", 0);
    }
    return table;
  }

  /** Adds the rows of a new key. They have one day, which would otherwise be a source column. */
  @CanIgnoreReturnValue
  private static List<Integer> addGroup(
      VersionedTable table, String label, int count, String other, int otherCount) {
    return addRows(table, label, count, other, otherCount, "2026-01-05");
  }

  private static List<Integer> addHistory(
      VersionedTable table, String older, int olderCount, String newer, int newerCount) {
    return addRows(table, older, olderCount, newer, newerCount, "2026-02-01");
  }

  private static List<Integer> addRows(
      VersionedTable table,
      String label,
      int count,
      String other,
      int otherCount,
      String otherDay) {
    int firstRow = table.getRowCount();
    table.addRowsWithCells(count, "I" + firstRow, label, "2026-01-05");
    table.addRowsWithCells(otherCount, "I" + firstRow, other, otherDay);
    return new ArrayList<>(IntStream.range(firstRow, table.getRowCount()).boxed().toList());
  }

  private static List<String> listLabels(VersionedTable table, List<Integer> rows) {
    return rows.stream().map(row -> table.getCell(row, "label")).toList();
  }

  private static List<String> listKeys(VersionedTable table, List<Integer> rows) {
    return rows.stream().map(row -> table.getCell(row, "item")).toList();
  }

  private static IntFunction<String> getColumn(String name) {
    return switch (name) {
      case "city" -> ValueFormInvariantTest::createCity;
      case "street" -> index -> (index + 1) + " " + createCity(index) + " St";
      case "house" ->
          index ->
              index % 15 == 0 ? createCity(index) + " House" : getColumn("street").apply(index);
      case "zip" -> index -> "%05d".formatted(1000 + 487 * index);
      case "phone" -> index -> "617-555-%04d".formatted(index * 37);
      case "date" -> index -> LocalDate.ofEpochDay(97L * index - 9000).toString();
      case "country" -> index -> "" + (char) ('A' + index % 13) + (char) ('B' + index % 7);
      case "plan" -> index -> List.of("None", "Basic", "Gold").get(index % 3);
      case "price" -> index -> index % 200 == 0 ? "$$$$" : "$".repeat(1 + index % 3);
      case "hashtag" -> index -> "#" + createCity(index);
      case "model" -> index -> index % 12 == 0 ? Integer.toString(100 + index) : createCity(index);
      case "sign" -> index -> index % 2 == 0 ? "+" : "-";
      case "quantity" -> index -> Integer.toString(index * index % 997);
      case "arabic quantity" ->
          index -> String.format(Locale.forLanguageTag("ar-u-nu-arab"), "%d", 7 * index);
      default -> throw new IllegalArgumentException("unknown column " + name);
    };
  }

  private static String createCity(int index) {
    return PREFIXES.get(index / SUFFIXES.size()) + SUFFIXES.get(index % SUFFIXES.size());
  }
}
