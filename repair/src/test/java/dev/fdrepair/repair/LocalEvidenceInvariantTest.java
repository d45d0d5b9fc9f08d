package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fdrepair.core.table.CellOrigin;
import dev.fdrepair.repair.RandomCatalog.LabelKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Table-wide statistics neither overturn a clear majority nor revert a plausible edit. */
class LocalEvidenceInvariantTest {
  private static final int ITEM_COUNT = 12;

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void clearMajorityWinsHoweverUnusualItsValueIs(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    for (int item = 0; item < ITEM_COUNT; item++) {
      String frequent = catalog.drawFrequentLabel();
      String unusual =
          switch (item % 3) {
            case 0 -> catalog.drawNewLabel();
            case 1 -> "#" + item + "?x";
            default -> (char) ('m' + item) + frequent.substring(1);
          };
      int minorityCount = catalog.random.nextInt(1, 3);
      List<String> labels = new ArrayList<>(Collections.nCopies(minorityCount, frequent));
      labels.addAll(Collections.nCopies(6 * minorityCount + catalog.random.nextInt(3), unusual));
      int sourceCount = catalog.random.nextInt(1, RandomCatalog.NOISY_SOURCE);
      expectedLabels.put(
          catalog.addItem(labels, index -> index < minorityCount ? 0 : 1 + index % sourceCount),
          unusual);
    }

    catalog.table.runPass();

    expectedLabels.forEach(
        (rows, label) -> assertThat(catalog.listLabels(rows)).containsOnly(label));
  }

  @ParameterizedTest
  @MethodSource("dev.fdrepair.repair.RandomCatalog#listCases")
  void editToAWellFormedValueIsKeptHoweverRareItIs(long seed, LabelKind kind) {
    var catalog = new RandomCatalog(seed, kind);
    catalog.addBackground(seed % 2 == 0);
    Map<List<Integer>, String> expectedLabels = new LinkedHashMap<>();
    for (int item = 0; item < ITEM_COUNT; item++) {
      List<String> labels =
          Collections.nCopies(catalog.random.nextInt(2, 10), catalog.drawFrequentLabel());
      expectedLabels.put(catalog.addItem(labels, index -> index % 4), catalog.drawNewLabel());
    }
    catalog.table.runPass();
    expectedLabels.forEach((rows, label) ->
        catalog.table.writeCells(CellOrigin.EDIT, rows.getFirst(), "label=" + label));

    catalog.table.runPass();

    expectedLabels.forEach(
        (rows, label) -> assertThat(catalog.listLabels(rows)).containsOnly(label));
  }

  @ParameterizedTest
  @CsvSource({"->, 3", "->, 6", "~>, 6"})
  void majorityBeatsTheValueOfAllOtherGroups(String arrow, int rowCount) {
    var table =
        new VersionedTable("zip state", "zip " + arrow + " state")
            .addRows(rowCount, _ -> "19456 PA")
            .addRows("19456 CA")
            .addRows(600, i -> (90_000 + i / 3 * 37) + " CA");

    table.runPass();

    assertThat(table.getRows().subList(0, rowCount)).containsOnly("19456 PA");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20})
  void typoIsNoPlausibleEditAlthoughAllValuesResembleEachOther(int rowsPerGroup) {
    var table =
        new VersionedTable("zip city", "zip -> city")
            .addRows(
                300 * rowsPerGroup, i -> i / rowsPerGroup + " Springfield_" + i / rowsPerGroup);
    List<String> expected = table.getRows();
    table.runPass();
    var random = new SplittableRandom(1);
    for (int group = 15; group < 300; group += 10) {
      var city = new StringBuilder("Springfield_" + group);
      city.insert(random.nextInt(city.length()), (char) random.nextInt('a', 'z'));
      table.writeCells(CellOrigin.EDIT, group * rowsPerGroup, "city=" + city);
    }

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @Test
  void editOfAKeyThatTwoEntitiesShareIsKept() {
    var table =
        new VersionedTable("book crate depot", "book -> crate, depot", "crate -> depot")
            .addRows(18, i -> "B" + i / 9 + " 512/100003 D7");
    var random = new SplittableRandom(1);
    for (int book = 2; book < 400; book++) {
      String line =
          "B%d %d/%d D%d"
              .formatted(
                  book, random.nextInt(100, 1000), random.nextInt(100_000, 1_000_000), book % 200);
      table.addRows(random.nextInt(1, 7), _ -> line);
    }
    table.runPass();
    table.writeCells(CellOrigin.EDIT, 0, "crate=731/846295");

    table.runPass();

    assertThat(table.getRows().subList(0, 9)).containsOnly("B0 731/846295 D7");
    assertThat(table.getRows().subList(9, 18)).containsOnly("B1 512/100003 D7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"B%d %d-%d/%s S", "B%1$d pp-%2$d/%4$s S"})
  void majorityInARareLongerFormatIsNoTypo(String format) {
    var random = new Random(1);
    var table = new VersionedTable("book pages source", "book -> pages");
    for (int book = 0; book < 1000; book++) {
      int page = random.nextInt(100, 900);
      String section =
          random.ints(10, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      String shortForm = "B%d %d/%s S".formatted(book, page, section);
      String rangeForm = format.formatted(book, page, page + 4, section);
      table.addRows(book < 30 ? 12 : 0, _ -> rangeForm + random.nextInt(12));
      table.addRows(book < 20 ? 3 : book < 30 ? 0 : 7, _ -> shortForm + random.nextInt(12));
    }

    table.runPass();

    assertThat(table.getRows().subList(0, 300)).allMatch(row -> row.contains("-"));
  }

  /** The arguments of a format are a page, a section, a last page and the section's start. */
  @ParameterizedTest
  @CsvSource({
    "%2$s/%1$d, %d/%s",
    "%d/%S, %d/%s",
    "(%d)%s, %d/%s",
    "%1$d.%3$d.%2$s, %1$d-%3$d-%2$s",
    "%d/%s, %1$d-%3$d/%2$s",
    "%1$d/%4$s., %d/%s",
    "p.%d/%s, %d/%s",
    "%1$dto%3$d/%2$s, %1$d-%3$d/%2$s",
    "%3$d.%1$d.2026, 2026-%1$d-%3$d"
  })
  void majorityInARareFormatThatOtherGroupsHaveWins(String rareFormat, String usualFormat) {
    var random = new Random(1);
    var table = new VersionedTable("book pages source", "book -> pages");
    List<String> expected = new ArrayList<>();
    for (int book = 0; book < 1000; book++) {
      int page = random.nextInt(100, 900);
      String section =
          random.ints(10, 'a', 'z').mapToObj(Character::toString).collect(Collectors.joining());
      Object[] fields = {page, section, page + 4, section.substring(0, 6)};
      String rareRow = "B%d %s S".formatted(book, rareFormat.formatted(fields));
      String usualRow = "B%d %s S".formatted(book, usualFormat.formatted(fields));
      table.addRows(book < 30 ? 12 : 0, _ -> rareRow + random.nextInt(12));
      table.addRows(book < 20 ? 3 : book < 30 ? 0 : 7, _ -> usualRow + random.nextInt(12));
      expected.addAll(Collections.nCopies(book < 20 ? 15 : 0, rareFormat.formatted(fields)));
    }

    table.runPass();

    for (int row = 0; row < expected.size(); row++) {
      assertThat(table.getCell(row, "pages")).isEqualTo(expected.get(row));
    }
  }
}
