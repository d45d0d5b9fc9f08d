package dev.fdrepair.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.fdrepair.core.table.CellOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two entities stay two. Each test draws its table's sizes and values from a seed. */
class EntityInvariantTest {
  private static final int PAIR_COUNT = 6;

  static LongStream listSeeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsWithAnotherEntitysKeyKeepTheirIdentifiers(long seed) {
    var random = new SplittableRandom(seed);
    int identifierCount = random.nextInt(3, 7);
    String columns = listColumns("identifier", identifierCount);
    var table =
        new VersionedTable(
            "recording artist " + columns,
            "recording -> artist",
            "artist -> " + columns.replace(" ", ", "));
    for (int artist = 0; artist < 300; artist++) {
      String identifiers = drawIdentifiers(random, identifierCount);
      int rowCount = artist < PAIR_COUNT / 2 ? random.nextInt(100, 400) : random.nextInt(1, 6);
      addRecordings(table, random, "A" + artist + " " + identifiers, rowCount);
    }
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      String identifiers = drawIdentifiers(random, identifierCount);
      addRecordings(table, random, "A" + pair + " " + identifiers, random.nextInt(1, 4));
      addRecordings(table, random, "B" + pair + " " + identifiers, random.nextInt(3));
    }
    List<String> expected = dropColumns(table.getRows(), 2);

    table.runPass();

    assertThat(dropColumns(table.getRows(), 2)).isEqualTo(expected);
  }

  /** The error model learns from the rows with an agreeing tax number that blocks are common. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void frequentBlocksOfErrorsElsewhereMergeNoEntities(long seed) {
    var random = new SplittableRandom(seed);
    var table =
        new VersionedTable("person tax phone street mail", "person -> tax, phone, street, mail");
    for (int person = 0; person < 400; person++) {
      String prefix = "P" + person + " " + drawIdentifiers(random, 1) + " ";
      String line = prefix + drawIdentifiers(random, 3);
      table.addRows(random.nextInt(8, 14), _ -> line);
      table.addRows(person % 8 == 7 ? 1 : 0, _ -> prefix + drawIdentifiers(random, 3));
    }
    int firstRow = table.getRowCount();
    table.addRows(PAIR_COUNT, person -> "P" + person + " " + drawIdentifiers(random, 4));
    List<String> expected = dropColumns(table.getRows(), 1).subList(firstRow, table.getRowCount());

    table.runPass();

    assertThat(dropColumns(table.getRows(), 1)).endsWith(expected.toArray(String[]::new));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void entitiesThatShareACopiedPartStayTwo(long seed) {
    var random = new SplittableRandom(seed);
    int identifierCount = random.nextInt(3, 7);
    String columns = listColumns("identifier", identifierCount);
    var table =
        new VersionedTable(
            "tracker sim vehicle " + columns,
            "vehicle -> tracker, " + columns.replace(" ", ", "),
            "tracker -> vehicle, sim");
    List<String> trackers = new ArrayList<>();
    for (int vehicle = 0; vehicle < 300; vehicle++) {
      boolean isCopy = vehicle >= PAIR_COUNT && vehicle < 2 * PAIR_COUNT;
      trackers.add(isCopy ? trackers.get(vehicle - PAIR_COUNT) : drawIdentifiers(random, 2));
      String line = trackers.getLast() + " " + drawIdentifiers(random, 1 + identifierCount);
      table.addRows(random.nextInt(1, 6), _ -> line);
    }
    List<String> expected = dropColumns(table.getRows(), 2);

    table.runPass();

    assertThat(dropColumns(table.getRows(), 2)).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recordThatNoOtherRowHasBeatsACopy(long seed) {
    var random = new SplittableRandom(seed);
    int identifierCount = random.nextInt(1, 5);
    String columns = listColumns("identifier", identifierCount);
    var table =
        new VersionedTable(
            "berth boat " + columns, "berth -> boat", "boat -> " + columns.replace(" ", ", "));
    List<String> boats =
        IntStream.range(0, 300)
            .mapToObj(_ -> drawIdentifiers(random, 1 + identifierCount))
            .toList();
    int rowCount = random.nextInt(1, 4);
    table.addRows(
        boats.size() * rowCount, row -> "M" + row / rowCount + " " + boats.get(row / rowCount));
    List<String> expected = table.getRows();
    table.addRows(
        PAIR_COUNT * rowCount, row -> "M" + row / rowCount + " " + boats.get(100 + row / rowCount));

    table.runPass();

    assertThat(table.getRows().subList(0, expected.size())).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void editThatPastesAnotherEntitysKeyIsReverted(long seed) {
    var random = new SplittableRandom(seed);
    int identifierCount = random.nextInt(3, 7);
    String columns = listColumns("identifier", identifierCount);
    var table = new VersionedTable("person " + columns, "person -> " + columns.replace(" ", ", "));
    for (int person = 0; person < 300; person++) {
      String line = "P" + person + " " + drawIdentifiers(random, identifierCount);
      table.addRows(random.nextInt(1, 6), _ -> line);
    }
    table.runPass();
    List<String> expected = table.getRows();
    table.writeCells(CellOrigin.EDIT, random.nextInt(100), "person=P" + random.nextInt(100, 300));

    table.runPass();

    assertThat(table.getRows()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsThatShareAnIdentifierAreOneEntity(long seed) {
    var random = new SplittableRandom(seed);
    var table =
        new VersionedTable("person tax phone street mail", "person -> tax, phone, street, mail");
    for (int person = 0; person < 300; person++) {
      String line = "P" + person + " " + drawIdentifiers(random, 4);
      table.addRows(random.nextInt(3, 6), _ -> line);
    }
    String expected = table.getRow(0);
    List<String> cells = Splitter.on(' ').splitToList(expected);
    table.addRows(cells.get(0) + " " + cells.get(1) + " " + drawIdentifiers(random, 3));

    table.runPass();

    assertThat(table.getRows()).startsWith(expected).endsWith(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void entitiesThatShareAKeyKeepTheirDependents(long seed) {
    var random = new SplittableRandom(seed);
    String rule = seed % 2 == 0 ? "phone -> street, zip" : "phone -> street";
    var table = new VersionedTable("phone street zip city", rule, "zip -> city");
    List<String> towns = IntStream.range(0, 200).mapToObj(_ -> drawIdentifiers(random, 2)).toList();
    for (int customer = 0; customer < (seed < 6 ? 400 : 8); customer++) {
      String line = drawIdentifiers(random, 2) + " " + towns.get(random.nextInt(towns.size()));
      table.addRows(random.nextInt(1, 4), _ -> line);
    }
    for (int phone = 0; phone < (seed < 6 ? PAIR_COUNT : 1); phone++) {
      String key = drawIdentifiers(random, 1);
      for (int customer = 0; customer < 3 + phone % 5; customer++) {
        String line = key + " " + drawIdentifiers(random, 1) + " " + towns.get(random.nextInt(200));
        table.addRows(random.nextInt(1, 3), _ -> line);
      }
    }
    List<String> expected = dropColumns(table.getRows(), 1);

    table.runPass();

    assertThat(dropColumns(table.getRows(), 1)).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void severalTyposOfOneValueAreNoSharedKey(long seed) {
    var random = new SplittableRandom(seed);
    var table = new VersionedTable("phone street", "phone -> street");
    for (int customer = 0; customer < 400; customer++) {
      String line = drawIdentifiers(random, 2);
      table.addRows(random.nextInt(1, 4), _ -> line);
    }
    String line = drawIdentifiers(random, 1) + " 40718293651";
    table.addRows(line + "0", line + "0", line + "1", line + "2");

    table.runPass();

    assertThat(table.getRows()).endsWith(line + "0", line + "0", line + "0", line + "0");
  }

  /** Adds recordings of two rows each, and a last one with the rest. */
  private static void addRecordings(
      VersionedTable table, SplittableRandom random, String artist, int rowCount) {
    String prefix = drawIdentifiers(random, 1);
    table.addRows(rowCount, row -> prefix + row / 2 + " " + artist);
  }

  private static String listColumns(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> prefix + index)
        .collect(Collectors.joining(" "));
  }

  private static String drawIdentifiers(SplittableRandom random, int count) {
    return random
        .longs(count, 100_000_000_000L, 1_000_000_000_000L)
        .mapToObj(Long::toString)
        .collect(Collectors.joining(" "));
  }

  private static List<String> dropColumns(List<String> rows, int columnCount) {
    return rows.stream()
        .map(row -> Splitter.on(' ').limit(columnCount + 1).splitToList(row).getLast())
        .toList();
  }
}
